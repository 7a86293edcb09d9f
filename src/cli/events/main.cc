// flatlog-events, which `flatlog events` executes. It is separate so that replicas do not load RocksDB.
#include "base/logging.h"
#include "cli/audit_output.h"
#include "cli/built_in_types.h"
#include "cli/command_line.h"
#include "events/ledger_publisher.h"
#include "history/history_api.h"

namespace flatlog {
namespace {

constexpr std::uint64_t kSecondsPerHour = 3600;

struct EventsArguments {
  EventServerOptions options;
  AuditSource source;  // Its archives.
  std::uint64_t retention_h = EventServerOptions().retention_s / kSecondsPerHour;
  std::uint64_t retention_mib = 0;
  std::string http_address;
  bool is_frozen = false;
  bool is_json = false;
};

void run_events(EventsArguments arguments) {
  set_log_sink(arguments.is_json ? print_json_log_message : try_print_log_message);
  EventServerOptions& options = arguments.options;
  options.archive_directories = arguments.source.archive_directories;
  options.retention_s = arguments.retention_h * kSecondsPerHour;
  options.retention_bytes = arguments.retention_mib * kMebibyte;
  options.follows_log = !arguments.is_frozen;
  const Config config = load_checked_config(options.config_path);
  const bool is_ledger = config.state_machine == get_ledger_type().name;
  const std::unique_ptr<EventPublisher> publisher =
      is_ledger ? events::create_ledger_publisher() : create_result_publisher(get_built_in_type(config));
  events::ExtensionFactory create_extension;
  if (!arguments.http_address.empty()) {
    if (!is_ledger) throw_error(R"(--http-address needs state_machine="ledger", not "{}")", config.state_machine);
    create_extension =
        history::make_history_extension(options.directory / events::kIndexDirectoryName,
                                        service::parse_address(arguments.http_address, "--http-address"), *publisher);
  }
  report_index_errors("a new --directory with --from", arguments.is_json,
                      [&] { run_extended_server(options, *publisher, create_extension); });
}

void add_events_options(CLI::App& app) {
  auto arguments = std::make_shared<EventsArguments>();
  EventServerOptions& options = arguments->options;
  app.name("flatlog events")->description(kEventsDescription);
  add_config_option(app, options.config_path);
  app.add_option("--directory", options.directory, "For the events and committed offsets")
      ->required()
      ->type_name("DIRECTORY");
  app.add_option("--kafka-address", options.kafka_address, "The address that Kafka consumers dial")
      ->type_name("HOST:PORT")
      ->capture_default_str();
  app.add_option("--peer", options.peer_addresses, "The --kafka-address of another instance; repeatable")
      ->type_name("HOST:PORT");
  app.add_option("--http-address", arguments->http_address, "Keep the history index, and serve it here")
      ->type_name("HOST:PORT");
  add_decimal_option(app, "--metrics-port", options.metrics_port, "Serve /metrics, /livez and /readyz on metrics_host",
                     1);
  add_archive_option(app, arguments->source);
  add_decimal_option(app, "--from", options.first_index,
                     "A new directory's first index; by default the lowest in reach", 1);
  add_decimal_option(app, "--partitions", options.partition_count, "A new directory's partition count; by default 16",
                     1, events::kMaxPartitionCount);
  app.add_option("--topic", options.topic, "The topic's name")->type_name("NAME")->capture_default_str();
  add_decimal_option(app, "--retention-h", arguments->retention_h, "Delete older events", 1, 1'000'000)
      ->capture_default_str();
  add_decimal_option(app, "--retention-mib", arguments->retention_mib,
                     "Delete the oldest events above this size; by default half of the volume", 1,
                     std::uint64_t{1} << 40);
  app.add_option("--certificate", options.certificate_name, "With TLS, serve with NAME.pem from tls_directory")
      ->type_name("NAME")
      ->capture_default_str();
  app.add_flag("--allow-offset-reset", options.allows_offset_reset,
               "Let a consumer's auto.offset.reset skip events that are not retained");
  app.add_flag("--no-follow", arguments->is_frozen, "Serve only the stored events, without reading the log");
  add_json_flag(app, arguments->is_json);
  app.callback([arguments] { run_events(*arguments); });
}

}  // namespace
}  // namespace flatlog

int main(int argc, char** argv) { return flatlog::run_command_line(argc, argv, flatlog::add_events_options); }
