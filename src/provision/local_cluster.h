// Runs the nodes of a cluster as `flatlog serve` processes on this host.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "os/child_process.h"

namespace flatlog {

struct LocalClusterOptions {
  std::filesystem::path config_path;
  std::filesystem::path executable = std::filesystem::read_symlink("/proc/self/exe");
  bool uses_log_files = true;  // False: the nodes write to this process's standard error.
  // Called every 100 ms while replicas are formatted. An exception from it ends the formatting.
  std::function<void()> on_format_wait = [] {};
};

// One thread at a time may call it. Whichever thread starts a node, the node gets the CPU affinity of the
// thread that constructed this object, and is killed when this object or this process ends.
class LocalCluster {
 public:
  explicit LocalCluster(LocalClusterOptions options);
  ~LocalCluster();
  LocalCluster(const LocalCluster&) = delete;
  LocalCluster& operator=(const LocalCluster&) = delete;

  [[nodiscard]] const Config& get_config() const { return config_; }
  // Reads the file again, after nodes were added to it.
  void reload_config();

  // Runs `flatlog format` in parallel, by default for all founding members. Throws Error with the log of a failure.
  void format_replicas(const std::vector<ReplicaId>& ids);
  void format_replicas();

  // Precondition: the node is not running. Does not wait for it to be ready.
  void start_node(ReplicaId id);
  // Starts each configured node that is not running.
  void start_nodes();

  // Does nothing if the node is not running.
  void signal_node(ReplicaId id, int signal_number);
  // Sends SIGKILL and waits for the exit.
  void kill_node(ReplicaId id);
  // Sends SIGTERM to all, followers and leader alike, and kills those that are left after a timeout.
  void stop_nodes();

  // Returns the exit status, or nullopt if the node is still running after `timeout_ns`.
  // Precondition: the node was started.
  std::optional<int> wait_for_exit(ReplicaId id, Nanoseconds timeout_ns);
  bool is_running(ReplicaId id);
  // Precondition: the node was started.
  [[nodiscard]] pid_t get_process_id(ReplicaId id) const;

  // Deletes the node's data and snapshot directories, and keeps its marker. Precondition: it is not running.
  void wipe_node(ReplicaId id);
  // Deletes the node's marker, as a reboot does. Precondition: it is not running.
  void remove_marker(ReplicaId id);
  // Kills all nodes, and deletes their data and markers. The configuration and the log files stay.
  void remove_data();

  // replica-ID.log beside the configuration file. Restarts append to it.
  [[nodiscard]] std::filesystem::path get_log_path(ReplicaId id) const;
  // Returns the last lines of the log file.
  [[nodiscard]] std::string read_log_tail(ReplicaId id, std::size_t line_count = 10) const;

 private:
  class Spawner;

  [[nodiscard]] std::unique_ptr<ChildProcess> start_command(const std::string& command, ReplicaId id);

  LocalClusterOptions options_;
  Config config_;
  std::unique_ptr<Spawner> spawner_;
  std::map<ReplicaId, std::unique_ptr<ChildProcess>> processes_;
};

}  // namespace flatlog
