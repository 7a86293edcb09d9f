#pragma once

#include <string>

#include "operations/node_statuses.h"

namespace flatlog {

// One round of statuses in which a leader serves, and what follows from them.
class ClusterView {
 public:
  // Precondition: find_serving_leader names a node of `nodes`, and it has its details.
  explicit ClusterView(NodeStatuses nodes);

  [[nodiscard]] const NodeStatuses& get_nodes() const { return nodes_; }
  [[nodiscard]] const ReplicaStatus& get_leader() const { return nodes_[leader_index_].status; }
  [[nodiscard]] const StatusDetails& get_leader_details() const { return leader_details_; }
  [[nodiscard]] const Membership& get_membership() const { return get_leader().membership; }
  // Returns null unless the node has answered.
  [[nodiscard]] const NodeStatus* find_node(ReplicaId id) const;

  // Returns whether, by the leader's status, this voter or learner is verified and stores and applies entries in time.
  [[nodiscard]] bool is_working(ReplicaId id) const;
  [[nodiscard]] bool is_drained(ReplicaId id) const;
  // Returns the working, undrained voter among `ids` that has the highest priority, or 0.
  [[nodiscard]] ReplicaId select_successor(const std::vector<ReplicaId>& ids) const;
  [[nodiscard]] std::vector<ReplicaId> list_voters() const;
  // Returns why the member or observer is not healthy or has not applied `index`, or an empty string.
  [[nodiscard]] std::string describe_problem(ReplicaId id, Index index) const;

 private:
  NodeStatuses nodes_;
  std::size_t leader_index_;
  StatusDetails leader_details_;
};

}  // namespace flatlog
