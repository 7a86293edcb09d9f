#pragma once

#include <filesystem>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "bench/cluster_sizing.h"
#include "bench/temporary_directory.h"
#include "provision/local_cluster.h"

namespace flatlog::bench {

struct BenchClusterOptions {
  std::filesystem::path directory;
  ClusterShape shape{Profile::kDisk, 5};
  bool uses_tls = false;
  std::vector<std::string> overrides;   // KEY=VALUE, applied after those of size_cluster.
  std::filesystem::path log_directory;  // If set, receives the configuration and the nodes' logs at the end.
};

// A cluster of `serve` processes that is sized for one workload, and leaves nothing behind. Thread-safe.
class BenchCluster {
 public:
  // Formats and starts the nodes, without waiting for them. Construct it before starting threads.
  BenchCluster(const Workload& workload, BenchClusterOptions options);
  ~BenchCluster();
  BenchCluster(const BenchCluster&) = delete;
  BenchCluster& operator=(const BenchCluster&) = delete;

  [[nodiscard]] const std::filesystem::path& get_config_path() const { return config_path_; }

  // On the emulated profile, allocates the pages of both snapshot files of each node, like those of the log. A disk
  // write allocates no memory, but a first tmpfs write can fault in the hypervisor. Precondition: each has a snapshot.
  void preallocate_snapshot_files() const;

  void signal_node(ReplicaId id, int signal_number);
  // Stalls one spinning thread of the node, if it is running. `random_word` selects the thread.
  void stall_node_thread(ReplicaId id, Nanoseconds duration_ns, std::uint64_t random_word);
  // Sends the signal and waits for the exit. The node stays down until each call has its restart_node.
  void stop_node(ReplicaId id, int signal_number);
  // Precondition: the node is stopped.
  void wipe_node(ReplicaId id);
  void restart_node(ReplicaId id);

  // Throws Error, with the end of its log, if a node that was not stopped has exited.
  void throw_if_node_exited();
  // Returns the last lines of every node's log.
  [[nodiscard]] std::string read_log_tails();

 private:
  BenchClusterOptions options_;
  TemporaryDirectory memory_directory_;
  std::optional<TemporaryDirectory> disk_directory_;
  std::filesystem::path config_path_;
  std::mutex mutex_;
  LocalCluster cluster_;
  std::multiset<ReplicaId> stopped_ids_;
};

}  // namespace flatlog::bench
