#include "base/check.h"
#include "cli/audit_output.h"
#include "cli/built_in_types.h"
#include "cli/command_json.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/standard_output.h"
#include "cli/time_parser.h"

namespace flatlog {
namespace {

constexpr const char* kEarliest = "earliest";
constexpr const char* kLatest = "latest";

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
                                  options.unavailable_timeout_ns, options.on_disconnect, options.certificate_name},
                                 ReadPosition{options.first_index, options.previous_checksum}, options.last_index,
                                 options.start));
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
  options.archive_directories = arguments.source.archive_directories;
  if (options.previous_checksum != 0 && options.start.mode != StartMode::kPosition) {
    throw_error("--previous-checksum needs an index as --from");
  }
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

void set_start(SubscriberOptions& options, const std::string& text) {
  std::string index = text;
  if (text == kEarliest || text == kLatest) {
    options.start.mode = text == kEarliest ? StartMode::kEarliest : StartMode::kLatest;
  } else if (const std::optional<Nanoseconds> timestamp_ns = parse_time(text)) {
    options.start = {StartMode::kTime, *timestamp_ns};
  } else if (const std::string error = make_decimal_validator(0, kMaxIndex)(index); !error.empty()) {
    throw CLI::ValidationError("--from", error + ", `earliest`, `latest`, or a time such as 2027-01-10T02:00:00Z");
  } else {
    options.first_index = std::stoull(index);
  }
}

}  // namespace

void add_tail_command(CLI::App& app) {
  auto arguments = std::make_shared<TailArguments>();
  SubscriberOptions& options = arguments->options;
  CLI::App* command = app.add_subcommand("tail", "Print committed commands, one JSON object per line");
  add_config_option(*command, arguments->source.config_path);
  command
      ->add_option_function<std::string>(
          "--from", [&options](const std::string& text) { set_start(options, text); },
          "The first index, from 1; `earliest`; `latest`; or a log time such as 2027-01-10T02:00:00Z")
      ->type_name("N|earliest|latest|TIME")
      ->required();
  add_previous_checksum_option(*command, options.previous_checksum);
  add_decimal_option(*command, "--to", options.last_index, "The last index; without it, follow the log", 1);
  add_replica_option(*command, options.node_id, "Read from this node only");
  add_decimal_option(*command, "--timeout-ms", arguments->timeout_ms, "Fail if no node can serve for this long", 1)
      ->capture_default_str();
  add_results_flag(*command, arguments->has_results);
  add_archive_option(*command, arguments->source);
  add_json_flag(*command, arguments->is_json);
  command->callback([arguments] { run_tail(*arguments); });
}

}  // namespace flatlog
