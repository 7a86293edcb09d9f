// Pre-vote, votes and leader stickiness.
#include <tuple>

#include "base/logging.h"
#include "base/mutation.h"
#include "raft/raft.h"

namespace flatlog {
namespace {

constexpr int kMaxBackoffExponent = 4;

}  // namespace

void Raft::reset_election_deadline() {
  // The first candidacy has the normal timeout. Later ones back off, for disks or links slower than it.
  const Nanoseconds timeout_ns = options_.election_timeout_ns
                                 << std::clamp(failed_candidacy_count_ - 1, 0, kMaxBackoffExponent);
  election_deadline_ns_ = now_ns_ + draw_uniform(random_, timeout_ns, timeout_ns * 3 / 2);
}

bool Raft::can_campaign() const {
  // A replica whose removal is not committed may have the only log that can win.
  const bool is_voter =
      log_.get_membership().has_voter(options_.id) || log_.get_committed_membership().has_voter(options_.id);
  // So may a learner, if a candidate counts it as a voter through a promotion that it has not received.
  const bool is_blocking_learner = peers_.get_local().is_member && outdated_candidate_term_ == state_.term;
  // A diverged replica campaigns only if its log blocks another candidate, and then hands over leadership.
  if (peers_.get_local().has_diverged() && outdated_candidate_term_ != state_.term) return false;
  return (is_voter || is_blocking_learner) && !peers_.get_local().is_damaged() && !disk_.is_stalled && !is_stopping_ &&
         !is_installing_;
}

bool Raft::has_live_leader() const {
  return is_leader() || (leader_id_ != 0 && now_ns_ - leader_contact_ns_ < options_.election_timeout_ns);
}

void Raft::handle_peer_exit(ReplicaId id) {
  handle_peer_disconnect(id);
  if (id != disconnected_leader_id_) return;
  log_message(LogLevel::kInfo, "replica {} finds that leader {} has exited", options_.id, id);
  disconnected_leader_id_ = 0;
  vote_request_ns_ = now_ns_;  // Counts the pre-votes in this cycle.
}

void Raft::handle_peer_disconnect(ReplicaId id) {
  if (id != leader_id_ || is_leader()) return;
  disconnected_leader_id_ = id;
  leader_id_ = 0;
  // All followers notice at once. They campaign in the order of their ids, so that votes do not split.
  const auto rank = static_cast<Nanoseconds>(
      peers_.count_voters([&](const Peer& peer) { return peer.id != id && peer.id < options_.id; }));
  election_deadline_ns_ = now_ns_ + options_.heartbeat_interval_ns * (1 + 7 * rank) / 10;
}

void Raft::run_election_timers() {
  if (now_ns_ >= election_deadline_ns_) {
    if (now_ns_ - leader_contact_ns_ >= options_.election_timeout_ns) disconnected_leader_id_ = 0;
    become_follower(0);
    reset_election_deadline();
    if (can_campaign()) start_pre_vote();
  }
  if (role_ == Role::kFollower || now_ns_ < vote_request_ns_) return;
  send_vote_requests();
  count_votes();
}

void Raft::start_pre_vote() {
  role_ = Role::kPreCandidate;
  is_transfer_candidacy_ = false;
  vote_request_ns_ = now_ns_;
  for (Peer* peer : peers_.get_voters()) peer->vote = {};
}

void Raft::start_candidacy(bool is_transfer) {
  start_pre_vote();
  role_ = Role::kCandidate;
  is_transfer_candidacy_ = is_transfer;
  leader_id_ = 0;
  session_ = {};
  ++state_.term;
  state_.voted_for = state_.incarnation_id;
  ++failed_candidacy_count_;
  reset_election_deadline();
  fix_recovery_set();
}

// Runs only while the term and the vote are durable, so the candidate's own vote counts from here.
void Raft::send_vote_requests() {
  const bool is_pre_vote = role_ == Role::kPreCandidate;
  const VoteRequest request{
      make_header(is_pre_vote ? PeerMessageType::kPreVoteRequest : PeerMessageType::kVoteRequest, sizeof(VoteRequest)),
      state_.term + (is_pre_vote ? 1 : 0), log_.get_last_id(), is_transfer_candidacy_ ? 1U : 0U};
  for (Peer* peer : peers_.get_voters()) {
    if (peer->id == options_.id) {
      peer->vote = {true, is_verified(), true, host_.get_wall_ns() - monotonic_ns_};
    } else if (!peer->vote.is_granted) {
      record_request(*peer);
      host_.send_frame(*peer, view_bytes(request));
    }
  }
  vote_request_ns_ = now_ns_ + options_.heartbeat_interval_ns;
}

// If the round trip exceeds the time between two replicas' pre-votes, both would succeed and split the vote.
// Of two pre-candidates, the one with the later log continues, or else the one with the lower id. A replica
// defers only once per term, so that a pre-candidate that cannot win delays the others by one timeout at most.
void Raft::defer_to_pre_candidate(ReplicaId id, const EntryId& last_id) {
  const bool has_precedence = role_ == Role::kPreCandidate && last_id == log_.get_last_id() && options_.id < id;
  if (has_precedence || role_ == Role::kCandidate || deferred_term_ == state_.term) return;
  deferred_term_ = state_.term;
  role_ = Role::kFollower;
  reset_election_deadline();
}

InputStatus Raft::handle_vote_request(Peer& peer, const VoteRequest& request) {
  const bool is_pre_vote = PeerMessageType{request.header.frame.type} == PeerMessageType::kPreVoteRequest;
  const std::uint64_t candidate = request.header.incarnation_id;
  const EntryId& last_id = log_.get_last_id();
  const bool is_log_current =
      std::tie(request.last_id.term, request.last_id.index) >= std::tie(last_id.term, last_id.index) ||
      is_mutation_active("skip_log_comparison");
  const bool is_sticky = has_live_leader() && request.is_transfer == 0;
  bool is_granted = is_log_current && !is_sticky && !peers_.get_local().is_damaged();
  if (is_pre_vote) {
    is_granted = is_granted && request.proposed_term > state_.term;
    if (is_granted) defer_to_pre_candidate(peer.id, request.last_id);
    if (!is_log_current && !is_sticky) outdated_candidate_term_ = state_.term;
  } else if (!is_sticky) {
    observe_term(request.proposed_term);
    is_granted = is_granted && request.proposed_term == state_.term &&
                 (state_.voted_for == 0 || state_.voted_for == candidate || is_mutation_active("vote_twice"));
    if (is_granted) {
      state_.voted_for = candidate;
      role_ = Role::kFollower;
    }
    if (is_vote_unsaved()) return InputStatus::kRetry;
  }
  const VoteResponse response{
      make_header(is_pre_vote ? PeerMessageType::kPreVoteResponse : PeerMessageType::kVoteResponse,
                  sizeof(VoteResponse)),
      request.proposed_term,
      candidate,
      host_.get_wall_ns(),
      is_granted ? 1U : 0U,
      log_clock_.export_anchor(monotonic_ns_)};
  host_.send_frame(peer, view_bytes(response));
  return InputStatus::kDone;
}

void Raft::handle_vote_response(Peer& peer, const VoteResponse& response) {
  const bool is_pre_vote = PeerMessageType{response.header.frame.type} == PeerMessageType::kPreVoteResponse;
  if (role_ != (is_pre_vote ? Role::kPreCandidate : Role::kCandidate) ||
      response.proposed_term != state_.term + (is_pre_vote ? 1 : 0) ||
      response.candidate_incarnation_id != state_.incarnation_id) {
    return;
  }
  if (response.is_granted != 0) {
    peer.vote.is_granted = true;
    peer.vote.is_granted_verified |= peer.is_verified() || is_mutation_active("count_unverified_votes");
    peer.vote.is_granted_as_recorded |= response.header.incarnation_id == peer.recorded_incarnation_id;
    peer.vote.wall_offset_ns = clamp_time_ns(response.wall_time_ns) - monotonic_ns_;
    peer.vote.clock_anchor = import_anchor(response.clock_anchor, monotonic_ns_);
  }
  count_votes();
}

void Raft::count_votes() {
  const bool has_normal_quorum =
      peers_.count_voters([](const Peer& peer) { return peer.vote.is_granted_verified; }) >= peers_.get_quorum_size();
  if (role_ == Role::kPreCandidate) {
    // The connection may only have been reset.
    if (disconnected_leader_id_ != 0) return;
    if (has_normal_quorum || has_recovery_quorum([&](const Peer& peer) { return belongs_in_recovery_set(peer); },
                                                 [](const Peer& peer) { return peer.vote.is_granted; })) {
      start_candidacy(/*is_transfer=*/false);
    }
  } else if (has_normal_quorum ||
             has_recovery_quorum([](const Peer& peer) { return peer.is_in_recovery_set; },
                                 [](const Peer& peer) { return peer.vote.is_granted_as_recorded; })) {
    become_leader();
  }
}

}  // namespace flatlog
