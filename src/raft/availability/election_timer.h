#pragma once

#include <optional>

#include "raft/availability/heartbeat_gaps.h"
#include "raft/raft_context.h"

namespace flatlog {

// Decides when a replica that does not lead starts a pre-vote. It affects availability only, never safety.
class ElectionTimer {
 public:
  explicit ElectionTimer(RaftContext& context) : context_(context) {}

  [[nodiscard]] bool is_expired() const {
    return context_.now_ns >= std::max(deadline_ns_, context_.step_down_backoff.next_campaign_ns);
  }
  // Draws a random timeout, so that one replica usually starts before the others (Raft paper, section 5.2).
  void reset_deadline();
  // Sets the next deadline after an expiry.
  void handle_expiry();
  // This replica has refused the pre-vote of `outdated_id`, and need not wait for that attempt to fail.
  void advance_deadline(ReplicaId outdated_id);
  // The successor is about to campaign, and an ordinary election would split the vote.
  void postpone_deadline(Nanoseconds delay_ns) { deadline_ns_ = std::max(deadline_ns_, context_.now_ns + delay_ns); }
  void record_candidacy();
  void record_victory() { failed_candidacy_count_ = 0; }

  // An append request of the current term has arrived.
  void record_leader_contact(ReplicaId leader_id);
  [[nodiscard]] ReplicaId get_last_leader_id() const { return last_leader_id_; }
  [[nodiscard]] bool has_recent_leader_contact() const;
  // How long a leader may be silent: the election timeout, or less while its requests arrive regularly.
  [[nodiscard]] Nanoseconds get_idle_timeout_ns() const;

  // The leader's connection has closed. Pre-votes start after `delay_ns`, but the connection may only have been reset.
  void record_leader_disconnect(ReplicaId leader_id, Nanoseconds delay_ns = 0);
  // The leader whose connection closed, until it is known to be gone or back, or else 0. A candidacy waits for that.
  [[nodiscard]] ReplicaId get_disconnected_leader_id() const { return disconnected_leader_id_; }
  void forget_disconnect() { disconnected_leader_id_ = 0; }
  void record_leader_exit() {
    forget_disconnect();
    exit_term_ = context_.state.term;
  }
  [[nodiscard]] bool has_leader_exited() const { return exit_term_ == context_.state.term; }

 private:
  [[nodiscard]] Nanoseconds get_stagger_ns(ReplicaId excluded_id) const;

  RaftContext& context_;
  HeartbeatGaps gaps_;
  Nanoseconds deadline_ns_ = 0;
  Nanoseconds leader_contact_ns_ = 0;
  Nanoseconds leader_contact_monotonic_ns_ = 0;
  Term leader_contact_term_ = 0;
  ReplicaId last_leader_id_ = 0;
  ReplicaId disconnected_leader_id_ = 0;
  std::optional<Term> exit_term_;   // The term whose leader is known to be gone.
  int failed_candidacy_count_ = 0;  // Since the last contact with a leader, including the current one.
};

}  // namespace flatlog
