#include "base/check.h"
#include "cli/audit_output.h"
#include "cli/built_in_types.h"
#include "cli/command_json.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/standard_output.h"

namespace flatlog {
namespace {

struct TailArguments {
  AuditSource source;  // Its paths.
  SubscriberOptions options;
  std::uint32_t timeout_ms = 10'000;
  bool has_results = false;
  bool is_json = false;
};

void print_results(const TailArguments& arguments) {
  const SubscriberOptions& options = arguments.options;
  print_audit_events(AuditReader({arguments.source.config_path, arguments.source.archive_directories, options.node_id,
                                  options.unavailable_timeout_ns, options.on_disconnect},
                                 ReadPosition{options.first_index, options.previous_checksum}, options.last_index));
}

void print_commands(const TailArguments& arguments) {
  CommandPrinter printer(load_checked_config(arguments.source.config_path).state_machine);
  Subscriber subscriber(arguments.source.config_path, arguments.options);
  while (!subscriber.is_finished()) {
    for (const CommittedCommand& command : subscriber.read_commands(kSecond)) printer.print_command(command);
    printer.flush_output();
  }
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
  report_index_errors("--from", arguments.is_json, [&] {
    if (arguments.has_results) {
      print_results(arguments);
    } else {
      print_commands(arguments);
    }
  });
}

}  // namespace

void add_tail_command(CLI::App& app) {
  auto arguments = std::make_shared<TailArguments>();
  SubscriberOptions& options = arguments->options;
  CLI::App* command = app.add_subcommand("tail", "Print committed commands, one JSON object per line");
  add_config_option(*command, arguments->source.config_path);
  add_decimal_option(*command, "--from", options.first_index, "The first index; the log starts at 1")->required();
  add_previous_checksum_option(*command, options.previous_checksum);
  add_decimal_option(*command, "--to", options.last_index, "The last index; without it, follow the log", 1);
  add_replica_option(*command, options.node_id, "Read from this node only");
  add_decimal_option(*command, "--timeout-ms", arguments->timeout_ms, "Fail if no node can serve for this long", 1)
      ->capture_default_str();
  CLI::Option* results = add_results_flag(*command, arguments->has_results);
  add_archive_option(*command, arguments->source)->needs(results);
  add_json_flag(*command, arguments->is_json);
  command->callback([arguments] { run_tail(*arguments); });
}

}  // namespace flatlog
