#include "operations/cluster_view.h"

#include <fmt/format.h>

#include "base/check.h"

namespace flatlog {

ClusterView::ClusterView(NodeStatuses nodes)
    : nodes_(std::move(nodes)),
      leader_index_(std::ranges::find(nodes_, find_serving_leader(nodes_), &NodeStatus::id) - nodes_.begin()) {
  CHECK(leader_index_ < nodes_.size() && nodes_[leader_index_].details);
  leader_details_ = nodes_[leader_index_].details.value_or(StatusDetails());
}

const NodeStatus* ClusterView::find_node(ReplicaId id) const {
  const auto node = std::ranges::find(nodes_, id, &NodeStatus::id);
  return node != nodes_.end() && has_answered(*node) ? &*node : nullptr;
}

bool ClusterView::is_working(ReplicaId id) const {
  const auto* const peer = std::ranges::find(get_leader().peers, id, &PeerStatus::id);
  return peer != get_leader().peers.end() && is_working_member(*peer);
}

bool ClusterView::is_drained(ReplicaId id) const {
  return flatlog::is_drained(leader_details_.drain_leases, id, leader_details_.log_time_ns);
}

ReplicaId ClusterView::select_successor(const std::vector<ReplicaId>& ids) const {
  const auto get_priority = [&](ReplicaId id) {
    return find_placement(leader_details_.placements, id).leader_priority;
  };
  ReplicaId best_id = 0;
  for (const ReplicaId id : ids) {
    if (!get_membership().has_voter(id) || !is_working(id) || is_drained(id)) continue;
    if (best_id == 0 || get_priority(id) > get_priority(best_id)) best_id = id;
  }
  return best_id;
}

std::vector<ReplicaId> ClusterView::list_voters() const {
  std::vector<ReplicaId> ids;
  for (const Member& member : get_membership().get_members()) {
    if (member.is_voter != 0) ids.push_back(member.id);
  }
  return ids;
}

// The leader may not have noticed a restart yet, so the node's own status counts too.
std::string ClusterView::describe_problem(ReplicaId id, Index index) const {
  const NodeStatus* node = find_node(id);
  if (node == nullptr) return fmt::format("node {} does not answer", id);
  const ReplicaStatus& status = node->status;
  if (status.role != Role::kObserver) {
    if (status.recovery_state != RecoveryState::kVerified)
      return fmt::format("replica {} is {}", id, get_name(status.recovery_state));
    if (status.leader_id != get_leader().id) return fmt::format("replica {} does not follow the leader", id);
    if (!is_working(id)) return fmt::format("replica {} lags, has no log space or is cut off from the leader", id);
  }
  if (status.applied_index >= index) return {};
  return fmt::format("node {} has applied index {} of {}", id, status.applied_index, index);
}

}  // namespace flatlog
