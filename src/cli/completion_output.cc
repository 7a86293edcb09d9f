#include "cli/completion_output.h"

#include <fmt/format.h>

#include "base/check.h"
#include "cli/cluster_connection.h"

namespace flatlog {

Json make_completion_json(const Completion& completion) {
  Json report = {{"status", get_name(completion.status)}};
  if (completion.reason != Reason::kNone) report["reason"] = get_name(completion.reason);
  report["index"] = completion.status == Status::kOk ? Json(completion.index) : Json();
  return report;
}

void report_completion(const RequestArguments& arguments, const Json& report, const Completion& completion,
                       const BlockingClient& client) {
  if (arguments.is_json) {
    print_json(report);
  } else {
    std::vector<std::string> fields;
    for (const auto& item : report.items()) {
      const Json& value = item.value();
      if (!value.is_null())
        fields.push_back(fmt::format("{}={}", item.key(), value.is_string() ? value.get<std::string>() : value.dump()));
    }
    fmt::print("{}\n", fmt::join(fields, " "));
    std::fflush(stdout);
  }
  if (completion.status == Status::kOk) return;
  throw_error("{}{}", explain_refusal(completion.status, completion.reason),
              completion.status == Status::kNotLeader ? "\n" + client.describe_replicas() : "");
}

}  // namespace flatlog
