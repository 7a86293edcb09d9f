#pragma once

#include "raft/availability/leader_preference.h"
#include "raft/availability/leadership_transfer.h"
#include "raft/availability/progress_monitor.h"
#include "raft/member_reports.h"

namespace flatlog {

struct LeadershipAction {
  enum class Kind : std::uint8_t {
    kContinue,
    kTransfer,  // Stop admitting, and hand over to `successor` once it has the whole log.
    kOffer,     // Continue, but ask `successor` to campaign if it reaches a majority without this leader.
    kStepDown,  // At once. `successor`, if there is one, is asked to campaign.
  };

  Kind kind = Kind::kContinue;
  const Peer* successor = nullptr;
};

// Decides whether a leader should give up leadership, and to whom. It affects availability only, never safety: every
// successor must win an ordinary election.
class LeadershipPolicy {
 public:
  LeadershipPolicy(RaftContext& context, const Replicator& replicator, const HealthModel& health,
                   ProgressMonitor& monitor, const MemberReports& reports, const LeadershipTransfer& transfer,
                   Nanoseconds election_duration_ns);

  // Call once per heartbeat interval, after the monitor's timer. The caller must take the action.
  LeadershipAction select_action(bool has_committed_in_term, bool can_serve);
  // Returns `target_id`, or the best voter if that is 0; or null if it cannot take over at once, or if its apply delay
  // exceeds `max_apply`.
  [[nodiscard]] const Peer* find_transfer_target(ReplicaId target_id, ApplyHealth max_apply) const;
  // Returns the voter that should take over if this leader falls silent, or null if no majority could without it.
  [[nodiscard]] const Peer* find_handover_successor(ReplicaId current_id) const;

 private:
  // Returns the follower with the highest `get_rank` among those that can lead and satisfy `is_suitable`, or null.
  template <typename Predicate, typename Getter>
  [[nodiscard]] const Peer* find_best_voter(Predicate is_suitable, Getter get_rank) const;
  [[nodiscard]] const Peer* find_successor_with_healthy_majority() const;
  [[nodiscard]] bool has_healthy_majority(const Peer& successor) const;
  [[nodiscard]] bool must_hand_over(bool has_committed_in_term) const;
  bool check_reply_progress();
  [[nodiscard]] bool has_disk_fault() const;
  const Peer* select_faster_voter();
  const Peer* select_preferred_voter();

  RaftContext& context_;
  const Replicator& replicator_;
  const HealthModel& health_;
  ProgressMonitor& monitor_;
  const MemberReports& reports_;
  const LeadershipTransfer& transfer_;
  LeaderPreference preference_{context_, health_, reports_};
  Nanoseconds first_quorum_check_ns_;
  // Successive timers with a full log. At the first, the followers may not have reported that theirs are full too.
  std::uint64_t full_log_timer_count_ = 0;
  Index applied_index_sum_ = 0;
  Nanoseconds last_apply_ns_ = 0;  // When applied_index_sum_ last changed.
};

}  // namespace flatlog
