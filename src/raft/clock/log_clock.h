#pragma once

#include "raft/clock/clock_anchor_math.h"
#include "raft/raft_types.h"
#include "raft/replicated_log.h"

namespace flatlog {

// What one replica remembers of log time, so that the next leader can continue it: the anchors in its marker page, and
// for a reboot the lag in its VoteState. docs/internals/consensus.md has the rules.
class LogClock {
 public:
  LogClock(const ReplicatedLog& log, RaftHost& host, VoteState& state, const VoteState& saved_state)
      : log_(log), host_(host), state_(state), saved_state_(saved_state) {}

  void restore_anchors(const ClockAnchors& anchors) { anchors_ = anchors; }
  [[nodiscard]] const ClockAnchors& get_anchors() const { return anchors_; }
  // Prefers the anchor of a term that is known to have committed.
  [[nodiscard]] const ClockAnchor& get_anchor() const;
  // Returns the anchors as a vote for a candidate of `feature_level` carries them.
  [[nodiscard]] ClockAnchors export_anchors(std::uint8_t feature_level, Nanoseconds monotonic_ns) const;
  // Returns whether a leader with this log may continue from `anchor`: the log has no command from a later clock, and
  // none that the anchor's leader lacked.
  [[nodiscard]] bool is_current(const ClockAnchor& anchor) const;
  [[nodiscard]] bool has_current_anchor() const { return is_current(anchors_.latest) || is_current(anchors_.previous); }
  // The latest term that is known to have committed an entry. No later one has a command in the log.
  [[nodiscard]] Term get_committed_term() const { return log_.get_ring().get_entry_id(log_.get_commit_index()).term; }
  // Returns the last index, from the commit index on, whose term is at most `term`.
  [[nodiscard]] Index find_last_index(Term term) const;

  // Precondition: `notice` is from the leader of the current term.
  void record_notice(const ClockNotice& notice);
  // Precondition: `anchor` has the current term.
  void record_anchor(const ClockAnchor& anchor);
  // Of the last anchor that this process recorded.
  [[nodiscard]] Term get_recorded_term() const { return recorded_term_; }
  // Returns whether this replica would carry the current term's clock through a restart and a reboot. Until then it
  // counts toward no commit, so each later election has a voter that does.
  [[nodiscard]] bool is_term_saved() const {
    return recorded_term_ == state_.term && saved_state_.clock_lag_ns >= required_lag_ns_;
  }

 private:
  void update_lag();

  const ReplicatedLog& log_;
  RaftHost& host_;
  VoteState& state_;
  const VoteState& saved_state_;
  ClockAnchors anchors_;
  Term recorded_term_ = 0;
  // Within a term, the lag grows only by drift or by a step of the wall clock, so no commit waits for a later one.
  Nanoseconds required_lag_ns_ = 0;
};

}  // namespace flatlog
