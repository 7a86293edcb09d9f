#include "operations/node_statuses.h"

#include <tuple>

namespace flatlog {

std::optional<std::string> get_version(const NodeStatus& node) {
  if (node.details) return node.details->get_version();
  return node.is_version_0_1 ? std::optional("0.1") : std::nullopt;
}

// Without a leader, the node with the highest commit index decides, because an empty replica knows no membership.
void apply_member_roles(NodeStatuses& nodes) {
  const ReplicaId leader_id = find_serving_leader(nodes);
  const auto reference = std::ranges::max_element(nodes, {}, [&](const NodeStatus& node) {
    return std::tuple(node.id == leader_id, node.status.commit_index, node.status.membership.highest_used_id);
  });
  for (NodeStatus& node : nodes) node.status.role = get_member_role(node.status, reference->status.membership);
}

ReplicaId find_serving_leader(const NodeStatuses& nodes) {
  const NodeStatus* leader = nullptr;
  for (const NodeStatus& node : nodes) {
    if (!has_answered(node) || node.status.is_serving == 0) continue;
    if (leader == nullptr || node.status.term > leader->status.term) leader = &node;
  }
  return leader == nullptr ? 0 : leader->id;
}

}  // namespace flatlog
