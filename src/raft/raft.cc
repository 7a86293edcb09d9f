// The cycle, message dispatch, and the transitions to the follower role.
#include "raft/raft.h"

#include "base/checksum.h"
#include "base/logging.h"
#include "raft/recovery/read_only_follower.h"
#include "raft/sender_authority.h"

namespace flatlog {
namespace {

// Returns the size at kMinPeerFeatureLevel. The fields that later levels append are read as zeros.
std::size_t get_min_frame_size(PeerMessageType type) {
  switch (type) {
    case PeerMessageType::kPreVoteRequest:
    case PeerMessageType::kVoteRequest:
      return sizeof(VoteRequest);
    case PeerMessageType::kPreVoteResponse:
    case PeerMessageType::kVoteResponse:
      return 104;
    case PeerMessageType::kRelayRequest:
      return sizeof(RelayRequest);
    case PeerMessageType::kRelayedEntries:
    case PeerMessageType::kAppendRequest:
    case PeerMessageType::kMissingEntries:
      return sizeof(AppendRequest);
    case PeerMessageType::kAppendResponse:
      return 96;
    case PeerMessageType::kTimeoutNow:
    case PeerMessageType::kCommitNoticeResponse:
      return sizeof(PeerHeader);
    case PeerMessageType::kCommitNotice:
      return sizeof(CommitNotice);
    case PeerMessageType::kPlacementNotice:
      return sizeof(PlacementNotice);
    case PeerMessageType::kResultNotice:
      return sizeof(ResultNotice);
    case PeerMessageType::kSuccessorNotice:
      return sizeof(SuccessorNotice);
    case PeerMessageType::kSilenceProbe:
      return sizeof(SilenceProbe);
    case PeerMessageType::kSilenceResponse:
      return sizeof(SilenceResponse);
    case PeerMessageType::kSettingsReport:
      return 208;
    case PeerMessageType::kClockNotice:
      return 80;
    case PeerMessageType::kDelayRequest:  // Both are for the flight recorder.
    case PeerMessageType::kDelayResponse:
      break;
  }
  return kMaxPeerFrameBytes + 1;
}

bool is_vote_request(const PeerHeader& header) {
  const PeerMessageType type{header.frame.type};
  return type == PeerMessageType::kPreVoteRequest || type == PeerMessageType::kVoteRequest;
}

std::uint16_t compute_restore_fingerprint(const EntryId& restored_id) {
  if (restored_id.index == 0) return 0;
  return static_cast<std::uint16_t>(1 + (compute_checksum(view_bytes(restored_id)) % UINT16_MAX));
}

}  // namespace

void Raft::start(const VoteState& state, const EntryId& restored_id) {
  CHECK_NE(state.incarnation_id, 0);
  CHECK_GE(state.term, context_.log.get_last_id().term);
  context_.state = state;
  context_.restored_id = restored_id;
  context_.peers.get_local().placement = context_.host.get_configured_placement(context_.options.id);
  context_.restore_fingerprint = compute_restore_fingerprint(restored_id);
  context_.now_ns = 2 * std::max(context_.options.election_timeout_ns, context_.options.recovery_timeout_ns);
  context_.start_ns = context_.apply_clock_ns = context_.now_ns;
  handle_state_saved(state);
  synchronize_with_log();
  timer_.reset_deadline();
}

void Raft::record_format_marker() {
  if (context_.has_never_voted()) recovery_.record_first_start();
}

void Raft::begin_cycle(Nanoseconds monotonic_ns, const DiskState& disk) {
  const Nanoseconds elapsed_ns = std::max<Nanoseconds>(monotonic_ns - context_.monotonic_ns, 0);
  context_.now_ns += std::min(elapsed_ns, context_.timing.max_cycle_gap_ns);
  context_.apply_clock_ns += std::min(elapsed_ns, context_.timing.max_apply_gap_ns);
  context_.monotonic_ns += elapsed_ns;
  if (elapsed_ns >= kMinLostDurationNs) handle_long_pause();
  if (context_.options.handover_timeout_ns != 0) measure_host_noise(elapsed_ns);
  if (is_leader()) get_leader().get_clock_steering().update_time();
  if (is_leader() && disk.durable_index != context_.disk.durable_index) get_leader().request_commit_check();
  if (is_leader() && disk.has_deleted_file != context_.disk.has_deleted_file) get_leader().request_commit_check();
  context_.disk = disk;
  recovery_.update_due_flags();
}

void Raft::check_invariants() const {
  const ReplicatedLog& log = context_.log;
  CHECK_LE(log.get_base_index(), log.get_commit_index());
  CHECK_LE(log.get_commit_index(), log.get_last_index());
  CHECK_LE(context_.disk.durable_index, log.get_last_index());
  CHECK_LE(context_.saved_state.term, context_.state.term);
  if (std::holds_alternative<Follower>(role_)) return;
  CHECK(!context_.is_installing && !context_.is_removed && !context_.options.is_observer);
  CHECK(context_.state.recovery_state != RecoveryState::kDamaged);
  // A leader's term and its vote for itself were durable before it counted that vote.
  CHECK(!is_leader() || (context_.saved_state.term == context_.state.term && context_.saved_state.voted_for != 0));
}

void Raft::end_cycle() {
  synchronize_with_log();
  check_invariants();
  if (context_.options.is_observer || context_.is_vote_unsaved() || is_sealed_) return;
  if (!is_leader()) {
    if (auto* follower = std::get_if<Follower>(&role_)) {
      follower->run_cycle();
      commit_notices_.send_due_notices(follower->get_leader_id());
      if (context_.disk.awaits_confirmation) campaign_for_confirmation(*follower);
      if (context_.is_vote_unsaved()) return;
      if (silence_detector_.get_successor_id() != 0) run_handover();
      if (context_.is_vote_unsaved()) return;
    }
    run_election();
  }
  if (is_leader()) run_leader_cycle();
}

void Raft::handle_state_saved(const VoteState& state) {
  const VoteState& previous = context_.saved_state;
  CHECK_GE(state.term, previous.term);
  CHECK_LE(state.term, context_.state.term);
  if (state.term != previous.term || state.voted_for != previous.voted_for) {
    // The time that the write took does not count against the candidate that this replica voted for.
    if (state.voted_for != 0) timer_.reset_deadline();
  } else if (state.recovery_state == RecoveryState::kVerified && !context_.is_verified()) {
    log_message(LogLevel::kInfo, "replica {} is verified at index {}", context_.options.id,
                context_.log.get_last_index());
    if (auto* follower = std::get_if<Follower>(&role_)) follower->request_response();
  }
  context_.saved_state = state;
  context_.peers.get_local().header = context_.make_header({}, 0);
  if (is_leader()) get_leader().request_commit_check();
}

// The latest membership and incarnation records apply as soon as they are in the log (dissertation, section 4.1).
void Raft::synchronize_with_log() {
  const ReplicatedLog& log = context_.log;
  const std::uint64_t log_version = log.get_membership_version() + log.get_incarnation_version();
  if (log_version == log_version_) return;
  log_version_ = log_version;
  // Only a follower receives entries, so no ballot mixes the votes of two memberships.
  CHECK(is_leader() || std::holds_alternative<Follower>(role_));
  context_.peers.set_membership(log.get_membership());
  for (Peer* peer : context_.peers.get_others()) peer->logged_incarnation_id = log.find_incarnation_id(peer->id);
  for (Peer* peer : context_.peers.get_others()) {
    if (peer->placement.id == 0) peer->placement = context_.host.get_configured_placement(peer->id);
  }
  retire_superseded_incarnation();
}

// Another incarnation of this replica ran on another host, so this disk is old although it matches the marker.
// The new id cannot be verified by a round that started earlier.
void Raft::retire_superseded_incarnation() {
  VoteState& state = context_.state;
  const std::uint64_t logged_id = context_.log.find_incarnation_id(context_.options.id);
  if (state.recovery_state != RecoveryState::kVerified || logged_id == 0 || logged_id == state.incarnation_id) return;
  log_message(LogLevel::kWarning, "replica {} has run on another host or directory since it was verified, and rejoins",
              context_.options.id);
  state.recovery_state = RecoveryState::kUnverified;
  state.incarnation_id = make_incarnation_id(context_.random(), state.incarnation_id);
  recovery_.revoke_permissions();
}

InputStatus Raft::handle_frame(ReplicaId sender_id, Bytes frame, SenderCertificate certificate) {
  if (frame.size() < sizeof(PeerHeader) || sender_id == 0 || sender_id == context_.options.id) {
    return InputStatus::kRejected;
  }
  const auto header = load_struct<PeerHeader>(frame);
  if (header.feature_level < kMinPeerFeatureLevel) {
    report_unsupported_version(sender_id, header);
    return InputStatus::kRejected;
  }
  if (frame.size() < get_min_frame_size(PeerMessageType{header.frame.type}) || header.incarnation_id == 0 ||
      header.recovery_state > RecoveryState::kDamaged || header.term > kMaxTerm) {
    return InputStatus::kRejected;
  }
  if (certificate == SenderCertificate::kLearner && !is_learner_authorized(context_, sender_id, header, is_leader())) {
    report_learner_certificate(sender_id, header);
    return InputStatus::kRejected;
  }
  if (certificate == SenderCertificate::kLearner && is_leader() && is_response(header.frame.type) &&
      header.term > context_.state.term && !get_leader().record_learner_term(sender_id, header.term)) {
    return InputStatus::kRejected;
  }
  if (is_from_other_restore(header, frame)) {
    report_restore_mismatch(sender_id, header);
    return InputStatus::kRejected;
  }
  synchronize_with_log();
  // Nothing waits for the disk here, so a stalled write hides no contact.
  if (is_sealed_) {
    if (is_sender_authorized(context_, sender_id, frame, 0))
      record_message(context_.peers.get_or_add_peer(sender_id), header);
    return InputStatus::kDone;
  }
  const PeerMessageType type{header.frame.type};
  if (type == PeerMessageType::kCommitNotice) return commit_notices_.handle_notice(sender_id, frame);
  if (type == PeerMessageType::kCommitNoticeResponse) {
    commit_notices_.record_response(sender_id);
    return InputStatus::kDone;
  }
  if (type == PeerMessageType::kSilenceProbe || type == PeerMessageType::kSilenceResponse)
    return handle_silence_frame(sender_id, frame);
  // Also while a leader is heard, because that one may be recovering from old disks.
  if (is_vote_request(header) && is_sender_authorized(context_, sender_id, frame, 0)) {
    record_announcement(context_.peers.get_or_add_peer(sender_id), load_struct<VoteRequest>(frame));
  }
  if (!is_sender_authorized(context_, sender_id, frame, has_live_leader() ? get_leader_id() : 0)) {
    return InputStatus::kRejected;
  }
  // No message is handled, and so none is answered, until the term and the vote are durable.
  if (context_.is_vote_unsaved()) return InputStatus::kRetry;
  Peer& peer = context_.peers.get_or_add_peer(sender_id);
  peer.has_learner_certificate = certificate == SenderCertificate::kLearner;
  record_message(peer, header);
  if (context_.is_removed) {
    refuse_request(context_, peer, frame);
    return InputStatus::kDone;
  }
  if (has_missed_first_election(header, frame)) {
    log_message(LogLevel::kWarning,
                "replica {} is damaged: it has never voted, but the cluster has already had a leader",
                context_.options.id);
    context_.state.recovery_state = RecoveryState::kDamaged;
    become_follower(0);
    return InputStatus::kRetry;
  }
  if (!context_.disk.is_read_only) return dispatch_frame(peer, header, frame);
  refuse_request(context_, peer, frame);
  if (is_repair_permit(context_, frame)) {
    is_repair_allowed_ = true;
    is_new_member_ = header.has_flag(kNewMemberFlag);
    follow_leader(peer.id);
    timer_.reset_deadline();
  }
  return InputStatus::kDone;
}

bool Raft::record_refusal(ReplicaId sender_id, const PeerHeader& header) {
  Peer& peer = context_.peers.get_or_add_peer(sender_id);
  return std::exchange(peer.refused_incarnation_id, header.incarnation_id) != header.incarnation_id;
}

void Raft::report_unsupported_version(ReplicaId sender_id, const PeerHeader& header) {
  if (!record_refusal(sender_id, header)) return;
  log_message(LogLevel::kError,
              "replica {} refuses replica {}, which runs version 0.{}; upgrade every node to 0.3.0 before this version",
              context_.options.id, sender_id, header.feature_level + 1);
}

void Raft::report_learner_certificate(ReplicaId sender_id, const PeerHeader& header) {
  if (!context_.log.may_be_voter(sender_id) ||
      std::exchange(refused_voter_incarnation_id_, header.incarnation_id) == header.incarnation_id) {
    return;
  }
  log_message(LogLevel::kError,
              "replica {} ignores voter {}, which has a learner's certificate; give it one from `flatlog admin "
              "issue-certificate --replica {} --voter`",
              context_.options.id, sender_id, sender_id);
}

// The fingerprint has only 16 bits, but a first election needs every founder, and its requests carry the exact id.
bool Raft::is_from_other_restore(const PeerHeader& header, Bytes frame) const {
  if (header.restore_fingerprint == 0 || context_.restore_fingerprint == 0) return false;
  if (header.restore_fingerprint != context_.restore_fingerprint) return true;
  return is_vote_request(header) && header.has_flag(kFoundingLogFlag) &&
         load_struct<VoteRequest>(frame).last_id != context_.restored_id;
}

// Two restored states share no history, so Raft would take one for a lagging log and overwrite it. Before the first
// election, neither is known to be the wrong one, and `status` names both. After it, a replica that has only its
// restored state stops, because it would also serve that state to subscribers and to replicas that catch up.
void Raft::report_restore_mismatch(ReplicaId sender_id, const PeerHeader& header) {
  const bool has_sender_had_leader = PeerMessageType{header.frame.type} == PeerMessageType::kAppendRequest ||
                                     (is_vote_request(header) && !header.has_flag(kFoundingLogFlag));
  if (has_sender_had_leader && context_.log.get_membership().has_voter(sender_id) &&
      context_.log.get_last_index() <= context_.restored_id.index) {
    throw_error(
        "replicas {} and {} were restored from different states; run `flatlog init` again, and restore every replica "
        "with the same --from and --to. To keep a cluster that already has a leader, empty this replica's directories",
        context_.options.id, sender_id);
  }
  if (!record_refusal(sender_id, header)) return;
  log_message(LogLevel::kError, "replica {} ignores replica {}, because they were restored from different states",
              context_.options.id, sender_id);
}

// The first leader needed this member's vote, so a directory that lacks it has replaced the one that the member ran on.
bool Raft::has_missed_first_election(const PeerHeader& header, Bytes frame) const {
  if (!context_.has_never_voted()) return false;
  if (PeerMessageType{header.frame.type} == PeerMessageType::kAppendRequest) return true;
  if (!is_vote_request(header)) return false;
  const EntryId last_id = load_struct<VoteRequest>(frame).last_id;
  return last_id.index != 0 && last_id != context_.restored_id;
}

// An isolated voter counts as unreachable. A later log outside the voters shows that their list is outdated.
void Raft::record_announcement(Peer& peer, const VoteRequest& request) {
  const bool is_ignored = request.header.has_flag(kFoundingLogFlag) ||
                          (request.header.has_flag(kIsolatedFlag) && context_.log.get_membership().has_voter(peer.id));
  context_.record_announcement(peer, is_ignored ? EntryId() : request.last_id);
}

void Raft::record_message(Peer& peer, const PeerHeader& header) {
  const bool is_new_incarnation = header.incarnation_id != peer.header.incarnation_id;
  if (is_new_incarnation || !context_.is_answering(peer)) peer.first_response_ns = 0;
  if (header.feature_level != peer.header.feature_level) context_.feature_level_change_ns = context_.now_ns;
  peer.header = header;
  peer.last_message_ns = context_.now_ns;
  // A peer that can send but not receive sends only requests, and must leave the recovery set too.
  if (is_response(header.frame.type) && PeerMessageType{header.frame.type} != PeerMessageType::kSettingsReport) {
    peer.knows_later_log = header.has_flag(kLaterLogFlag);
    // A voter with a stalled disk may hold the only copy of its later entries.
    if (header.is_disk_stalled == 0 || peer.knows_later_log) peer.first_unanswered_ns = 0;
    if (peer.first_response_ns == 0) peer.first_response_ns = context_.now_ns;
  }
  if (!is_leader()) return;
  if (is_new_incarnation) get_leader().forget_incarnation(peer);
  get_leader().handle_message(peer);
}

InputStatus Raft::dispatch_frame(const Peer& peer, const PeerHeader& header, Bytes frame) {
  const PeerMessageType type{header.frame.type};
  // These may be refused without adopting their term.
  if (is_vote_request(header)) return handle_vote_request(peer, load_struct<VoteRequest>(frame));
  if (!context_.has_never_voted() && !observe_term(header.term)) return InputStatus::kRetry;
  // A message of an earlier term describes another leader's log, and only a pre-vote may be granted from there.
  const bool is_current = header.term == context_.state.term;
  Leader* leader = is_current ? std::get_if<Leader>(&role_) : nullptr;
  Follower* follower = is_current ? std::get_if<Follower>(&role_) : nullptr;
  switch (type) {
    case PeerMessageType::kAppendRequest:
      return handle_append_request(peer, load_struct<AppendRequest>(frame), frame.subspan(sizeof(AppendRequest)));
    case PeerMessageType::kAppendResponse:
      if (leader != nullptr) leader->handle_append_response(peer, load_extended_struct<AppendResponse>(frame));
      break;
    case PeerMessageType::kRelayRequest:
      if (follower != nullptr && follower->get_leader_id() == peer.id)
        follower->relay_entries(load_struct<RelayRequest>(frame));
      break;
    case PeerMessageType::kRelayedEntries:
      if (follower != nullptr && follower->get_leader_id() != 0)
        follower->handle_relayed_entries(load_struct<AppendRequest>(frame), frame.subspan(sizeof(AppendRequest)));
      break;
    case PeerMessageType::kSettingsReport:
      if (leader != nullptr) leader->handle_report(peer, load_extended_struct<SettingsReport>(frame));
      break;
    case PeerMessageType::kPlacementNotice:
      if (follower != nullptr) follower->handle_placement_notice(load_struct<PlacementNotice>(frame));
      break;
    case PeerMessageType::kResultNotice:
      if (follower != nullptr && follower->get_leader_id() == peer.id)
        context_.agreed_result_checksum = load_struct<ResultNotice>(frame).result_checksum;
      break;
    case PeerMessageType::kClockNotice:
      if (follower != nullptr) follower->handle_clock_notice(load_struct<ClockNotice>(frame));
      break;
    case PeerMessageType::kSuccessorNotice:
      if (follower != nullptr && follower->get_leader_id() == peer.id)
        silence_detector_.handle_notice(load_struct<SuccessorNotice>(frame));
      break;
    case PeerMessageType::kMissingEntries:
      handle_missing_entries(frame.subspan(sizeof(AppendRequest)));
      break;
    case PeerMessageType::kTimeoutNow:
      if (follower != nullptr && follower->get_leader_id() == peer.id) handle_timeout_now(peer, frame);
      break;
    default:
      handle_vote_response(peer, load_extended_struct<VoteResponse>(frame));
  }
  return InputStatus::kDone;
}

InputStatus Raft::handle_append_request(const Peer& peer, const AppendRequest& request, Bytes entries) {
  // The refusal carries the current term, which makes the deposed leader step down (Raft paper, section 5.1).
  if (request.header.term < context_.state.term) {
    const AppendResponse refusal{
        .header = context_.make_header(PeerMessageType::kAppendResponse, sizeof(AppendResponse)),
        .status = AppendStatus::kMismatch};
    context_.host.send_frame(peer, view_bytes(refusal));
    return InputStatus::kDone;
  }
  if (is_leader()) return InputStatus::kRejected;
  Follower& follower = follow_leader(peer.id);
  timer_.record_leader_contact(peer.id);
  silence_detector_.record_leader_contact();
  follower.handle_append_request(peer, request, entries);
  return InputStatus::kDone;
}

bool Raft::observe_term(Term term) {
  if (term > context_.state.term) {
    become_follower(0);
    context_.state.term = term;
    context_.state.voted_for = 0;
  }
  return !context_.is_vote_unsaved();
}

Follower& Raft::follow_leader(ReplicaId leader_id) {
  if (get_leader_id() != leader_id) {
    log_message(LogLevel::kInfo, "replica {} follows replica {} in term {}", context_.options.id, leader_id,
                context_.state.term);
    // Requests from before this leader say nothing about the replicas in the next election.
    for (Peer* peer : context_.peers.get_others()) peer->first_unanswered_ns = peer->first_response_ns = 0;
    recovery_.forget_rounds();
    deferred_term_ = 0;
    become_follower(leader_id);
  }
  return std::get<Follower>(role_);
}

void Raft::become_follower(ReplicaId leader_id) {
  if (is_leader()) {
    log_message(LogLevel::kInfo, "replica {} stops leading term {}", context_.options.id, context_.state.term);
    get_leader().end_term();
    recovery_.forget_rounds();
    timer_.reset_deadline();
  }
  role_.emplace<Follower>(context_, leader_id);
}

// Adopting the source's term first keeps a deposed leader from replacing or contradicting what the source sends.
InputStatus Raft::prepare_catch_up(Term source_term) {
  if (source_term > kMaxTerm) return InputStatus::kRejected;
  if (!observe_term(source_term)) return InputStatus::kRetry;
  if (std::holds_alternative<PreCandidate>(role_)) become_follower(0);
  return std::holds_alternative<Follower>(role_) ? InputStatus::kDone : InputStatus::kRejected;
}

InputStatus Raft::handle_committed_entries(Term term, Bytes entries) {
  const InputStatus status = prepare_catch_up(term);
  return status == InputStatus::kDone ? std::get<Follower>(role_).accept_committed_entries(term, entries) : status;
}

InputStatus Raft::begin_install(Term term, const EntryId& last_id) {
  const InputStatus status = prepare_catch_up(term);
  return status == InputStatus::kDone ? std::get<Follower>(role_).begin_install(last_id) : status;
}

Index Raft::append_entry(EntryType type, Bytes payload) {
  CHECK(is_leader());
  return context_.append_entry(type, payload);
}

void Raft::set_result_state(ResultState state) {
  context_.result_state = state;
  context_.peers.get_local().header.result_state = state;
}

void Raft::report_result_probe(const ResultProbe& probe) {
  if (probe == context_.result_probe) return;
  context_.result_probe = probe;
  if (auto* follower = std::get_if<Follower>(&role_)) follower->request_prompt_report();
}

ReplicaId Raft::get_leader_id() const {
  if (const auto* follower = std::get_if<Follower>(&role_)) return follower->get_leader_id();
  return is_leader() ? context_.options.id : 0;
}

std::uint8_t Raft::get_status_flags(const Peer& peer, Index match_index) const {
  if (!peer.is_damaged() && recovery_.has_moved(peer)) return PeerStatus::kMovedFlag;
  const ReplicatedLog& log = context_.log;
  const bool holds_records = std::min(match_index, log.get_commit_index()) >= log.get_last_record_index();
  return holds_records && log.find_incarnation_id(peer.id) != 0 ? PeerStatus::kRecordsFlag : 0;
}

void Raft::set_sealed(bool is_sealed) {
  if (std::exchange(is_sealed_, is_sealed) == is_sealed) return;
  log_message(LogLevel::kWarning, "replica {} is {}", context_.options.id,
              is_sealed ? "sealed, and only serves its log" : "unsealed");
  context_.is_fetch_needed = false;
  become_follower(0);
  timer_.reset_deadline();
}

PeerContacts Raft::list_contacts() const {
  static_assert(kPeerSlotCount <= std::tuple_size_v<PeerContacts>);
  PeerContacts ids{};
  std::ranges::transform(context_.peers.get_remote_slots(), ids.begin(), [this](const Peer& peer) {
    return context_.now_ns - peer.last_message_ns < 2 * context_.options.election_timeout_ns ? peer.id : 0;
  });
  return ids;
}

Nanoseconds Raft::get_quorum_round_trip_ns() const {
  if (!is_leader()) return 0;
  return -context_.peers.get_quorum_value([&](const Peer& peer) {
    return -get_leader().get_replicator().get_progress(peer).pacer.get_min_round_trip_ns();
  });
}

void Raft::fill_status(ReplicaStatus& status) const {
  const RaftOptions& options = context_.options;
  const Membership& membership = context_.log.get_membership();
  status.id = options.id;
  status.leader_id = get_leader_id();
  status.role = std::array{Role::kFollower, Role::kPreCandidate, Role::kCandidate, Role::kLeader}[role_.index()];
  if (status.role == Role::kFollower && !membership.has_voter(options.id)) status.role = Role::kLearner;
  if (options.is_observer) status.role = Role::kObserver;
  status.recovery_state = context_.saved_state.recovery_state;
  status.wait_reason = options.is_observer || status.leader_id != 0 ? WaitReason::kNone : recovery_.get_wait_reason();
  if (is_sealed_) status.wait_reason = WaitReason::kSealed;
  status.term = context_.saved_state.term;
  status.last_index = context_.log.get_last_index();
  status.durable_index = context_.disk.durable_index;
  status.commit_index = context_.log.get_commit_index();
  status.election_count = election_count_;
  status.membership = membership;
  status.peers = {};
  for (std::size_t index = 0; index < membership.get_members().size(); ++index) {
    const Peer* peer = context_.peers.find_peer(membership.members[index].id);
    if (peer == nullptr) continue;
    const Progress progress = is_leader() ? get_leader().get_replicator().get_progress(*peer) : Progress();
    status.peers[index] = {.id = peer->id,
                           .recovery_state = peer->is_verified() || peer->is_damaged() ? peer->header.recovery_state
                                                                                       : RecoveryState::kUnverified,
                           .is_answering = context_.is_local(*peer) ||
                                           context_.now_ns - peer->last_message_ns < options.election_timeout_ns,
                           .is_catching_up = progress.is_fetching,
                           .flags = get_status_flags(*peer, progress.match_index),
                           .match_index = progress.match_index};
    if (context_.is_disk_stalled(*peer)) status.peers[index].flags |= PeerStatus::kDiskStalledFlag;
    if (is_leader() && get_leader().is_impaired(*peer)) status.peers[index].flags |= PeerStatus::kImpairedFlag;
  }
}

}  // namespace flatlog
