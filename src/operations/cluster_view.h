#pragma once

#include <optional>
#include <string>

#include "operations/node_statuses.h"

namespace flatlog {

enum class NodeSet : std::uint8_t { kAll, kReplicas, kObservers };

// A node that has sent its details. It refers to its ClusterView.
struct DetailedNode {
  ReplicaId id;
  const ReplicaStatus& status;
  const StatusDetails& details;
  const StateMachineType& type;  // May have only the names.
};

// One round of statuses, and what follows from them.
class ClusterView {
 public:
  // `type` names the settings and results. If it is null, each node's own names are used.
  ClusterView(const Config& config, NodeStatuses nodes, const StateMachineType* type = nullptr);

  [[nodiscard]] const NodeStatuses& get_nodes() const { return nodes_; }
  // Returns null unless the node has answered.
  [[nodiscard]] const NodeStatus* find_node(ReplicaId id) const;
  // Omits those for which is_removed holds.
  [[nodiscard]] std::vector<DetailedNode> list_detailed_nodes(NodeSet set = NodeSet::kAll) const;
  // According to the configuration, since the node may not answer.
  [[nodiscard]] bool is_observer(ReplicaId id) const { return std::ranges::count(observer_ids_, id) > 0; }
  // Returns whether a leader runs without this former member, which then affects nothing.
  [[nodiscard]] bool is_removed(const NodeStatus& node) const;
  // Precondition: `id` is in get_nodes().
  [[nodiscard]] const StateMachineType& get_type(ReplicaId id) const;

  // Returns 0 if no leader serves.
  [[nodiscard]] ReplicaId get_serving_leader_id() const { return serving_leader_id_; }
  // Whether a leader serves, or one is blocked: deleted files keep it from committing its first entry. A blocked leader
  // serves nothing, but rebuilds a restarted voter.
  [[nodiscard]] bool has_leader() const { return leader_id_ != 0; }
  // Returns why no leader serves, and what to run.
  [[nodiscard]] std::string explain_missing_leader() const;

  // ---- By the leader's status. Precondition: has_leader(). ----

  [[nodiscard]] const NodeStatus& get_leader_node() const;
  [[nodiscard]] const ReplicaStatus& get_leader() const { return get_leader_node().status; }
  // Returns zeros if the leader has sent none.
  [[nodiscard]] const StatusDetails& get_leader_details() const { return leader_details_; }
  [[nodiscard]] const Membership& get_membership() const { return get_leader().membership; }
  [[nodiscard]] std::vector<ReplicaId> list_voters() const;
  [[nodiscard]] std::vector<ReplicaId> list_working_voters() const;
  // Returns whether this voter or learner is verified, and stores and applies entries in time.
  [[nodiscard]] bool is_working(ReplicaId id) const;
  // Returns whether the member does not follow the leader, or the leader does not hear it.
  [[nodiscard]] bool is_partitioned(ReplicaId id) const;
  [[nodiscard]] bool is_drained(ReplicaId id) const;
  // Returns the working, undrained voter among `ids` that has the highest priority, or 0.
  [[nodiscard]] ReplicaId select_successor(const std::vector<ReplicaId>& ids) const;
  // Returns why the member or observer is not healthy or has not applied `index`, or an empty string.
  [[nodiscard]] std::string describe_problem(ReplicaId id, Index index) const;

 private:
  // Returns a default one unless `id` is a member.
  [[nodiscard]] PeerStatus get_peer(ReplicaId id) const;

  NodeStatuses nodes_;
  std::vector<StateMachineType> types_;  // In the order of nodes_.
  std::vector<ReplicaId> observer_ids_;
  ReplicaId serving_leader_id_;
  ReplicaId leader_id_;
  StatusDetails leader_details_;
};

}  // namespace flatlog
