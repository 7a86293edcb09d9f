#pragma once

#include "cluster/test_cluster.h"

namespace flatlog::cluster_test {

// After a restart, a replica knows only the commit index that its last entries carry.
inline void restart_only(TestCluster& cluster, const std::vector<ReplicaId>& survivor_ids) {
  LocalCluster& nodes = cluster.get_nodes();
  for (const NodeConfig& node : nodes.get_config().nodes) nodes.signal_node(node.id, SIGSTOP);
  for (const NodeConfig& node : nodes.get_config().nodes) nodes.kill_node(node.id);
  for (const ReplicaId id : survivor_ids) {
    nodes.start_node(id);
    wait_until("a survivor to start", [&] { return cluster.get_node_status(id).at("reachable") == true; });
  }
}

}  // namespace flatlog::cluster_test
