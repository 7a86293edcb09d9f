#pragma once

#include <optional>

#include "raft/availability/peer_health.h"
#include "raft/member_reports.h"

namespace flatlog {

// Hands leadership to a follower without waiting for an election timeout (dissertation, section 3.10). The leader
// admits nothing meanwhile, so that the target's log can win. The target's election is an ordinary one, so a lost or
// delayed TimeoutNow cannot affect safety.
class LeadershipTransfer {
 public:
  LeadershipTransfer(RaftContext& context, const Replicator& replicator, const HealthModel& health,
                     const MemberReports& reports)
      : context_(context), replicator_(replicator), health_(health), reports_(reports) {}

  [[nodiscard]] bool is_active() const { return target_id_ != 0; }
  // Returns whether a transfer was abandoned since the leader's previous timer.
  [[nodiscard]] bool has_just_failed() const;
  // Precondition: !is_active(), and `target` is another voter.
  void start_transfer(const Peer& target);
  // Precondition: is_active().
  void run_cycle();
  // `target` ignores the request after `lifetime_ns`.
  void send_timeout_now(const Peer& target, std::optional<Nanoseconds> lifetime_ns = std::nullopt,
                        std::uint16_t flags = 0);

 private:
  [[nodiscard]] bool can_reply_without_leader(const Peer& target) const;
  void extend_deadline(const Peer& target);

  RaftContext& context_;
  const Replicator& replicator_;
  const HealthModel& health_;
  const MemberReports& reports_;
  ReplicaId target_id_ = 0;
  Nanoseconds start_ns_ = 0;
  Nanoseconds deadline_ns_ = 0;
  Nanoseconds next_request_ns_ = 0;  // 0 before the first TimeoutNow.
  bool skips_replies_ = false;       // This transfer does not wait for the pending replies.
};

}  // namespace flatlog
