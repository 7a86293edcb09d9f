#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string_view>

#include "bench/bench_cluster.h"
#include "bench/events.h"
#include "bench/status_monitor.h"
#include "bench/verifier.h"
#include "flatlog/client.h"

namespace flatlog::bench {

struct Checkpoint {
  Index index = 0;
  std::size_t compared_node_count = 0;
};

// The connections of a benchmark to its cluster, and the waits for the cluster's state. Construct it on the
// background CPUs, which its threads inherit.
struct ClusterAccess {
  // `started_cluster` is null for a cluster that the benchmark did not start, some nodes of which may be down.
  ClusterAccess(const std::filesystem::path& config_path, BenchCluster* started_cluster);

  // Like wait_until, and throws Error if a node of own_cluster exits.
  bool wait_for_cluster(const std::function<bool()>& condition, Nanoseconds timeout_ns) const;
  // Returns its status, which can lag by a heartbeat interval but includes the entry at `min_applied_index`.
  // Throws Error if none serves in time.
  [[nodiscard]] ReplicaStatus wait_for_leader(Index min_applied_index = 0) const;
  // Waits until the nodes have applied what is committed now. Returns the ids of those that have.
  [[nodiscard]] std::vector<ReplicaId> wait_for_catch_up() const;
  // Makes every node save a snapshot, and waits for them.
  void save_snapshots() const;
  // Commits a checkpoint entry, and adds an error for each node whose checksums differ or never arrive.
  Checkpoint compare_nodes(Verification& verification) const;
  // Returns the index of the checkpoint entry that it commits.
  [[nodiscard]] Index commit_checkpoint(const CheckpointRequest& request) const;
  // One line for each node, for error messages.
  [[nodiscard]] std::string describe_nodes() const;

  BenchCluster* own_cluster;
  Config config;
  Client client;
  std::unique_ptr<Network> client_network;
  std::unique_ptr<Network> admin_network;
  std::unique_ptr<Network> subscriber_network;
  EventLog events;
  StatusMonitor monitor;
};

}  // namespace flatlog::bench
