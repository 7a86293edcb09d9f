#pragma once

#include "node/apply/result_auditor.h"
#include "node/snapshot/serving_source.h"
#include "protocol/state_record.h"

namespace flatlog {

// Finds a state that differs from the cluster's although no result has shown it. A leader appends a checkpoint,
// collects the voters' state checksums and logs the outcome; every node compares its own checksum with that.
// docs/internals/consensus.md describes the protocol.
class StateAuditor {
 public:
  // If `source` is null, it compares nothing, and delays no download.
  StateAuditor(const ReplicaView& replica, Raft& raft, const ServingSource* source, ResultAuditor& results)
      : replica_(replica), raft_(raft), source_(source), results_(results) {}

  // Call after applying an entry that is not a command.
  void record_entry(const EntryHeader& header);
  // Call about once per heartbeat interval.
  void run_timers(Index applied_index, bool has_log_space);

 private:
  // A comparison that this replica has started as the leader.
  struct Check {
    Term term = 0;
    Index checkpoint_index = 0;
    bool is_running = false;
    Nanoseconds duration_ns = 0;  // Of its own state checksum.
  };

  // The wait of the snapshot downloads for a comparison.
  struct Wait {
    Index snapshot_index = 0;  // The highest one, or 0 if no download waits.
    Index applied_index = 0;   // At the start. This node computes the checksum of any later checkpoint.
    Nanoseconds start_ns = 0;
    Nanoseconds request_ns = 0;  // When a download was last active.
    Nanoseconds checksum_duration_ns = 0;
  };

  void compare_checksum(const ResultProbe& own_probe);
  // `checksum_index` is that of this node's last state checksum.
  void update_wait(Index applied_index, Index checksum_index);
  // Returns false on an observer, with a single voter, and under a leader of version 0.4.
  [[nodiscard]] bool can_request_check() const;
  void run_leader(const ResultProbe& own_probe);
  [[nodiscard]] bool is_check_due() const;
  // Returns the outcome, unless it needs more reports. If `is_final`, none is expected.
  [[nodiscard]] std::optional<StateRecord> count_votes(const ResultProbe& own_probe, bool is_final) const;

  const ReplicaView replica_;
  Raft& raft_;
  const ServingSource* source_;
  ResultAuditor& results_;
  StateRecord record_;              // The last one that was applied.
  Index confirmed_index_ = 0;       // Of the last checkpoint at which this node had the majority's checksum.
  bool is_disputed_ = false;        // By the last record whose checkpoint this node has computed.
  Nanoseconds check_time_ns_ = 0;   // When this node last started a comparison or applied a record.
  Nanoseconds leader_time_ns_ = 0;  // When it last knew a leader.
  Check check_;
  Wait wait_;
};

}  // namespace flatlog
