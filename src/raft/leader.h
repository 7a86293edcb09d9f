#pragma once

#include "raft/availability/successor_planner.h"
#include "raft/candidate.h"
#include "raft/clock/clock_steering.h"
#include "raft/member_reports.h"
#include "raft/recovery/rejoin_rounds.h"
#include "raft/replicator.h"

namespace flatlog {

// The leader of one term. It only appends to its log, and never changes or removes an entry (Raft paper, figure 3).
class Leader {
 public:
  enum class Action : std::uint8_t { kContinue, kStepDown };

  // Appends the term's first no-op. Precondition: `candidate` has won.
  Leader(RaftContext& context, RecoveryQuorum& recovery, const Candidate& candidate, ReplicaId previous_leader_id);
  Leader(const Leader&) = delete;
  Leader& operator=(const Leader&) = delete;
  ~Leader() = default;

  // ---- Replication (leader.cc) ----

  // Advances the commit index, runs timers and sends what is due.
  [[nodiscard]] Action run_cycle();
  // Something other than a response may have completed a quorum.
  void request_commit_check() { needs_commit_check_ = true; }
  // Call before the role ends. An offer of leadership that was taken counts as a step-down.
  void end_term();
  void record_overload() { monitor_.record_overload(); }
  void request_timers() { next_timer_ns_ = context_.now_ns; }
  void forget_incarnation(const Peer& peer);
  void handle_message(const Peer& peer) { rounds_.handle_message(peer); }
  // A sender with a learner's certificate reports `term`, which is above this leader's. Returns whether to adopt it.
  [[nodiscard]] bool record_learner_term(ReplicaId sender_id, Term term);
  void handle_peer_exit(const Peer& peer);
  // Precondition: `response` has the current term.
  void handle_append_response(const Peer& peer, const AppendResponse& response);
  void handle_report(const Peer& peer, const SettingsReport& report);
  // Sends a ResultNotice. Precondition: a majority has reported `checksum`.
  void announce_agreed_results(std::uint64_t checksum);

  // True if this replica is verified, has committed an entry of its term, reaches a majority, and is not handing over
  // leadership.
  [[nodiscard]] bool can_serve() const;
  // Returns whether a majority has been silent for so long that it may be electing another leader.
  [[nodiscard]] bool is_isolated() const { return is_isolated_; }
  [[nodiscard]] ReplicaId get_successor_id() const { return planner_.get_successor_id(); }
  [[nodiscard]] Index get_term_start_index() const { return term_start_index_; }
  // Returns whether an entry of this size leaves the space that consensus itself needs, even after
  // `preceding_bytes` of other entries.
  [[nodiscard]] bool has_room_for(std::size_t payload_size_bytes, std::size_t preceding_bytes = 0) const;
  // Returns whether a majority of voters last reported enough free log space, and no commit is overdue.
  [[nodiscard]] bool has_quorum_log_space() const {
    return monitor_.has_quorum_log_space() && !monitor_.is_commit_overdue();
  }
  // Returns whether commits or replies would stop or slow down if the majority needed `peer`.
  [[nodiscard]] bool is_impaired(const Peer& peer) const;

  // Returns a round that starts after this call. A read is current once that round is confirmed.
  std::uint64_t request_read_round() { return requested_read_round_ = read_round_ + 1; }
  [[nodiscard]] std::uint64_t get_confirmed_read_round() const { return confirmed_read_round_; }

  // `target_id` 0 selects the best follower.
  Reason start_transfer(ReplicaId target_id);
  [[nodiscard]] bool is_transferring() const { return transfer_.is_active(); }

  // ---- Membership (membership_changes.cc) ----

  // Each of these appends a membership entry, unless the change is already made, or returns why it cannot.
  // Precondition: can_serve().
  Reason add_learner(ReplicaId id, const Address& address);
  Reason promote_learner(ReplicaId id);
  Reason remove_member(ReplicaId id);
  Reason freeze_membership();

  // ---- Parts ----

  [[nodiscard]] const Replicator& get_replicator() const { return replicator_; }
  [[nodiscard]] const MemberReports& get_reports() const { return reports_; }
  [[nodiscard]] ClockSteering& get_clock_steering() { return clock_steering_; }

 private:
  [[nodiscard]] bool meets_serving_preconditions() const;
  [[nodiscard]] bool has_committed_in_term() const { return context_.log.get_commit_index() >= term_start_index_; }
  bool check_isolation();
  void advance_commit();
  void confirm_reads();
  Action run_timers();
  void offer_leadership(const Peer& successor);
  void update_uncommitted_limit();
  Reason append_membership(const Membership& membership);

  RaftContext& context_;
  Replicator replicator_;
  HealthModel health_;
  RejoinRounds rounds_;
  MemberReports reports_;
  LeadershipTransfer transfer_;
  ClockSteering clock_steering_;
  ProgressMonitor monitor_;
  LeadershipPolicy policy_;
  SuccessorPlanner planner_;

  Index term_start_index_;  // Entries from here on have the current term.
  Nanoseconds next_timer_ns_;
  Nanoseconds quorum_response_ns_ = context_.now_ns;  // A majority has responded since then.
  Nanoseconds isolation_check_ns_ = context_.now_ns;
  Nanoseconds learner_term_deadline_ns_ = 0;  // 0 until record_learner_term is called.
  Nanoseconds offer_end_ns_ = 0;              // Until then, the last offer of leadership may end this term.
  bool is_isolated_ = false;
  bool needs_commit_check_ = true;
  std::size_t max_uncommitted_bytes_ = 0;
  // confirmed_read_round_ <= read_round_, and requested_read_round_ <= read_round_ + 1.
  std::uint64_t read_round_ = 0;
  std::uint64_t requested_read_round_ = 0;
  std::uint64_t confirmed_read_round_ = 0;
};

}  // namespace flatlog
