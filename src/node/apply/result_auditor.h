#pragma once

#include <fmt/format.h>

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
  // Call after check_applied_entries in each poll. It keeps the records close together at any rate.
  void run_cycle(bool has_log_space) {
    const ResultChecker& checker = state_.get_result_checker();
    const bool is_recorded = state_.get_result_checksum() == checker.get_recorded_checksum();
    confirmed_index_ =
        std::max(confirmed_index_, is_recorded ? state_.get_applied_id().index : checker.get_last_matching_index());
    raft_.report_result_probe(checker.get_probe());
    if (raft_.is_leader() && is_record_spacing_reached() && is_auditing()) [[unlikely]] {
      run_leader(has_log_space);
    }
  }
  // Call about once per heartbeat interval.
  void run_timers(bool has_log_space);
  // The arguments describe the cause for the log message.
  template <typename... Args>
  void declare_divergence(fmt::format_string<Args...> format, Args&&... args) {
    fmt::memory_buffer cause;
    fmt::format_to(fmt::appender(cause), format, std::forward<Args>(args)...);
    enter_diverged_state({cause.data(), cause.size()});
  }
  void fill_details(StatusDetails& details) const;
  // The applied records confirm the results up to this index.
  [[nodiscard]] Index get_confirmed_index() const { return confirmed_index_; }

 private:
  void handle_divergence();
  void enter_diverged_state(std::string_view cause);
  // Returns a voter for which HeldReplies would hold every result, or else 0. It has diverged, or is silent while
  // others have.
  [[nodiscard]] ReplicaId find_awaited_voter() const;
  // Returns whether `peer` is this leader, or has responded to it within the election timeout.
  [[nodiscard]] bool is_responding(const Peer& peer) const;
  [[nodiscard]] bool is_auditing() const;
  [[nodiscard]] bool is_record_spacing_reached() const {
    return log_.get_bytes_in_ring_after(state_.get_result_checker().get_probe().index) >= record_spacing_bytes_;
  }
  [[nodiscard]] std::size_t get_quorum_size() const;
  // Confirms this leader's results by the voters' responses, because no record may fit in their logs.
  void announce_agreement();
  void run_leader(bool has_log_space);
  // Returns whether a majority confirms `probe`. Otherwise it may change the result state.
  bool count_votes(const ResultProbe& probe);
  void change_state(ResultState state);

  const ReplicaView replica_;
  Raft& raft_;
  const ReplicatedLog& log_;
  const ReplicatedState& state_;
  ReplyRouter& replies_;
  Index confirmed_index_ = 0;
  std::size_t record_spacing_bytes_ = SIZE_MAX;  // After so many bytes, a record does not wait for its interval.
  Index disputed_index_ = 0;                     // Of the probe that started the last dispute.
  EntryId record_id_;                            // Of the last record appended, without its checksum.
  Nanoseconds record_time_ns_ = 0;               // When it was appended.
  Nanoseconds wait_start_ns_ = 0;                // Since when the leader has needed the votes on the last probe.
  Nanoseconds lag_time_ns_ = 0;                  // When a voter last had that probe's record stored, but not applied.
  Nanoseconds follower_time_ns_ = 0;             // When this replica last was not the leader.
};

}  // namespace flatlog
