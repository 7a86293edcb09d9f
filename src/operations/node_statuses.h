#pragma once

#include <vector>

#include "client/admin_client.h"

namespace flatlog {

using NodeStatuses = std::vector<NodeStatus>;

inline bool has_answered(const NodeStatus& node) { return node.reachability == Reachability::kAnswered; }

inline bool has_deleted_file(const NodeStatus& node) { return node.details && node.details->has_deleted_file != 0; }

// Returns the version of the node's executable, if it is known.
std::optional<std::string> get_version(const NodeStatus& node);

// Replaces the role that each node reports by its role in the cluster's membership.
void apply_member_roles(NodeStatuses& nodes);

// Returns the serving leader with the highest term, or 0.
ReplicaId find_serving_leader(const NodeStatuses& nodes);

}  // namespace flatlog
