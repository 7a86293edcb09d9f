#pragma once

#include "node/apply/reply_router.h"
#include "node/replica_view.h"
#include "protocol/status_details.h"
#include "raft/raft.h"

namespace flatlog {

// Keeps a replica whose results differ from the cluster's from answering. A leader collects the voters' result
// checksums and logs the one that a majority has; every replica compares its own with the log, on replay too.
// docs/internals/consensus.md describes the protocol. No method may be called while a snapshot is being installed.
class ResultAuditor {
 public:
  ResultAuditor(const ReplicaView& replica, Raft& raft, const ReplicatedLog& log, const ReplicatedState& state,
                ReplyRouter& replies)
      : replica_(replica), raft_(raft), log_(log), state_(state), replies_(replies) {}

  // Call after applying entries, before anything is answered from them.
  void check_applied_entries() {
    if (state_.get_result_checker().get_divergence()) [[unlikely]] {
      handle_divergence();
    }
  }
  // Call about once per heartbeat interval.
  void run_timers(bool has_log_space);
  void fill_details(StatusDetails& details) const;

 private:
  void handle_divergence();
  // Returns a voter for which HeldReplies would hold every result, or else 0. It has diverged, or is silent while
  // others have.
  [[nodiscard]] ReplicaId find_awaited_voter() const;
  // Returns whether `peer` is this leader, or has responded to it within the election timeout.
  [[nodiscard]] bool is_responding(const Peer& peer) const;
  void run_leader(bool has_log_space);
  // Returns whether a majority confirms `probe`. Otherwise it may change the result state.
  bool count_votes(const ResultProbe& probe);
  void change_state(ResultState state);

  const ReplicaView replica_;
  Raft& raft_;
  const ReplicatedLog& log_;
  const ReplicatedState& state_;
  ReplyRouter& replies_;
  Index disputed_index_ = 0;          // Of the probe that started the last dispute.
  EntryId record_id_;                 // Of the last record appended, without its checksum.
  Nanoseconds record_time_ns_ = 0;    // When it was appended.
  Nanoseconds wait_start_ns_ = 0;     // Since when the leader has needed the votes on the last probe.
  Nanoseconds lag_time_ns_ = 0;       // When a voter last had that probe's record stored, but not applied.
  Nanoseconds follower_time_ns_ = 0;  // When this replica last was not the leader.
};

}  // namespace flatlog
