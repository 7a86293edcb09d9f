#include <fmt/format.h>

#include <set>

#include "base/check.h"
#include "cli/built_in_types.h"
#include "cli/cluster_connection.h"
#include "cli/commands.h"
#include "cli/data_directory.h"
#include "cli/init_options.h"
#include "cli/standard_output.h"
#include "disk/linux_disk.h"
#include "os/stop_signals.h"
#include "provision/external_files.h"
#include "provision/local_cluster.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kPollIntervalNs = 50 * kMillisecond;
constexpr Nanoseconds kStatusTimeoutNs = 500 * kMillisecond;
constexpr int kErrorExitStatus = 1;

struct ClusterArguments {
  ClusterInitOptions options;
  bool is_json = false;
};

bool has_joined_an_election(const NodeConfig& node) {
  if (!is_formatted(node)) return false;
  const std::unique_ptr<Disk> disk = open_linux_disk(node.data_directory, {.is_read_only = true});
  const std::optional<MetadataFile> metadata = MetadataFile::open_file(*disk);
  return !metadata || metadata->get_record().term > 0 || metadata->get_record().is_damaged != 0;
}

// Once the cluster has run, a member without data has lost it, and must rejoin from its peers instead.
std::vector<ReplicaId> find_replicas_to_format(const std::filesystem::path& config_path, const Config& config) {
  std::vector<ReplicaId> ids;
  for (const NodeConfig& node : config.nodes) {
    if (has_joined_an_election(node)) return {};
    if (std::filesystem::exists(ExternalFiles(config_path, config.cluster_id, node.id).format_record)) continue;
    if (!node.is_observer && node.is_founding_member && !is_formatted(node)) ids.push_back(node.id);
  }
  return ids;
}

class Supervisor {
 public:
  Supervisor(const std::filesystem::path& config_path, bool is_json)
      : config_path_(config_path),
        is_json_(is_json),
        cluster_({.config_path = config_path, .uses_log_files = false, .on_format_wait = [this] {
                    if (signals_.wait_for_signal(0)) throw CLI::RuntimeError(0);
                  }}) {}

  void run_nodes() {
    const Config& config = cluster_.get_config();
    cluster_.format_replicas(find_replicas_to_format(config_path_, config));
    connection_.emplace(config, "client", Channel::kClient);
    cluster_.start_nodes();
    for (const NodeConfig& node : config.nodes) running_ids_.insert(node.id);
    while (!signals_.wait_for_signal(kPollIntervalNs)) {
      report_exits();
      if (connection_) report_leader();
    }
    cluster_.stop_nodes();
  }

 private:
  void report_exits() {
    for (const ReplicaId id : std::set(running_ids_)) {
      const std::optional<int> exit_status = cluster_.wait_for_exit(id, 0);
      if (!exit_status) continue;
      running_ids_.erase(id);
      if (connection_ && *exit_status == kErrorExitStatus) {
        cluster_.stop_nodes();
        throw_error("node {} failed to start; see its message above", id);
      }
      print_event(
          {{"event", "exit"}, {"replica", id}, {"exit_status", *exit_status}},
          fmt::format("Node {0} exited with status {1}. Restart it with: flatlog serve --config {2} --replica {0}", id,
                      *exit_status, config_path_.string()));
    }
    if (running_ids_.empty()) throw_error("all nodes have exited; run this command again to restart them");
  }

  void report_leader() {
    const ReplicaId leader_id = find_serving_leader(connection_->get_client().get_statuses(kStatusTimeoutNs));
    if (leader_id == 0) return;
    connection_.reset();
    // `format` of version 0.1 saved no record.
    const Config& config = cluster_.get_config();
    for (const NodeConfig& node : config.nodes) save_format_record(config_path_, config.cluster_id, node.id);
    print_event({{"event", "ready"}, {"leader_id", leader_id}, {"config", config_path_}},
                fmt::format("The cluster is ready: replica {} is the leader. Press Ctrl-C to stop it.\n"
                            "Try: flatlog status --config {}",
                            leader_id, config_path_.string()));
  }

  void print_event(const Json& event, const std::string& text) {
    while (is_output_blocked()) {
      if (!signals_.wait_for_signal(kPollIntervalNs)) continue;
      cluster_.stop_nodes();
      throw CLI::RuntimeError(0);
    }
    if (is_json_) {
      print_json(event);
    } else {
      fmt::print("{}\n", text);
      flush_standard_output();
    }
  }

  std::filesystem::path config_path_;
  bool is_json_;
  StopSignals signals_;  // Precedes the members that start threads.
  LocalCluster cluster_;
  std::optional<ClusterConnection> connection_;  // Until a leader serves.
  std::set<ReplicaId> running_ids_;
};

void run_cluster(const ClusterArguments& arguments) {
  ignore_write_signals();
  const std::filesystem::path config_path = arguments.options.directory / kConfigFileName;
  if (std::filesystem::exists(config_path)) {
    const std::string notice =
        fmt::format("Using the existing {}. The options of init have no effect on it.\n", config_path.string());
    if (!is_output_blocked(STDERR_FILENO)) static_cast<void>(std::fputs(notice.c_str(), stderr));
  } else {
    run_init(arguments.options);
  }
  // Reports a wrong configuration once, rather than from every node.
  get_built_in_type(load_checked_config(config_path));
  Supervisor(config_path, arguments.is_json).run_nodes();
}

}  // namespace

void add_cluster_command(CLI::App& app) {
  auto arguments = std::make_shared<ClusterArguments>();
  CLI::App* command = app.add_subcommand("cluster", "Run all nodes on this host, after init and format if needed");
  add_init_options(*command, arguments->options);
  add_json_flag(*command, arguments->is_json);
  command->callback([arguments] { run_cluster(*arguments); });
}

}  // namespace flatlog
