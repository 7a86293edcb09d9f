#pragma once

#include "raft/availability/leadership_policy.h"

namespace flatlog {

// A leader's part of the fast handover: it names one successor while the budget allows, and tells the voters.
class SuccessorPlanner {
 public:
  // `replaced_leader_id` is the leader that a fast handover to this replica has deposed, or 0.
  SuccessorPlanner(RaftContext& context, const LeadershipPolicy& policy, ReplicaId replaced_leader_id)
      : context_(context), policy_(policy), replaced_leader_id_(replaced_leader_id) {}

  [[nodiscard]] ReplicaId get_successor_id() const { return successor_id_; }
  // Call once per heartbeat interval.
  void run_timer(bool can_serve);
  // Precondition: `peer` has responded in this term.
  void record_response(const Peer& peer) {
    if (peer.id == replaced_leader_id_) record_return_of_replaced_leader();
  }
  // This leader is about to ask a replica to campaign, which the successor must not contest.
  void withdraw_successor() { set_successor(0); }

 private:
  void record_return_of_replaced_leader();
  void set_successor(ReplicaId id);
  void send_notices();

  RaftContext& context_;
  const LeadershipPolicy& policy_;
  ReplicaId replaced_leader_id_;  // 0 after its first response.
  const Nanoseconds term_start_ns_ = context_.now_ns;
  ReplicaId successor_id_ = 0;
  Nanoseconds next_notice_ns_ = 0;
  bool is_suspended_ = false;
};

}  // namespace flatlog
