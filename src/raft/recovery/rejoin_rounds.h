#pragma once

#include "raft/recovery/recovery_quorum.h"
#include "raft/replicator.h"

namespace flatlog {

// The no-ops with which a leader verifies itself and the members that restarted without their markers. A round records
// each member's incarnation id and then appends a no-op, and replaces the previous round.
class RejoinRounds {
 public:
  RejoinRounds(RaftContext& context, RecoveryQuorum& recovery, const Replicator& replicator)
      : context_(context), recovery_(recovery), replicator_(replicator) {}

  // Postpones the round if the ring is full.
  void start_round();
  void start_due_round() {
    if (!is_round_needed_ || context_.now_ns < next_round_ns_) return;
    // A normal quorum completes the pending round first, and no snapshot frees the blocks of uncommitted no-ops.
    if (!is_round_pending() || !recovery_.is_blocked_by_stalled_disk()) start_round();
  }
  // Each of these may make a round due.
  void handle_message(const Peer& peer);
  void run_timer();

  void handle_acknowledgement(const Peer& peer);
  // Completes the round if its no-op is at most `stored_index`, which a normal quorum has stored, or if its recovery
  // set has stored it. Then verifies this replica. No later leader lacks that no-op, so the round counts as committed
  // also while limit_commit_index keeps the commit index below it.
  void complete_round(Index stored_index);
  [[nodiscard]] bool is_round_pending() const { return completed_index_ < rejoin_index_; }
  // Returns 0 while the round is pending.
  [[nodiscard]] Index get_committed_index() const { return is_round_pending() ? 0 : rejoin_index_; }

 private:
  void replace_outdated_round();
  [[nodiscard]] bool has_stored_round(const Peer& peer) const;
  [[nodiscard]] bool needs_first_record() const;
  [[nodiscard]] bool needs_record(const Peer& peer) const;
  void append_records();

  RaftContext& context_;
  RecoveryQuorum& recovery_;
  const Replicator& replicator_;
  Index rejoin_index_ = 0;     // The latest round's no-op, which has the current term. 0 before the first.
  Index completed_index_ = 0;  // The no-op of the latest complete round.
  bool is_round_needed_ = false;
  bool has_recorded_move_ = false;  // No entry says yet that the record is committed.
  Nanoseconds next_round_ns_ = 0;
  Nanoseconds round_start_ns_ = 0;
  Nanoseconds replacement_backoff_ns_ = 0;  // The minimum age of a round that is replaced because of a slow voter.
};

}  // namespace flatlog
