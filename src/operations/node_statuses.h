#pragma once

#include <vector>

#include "client/admin_client.h"

namespace flatlog {

using NodeStatuses = std::vector<NodeStatus>;

inline bool has_answered(const NodeStatus& node) { return node.reachability == Reachability::kAnswered; }

// Returns the serving leader with the highest term, or 0.
ReplicaId find_serving_leader(const NodeStatuses& nodes);

}  // namespace flatlog
