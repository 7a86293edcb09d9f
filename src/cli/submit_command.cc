#include "base/check.h"
#include "cli/commands.h"
#include "cli/completion_output.h"
#include "json/text_encoding.h"

namespace flatlog {
namespace {

struct SubmitArguments {
  RequestArguments request;
  std::string payload;
  bool is_query = false;
};

void run_submit(const SubmitArguments& arguments) {
  const RequestArguments& request = arguments.request;
  BlockingClient client(request.config_path, {request.certificate_name});
  const Bytes payload = std::as_bytes(std::span(arguments.payload));
  const Completion completion = arguments.is_query ? client.execute_query(payload, request.get_timeout_ns())
                                                   : client.execute_command(payload, request.get_timeout_ns());
  fmt::memory_buffer result;
  append_hex(result, completion.get_result());
  Json report = make_completion_json(completion);
  report["result_hex"] = completion.status == Status::kOk ? Json(fmt::to_string(result)) : Json();
  report_completion(request, report, completion, client);
}

}  // namespace

void add_submit_command(CLI::App& app) {
  auto arguments = std::make_shared<SubmitArguments>();
  CLI::App* command = app.add_subcommand("submit", "Send one opaque command or query to any state machine");
  CLI::App* payload = command->add_option_group("Payload")->require_option(1);
  payload->add_option("--text", arguments->payload, "The bytes of this text");
  const auto read_hex = [arguments](const std::string& text) {
    const std::optional<std::string> bytes = parse_hex(text);
    if (!bytes) throw CLI::ValidationError("--hex", "use two hexadecimal digits for each byte, without a prefix");
    arguments->payload = *bytes;
  };
  payload->add_option_function<std::string>("--hex", read_hex, "Bytes in hexadecimal");
  command->add_flag("--query", arguments->is_query, "Send a linearizable read instead of a command");
  add_request_options(*command, arguments->request);
  command->callback([arguments] { run_submit(*arguments); });
}

}  // namespace flatlog
