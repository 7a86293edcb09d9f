#include "base/check.h"
#include "cli/built_in_types.h"
#include "cli/command_json.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/standard_output.h"

namespace flatlog {
namespace {

constexpr int kNotRetainedExitCode = 3;
constexpr int kBeyondLogExitCode = 4;

struct TailArguments {
  std::filesystem::path config_path;
  SubscriberOptions options;
  std::uint32_t timeout_ms = 10'000;
  bool is_json = false;
};

void print_commands(Subscriber& subscriber, CommandPrinter& printer) {
  while (!subscriber.is_finished()) {
    for (const CommittedCommand& command : subscriber.read_commands(kSecond)) printer.print_command(command);
    printer.flush_output();
  }
}

// `report` has the error's name and message, and its other fields.
[[noreturn]] void exit_with_error(const Json& report, int exit_code, bool is_json) {
  if (is_json) {
    fmt::print(stderr, "{}\n", report.dump());
  } else {
    fmt::print(stderr, "flatlog: {}: {}\n", report.at("error").get<std::string>(),
               report.at("message").get<std::string>());
  }
  throw CLI::RuntimeError(exit_code);
}

void run_tail(TailArguments arguments) {
  SubscriberOptions& options = arguments.options;
  options.first_index = std::max<Index>(options.first_index, 1);
  if (options.last_index < options.first_index) {
    throw_error("--to {} is below --from {}; the range is inclusive", options.last_index, options.first_index);
  }
  exit_on_stop_signal(options.last_index == kMaxIndex ? StopOutcome::kSuccess : StopOutcome::kIncomplete);
  options.unavailable_timeout_ns = arguments.timeout_ms * kMillisecond;
  options.on_disconnect = [](const Disconnect& disconnect) {
    if (disconnect.reason == DisconnectReason::kTooSlow)
      fmt::print(stderr, "flatlog: {}; resuming\n", disconnect.message);
  };
  CommandPrinter printer(load_checked_config(arguments.config_path).state_machine);
  Subscriber subscriber(arguments.config_path, options);
  try {
    print_commands(subscriber, printer);
  } catch (const IndexNotRetained& error) {
    const Index first_index = error.get_first_available_index();
    const std::string message =
        fmt::format("{}; use --from {}, or read older commands from an archive", error.what(), first_index);
    exit_with_error({{"error", "index_not_retained"}, {"first_available_index", first_index}, {"message", message}},
                    kNotRetainedExitCode, arguments.is_json);
  } catch (const IndexBeyondLog& error) {
    exit_with_error(
        {{"error", "index_beyond_log"}, {"commit_index", error.get_commit_index()}, {"message", error.what()}},
        kBeyondLogExitCode, arguments.is_json);
  }
}

}  // namespace

void add_tail_command(CLI::App& app) {
  auto arguments = std::make_shared<TailArguments>();
  SubscriberOptions& options = arguments->options;
  CLI::App* command = app.add_subcommand("tail", "Print committed commands, one JSON object per line");
  add_config_option(*command, arguments->config_path);
  add_decimal_option(*command, "--from", options.first_index, "The first index; the log starts at 1")->required();
  add_decimal_option(*command, "--to", options.last_index, "The last index; without it, follow the log", 1);
  add_replica_option(*command, options.node_id, "Read from this node only");
  add_decimal_option(*command, "--timeout-ms", arguments->timeout_ms, "Fail if no node can serve for this long", 1)
      ->capture_default_str();
  add_json_flag(*command, arguments->is_json);
  command->callback([arguments] { run_tail(*arguments); });
}

}  // namespace flatlog
