#include "bench/bench_cluster.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/check.h"
#include "bench/progress.h"
#include "disk/linux_disk.h"
#include "flatlog/ledger.h"
#include "os/file_descriptor.h"
#include "os/host_resources.h"
#include "os/linux_clock.h"
#include "os/thread_stall.h"
#include "provision/cluster_init.h"
#include "provision/rebuild_record_files.h"
#include "storage/snapshot/snapshot_slots.h"

namespace flatlog::bench {
namespace {

constexpr Nanoseconds kExitTimeoutNs = 60 * kSecond;

std::optional<TemporaryDirectory> create_disk_directory(const BenchClusterOptions& options) {
  if (options.shape.profile != Profile::kDisk) return std::nullopt;
  return std::optional<TemporaryDirectory>(std::in_place, options.directory);
}

std::filesystem::path write_config(const Workload& workload, const BenchClusterOptions& options,
                                   const std::filesystem::path& directory,
                                   const std::filesystem::path& marker_directory) {
  if (options.shape.profile == Profile::kDisk && is_volatile_storage(directory)) {
    throw_error(
        "--directory {} is on tmpfs, where nothing is durable; use a directory on a disk, or --profile emulated",
        options.directory.string());
  }
  const HostBudget budget{read_available_memory_bytes(), std::filesystem::space(directory).available};
  std::vector<std::string> overrides = size_cluster(workload, options.shape, budget);
  std::ranges::move(plan_cpus(workload, options.shape, detect_host_cpus()), std::back_inserter(overrides));
  overrides.push_back("marker_directory=" + marker_directory.string());
  overrides.insert(overrides.end(), options.overrides.begin(), options.overrides.end());
  if (workload.site_count > options.shape.replica_count) {
    throw_error("site_count = {} exceeds the {} replicas; lower it, or raise --replicas", workload.site_count,
                options.shape.replica_count);
  }
  std::vector<std::string> sites;
  while (sites.size() < workload.site_count) sites.push_back(fmt::format("site-{}", sites.size() + 1));
  return init_cluster({.directory = directory,
                       .replica_count = options.shape.replica_count,
                       .base_port = 0,
                       .overrides = overrides,
                       .observer_count = workload.observer_count,
                       .observer_fan_out = 1,  // The deepest tree, so that observers have observers as children.
                       .use_tls = options.uses_tls,
                       .state_machine_types = {get_ledger_type()},
                       .sites = sites});
}

// The second access to a tmpfs page activates it, under a lock that all replicas share. This reads each file, so
// that the first pass over the log costs no more than the later ones.
void activate_file_pages(const Config& config) {
  std::vector<std::jthread> threads;
  threads.reserve(config.nodes.size());
  for (const NodeConfig& node : config.nodes) {
    threads.emplace_back([&node] {
      std::vector<char> buffer(256 * kKibibyte);
      std::error_code error;
      for (const auto& entry : std::filesystem::recursive_directory_iterator(node.data_directory, error)) {
        std::ifstream file(entry.path(), std::ios::binary);
        while (file.read(buffer.data(), std::ssize(buffer))) {
        }
      }
    });
  }
}

}  // namespace

BenchCluster::BenchCluster(const Workload& workload, BenchClusterOptions options)
    : options_(std::move(options)),
      memory_directory_("/dev/shm"),
      disk_directory_(create_disk_directory(options_)),
      config_path_(write_config(workload, options_, (disk_directory_ ? *disk_directory_ : memory_directory_).get_path(),
                                memory_directory_.get_path())),
      cluster_({.config_path = config_path_, .on_format_wait = throw_if_interrupted}) {
  if (!options_.log_directory.empty()) std::filesystem::create_directories(options_.log_directory);
  const Config& config = cluster_.get_config();
  const ProgressBar progress(fmt::format("Formatting {} replicas with {} segments of {} MiB",
                                         options_.shape.replica_count, config.segment_count,
                                         config.segment_size_bytes / kMebibyte));
  cluster_.format_replicas();
  if (!disk_directory_) activate_file_pages(config);
  cluster_.start_nodes();
}

BenchCluster::~BenchCluster() {
  remove_rebuild_records(cluster_.get_config().cluster_id);
  if (options_.log_directory.empty()) return;
  std::vector<std::filesystem::path> paths{config_path_};
  for (const NodeConfig& node : cluster_.get_config().nodes) paths.push_back(cluster_.get_log_path(node.id));
  for (const std::filesystem::path& path : paths) {
    std::error_code error;
    std::filesystem::copy(path, options_.log_directory, std::filesystem::copy_options::overwrite_existing, error);
    if (error) std::fprintf(stderr, "cannot copy %s: %s\n", path.c_str(), error.message().c_str());
  }
}

void BenchCluster::preallocate_snapshot_files() const {
  if (disk_directory_) return;
  for (const NodeConfig& node : cluster_.get_config().nodes) {
    const std::array paths = {node.snapshot_directory / get_snapshot_name(0),
                              node.snapshot_directory / get_snapshot_name(1)};
    const std::uintmax_t size_bytes = std::max(file_size(paths[0]), file_size(paths[1]));
    for (const std::filesystem::path& path : paths) {
      const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
      // The state grows during the run.
      if (fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(size_bytes + (size_bytes / 4))) != 0) {
        throw_system_error("cannot preallocate {}", path.native());
      }
    }
  }
}

void BenchCluster::signal_node(ReplicaId id, int signal_number) {
  const std::scoped_lock lock(mutex_);
  cluster_.signal_node(id, signal_number);
}

void BenchCluster::stall_node_thread(ReplicaId id, Nanoseconds duration_ns, std::uint64_t random_word) {
  const std::scoped_lock lock(mutex_);
  if (!cluster_.is_running(id)) return;
  const pid_t process_id = cluster_.get_process_id(id);
  const std::vector<pid_t> thread_ids = find_spinning_threads(process_id);
  if (!thread_ids.empty()) stall_thread(process_id, thread_ids[random_word % thread_ids.size()], duration_ns);
}

void BenchCluster::stop_node(ReplicaId id, int signal_number) {
  {
    const std::scoped_lock lock(mutex_);
    stopped_ids_.insert(id);
    cluster_.signal_node(id, signal_number);
  }
  const auto has_exited = [&] {
    const std::scoped_lock lock(mutex_);
    return !cluster_.is_running(id);
  };
  if (!wait_until(has_exited, kExitTimeoutNs)) {
    throw_error("node {} still runs {} s after signal {}", id, kExitTimeoutNs / kSecond, signal_number);
  }
}

void BenchCluster::wipe_node(ReplicaId id) {
  const std::scoped_lock lock(mutex_);
  // Deleting gigabytes stalls a shared disk for seconds, which replacing a disk does not. So they are deleted after the
  // run.
  const std::filesystem::path& directory = cluster_.get_config().get_node(id).data_directory;
  if (disk_directory_ && std::filesystem::exists(directory)) {
    std::filesystem::rename(directory, fmt::format("{}.wiped-{}", directory.string(), read_monotonic_ns()));
  }
  cluster_.wipe_node(id);
}

void BenchCluster::restart_node(ReplicaId id) {
  const std::scoped_lock lock(mutex_);
  stopped_ids_.erase(stopped_ids_.find(id));
  if (!stopped_ids_.contains(id)) cluster_.start_node(id);
}

void BenchCluster::throw_if_node_exited() {
  const std::scoped_lock lock(mutex_);
  for (const NodeConfig& node : cluster_.get_config().nodes) {
    if (stopped_ids_.contains(node.id)) continue;
    if (const std::optional<int> exit_status = cluster_.wait_for_exit(node.id, 0)) {
      throw_error("node {} exited with status {}; its log ends with:\n{}", node.id, *exit_status,
                  cluster_.read_log_tail(node.id));
    }
  }
}

std::string BenchCluster::read_log_tails() {
  const std::scoped_lock lock(mutex_);
  std::string text;
  for (const NodeConfig& node : cluster_.get_config().nodes) {
    text += fmt::format("\nnode {}:\n{}", node.id, cluster_.read_log_tail(node.id, 4));
  }
  return text;
}

}  // namespace flatlog::bench
