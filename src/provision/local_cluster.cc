#include "provision/local_cluster.h"

#include <fmt/format.h>

#include <condition_variable>
#include <csignal>
#include <deque>
#include <fstream>
#include <future>
#include <mutex>
#include <thread>

#include "base/check.h"
#include "config/config_file.h"
#include "disk/linux_disk.h"
#include "provision/format_marker_file.h"
#include "provision/rebuild_record_files.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kStopTimeoutNs = 10 * kSecond;

}  // namespace

// Starts processes from one long-lived thread, because a child inherits the affinity of the thread that
// starts it and is killed when that thread ends.
class LocalCluster::Spawner {
 public:
  std::unique_ptr<ChildProcess> spawn_process(const ProcessOptions& options) {
    Request request([&options] { return std::make_unique<ChildProcess>(options); });
    auto process = request.get_future();
    {
      const std::scoped_lock lock(mutex_);
      request_ = std::move(request);
    }
    has_request_.notify_one();
    return process.get();
  }

 private:
  using Request = std::packaged_task<std::unique_ptr<ChildProcess>()>;

  void serve_requests(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    while (has_request_.wait(lock, stop_token, [this] { return request_.valid(); })) std::exchange(request_, {})();
  }

  std::mutex mutex_;
  std::condition_variable_any has_request_;
  Request request_;
  std::jthread thread_{[this](const std::stop_token& stop_token) { serve_requests(stop_token); }};
};

LocalCluster::LocalCluster(LocalClusterOptions options)
    : options_(std::move(options)), config_(load_config(options_.config_path)), spawner_(std::make_unique<Spawner>()) {}

LocalCluster::~LocalCluster() = default;

void LocalCluster::reload_config() { config_ = load_config(options_.config_path); }

void LocalCluster::format_replicas() {
  const Membership founders = config_.get_founding_membership();
  std::vector<ReplicaId> ids;
  for (const Member& member : founders.get_members()) ids.push_back(member.id);
  format_replicas(ids);
}

void LocalCluster::format_replicas(const std::vector<ReplicaId>& ids) {
  std::map<ReplicaId, std::unique_ptr<ChildProcess>> processes;
  for (const ReplicaId id : ids) processes[id] = start_command("format", id);
  for (const auto& [id, process] : processes) {
    while (!process->wait_for_exit(100 * kMillisecond)) options_.on_format_wait();
  }
  for (const auto& [id, process] : processes) {
    const int exit_status = process->wait_for_exit();
    if (exit_status == 0) continue;
    throw_error("formatting replica {} failed with exit status {}{}", id, exit_status,
                options_.uses_log_files ? ":\n" + read_log_tail(id) : "; see its message above");
  }
}

void LocalCluster::start_node(ReplicaId id) {
  CHECK(!is_running(id));
  processes_[id] = start_command("serve", id);
}

void LocalCluster::start_nodes() {
  for (const NodeConfig& node : config_.nodes) {
    if (!is_running(node.id)) start_node(node.id);
  }
}

void LocalCluster::signal_node(ReplicaId id, int signal_number) {
  if (is_running(id)) processes_.at(id)->send_signal(signal_number);
}

void LocalCluster::kill_node(ReplicaId id) {
  if (!is_running(id)) return;
  processes_.at(id)->send_signal(SIGKILL);
  processes_.at(id)->wait_for_exit();
}

void LocalCluster::stop_nodes() {
  for (const auto& [id, process] : processes_) {
    process->send_signal(SIGTERM);
    process->send_signal(SIGCONT);
  }
  for (const auto& [id, process] : processes_) {
    if (!process->wait_for_exit(kStopTimeoutNs)) kill_node(id);
  }
}

std::optional<int> LocalCluster::wait_for_exit(ReplicaId id, Nanoseconds timeout_ns) {
  return processes_.at(id)->wait_for_exit(timeout_ns);
}

bool LocalCluster::is_running(ReplicaId id) { return processes_.contains(id) && !wait_for_exit(id, 0); }

pid_t LocalCluster::get_process_id(ReplicaId id) const { return processes_.at(id)->get_process_id(); }

void LocalCluster::wipe_node(ReplicaId id) {
  CHECK(!is_running(id));
  std::filesystem::remove_all(config_.get_node(id).data_directory);
  std::filesystem::remove_all(config_.get_node(id).snapshot_directory);
}

void LocalCluster::remove_marker(ReplicaId id) {
  CHECK(!is_running(id));
  std::filesystem::remove(get_marker_path(config_.marker_directory, config_.cluster_id, id));
  for (const std::filesystem::path& path : get_format_marker_paths(config_, id)) std::filesystem::remove(path);
}

void LocalCluster::remove_data() {
  processes_.clear();
  for (const NodeConfig& node : config_.nodes) {
    wipe_node(node.id);
    remove_marker(node.id);
  }
  remove_rebuild_records(config_.cluster_id);
}

std::filesystem::path LocalCluster::get_log_path(ReplicaId id) const {
  return options_.config_path.parent_path() / fmt::format("replica-{}.log", id);
}

std::string LocalCluster::read_log_tail(ReplicaId id, std::size_t line_count) const {
  std::ifstream file(get_log_path(id));
  std::deque<std::string> lines;
  for (std::string line; std::getline(file, line);) {
    lines.push_back(line);
    if (lines.size() > line_count) lines.pop_front();
  }
  return fmt::to_string(fmt::join(lines, "\n"));
}

std::unique_ptr<ChildProcess> LocalCluster::start_command(const std::string& command, ReplicaId id) {
  const std::filesystem::path log_path = options_.uses_log_files ? get_log_path(id) : "";
  return spawner_->spawn_process({
      .arguments = {options_.executable, command, "--config", options_.config_path, "--replica", fmt::to_string(id)},
      .output_path = log_path,
      .error_path = log_path,
  });
}

}  // namespace flatlog
