#include "raft_fixture.h"

namespace flatlog {

EntryHeader create_entry(const EntryId& previous, Term term, EntryHeader fields) {
  fields.index = previous.index + 1;
  fields.term = term;
  fields.payload_checksum = compute_payload_checksum({});
  fields.commit_distance = static_cast<std::uint32_t>(fields.index);
  fields.checksum = compute_entry_checksum(fields, previous.checksum);
  return fields;
}

RaftTest::RaftTest() {
  set_log_sink([](LogLevel /*level*/, std::string_view /*message*/) {});
}

void RaftTest::start_replica(const TestReplicaOptions& options) {
  ring_ = std::make_unique<EntryRing>(arena_, kMebibyte);
  log_ = std::make_unique<ReplicatedLog>(*ring_);
  Membership membership;
  for (ReplicaId id = 1; id <= kMaxMembers; ++id) {
    if (id <= options.voter_count + options.learner_count)
      membership.add_member({id, id <= options.voter_count ? 1U : 0U, make_address("node", 7000)});
    get_peer(id) = {.incarnation_id = get_first_incarnation_id(id),
                    .recovery_state = options.recovery_state,
                    .feature_level = options.peer_feature_level};
  }
  log_->set_founding_membership(membership);
  while (log_->get_last_index() < options.entry_count) log_->append_entry(create_entry(log_->get_last_id(), 1), {});
  disk_ = {.durable_index = options.entry_count};
  forget_sent_frames();
  raft_ = std::make_unique<Raft>(RaftOptions{.id = options.id,
                                             .heartbeat_interval_ns = kHeartbeatIntervalNs,
                                             .election_timeout_ns = kElectionTimeoutNs,
                                             .recovery_timeout_ns = kRecoveryTimeoutNs,
                                             .disk_stall_timeout_ns = 5 * kElectionTimeoutNs,
                                             .max_append_bytes = kMaxEntryBytes,
                                             .replication_mode = options.replication_mode,
                                             .build_id = kBuildId},
                                 *log_, static_cast<RaftHost&>(*this));
  raft_->start(
      {.term = 1, .recovery_state = options.recovery_state, .incarnation_id = get_first_incarnation_id(options.id)},
      options.is_restored ? log_->get_last_id() : EntryId());
  run_cycle();
}

void RaftTest::start_leader(const TestReplicaOptions& options) {
  start_replica(options);
  wait_for_pre_vote();
  while (options.recovery_state != RecoveryState::kVerified && get_role() == Role::kPreCandidate) {
    ASSERT_LT(monotonic_ns_, 60 * kSecond) << "the wait for later logs did not end";
    advance_time(kMillisecond);
    for (ReplicaId id = 2; id <= options.voter_count && get_role() == Role::kPreCandidate; ++id) grant_votes({id});
  }
  for (const Role role : {Role::kPreCandidate, Role::kCandidate}) {
    for (ReplicaId id = 2; id <= options.voter_count && get_role() == role; ++id) grant_votes({id});
  }
  ASSERT_EQ(get_role(), Role::kLeader);
}

void RaftTest::start_serving_leader(const TestReplicaOptions& options) {
  start_leader(options);
  sync_log();
  for (ReplicaId id = 2; id <= options.voter_count + options.learner_count; ++id) acknowledge_log({id});
  ASSERT_TRUE(raft_->can_serve());
}

ReplicaStatus RaftTest::get_status() {
  ReplicaStatus status;
  raft_->fill_status(status);
  return status;
}

bool RaftTest::save_vote_state() {
  if (are_saves_suspended_ || raft_->get_vote_state() == raft_->get_saved_state()) return false;
  raft_->handle_state_saved(raft_->get_vote_state());
  return true;
}

void RaftTest::run_cycle() {
  for (bool is_due = true; is_due; is_due = save_vote_state()) {
    raft_->begin_cycle(monotonic_ns_, disk_);
    raft_->end_cycle();
  }
}

void RaftTest::advance_time(Nanoseconds duration_ns, const std::function<void()>& step) {
  for (const Nanoseconds end_ns = monotonic_ns_ + duration_ns; monotonic_ns_ < end_ns;) {
    if (step) step();
    monotonic_ns_ += kMillisecond;
    run_cycle();
  }
}

void RaftTest::wait_for_pre_vote() {
  for (const Nanoseconds end_ns = monotonic_ns_ + kSecond; get_role() != Role::kPreCandidate;
       advance_time(kMillisecond)) {
    ASSERT_LT(monotonic_ns_, end_ns) << "no pre-vote started";
  }
}

void RaftTest::sync_log() {
  disk_.durable_index = log_->get_last_index();
  run_cycle();
}

PeerHeader RaftTest::make_header(ReplicaId id, PeerMessageType type, Term term) {
  PeerHeader header = get_peer(id);
  header.frame.type = static_cast<std::uint16_t>(type);
  header.term = term;
  return header;
}

InputStatus RaftTest::deliver_frame(ReplicaId id, Bytes frame) {
  raft_->begin_cycle(monotonic_ns_, disk_);
  InputStatus status = raft_->handle_frame(id, frame, certificates_[id]);
  while (status == InputStatus::kRetry && save_vote_state()) status = raft_->handle_frame(id, frame, certificates_[id]);
  run_cycle();
  return status;
}

bool RaftTest::send_vote_request(ReplicaId id, const VoteRequest& request) {
  const std::pair key(id, get_response_type(PeerMessageType{request.header.frame.type}));
  sent_frames_.erase(key);
  deliver_frame(id, view_bytes(request));
  return sent_frames_.contains(key) && load_struct<VoteResponse>(sent_frames_[key]).result != VoteResult::kRefused;
}

bool RaftTest::request_pre_vote(ReplicaId id, Term proposed_term, const EntryId& last_id) {
  return send_vote_request(
      id, {make_header(id, PeerMessageType::kPreVoteRequest, proposed_term - 1), proposed_term, last_id});
}

bool RaftTest::request_vote(ReplicaId id, Term term, const EntryId& last_id, CandidacyCause cause) {
  return send_vote_request(id, {make_header(id, PeerMessageType::kVoteRequest, term), term, last_id, cause});
}

VoteResponse RaftTest::make_vote_response(ReplicaId id, VoteResult result) {
  const bool is_pre_vote = get_role() == Role::kPreCandidate;
  return {.header = make_header(id, is_pre_vote ? PeerMessageType::kPreVoteResponse : PeerMessageType::kVoteResponse,
                                get_term()),
          .proposed_term = get_term() + (is_pre_vote ? 1 : 0),
          .candidate_incarnation_id = raft_->get_vote_state().incarnation_id,
          .wall_time_ns = monotonic_ns_,
          .result = result};
}

void RaftTest::grant_votes(TestIds ids) {
  for (const ReplicaId id : ids) deliver_frame(id, view_bytes(make_vote_response(id)));
}

void RaftTest::send_entries(ReplicaId id, Term term, AppendRequest request, const TestEntries& entries) {
  if (sends_notices_ && term >= get_term() && raft_->get_log_clock().get_recorded_term() != term) {
    const ClockNotice notice{make_header(id, PeerMessageType::kClockNotice, term),
                             {ClockSource::kLegacyLeader, term, get_wall_ns(), get_wall_ns()},
                             kUnboundedOffsetNs};
    deliver_frame(id, view_bytes(notice));
  }
  request.header = make_header(id, PeerMessageType::kAppendRequest, term);
  request.stream_id = 1;
  std::vector<std::byte> frame(view_bytes(request).begin(), view_bytes(request).end());
  const Bytes entry_bytes = std::as_bytes(std::span(entries));
  frame.insert(frame.end(), entry_bytes.begin(), entry_bytes.end());
  deliver_frame(id, frame);
}

AppendResponse RaftTest::make_acknowledgement(ReplicaId id, std::optional<Index> match_index) {
  const AppendRequest request = get_append_request(id);
  const Index index = match_index.value_or(log_->get_last_index());
  return {.header = make_header(id, PeerMessageType::kAppendResponse, request.header.term),
          .stream_id = request.stream_id,
          .read_round = request.read_round,
          .received_index = index,
          .match_index = index,
          .build_id = kBuildId,
          .applied = {std::min(index, log_->get_commit_index())}};
}

void RaftTest::acknowledge_log(TestIds ids, std::optional<Index> match_index) {
  for (const ReplicaId id : ids) deliver_frame(id, view_bytes(make_acknowledgement(id, match_index)));
}

void RaftTest::send_frame(const Peer& peer, Bytes frame) {
  sent_frames_[{peer.id, PeerMessageType{load_struct<FrameHeader>(frame).type}}].assign(frame.begin(), frame.end());
}

bool RaftTest::send_append(const Peer& peer, const AppendRequest& request, Index /*last_index*/) {
  send_frame(peer, view_bytes(request));
  return true;
}

}  // namespace flatlog
