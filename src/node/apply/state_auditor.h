#pragma once

#include "node/apply/result_auditor.h"
#include "node/snapshot/snapshot_source.h"
#include "protocol/state_record.h"

namespace flatlog {

// Finds a state that differs from the cluster's although no result has shown it. A leader appends a checkpoint,
// collects the voters' state checksums and logs the outcome; every node compares its own checksum with that.
// docs/internals/consensus.md describes the protocol.
class StateAuditor {
 public:
  StateAuditor(const ReplicaView& replica, Raft& raft, const SnapshotSource& source, ResultAuditor& results)
      : replica_(replica), raft_(raft), source_(source), results_(results) {}

  // Call after applying an entry that is not a command.
  void record_entry(const EntryHeader& header);
  // Another executable may have computed the recorded checksums up to `last_index`, so they refute no state.
  void ignore_records(Index last_index) { ignored_index_ = last_index; }
  // Call about once per heartbeat interval. `installed_index` is that of the last snapshot from another node, or 0.
  void run_timers(Index applied_index, Index installed_index, bool has_log_space);

 private:
  // A comparison that this replica has started as the leader.
  struct Check {
    Term term = 0;
    Index checkpoint_index = 0;
    bool is_running = false;
    Nanoseconds duration_ns = 0;  // Of its own state checksum.
    bool is_overdue = false;      // It has timed out without a record. Late reports count until the next one starts.
  };

  // The wait of the snapshot downloads for a comparison.
  struct Wait {
    Index snapshot_index = 0;  // The highest one, or 0 if no download waits.
    Index applied_index = 0;   // At the start. This node computes the checksum of any later checkpoint.
    Nanoseconds start_ns = 0;
    Nanoseconds request_ns = 0;  // When a download was last active.
    Nanoseconds checksum_duration_ns = 0;
    Index checkpoint_index = 0;  // For backups: of the first checkpoint after applied_index, or 0.
  };

  void compare_checksum(const ResultProbe& own_probe);
  void declare_divergence(const ReplayCheck::Mismatch& mismatch);
  // `checksum_index` is that of this node's last state checksum.
  void update_waits(Index applied_index, Index checksum_index);
  void record_request(Wait& wait, StateCheckState::Downloads& downloads, Index applied_index) const;
  // If `is_exempt`, `downloads` need no comparison.
  void release_downloads(Wait& wait, StateCheckState::Downloads& downloads, Index checksum_index, bool is_exempt) const;
  [[nodiscard]] bool has_timed_out(const Wait& wait) const;
  // Returns 0 if no download waits.
  [[nodiscard]] Index get_awaited_index() const {
    return std::max(backup_wait_.applied_index, other_wait_.applied_index);
  }
  // Returns false with a single voter, and under a leader or source of version 0.4.
  [[nodiscard]] bool can_request_check() const;
  // Returns whether this node leads, and a comparison may need a voter that waits for its snapshot.
  [[nodiscard]] bool needs_fetching_voter() const;
  // Returns the time since this node last had a leader, or as an observer, a source that was current.
  [[nodiscard]] Nanoseconds get_isolation_ns() const;
  // For a leader. Returns whether `peer` answers it, and does not fetch.
  [[nodiscard]] bool is_current(const Peer& peer) const;
  void run_leader(const StateReport& own_report);
  [[nodiscard]] bool is_check_due() const;
  // Returns the outcome, unless it needs more reports. If `is_final`, none is expected.
  [[nodiscard]] std::optional<StateRecord> count_votes(const StateReport& own_report, bool is_final) const;

  const ReplicaView replica_;
  Raft& raft_;
  const SnapshotSource& source_;
  ResultAuditor& results_;
  StateRecord record_;         // The last one that was applied.
  Index confirmed_index_ = 0;  // Of the last checkpoint at which this node had the majority's checksum.
  Index agreed_index_ =
      0;  // Of the last checkpoint for which an applied record has a checksum, and is not provisional.
  Index provisional_index_ = 0;     // As confirmed_index_, but only for the downloads that are waiting.
  bool is_disputed_ = false;        // By the last record whose checkpoint this node has computed.
  Nanoseconds check_time_ns_ = 0;   // When this node last started a comparison or applied a record.
  Nanoseconds leader_time_ns_ = 0;  // When it last knew a leader.
  Index ignored_index_ = 0;         // See ignore_records.
  Check check_;
  Wait backup_wait_;
  Wait other_wait_;
};

}  // namespace flatlog
