#pragma once

#include "raft/replicator.h"

namespace flatlog {

// Hands leadership to a follower without waiting for an election timeout (dissertation, section 3.10). The leader
// admits nothing meanwhile, so that the target's log can win. The target's election is an ordinary one, so a lost or
// delayed TimeoutNow cannot affect safety.
class LeadershipTransfer {
 public:
  LeadershipTransfer(RaftContext& context, const Replicator& replicator) : context_(context), replicator_(replicator) {}

  [[nodiscard]] bool is_active() const { return target_id_ != 0; }
  // Returns whether a transfer was abandoned since the leader's previous timer.
  [[nodiscard]] bool has_just_failed() const;
  // `target_id` 0 selects the follower with the longest durable log, and prefers those without an apply backlog.
  Reason start_transfer(ReplicaId target_id, Nanoseconds max_apply_delay_ns = kNoDeadline);
  // Precondition: is_active().
  void run_cycle();
  void send_timeout_now(const Peer& target, std::uint16_t flags = 0);
  // Call once per heartbeat interval. Returns whether replies are pending, and voters still apply entries for them.
  bool check_reply_progress();

 private:
  [[nodiscard]] const Peer* find_target(ReplicaId target_id) const;
  [[nodiscard]] bool can_reply_without_leader(const Peer& target) const;
  void extend_deadline(const Peer& target);

  RaftContext& context_;
  const Replicator& replicator_;
  ReplicaId target_id_ = 0;
  Nanoseconds start_ns_ = 0;
  Nanoseconds deadline_ns_ = 0;
  Nanoseconds next_request_ns_ = 0;  // 0 before the first TimeoutNow.
  bool skips_replies_ = false;       // This transfer does not wait for the pending replies.
  Index applied_index_sum_ = 0;
  Nanoseconds last_apply_ns_ = 0;  // When applied_index_sum_ last changed.
};

}  // namespace flatlog
