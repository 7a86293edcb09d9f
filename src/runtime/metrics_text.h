#pragma once

#include <string>

#include "flatlog/state_machine.h"
#include "node/replica.h"

namespace flatlog {

// Returns whether the node has recovered, has no stalled write, and is a verified replica that knows a leader that can
// serve, or an observer with a current log.
bool is_node_ready(const ReplicaMetrics& metrics);

// Returns the Prometheus text exposition. While the replica recovers, it has only flatlog_ready.
std::string format_metrics(const ReplicaMetrics& metrics, const NodeConfig& node, const StateMachineType& type);

}  // namespace flatlog
