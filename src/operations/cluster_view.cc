#include "operations/cluster_view.h"

#include <fmt/format.h>

#include <tuple>

#include "base/check.h"
#include "client/recovery_advice.h"
#include "protocol/type_names.h"

namespace flatlog {
namespace {

// Returns the leader of the latest term if deleted files keep it from committing its first entry, or else 0.
ReplicaId find_blocked_leader(const NodeStatuses& nodes) {
  const NodeStatus& leader = *std::ranges::max_element(nodes, {}, [](const NodeStatus& node) {
    return std::tuple(has_answered(node), node.status.term, node.status.role == Role::kLeader);
  });
  const ReplicaStatus& status = leader.status;
  if (status.role != Role::kLeader || status.recovery_state != RecoveryState::kVerified ||
      status.commit_index == status.last_index || !leader.details ||
      leader.details->result_state != ResultState::kConsistent) {
    return 0;
  }
  const std::size_t deleted_count = std::ranges::count_if(
      nodes, [&](const NodeStatus& node) { return status.membership.has_voter(node.id) && has_deleted_file(node); });
  const std::size_t working_count =
      std::ranges::count_if(status.peers, [&](const PeerStatus& peer) { return is_working_voter(status, peer); });
  const std::size_t quorum_size = status.membership.get_quorum_size();
  return working_count < quorum_size && working_count + deleted_count >= quorum_size ? leader.id : 0;
}

}  // namespace

ClusterView::ClusterView(const Config& config, NodeStatuses nodes, const StateMachineType* type)
    : nodes_(std::move(nodes)),
      serving_leader_id_(find_serving_leader(nodes_)),
      leader_id_(serving_leader_id_ != 0 ? serving_leader_id_ : find_blocked_leader(nodes_)) {
  for (const NodeStatus& node : nodes_) {
    const StatusDetails details = node.details.value_or(StatusDetails());
    types_.push_back(type != nullptr ? *type : decode_names(details.names));
    if (node.id == leader_id_) leader_details_ = details;
  }
  for (const NodeConfig& node : config.nodes) {
    if (node.is_observer) observer_ids_.push_back(node.id);
  }
}

const NodeStatus* ClusterView::find_node(ReplicaId id) const {
  const auto node = std::ranges::find(nodes_, id, &NodeStatus::id);
  return node != nodes_.end() && has_answered(*node) ? &*node : nullptr;
}

std::vector<DetailedNode> ClusterView::list_detailed_nodes(NodeSet set) const {
  std::vector<DetailedNode> nodes;
  for (const NodeStatus& node : nodes_) {
    if (node.details && !is_removed(node) &&
        (set == NodeSet::kAll || is_observer(node.id) == (set == NodeSet::kObservers)))
      nodes.push_back({node.id, node.status, *node.details, get_type(node.id)});
  }
  return nodes;
}

bool ClusterView::is_removed(const NodeStatus& node) const {
  return has_leader() && node.id != leader_id_ && !is_observer(node.id) && get_membership().has_removed(node.id);
}

const StateMachineType& ClusterView::get_type(ReplicaId id) const {
  return types_.at(std::ranges::find(nodes_, id, &NodeStatus::id) - nodes_.begin());
}

std::string ClusterView::explain_missing_leader() const {
  if (has_leader()) {
    return fmt::format(
        "replica {} is elected, but cannot serve until a majority of the voters runs without deleted files",
        leader_id_);
  }
  if (std::ranges::any_of(nodes_, has_answered)) return advise_on_recovery(nodes_);
  return fmt::format("no node answers ({}); check that `flatlog serve` runs with this configuration",
                     nodes_.front().error);
}

const NodeStatus& ClusterView::get_leader_node() const {
  CHECK(has_leader());
  return *find_node(leader_id_);
}

PeerStatus ClusterView::get_peer(ReplicaId id) const {
  const auto* const peer = std::ranges::find(get_leader().peers, id, &PeerStatus::id);
  return peer != get_leader().peers.end() ? *peer : PeerStatus();
}

bool ClusterView::is_working(ReplicaId id) const { return is_working_member(get_peer(id)); }

bool ClusterView::is_partitioned(ReplicaId id) const {
  const NodeStatus* node = find_node(id);
  return node == nullptr || node->status.leader_id != leader_id_ || get_peer(id).is_answering == 0;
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

std::vector<ReplicaId> ClusterView::list_working_voters() const {
  std::vector<ReplicaId> ids = list_voters();
  std::erase_if(ids, [this](ReplicaId id) { return !is_working(id); });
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
