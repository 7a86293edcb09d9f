#include "operations/node_statuses.h"

namespace flatlog {

ReplicaId find_serving_leader(const NodeStatuses& nodes) {
  const NodeStatus* leader = nullptr;
  for (const NodeStatus& node : nodes) {
    if (!has_answered(node) || node.status.is_serving == 0) continue;
    if (leader == nullptr || node.status.term > leader->status.term) leader = &node;
  }
  return leader == nullptr ? 0 : leader->id;
}

}  // namespace flatlog
