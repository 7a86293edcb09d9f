// The cycle, message dispatch and the rules that all roles share.
#include "raft/raft.h"

#include "base/logging.h"
#include "base/mutation.h"

namespace flatlog {
namespace {

std::size_t get_fixed_size(PeerMessageType type) {
  switch (type) {
    case PeerMessageType::kPreVoteRequest:
    case PeerMessageType::kVoteRequest:
      return sizeof(VoteRequest);
    case PeerMessageType::kPreVoteResponse:
    case PeerMessageType::kVoteResponse:
      return offsetof(VoteResponse, clock_anchor);
    case PeerMessageType::kAppendRequest:
      return sizeof(AppendRequest);
    case PeerMessageType::kAppendResponse:
      return sizeof(AppendResponse);
    case PeerMessageType::kTimeoutNow:
      return sizeof(PeerHeader);
    case PeerMessageType::kSettingsReport:
      return offsetof(SettingsReport, member);
    case PeerMessageType::kClockNotice:
      return sizeof(ClockNotice);
  }
  return kMaxPeerFrameBytes + 1;
}

}  // namespace

Raft::Raft(const RaftOptions& options, ReplicatedLog& log, RaftHost& host)
    : options_(options), log_(log), host_(host), peers_(options.id), random_(options.random_seed) {}

void Raft::start(const VoteState& state) {
  state_ = state;
  is_first_start_ = log_.get_last_index() == 0;
  // Running time starts late enough that the time 0, which means never, has expired for every timeout.
  now_ns_ = 2 * std::max(options_.election_timeout_ns, options_.recovery_timeout_ns);
  handle_state_saved(state);
  synchronize_membership();
  reset_election_deadline();
}

void Raft::begin_cycle(Nanoseconds monotonic_ns, const DiskState& disk) {
  // A longer gap is this replica's own pause, which says nothing about the others.
  const Nanoseconds elapsed_ns = std::max<Nanoseconds>(monotonic_ns - monotonic_ns_, 0);
  now_ns_ += std::min(elapsed_ns, 2 * options_.heartbeat_interval_ns);
  monotonic_ns_ += elapsed_ns;
  has_new_responses_ |= disk.durable_index != disk_.durable_index;
  disk_ = disk;
}

void Raft::end_cycle() {
  synchronize_membership();
  retire_superseded_incarnation();
  if (options_.is_observer || is_vote_unsaved()) return;
  if (!is_leader()) {
    run_follower();
    run_election_timers();
  }
  if (is_leader()) run_leader();
}

void Raft::handle_state_saved(const VoteState& state) {
  if (state.term != saved_state_.term || state.voted_for != saved_state_.voted_for) {
    // The time that the write took does not count against the candidate that this replica voted for.
    if (state.voted_for != 0) reset_election_deadline();
  } else if (state.recovery_state == RecoveryState::kVerified && !is_verified()) {
    log_message(LogLevel::kInfo, "replica {} is verified at index {}", options_.id, log_.get_last_index());
    session_.is_response_due = true;
  }
  saved_state_ = state;
  peers_.get_local().header = make_header({}, 0);
  has_new_responses_ = true;
}

bool Raft::is_vote_unsaved() const {
  if (state_.incarnation_id != saved_state_.incarnation_id) return true;
  if (is_mutation_active("vote_before_sync")) return false;
  return state_.term != saved_state_.term || state_.voted_for != saved_state_.voted_for;
}

PeerHeader Raft::make_header(PeerMessageType type, std::size_t size_bytes) const {
  return {.frame = make_frame_header(type, size_bytes),
          .term = state_.term,
          .incarnation_id = state_.incarnation_id,
          .recovery_state = saved_state_.recovery_state,
          .is_disk_stalled = disk_.is_stalled,
          .is_log_full = disk_.is_log_full,
          .feature_level = kFeatureLevel,
          .result_state = result_state_};
}

bool Raft::has_cluster_feature_level(std::uint8_t feature_level) const {
  return std::ranges::all_of(peers_.get_others(),
                             [&](const Peer* peer) { return peer->header.feature_level >= feature_level; });
}

InputStatus Raft::handle_frame(ReplicaId sender_id, Bytes frame) {
  if (frame.size() < sizeof(PeerHeader) || sender_id == 0 || sender_id == options_.id) return InputStatus::kRejected;
  const auto header = load_struct<PeerHeader>(frame);
  if (frame.size() < get_fixed_size(PeerMessageType{header.frame.type}) || header.incarnation_id == 0 ||
      header.recovery_state > RecoveryState::kDamaged) {
    return InputStatus::kRejected;
  }
  retire_superseded_incarnation();
  // No message is handled, and so none is answered, until the term and the vote are durable.
  if (is_vote_unsaved()) return InputStatus::kRetry;
  synchronize_membership();
  Peer& peer = peers_.get_or_add_peer(sender_id);
  record_message(peer, header);
  if (!disk_.is_read_only) return dispatch_frame(peer, header, frame);
  handle_frame_read_only(peer, header, frame);
  return InputStatus::kDone;
}

InputStatus Raft::dispatch_frame(Peer& peer, const PeerHeader& header, Bytes frame) {
  const PeerMessageType type{header.frame.type};
  if (type == PeerMessageType::kPreVoteRequest || type == PeerMessageType::kVoteRequest) {
    return handle_vote_request(peer, load_struct<VoteRequest>(frame));
  }
  if (!observe_term(header.term)) return InputStatus::kRetry;
  const bool is_current = header.term == state_.term;
  switch (type) {
    case PeerMessageType::kAppendRequest:
      return handle_append_request(peer, load_struct<AppendRequest>(frame), frame.subspan(sizeof(AppendRequest)));
    case PeerMessageType::kAppendResponse:
      if (is_current && is_leader()) handle_append_response(peer, load_struct<AppendResponse>(frame));
      break;
    case PeerMessageType::kSettingsReport:
      if (is_current && is_leader()) handle_settings_report(peer, load_extended_struct<SettingsReport>(frame));
      break;
    case PeerMessageType::kClockNotice:
      if (is_current && !is_leader())
        adopt_clock_anchor(import_anchor(load_struct<ClockNotice>(frame).anchor, monotonic_ns_));
      break;
    case PeerMessageType::kTimeoutNow:
      if (is_current && peer.id == leader_id_ && can_campaign()) start_candidacy(/*is_transfer=*/true);
      break;
    default:
      handle_vote_response(peer, load_extended_struct<VoteResponse>(frame));
  }
  return InputStatus::kDone;
}

void Raft::record_request(Peer& peer) const {
  if (peer.first_unanswered_ns == 0) peer.first_unanswered_ns = now_ns_;
}

void Raft::record_message(Peer& peer, const PeerHeader& header) {
  const bool is_new_incarnation = header.incarnation_id != peer.header.incarnation_id;
  peer.header = header;
  peer.is_superseded = log_.is_superseded(peer.id, header.incarnation_id);
  peer.last_message_ns = now_ns_;
  // A peer that can send but not receive sends only requests, and must leave the recovery set too.
  if (header.is_disk_stalled == 0 && is_response(header.frame.type)) peer.first_unanswered_ns = 0;
  if (!is_leader()) return;
  if (is_new_incarnation) reset_progress(peer);
  if (peer.is_member && !peer.is_verified() && header.incarnation_id != peer.recorded_incarnation_id) {
    is_rejoin_round_needed_ = true;
  }
}

bool Raft::observe_term(Term term) {
  if (term > state_.term) {
    become_follower(0);
    state_.term = term;
    state_.voted_for = 0;
    session_ = {};
  }
  return !is_vote_unsaved();
}

void Raft::become_follower(ReplicaId leader_id) {
  if (is_leader()) {
    log_message(LogLevel::kInfo, "replica {} stops leading term {}", options_.id, state_.term);
    transfer_target_id_ = 0;
    reset_election_deadline();
  } else if (leader_id != 0 && leader_id != leader_id_) {
    log_message(LogLevel::kInfo, "replica {} follows replica {} in term {}", options_.id, leader_id, state_.term);
    // Requests from before this leader say nothing about the replicas in the next election.
    for (Peer* peer : peers_.get_others()) peer->first_unanswered_ns = 0;
    disconnected_leader_id_ = 0;
    deferred_term_ = 0;
  }
  role_ = Role::kFollower;
  leader_id_ = leader_id;
}

void Raft::synchronize_membership() {
  if (membership_version_ == log_.get_membership_version()) return;
  membership_version_ = log_.get_membership_version();
  peers_.set_membership(log_.get_membership());
  // Votes that were collected under another membership do not count.
  if (!is_leader()) role_ = Role::kFollower;
}

// Another incarnation of this replica ran on another host, so this disk is old although it matches the marker.
// The new id cannot be verified by a round that started earlier.
void Raft::retire_superseded_incarnation() {
  if (state_.recovery_state != RecoveryState::kVerified || !log_.is_superseded(options_.id, state_.incarnation_id))
    return;
  log_message(LogLevel::kWarning, "replica {} has run on another host or directory since it was verified, and rejoins",
              options_.id);
  state_.recovery_state = RecoveryState::kUnverified;
  state_.incarnation_id = random_() | 1;
}

// A replica has forgotten nothing once it durably holds a committed entry that was created after
// its incarnation started.
void Raft::verify_at(Index rejoin_index, std::uint64_t recorded_incarnation_id, Index match_index) {
  if (rejoin_index == 0 || match_index < rejoin_index) return;
  if (state_.recovery_state == RecoveryState::kVerified) return;
  // No entry commits with this incarnation before a majority knows that it supersedes the earlier ones.
  const bool is_logged = log_.find_incarnation_id(options_.id) == state_.incarnation_id &&
                         (!log_.has_uncommitted_incarnation(options_.id) || is_mutation_active("verify_before_commit"));
  if (log_.has_incarnation_records() && !is_logged && !is_mutation_active("verify_other_incarnation")) return;
  if (recorded_incarnation_id == state_.incarnation_id || is_mutation_active("verify_other_incarnation")) {
    state_.recovery_state = RecoveryState::kVerified;
  }
}

void Raft::fill_status(ReplicaStatus& status) const {
  const Membership& membership = log_.get_membership();
  status.id = options_.id;
  status.leader_id = leader_id_;
  status.role = role_ == Role::kFollower && !membership.has_voter(options_.id) ? Role::kLearner : role_;
  if (options_.is_observer) status.role = Role::kObserver;
  status.recovery_state = saved_state_.recovery_state;
  status.wait_reason = get_wait_reason();
  status.term = saved_state_.term;
  status.last_index = log_.get_last_index();
  status.durable_index = disk_.durable_index;
  status.commit_index = log_.get_commit_index();
  status.election_count = election_count_;
  status.membership = membership;
  status.peers = {};
  for (std::size_t index = 0; index < membership.get_members().size(); ++index) {
    const Peer* peer = peers_.find_peer(membership.members[index].id);
    if (peer == nullptr) continue;
    status.peers[index] = {
        .id = peer->id,
        .recovery_state =
            peer->is_verified() || peer->is_damaged() ? peer->header.recovery_state : RecoveryState::kUnverified,
        .is_answering = peer->id == options_.id || now_ns_ - peer->last_message_ns < options_.election_timeout_ns,
        .is_catching_up = is_leader() && peer->progress.is_fetching,
        .match_index = is_leader() ? peer->progress.match_index : 0};
  }
}

}  // namespace flatlog
