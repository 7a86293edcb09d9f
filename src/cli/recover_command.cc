// flatlog recover: a new cluster from the logs that survived the loss of a majority.
#include <fmt/format.h>

#include <set>

#include "backup/archive_replay.h"
#include "backup/detached_entries.h"
#include "backup/incomplete_backup.h"
#include "cli/built_in_types.h"
#include "cli/cluster_connection.h"
#include "cli/commands.h"
#include "cli/inherited_directories.h"
#include "cli/init_options.h"
#include "config/config_keys.h"
#include "flatlog/backup.h"
#include "operations/stopped_cluster.h"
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

// Returns the settings of `config` as --set arguments, except those that describe its identity or its hosts.
// A `load` with a rate raises the tables, and leaves the size of the log to `init`.
std::vector<std::string> get_inherited_settings(const Config& config, const ExpectedLoad& load) {
  std::set<std::string_view> excluded_keys = {"cluster_id",      "tls",           "tls_directory", "leader_cpus",
                                              "background_cpus", "generator_cpus"};
  Config sized_config = config;
  if (load.peak_rate > 0) {
    size_tables(sized_config, load);
    size_card_records(sized_config, load);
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

class NewClusterDirectory final : public ReplacementCluster {
 public:
  NewClusterDirectory(const RecoverArguments& arguments, const Config& old_config)
      : arguments_(arguments), old_config_(old_config), type_(get_built_in_type(old_config)) {}

  [[nodiscard]] const fs::path& get_config_path() const { return config_path_; }

  fs::path create_files() override {
    ClusterInitOptions options = arguments_.init_options;
    created_path_ = create_new_directory(options.directory);
    save_restore_intent(created_path_ / kConfigFileName);
    std::vector<std::string> settings = get_inherited_settings(old_config_, complete_load(options.load));
    std::ranges::copy(get_inherited_directories(arguments_.config_path, options), std::back_inserter(settings));
    options.overrides.insert(options.overrides.begin(), settings.begin(), settings.end());
    options.use_tls |= old_config_.tls.is_enabled;
    config_path_ = run_init(options);
    return options.directory / "backup";
  }

  Index restore_log(const RestoreOptions& options) override {
    if (arguments_.init_options.hosts.empty()) return restore_cluster(config_path_, options, type_).last_index;
    // This fails where `restore` would on each host, while the old nodes still run.
    LocalState local(load_config(config_path_), type_);
    replay_archive(ArchiveReader(options.source_directories), options.last_index, local.state);
    return local.state.get_applied_id().index;
  }

  void discard_files() override {
    if (!created_path_.empty()) fs::remove_all(created_path_);
  }

 private:
  const RecoverArguments& arguments_;
  const Config& old_config_;
  const StateMachineType& type_;
  fs::path created_path_;
  fs::path config_path_;
};

void run_recover(const RecoverArguments& arguments) {
  const Config old_config = load_checked_config(arguments.config_path);
  const fs::path& directory = arguments.init_options.directory;
  if (fs::exists(fs::symlink_status(directory))) throw_directory_exists(directory);
  ClusterConnection connection(old_config, kCertificateName, Channel::kAdmin);
  RemoteLog log(old_config);
  StoppedCluster old_cluster(log, connection.get_network(), kSealTimeoutNs);
  NewClusterDirectory new_cluster(arguments, old_config);
  const RecoveryResult result = old_cluster.recover_log(arguments.survivor_ids, arguments.backup_options, new_cluster);
  if (result.backup.last_index != 0) print_result(arguments, new_cluster.get_config_path(), result.restore);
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
