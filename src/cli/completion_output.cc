#include "cli/completion_output.h"

#include <fmt/format.h>

#include "base/check.h"
#include "cli/cluster_connection.h"
#include "cli/standard_output.h"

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
    fmt::print("{}\n", format_fields(report));
    flush_standard_output();
  }
  if (completion.status == Status::kOk) return;
  throw_error("{}{}", explain_refusal(completion.status, completion.reason),
              completion.status == Status::kNotLeader ? "\n" + client.describe_replicas() : "");
}

}  // namespace flatlog
