#include <fmt/format.h>

#include "base/check.h"
#include "cli/built_in_types.h"
#include "cli/command_json.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/standard_output.h"
#include "disk/linux_disk.h"
#include "node/replica.h"
#include "os/descriptor_limit.h"
#include "provision/directory_record_file.h"
#include "storage/inspect.h"

namespace flatlog {
namespace {

struct InspectArguments {
  std::filesystem::path config_path;
  ReplicaId id = 0;
  std::filesystem::path data_directory;
  std::filesystem::path snapshot_directory;
  bool is_dumping = false;
  bool is_json = false;
};

Json make_optional_json(const std::optional<std::uint64_t>& value) { return value ? Json(*value) : Json(); }

Json make_report_json(const DirectoryReport& report) {
  Json segments = Json::array();
  for (const SegmentReport& segment : report.segments) {
    segments.push_back({{"name", segment.name},
                        {"state", segment.state},
                        {"sequence", make_optional_json(segment.sequence)},
                        {"first_index", make_optional_json(segment.first_index)}});
  }
  Json snapshots = Json::array();
  for (const SnapshotReport& snapshot : report.snapshots) {
    snapshots.push_back({{"name", snapshot.name},
                         {"index", snapshot.info.last_id.index},
                         {"size_bytes", snapshot.info.size_bytes},
                         {"checksum", fmt::format("{:016x}", snapshot.info.checksum)},
                         {"intact", snapshot.is_intact},
                         {"newest", snapshot.is_newest}});
  }
  return {{"format_version", report.format_version},
          {"cluster_id", report.cluster_id},
          {"replica", report.replica_id},
          {"block_size_bytes", report.block_size_bytes},
          {"segment_size_bytes", report.segment_size_bytes},
          {"term", report.hard_state.term},
          {"damaged", report.hard_state.recovery_state == RecoveryState::kDamaged},
          {"first_index", report.first_index},
          {"last_index", report.last_id.index},
          {"last_term", report.last_id.term},
          {"commit_index", report.commit_index},
          {"entry_count", report.entry_count},
          {"segments", segments},
          {"snapshots", snapshots},
          {"warnings", report.warnings},
          {"problems", report.problems}};
}

void print_report_text(const Json& report) {
  for (const auto& item : report.items()) {
    const Json& value = item.value();
    if (!value.is_array()) {
      fmt::print("{:<20} {}\n", item.key(), value.dump());
    } else if (!value.empty()) {
      fmt::print("{}\n", item.key());
      for (const Json& element : value)
        fmt::print("  {}\n", element.is_string() ? element.get<std::string>() : format_fields(element));
    }
  }
}

void run_inspect(InspectArguments arguments) {
  std::string state_machine;
  std::unique_ptr<DirectoryRecordStore> record_store;
  std::optional<NodeContext> node;
  exit_on_stop_signal(StopOutcome::kIncomplete);
  raise_descriptor_limit();  // Each segment takes one.
  if (!arguments.config_path.empty()) {
    const Config config = load_checked_config(arguments.config_path);
    arguments.data_directory = config.get_node(arguments.id).data_directory;
    arguments.snapshot_directory = config.get_node(arguments.id).snapshot_directory;
    state_machine = config.state_machine;
    record_store = open_directory_record_file(arguments.config_path, config, arguments.id);
    const std::unique_ptr<MarkerPage> page = copy_marker_page(config.marker_directory, config.cluster_id, arguments.id);
    node = {get_storage_options(config, arguments.id, 0), Marker(*page).load_state(), record_store.get()};
  }
  if (arguments.snapshot_directory.empty()) arguments.snapshot_directory = arguments.data_directory;
  const std::unique_ptr<Disk> log_disk = open_linux_disk(arguments.data_directory, {.is_read_only = true});
  const std::unique_ptr<Disk> snapshot_disk = open_linux_disk(arguments.snapshot_directory, {.is_read_only = true});

  CommandPrinter printer(state_machine);
  const auto dump_entry = [&](const Entry& entry) {
    if (arguments.is_dumping) printer.print_entry(entry);
  };
  const DirectoryReport report = inspect_directory(*log_disk, *snapshot_disk, dump_entry, node);
  if (arguments.is_dumping) {
    printer.flush_output();
  } else if (arguments.is_json) {
    print_json(make_report_json(report));
  } else {
    print_report_text(make_report_json(report));
  }
  if (!report.problems.empty()) {
    throw_error("{} is damaged: {}; `flatlog serve` repairs it from its peers", arguments.data_directory.string(),
                fmt::join(report.problems, "; "));
  }
}

}  // namespace

void add_inspect_command(CLI::App& app) {
  auto arguments = std::make_shared<InspectArguments>();
  CLI::App* command = app.add_subcommand("inspect", "Verify or dump the data directory of a stopped node");
  CLI::App* source = command->add_option_group("Source")->require_option(1);
  CLI::Option* config =
      source->add_option("--config", arguments->config_path, "The cluster's cluster.toml")->type_name("FILE");
  CLI::Option* directory =
      source->add_option("--directory", arguments->data_directory, "A data directory")->type_name("DIRECTORY");
  config->needs(add_replica_option(*command, arguments->id, "The node in --config")->needs(config));
  command->add_option("--snapshot-directory", arguments->snapshot_directory, "If it differs from --directory")
      ->type_name("DIRECTORY")
      ->needs(directory);
  command->add_flag("--dump", arguments->is_dumping,
                    "Print all entries, committed or not, as JSON lines instead of the report");
  add_json_flag(*command, arguments->is_json);
  command->callback([arguments] { run_inspect(*arguments); });
}

}  // namespace flatlog
