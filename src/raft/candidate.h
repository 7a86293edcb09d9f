// The two roles that collect votes. Raft replaces either one when the membership changes, so all votes of a ballot
// belong to one set of voters. During it, the log changes only by append_missing_entries.
#pragma once

#include <optional>

#include "raft/raft_context.h"
#include "raft/recovery/recovery_quorum.h"

namespace flatlog {

struct Vote {
  bool is_refused = false;
  bool is_granted = false;
  // Each describes one response. A vote is never upgraded when its sender is verified later.
  bool is_granted_verified = false;
  bool is_granted_as_recorded = false;  // By the incarnation that the round recorded.
  Nanoseconds wall_offset_ns = 0;       // The voter's wall clock minus the local monotonic clock.
  Nanoseconds clock_lag_ns = 0;
  Term last_term = 0;  // Of the voter's last entry, or 0 if the vote has no lag.
  ClockAnchors clock_anchors;
};

// The requests and responses of one pre-vote or vote.
class Ballot {
 public:
  Ballot(RaftContext& context, RecoveryQuorum& recovery, PeerMessageType request_type, Term proposed_term)
      : context_(context), recovery_(recovery), request_type_(request_type), proposed_term_(proposed_term) {}

  // Asks the voters, at least once per heartbeat interval. Returns whether that was due.
  // Precondition: the term and the vote are durable, so that this replica's own vote may count.
  bool send_due_requests(CandidacyCause cause);
  void repeat_requests() { next_request_ns_ = 0; }
  // Returns false, and ignores `response`, if it answers another ballot.
  bool record_response(const Peer& peer, const VoteResponse& response);
  [[nodiscard]] const Vote& get_vote(const Peer& peer) const { return votes_[context_.peers.get_slot_index(peer)]; }
  [[nodiscard]] bool has_verified_majority() const;
  // Returns whether a pause of this replica makes the ballot ignore all further responses.
  [[nodiscard]] bool is_interrupted(Nanoseconds monotonic_ns) const;
  // An upper bound of the delay of each response.
  [[nodiscard]] Nanoseconds get_age_ns() const { return context_.host.get_monotonic_ns() - start_monotonic_ns_; }

 private:
  RaftContext& context_;
  RecoveryQuorum& recovery_;
  PeerMessageType request_type_;
  Term proposed_term_;
  PerPeer<Vote> votes_{};
  Nanoseconds start_monotonic_ns_ = context_.monotonic_ns;
  Nanoseconds start_ns_ = context_.now_ns;
  Nanoseconds next_request_ns_ = 0;
  Nanoseconds request_interval_ns_ = 0;
};

// Starts the next term, votes for itself, and collects votes (Raft paper, section 5.2).
class Candidate {
 public:
  // If it wins, log time loses `slowdown_ns` at half speed.
  Candidate(RaftContext& context, RecoveryQuorum& recovery, CandidacyCause cause, Nanoseconds slowdown_ns);

  // Each of these returns whether has_won may have changed.
  bool send_due_requests() { return ballot_.send_due_requests(cause_); }
  bool handle_response(const Peer& peer, const VoteResponse& response);
  [[nodiscard]] bool has_won() const;

  // Returns whether a majority has voted for it, and it waits only for slower members of the recovery set. Another
  // candidacy would have to wait for them as well, so this one outlasts the election timeout.
  [[nodiscard]] bool is_awaiting_recovery_set() const;
  // The log has grown, so the voters that have refused may now agree.
  void repeat_requests() { ballot_.repeat_requests(); }
  [[nodiscard]] CandidacyCause get_cause() const { return cause_; }
  [[nodiscard]] const Ballot& get_ballot() const { return ballot_; }
  [[nodiscard]] Nanoseconds get_duration_ns() const { return context_.now_ns - start_ns_; }
  [[nodiscard]] Nanoseconds get_slowdown_ns() const { return slowdown_ns_; }

 private:
  [[nodiscard]] bool has_changed_since_vote(const Peer& peer) const;

  RaftContext& context_;
  RecoveryQuorum& recovery_;
  CandidacyCause cause_;
  Nanoseconds slowdown_ns_;
  Nanoseconds start_ns_;
  Ballot ballot_;
};

// Asks whether it could win the next term, without changing any term or vote. A replica that is cut off therefore
// cannot depose a leader when it returns (dissertation, section 9.6).
class PreCandidate {
 public:
  PreCandidate(RaftContext& context, RecoveryQuorum& recovery, const std::optional<Candidate>& candidacy)
      : recovery_(recovery),
        ballot_(context, recovery, PeerMessageType::kPreVoteRequest, context.state.term + 1),
        candidacy_(candidacy) {}

  // Each of these returns whether has_won may have changed.
  bool send_due_requests() { return ballot_.send_due_requests(CandidacyCause::kPreVote); }
  bool handle_response(const Peer& peer, const VoteResponse& response);
  [[nodiscard]] bool has_won() const;
  // This term's candidacy, if it has timed out. Late votes still count, because the term, the vote, the log and the
  // recovery round are unchanged.
  [[nodiscard]] std::optional<Candidate>& get_candidacy() { return candidacy_; }

 private:
  RecoveryQuorum& recovery_;
  Ballot ballot_;
  std::optional<Candidate> candidacy_;
};

}  // namespace flatlog
