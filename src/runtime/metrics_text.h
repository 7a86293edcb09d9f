#pragma once

#include <string>

#include "flatlog/state_machine.h"
#include "node/replica.h"

namespace flatlog {

// Returns whether the node has recovered, is verified or an observer, has no stalled write, and knows a leader that can
// serve.
bool is_node_ready(const ReplicaStatus& status);

// Returns the Prometheus text exposition. While the replica recovers, it has only flatlog_ready.
std::string format_metrics(const ReplicaMetrics& metrics, const NodeConfig& node, const StateMachineType& type);

}  // namespace flatlog
