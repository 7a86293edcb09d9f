// flatlog recover: a new cluster from the logs that survived the loss of a majority.
#include <fmt/format.h>

#include <set>
#include <tuple>

#include "backup/archive_replay.h"
#include "backup/incomplete_backup.h"
#include "cli/built_in_types.h"
#include "cli/cluster_connection.h"
#include "cli/commands.h"
#include "cli/detached_entries.h"
#include "cli/inherited_directories.h"
#include "cli/init_options.h"
#include "config/config_keys.h"
#include "flatlog/backup.h"
#include "operations/cluster_seal.h"
#include "operations/lost_majority.h"
#include "os/mount_table.h"
#include "os/private_directory.h"
#include "provision/external_files.h"
#include "provision/peak_sizing.h"
#include "stream/local_state.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;

constexpr const char* kCertificateName = "admin";
constexpr Nanoseconds kSealTimeoutNs = 10 * kSecond;

struct RecoverArguments {
  fs::path config_path;
  std::vector<ReplicaId> survivor_ids;
  BackupOptions backup_options;
  ClusterInitOptions init_options;
  bool is_json = false;
};

struct RecoverResult {
  BackupResult backup;
  std::string source_error;  // Why the --from directories may lack entries above the restored index.
};

[[noreturn]] void throw_unreachable_survivor(ReplicaId id) {
  throw_error("survivor {} does not answer, and may hold acknowledged commands; run `flatlog serve` for it", id);
}

void check_survivors_have_entries(const NodeStatuses& nodes, const RecoverArguments& arguments) {
  for (const NodeStatus& node : nodes) {
    if (std::ranges::count(arguments.survivor_ids, node.id) == 0) continue;
    if (!has_answered(node)) throw_unreachable_survivor(node.id);
    if (node.status.last_index > 0 || std::ranges::count(arguments.backup_options.lost_replica_ids, node.id) > 0)
      continue;
    throw_error(
        "survivor {} has no entries; wait until it has read its disk, or restart it with all its volumes mounted",
        node.id);
  }
}

// Returns the settings of `config` as --set arguments, except those that describe its identity or its hosts.
// A `peak_rate` other than 0 raises the tables, and leaves the size of the log to `init`.
std::vector<std::string> get_inherited_settings(const Config& config, std::uint64_t peak_rate) {
  std::set<std::string_view> excluded_keys = {"cluster_id",      "tls",           "tls_directory", "leader_cpus",
                                              "background_cpus", "generator_cpus"};
  Config sized_config = config;
  if (peak_rate > 0) {
    size_tables(sized_config, peak_rate);
    excluded_keys.insert("segment_count");
  }
  std::vector<std::string> settings;
  for (const Key<Config>& key : get_cluster_keys()) {
    const std::string value = key.codec.format_value(sized_config);
    if (excluded_keys.contains(key.name) || value == key.codec.format_value(Config())) continue;
    settings.push_back(fmt::format("{}={}", key.name, value));
  }
  for (const auto& [name, value] : config.state_machine_options) {
    settings.push_back(fmt::format("{}.{}={}", config.state_machine, name,
                                   std::max(value, sized_config.state_machine_options.at(name))));
  }
  return settings;
}

// Fails where `restore` would on each host, while the old nodes still run. Returns the last index.
Index verify_restore(const fs::path& config_path, const RestoreOptions& options, const StateMachineType& type) {
  LocalState local(load_config(config_path), type);
  replay_archive(ArchiveReader(options.source_directories), options.last_index, local.state);
  return local.state.get_applied_id().index;
}

void print_result(const RecoverArguments& arguments, const fs::path& config_path, const RestoreOptions& options) {
  const bool is_restored = arguments.init_options.hosts.empty();
  if (arguments.is_json) {
    print_json({{"config", config_path}, {"last_index", options.last_index}, {"restored", is_restored}});
    return;
  }
  const std::string directory = arguments.init_options.directory.string();
  fmt::print("Recovered the log up to index {} as the cluster {}.\n", options.last_index, config_path.string());
  fmt::print(
      "The old replicas that answered are sealed. If you discard the new cluster, run `flatlog admin unseal`.\n");
  if (is_restored) {
    fmt::print("Stop the old nodes, and start it with: flatlog cluster --directory {}\n", directory);
    return;
  }
  std::string sources;
  for (const fs::path& source : options.source_directories) sources += fmt::format(" --from {}", source.string());
  fmt::print(
      "Stop the old nodes. Copy these files to the host of each replica N, and run this before `flatlog serve`:\n"
      "  flatlog restore --config {}{} --to {} --replica N\n",
      config_path.string(), sources, options.last_index);
}

RecoverResult create_cluster(const RecoverArguments& arguments, const Config& old_config, AdminClient& client,
                             ClusterSeal& seal) {
  const StateMachineType& type = get_built_in_type(old_config);
  ClusterInitOptions init_options = arguments.init_options;
  std::vector<std::string> settings = get_inherited_settings(old_config, init_options.peak_rate);
  std::ranges::copy(get_inherited_directories(arguments.config_path, init_options), std::back_inserter(settings));
  init_options.overrides.insert(init_options.overrides.begin(), settings.begin(), settings.end());
  init_options.use_tls |= old_config.tls.is_enabled;
  const fs::path config_path = run_init(init_options);

  seal.seal_replicas();
  const fs::path backup_directory = init_options.directory / "backup";
  RecoverResult result{create_backup(arguments.config_path, backup_directory, arguments.backup_options)};
  const BackupResult& backup = result.backup;
  for (const ReplicaId id : arguments.survivor_ids) {
    if (std::ranges::count(backup.node_ids, id) == 0) throw_unreachable_survivor(id);
  }
  check_cluster_has_stopped(old_config, client);  // Replicas may have returned during the backup.
  if (backup.last_index == 0) {
    seal.confirm_seal();
    return result;
  }
  // The backup has all that can be used of --from, which is read again only to report what it lacks. After a hole, it
  // may also have uncommitted entries that the backup has cancelled.
  RestoreOptions options{.allows_unrecorded_end = true};
  if (is_backup_complete(backup)) options.source_directories = arguments.backup_options.source_directories;
  options.source_directories.push_back(backup_directory);
  const auto restore_log = [&] {
    return init_options.hosts.empty() ? restore_cluster(config_path, options, type).last_index
                                      : verify_restore(config_path, options, type);
  };
  try {
    options.last_index = restore_log();
  } catch (const IncompleteArchive& error) {
    options.source_directories = {backup_directory};
    options.last_index = restore_log();
    result.source_error = error.what();
  }
  seal.confirm_seal();
  print_result(arguments, config_path, options);
  return result;
}

[[noreturn]] void throw_directory_exists(const fs::path& directory) {
  throw_error("{} exists; the new cluster needs a new --directory. If an interrupted recover left it, delete it",
              directory.string());
}

// Succeeds in only one of several processes, which may then delete the directory. Returns its canonical path.
fs::path create_new_directory(const fs::path& directory) {
  const fs::path path = normalize_backup_path(fs::weakly_canonical(directory));
  check_volume_is_mounted(path);
  fs::create_directories(path.parent_path());
  if (!fs::create_directory(path)) throw_directory_exists(directory);
  sync_directory_entries(path.parent_path());
  return path;
}

void run_recover(const RecoverArguments& arguments) {
  const Config old_config = load_checked_config(arguments.config_path);
  const fs::path& directory = arguments.init_options.directory;
  if (fs::exists(fs::symlink_status(directory))) throw_directory_exists(directory);
  ClusterConnection connection(old_config, kCertificateName, Channel::kAdmin);
  const NodeStatuses nodes = check_cluster_has_stopped(old_config, connection.get_client());
  for (const ReplicaId id : arguments.survivor_ids) {
    if (std::ranges::count(nodes, id, &NodeStatus::id) == 0) std::ignore = old_config.get_node(id);
  }
  check_survivors_have_entries(nodes, arguments);
  ClusterSeal seal(old_config, nodes, kCertificateName, kSealTimeoutNs);
  const fs::path created_path = create_new_directory(directory);
  RecoverResult result;
  try {
    save_restore_intent(created_path / kConfigFileName);
    result = create_cluster(arguments, old_config, connection.get_client(), seal);
  } catch (const std::exception&) {
    fs::remove_all(created_path);
    seal.cancel_seal();
    throw;
  }
  check_backup_is_complete(result.backup);
  if (!result.source_error.empty())
    throw_error(
        "the new cluster has the committed and uncommitted entries that could be read, but may lack later commands of "
        "--from: {}",
        result.source_error);
}

}  // namespace

void add_recover_command(CLI::App& app) {
  auto arguments = std::make_shared<RecoverArguments>();
  CLI::App* command =
      app.add_subcommand("recover", "Create a new cluster from the best log of a cluster that lost its majority");
  add_config_option(*command, arguments->config_path);
  add_replica_list_option(*command, "--survivors", arguments->survivor_ids,
                          "The nodes that still have their disks; all must run")
      ->required();
  add_lost_replicas_option(*command, arguments->backup_options.lost_replica_ids);
  command->add_option("--from", arguments->backup_options.source_directories,
                      "An archive, which may reach further; repeatable");
  add_init_options(*command, arguments->init_options);
  add_json_flag(*command, arguments->is_json);
  command->callback([arguments] { run_recover(*arguments); });
}

}  // namespace flatlog
