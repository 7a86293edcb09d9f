// flatlog recover: a new cluster from the logs that survived the loss of a majority.
#include <fmt/format.h>

#include <set>

#include "backup/archive_replay.h"
#include "backup/detached_entries.h"
#include "backup/incomplete_backup.h"
#include "base/logging.h"
#include "cli/built_in_types.h"
#include "cli/cluster_connection.h"
#include "cli/commands.h"
#include "cli/inherited_directories.h"
#include "cli/init_options.h"
#include "config/config_keys.h"
#include "flatlog/backup.h"
#include "operations/stopped_cluster.h"
#include "os/descriptor_limit.h"
#include "os/mount_table.h"
#include "os/private_directory.h"
#include "provision/external_files.h"
#include "provision/peak_sizing.h"
#include "stream/local_state.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;

constexpr const char* kCertificateName = "admin";
constexpr const char* kBackupName = "backup";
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

// Returns the settings of `logged` as --set arguments, where the local settings of `state` would change or refuse them.
std::vector<std::string> get_logged_settings(const ClusterSettings& logged, const ReplicatedState& state) {
  const StateMachineType& type = state.get_type();
  const ClusterSettings& local = state.get_local_settings();
  std::vector<std::string> settings;
  const auto add_capacity = [&](const std::string& key, std::uint64_t value, std::uint64_t local_value) {
    if (value > local_value) settings.push_back(fmt::format("{}={}", key, value));
  };
  add_capacity("max_sessions", logged.max_sessions, local.max_sessions);
  add_capacity("max_window_slots", logged.max_window_slots, local.max_window_slots);
  for (std::size_t index = 0; index < type.capacity_names.size(); ++index) {
    add_capacity(type.capacity_names[index], logged.state_machine.capacities[index],
                 local.state_machine.capacities[index]);
  }
  if (type.has_extra_capacity) {
    add_capacity(type.parameter_names.back(), logged.state_machine.get_extra_capacity(),
                 local.state_machine.get_extra_capacity());
  }
  for (const auto& [key, value] : list_changed_parameters(logged, state)) {
    settings.push_back(fmt::format("{}={}", key, value));
  }
  return settings;
}

[[noreturn]] void throw_directory_exists(const fs::path& directory) {
  throw_error(
      "{} exists; the new cluster needs a new --directory. If an earlier recover left a backup there, keep it and "
      "pass it with --from, because it may be the only copy of acknowledged commands",
      directory.string());
}

// Succeeds in only one of several processes, which may then delete the directory. Returns its canonical path.
fs::path create_new_directory(const fs::path& directory) {
  const fs::path path = normalize_backup_path(fs::weakly_canonical(directory));
  check_volume_is_mounted(path);
  create_directories_durably(path.parent_path());
  if (!fs::create_directory(path)) throw_directory_exists(directory);
  sync_directory_entries(path.parent_path());
  return path;
}

class NewClusterDirectory final : public ReplacementCluster {
 public:
  NewClusterDirectory(const RecoverArguments& arguments, const Config& old_config)
      : arguments_(arguments), old_config_(old_config), type_(get_built_in_type(old_config)) {}

  [[nodiscard]] const fs::path& get_config_path() const { return config_path_; }
  // Whether --set changes a parameter of the recovered state.
  [[nodiscard]] bool has_changed_settings() const { return has_changed_settings_; }

  fs::path create_files() override {
    created_path_ = create_new_directory(arguments_.init_options.directory);
    save_restore_intent(created_path_ / kConfigFileName);
    write_config({});
    return arguments_.init_options.directory / kBackupName;
  }

  Index restore_log(const RestoreOptions& options) override {
    if (!std::exchange(has_logged_settings_, true)) adopt_logged_settings();
    RestoreOptions restore_options = options;
    restore_options.allows_changed_settings = has_changed_settings_;
    if (arguments_.init_options.hosts.empty()) return restore_cluster(config_path_, restore_options, type_).last_index;
    // This fails where `restore` would on each host, while the old nodes still run.
    LocalState local(load_config(config_path_), type_);
    replay_archive(ArchiveReader(options.source_directories), options.last_index, local.state,
                   options.allows_unconfirmed_state);
    return local.state.get_applied_id().index;
  }

  [[nodiscard]] Membership get_recovered_membership() const override { return recovered_membership_; }

  void discard_files() override {
    if (created_path_.empty()) return;
    delete_cluster_files();
    if (std::ranges::none_of(fs::directory_iterator(created_path_), is_backup)) fs::remove_all(created_path_);
  }

 private:
  static bool is_backup(const fs::path& path) { return path.filename().native().starts_with(kBackupName); }

  // The intent keeps `flatlog cluster` from creating an empty cluster there.
  void delete_cluster_files() const {
    const fs::path config_path = created_path_ / kConfigFileName;
    fs::remove(config_path);
    for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(created_path_), {})) {
      if (!is_backup(path) && path != get_restore_intent_path(config_path)) fs::remove_all(path);
    }
    save_restore_intent(config_path);
  }

  void write_config(const std::vector<std::string>& logged_settings) {
    ClusterInitOptions options = arguments_.init_options;
    std::vector<std::string> settings = get_inherited_settings(old_config_, complete_load(options.load));
    std::ranges::copy(get_inherited_directories(arguments_.config_path, options), std::back_inserter(settings));
    std::ranges::copy(logged_settings, std::back_inserter(settings));
    options.overrides.insert(options.overrides.begin(), settings.begin(), settings.end());
    options.use_tls |= old_config_.tls.is_enabled;
    config_path_ = run_init(options);
  }

  // The operator's file may lack changes that were made only in the replicas' files.
  void adopt_logged_settings() {
    LocalState local(load_config(config_path_), type_);
    const auto [logged, membership] =
        read_last_configuration(ArchiveReader(std::array{created_path_ / kBackupName}), local.state);
    recovered_membership_ = membership;
    const std::vector<std::string> settings = get_logged_settings(logged, local.state);
    if (settings.empty()) return;
    log_message(LogLevel::kInfo, "the recovered log has {}, which only --set overrides", fmt::join(settings, ", "));
    delete_cluster_files();
    write_config(settings);
    has_changed_settings_ =
        !list_changed_parameters(logged, LocalState(load_config(config_path_), type_).state).empty();
  }

  const RecoverArguments& arguments_;
  const Config& old_config_;
  const StateMachineType& type_;
  fs::path created_path_;
  fs::path config_path_;
  Membership recovered_membership_;
  bool has_logged_settings_ = false;
  bool has_changed_settings_ = false;
};

void print_result(const RecoverArguments& arguments, const NewClusterDirectory& cluster, const RecoveryResult& result) {
  const std::string config_path = cluster.get_config_path();
  const RestoreOptions& options = result.restore;
  const bool is_restored = arguments.init_options.hosts.empty();
  if (arguments.is_json) {
    print_json({{"config", config_path},
                {"last_index", options.last_index},
                {"restored", is_restored},
                {"voter_sealed", result.is_voter_sealed},
                {"unconfirmed_snapshot_index", result.backup.unconfirmed_snapshot_index}});
    return;
  }
  const std::string directory = arguments.init_options.directory.string();
  fmt::print("Recovered the log up to index {} as the cluster {}.\n", options.last_index, config_path);
  if (result.backup.unconfirmed_snapshot_index != 0) {
    fmt::print("No majority has confirmed its state at index {}.\n", result.backup.unconfirmed_snapshot_index);
  }
  fmt::print("{} If you discard the new cluster, run `flatlog admin unseal`.\n",
             result.is_voter_sealed
                 ? "The old replicas that answered are sealed."
                 : "The seal may not stop the old cluster, so make sure that its voters cannot start.");
  if (is_restored) {
    fmt::print("Stop the old nodes, and start it with: flatlog cluster --directory {}\n", directory);
    return;
  }
  std::string sources;
  for (const fs::path& source : options.source_directories) sources += fmt::format(" --from {}", source.string());
  fmt::print(
      "Stop the old nodes. Copy these files to the host of each replica N, and run this before `flatlog serve`:\n"
      "  flatlog restore --config {}{} --to {}{}{} --replica N\n",
      config_path, sources, options.last_index, cluster.has_changed_settings() ? " --allow-changed-settings" : "",
      options.allows_unconfirmed_state ? " --allow-unconfirmed-state" : "");
}

void run_recover(const RecoverArguments& arguments) {
  const Config old_config = load_checked_config(arguments.config_path);
  const fs::path& directory = arguments.init_options.directory;
  if (fs::exists(fs::symlink_status(directory))) throw_directory_exists(directory);
  raise_descriptor_limit();  // Each node takes several.
  ClusterConnection connection(old_config, kCertificateName, Channel::kAdmin);
  RemoteLog log(old_config);
  StoppedCluster old_cluster(log, connection.get_network(), kSealTimeoutNs);
  NewClusterDirectory new_cluster(arguments, old_config);
  const RecoveryResult result = old_cluster.recover_log(arguments.survivor_ids, arguments.backup_options, new_cluster);
  if (result.backup.last_index != 0) print_result(arguments, new_cluster, result);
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
  add_unconfirmed_state_flag(*command, arguments->backup_options.allows_unconfirmed_state);
  command->add_option("--from", arguments->backup_options.source_directories,
                      "An archive, which may reach further; repeatable");
  add_init_options(*command, arguments->init_options);
  add_json_flag(*command, arguments->is_json);
  command->callback([arguments] { run_recover(*arguments); });
}

}  // namespace flatlog
