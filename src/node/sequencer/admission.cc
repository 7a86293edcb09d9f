#include "node/sequencer/admission.h"

#include "node/command_run.h"
#include "node/snapshot/snapshot_schedule.h"
#include "protocol/mark_record.h"

namespace flatlog {
namespace {

constexpr Sequence kEndSequence = Session::kClosingMark - kMaxWindowSize;  // The first invalid number.

}  // namespace

Admission::Admission(const ReplicaView& replica, InjectedFaults& faults, const ClientQueues& queues, Raft& raft,
                     const ReplicatedLog& log, ReplicatedState& state, ReplyRouter& replies, Arena& arena)
    : replica_(replica),
      faults_(faults),
      queues_(queues.requests),
      groups_per_channel_(std::max<std::size_t>(kMaxRequestsPerCycle / kGroupSize / queues.channels.size(), 1)),
      raft_(raft),
      log_(log),
      state_(state),
      replies_(replies),
      storage_statistics_(replica.storage.get_statistics()),
      orderer_(arena, queues.channel_slot_count, replica.config.queue_size_bytes, queues.repeat_count),
      connections_(queues.connections),
      evictor_(state.get_sessions(), connections_, 2 * replica.config.election_timeout_ns,
               replica.config.session_timeout_ns, arena),
      waiting_registrations_(arena, kMaxWaitingRegistrationCount),
      overload_(arena, queues.channel_slot_count),
      query_limiter_(arena, queues.channel_slot_count),
      request_interval_(queues.request_interval) {}

bool Admission::has_applied_term_start() const {
  return raft_.can_serve() && state_.get_applied_id().index >= raft_.get_term_start_index();
}

bool Admission::is_serving() const { return has_applied_term_start() && state_.get_settings().state_machine_id != 0; }

// A log with a deleted file has no durable space.
bool Admission::lacks_log_space(std::size_t unwritten_bytes, std::size_t borrowed_bytes) const {
  const std::size_t reserve_bytes = get_log_reserve_bytes(storage_statistics_.capacity_bytes.load());
  return has_deleted_file_ || storage_statistics_.free_bytes.load() + borrowed_bytes < reserve_bytes + unwritten_bytes;
}

// No snapshot can free uncommitted entries, and a follower may write each one as a padded batch. If
// they filled its log, it could never store the no-op that commits them.
bool Admission::is_uncommitted_tail_too_long(std::size_t added_entry_count) const {
  const Index commit_index = log_.get_commit_index();
  const std::size_t padding_bytes =
      (log_.get_last_index() + added_entry_count - commit_index) * storage_statistics_.block_size_bytes.load();
  return replica_.ring.get_bytes_after(commit_index) + added_entry_count * kMaxEntryBytes + padding_bytes >
         storage_statistics_.capacity_bytes.load() / 2;
}

// A node whose log is full receives further entries only into its ring, and must find there the record that confirms
// its snapshot.
bool Admission::is_unconfirmed_tail_too_long(std::size_t added_bytes) const {
  const std::size_t size_bytes = raft_.get_min_ring_size_bytes();
  return log_.get_bytes_in_ring_after(confirmed_index_) + added_bytes >
         size_bytes - (2 * get_max_unstorable_bytes(size_bytes));
}

// Returns why an entry does not fit after `preceding_count` more entries of `preceding_bytes` in all, or kNone.
Reason Admission::check_space(std::size_t payload_size_bytes, std::size_t preceding_count,
                              std::size_t preceding_bytes) const {
  if (!raft_.has_room_for(payload_size_bytes, preceding_bytes)) return Reason::kRingFull;
  if (is_unconfirmed_tail_too_long(preceding_bytes)) return Reason::kRingFull;
  const bool is_full =
      lacks_log_space(replica_.ring.get_bytes_after(durable_index_) + preceding_bytes, borrowed_log_bytes_) ||
      is_uncommitted_tail_too_long(preceding_count) || !raft_.has_quorum_log_space();
  return is_full ? Reason::kLogFull : Reason::kNone;
}

std::size_t Admission::admit_requests(Nanoseconds now_ns, Index durable_index, Index confirmed_index, bool ramps_up) {
  now_ns_ = now_ns;
  confirmed_index_ = confirmed_index;
  durable_index_ = durable_index;
  if (overload_term_ == 0) update_wall_clock_lag();  // So that it precedes the first command.
  evictor_.begin_cycle();
  std::size_t request_count = waiting_registrations_.empty() ? 0 : admit_waiting_registrations();
  queue_limit_ = groups_per_channel_ * kGroupSize;
  if (ramps_up) queue_limit_ = std::min(queue_limit_, kMinQueueLimit + previous_queue_count_ * 5 / 4);
  std::size_t max_queue_count = 0;
  for (RecordQueue* queue : queues_) {
    const std::size_t count = admit_from_queue(*queue);
    request_count += count;
    max_queue_count = std::max(max_queue_count, count);
  }
  previous_queue_count_ = max_queue_count;
  balancer_.finish_cycle();
  if (replies_.get_awaited_time_ns() != 0 && is_serving()) append_awaited_entry();
  update_overload();
  return request_count + continue_session_scans() + drain_overdue_timers();
}

std::size_t Admission::admit_from_queue(RecordQueue& queue) {
  std::size_t request_count = 0;
  for (std::size_t round = 0; request_count >= std::min(round * kGroupSize, queue_limit_); ++round) {
    const Bytes bytes = queue.peek_record();
    if (bytes.empty()) break;
    const auto& record = RecordQueue::get_header<RequestRecord>(bytes);
    if (request_count >= queue_limit_ || !balancer_.is_due(record)) {
      balancer_.record_backlog(record);
      break;
    }
    request_count += admit_group(queue, std::min(kGroupSize, queue_limit_ - request_count));
  }
  queue.release_records();
  return request_count;
}

void Admission::update_overload() {
  std::atomic<bool>& has_overflow = request_interval_.has_agent_overflow;
  if (has_overflow.load(std::memory_order_relaxed) && has_overflow.exchange(false)) overload_.record_agent_overflow();
  const Term term = is_serving() ? raft_.get_vote_state().term : 0;
  const Nanoseconds previous_interval_ns = overload_.get_request_interval_ns();
  if (std::exchange(overload_term_, term) != term) {
    overload_.restart(now_ns_, log_.get_last_index(), state_.get_applied_id().index);
    query_limiter_.restart();
  } else if (term != 0) {
    overload_.record_cycle(now_ns_, log_.get_last_index(), state_.get_applied_id().index);
    query_limiter_.record_cycle(now_ns_, replies_.get_query_progress(), overload_.get_active_count());
  }
  const Nanoseconds interval_ns = overload_.get_request_interval_ns();
  if (interval_ns == previous_interval_ns) return;
  request_interval_.code.store(encode_request_interval(interval_ns), std::memory_order_relaxed);
}

OverloadController::Request Admission::describe_load(const RequestRecord& record) const {
  return {.connection_index = ConnectionTable::get_slot_index(record.connection_token),
          .input_delay_ns = std::max<Nanoseconds>(now_ns_ - record.wait_start_ns, 0),
          .is_query = record.requester.type == RequestType::kQuery,
          .is_datagram = record.requester.is_datagram()};
}

bool Admission::check_overload(const RequestRecord& record, std::size_t preceding_count) {
  const Index in_flight_count = log_.get_last_index() + preceding_count - state_.get_applied_id().index;
  const OverloadController::Request request = describe_load(record);
  const bool has_room =
      !request.is_query || query_limiter_.try_admit_query(request.connection_index,
                                                          replies_.get_query_progress().get_backlog_count(), now_ns_);
  if (has_room && overload_.try_admit_request(request, in_flight_count, now_ns_)) return true;
  replies_.send_reply(record.requester, Status::kBusy, Reason::kQueueFull);
  return false;
}

std::size_t Admission::admit_group(RecordQueue& queue, std::size_t max_request_count) {
  std::size_t count = 0;
  std::size_t request_count = 0;
  for (; request_count < max_request_count && !(group_[count] = queue.peek_record()).empty(); ++count) {
    queue.pop_record();
    const Requester& requester = RecordQueue::get_header<RequestRecord>(group_[count]).requester;
    request_count += requester.request_count;
    if (raft_.is_leader())
      state_.get_sessions().prefetch_window_slot(requester.session_id,
                                                 requester.sequence + requester.request_count - 1);
    if (requester.is_datagram()) orderer_.prefetch_channel(requester);
  }
  has_group_space_ = raft_.is_leader() && check_space(kMaxCommandBytes, request_count - 1,
                                                      (request_count - 1) * kMaxEntryBytes) == Reason::kNone;
  admits_commands_ = is_serving();
  std::size_t admitted_bytes = 0;
  for (const Bytes bytes : std::span(group_).first(count)) {
    // The next group's cache misses overlap with this one's work.
    queue.prefetch_records(admitted_bytes += bytes.size());
    const auto& record = RecordQueue::get_header<RequestRecord>(bytes);
    const RequestType type = record.requester.type;
    if (admits_commands_ && (type == RequestType::kCommand || type == RequestType::kQuery)) {
      overload_.record_request(describe_load(record), now_ns_, record.requester.request_count);
    }
    if (record.requester.is_datagram()) {
      admit_datagram_request(bytes);
    } else if (is_command_run(record.requester)) {
      admit_run(record, bytes.subspan(sizeof(RequestRecord)));
    } else {
      admit_record(record, bytes.subspan(sizeof(RequestRecord)));
    }
  }
  return request_count;
}

void Admission::admit_run(RequestRecord record, Bytes commands) {
  Requester& requester = record.requester;
  requester.request_count = 1;
  while (const std::optional<Entry> command = take_entry(commands)) {
    const Index previous_index = log_.get_last_index();
    requester.payload_checksum = command->header.payload_checksum;
    admit_record(record, command->payload);
    const Sequence first_sequence = requester.sequence++;
    // A retry appends nothing, or a mark record.
    if (log_.get_last_index() == previous_index ||
        replica_.ring.get_header(previous_index + 1).type != EntryType::kCommand)
      continue;
    Session& session = *state_.get_sessions().find_session(requester.session_id);
    for (bool may_extend = requester.sequence == session.admitted_end_sequence; may_extend && !commands.empty();) {
      may_extend = extend_run(session, record, commands);
    }
    record_last_command(session, first_sequence + (log_.get_last_index() - previous_index) - 1);
  }
}

[[gnu::flatten]] bool Admission::extend_run(Session& session, RequestRecord& record, Bytes& commands) {
  Requester& requester = record.requester;
  const Sequence first_sequence = requester.sequence;
  const Sequence end_sequence = std::min(session.admitted_mark + session.replicated.window_size, kEndSequence);
  const Bytes candidates = commands.first(std::min(commands.size(), EntryRing::kMaxAppendedBytes));
  if (!has_group_space_ &&
      check_space(0, candidates.size() / sizeof(EntryHeader), candidates.size()) != Reason::kNone) {
    return false;
  }
  // Another core wrote them, and the loop below would miss on one header after the other.
  for (std::size_t offset = 0; offset < candidates.size(); offset += kCacheLineBytes) {
    load_optimistically<std::uint8_t>(&candidates[offset]);
  }
  const bool is_overloaded = overload_.is_overloaded();
  std::size_t count = 0;
  std::size_t size_bytes = 0;
  std::size_t refused_bytes = 0;
  for (Bytes rest = candidates; first_sequence + count < end_sequence; ++count) {
    const std::optional<Entry> command = take_entry(rest);
    if (!command || !has_required_role(requester, command->payload)) break;
    requester.sequence = first_sequence + count;
    if (is_overloaded && !check_overload(record, count)) {
      refused_bytes = get_entry_size(command->payload.size());
      break;
    }
    size_bytes = candidates.size() - rest.size();
  }
  requester.sequence = first_sequence + count + (refused_bytes != 0 ? 1 : 0);
  commands = commands.subspan(size_bytes + refused_bytes);
  if (count == 0) return false;
  raft_.append_commands(candidates.first(size_bytes), session.admitted_mark);
  session.admitted_end_sequence += count;
  replies_.extend_deferred_run(count);
  return refused_bytes == 0;
}

void Admission::admit_datagram_request(Bytes record) {
  const auto& header = RecordQueue::get_header<RequestRecord>(record);
  const RequestOrderer::Position position = orderer_.order_request(record);
  if (position == RequestOrderer::Position::kNext) {
    admit_record(header, record.subspan(sizeof(header)));
  } else if (position == RequestOrderer::Position::kRepeat) {
    RequestRecord repeat = header;
    repeat.requester.is_repeat = header.requester.type == RequestType::kCommand ? 1 : 0;
    admit_record(repeat, record.subspan(sizeof(header)));
  }
  for (Bytes held; !(held = orderer_.take_successor(header.requester)).empty();) {
    has_group_space_ = false;  // It was checked without the held requests.
    const auto& successor = RecordQueue::get_header<RequestRecord>(held);
    replies_.get_commit_meter().record_reordering(successor.requester.read_time_ns, header.requester.read_time_ns);
    admit_record(successor, held.subspan(sizeof(header)));
  }
}

void Admission::admit_record(const RequestRecord& record, Bytes payload) {
  if (admits_commands_ && record.requester.type == RequestType::kCommand) return admit_session_request(record, payload);
  admit_request(record, payload);
  admits_commands_ = is_serving();
}

void Admission::admit_request(const RequestRecord& record, Bytes payload) {
  const Requester& requester = record.requester;
  if (requester.type == RequestType::kAllowBareMajority || requester.type == RequestType::kAllowMovedReplicas ||
      requester.type == RequestType::kSetFaults) {
    return admit_local_request(requester, payload);
  }
  if (!is_serving()) return replies_.send_reply(requester, Status::kNotLeader);
  switch (requester.type) {
    case RequestType::kCommand:
    case RequestType::kKeepAlive:
    case RequestType::kCloseSession:
      return admit_session_request(record, payload);
    case RequestType::kQuery:
      return admit_query(record, payload);
    case RequestType::kRegisterSession:
      return admit_registration(requester, record.identity, load_struct<RegisterRequest>(payload));
    case RequestType::kCheckpoint:
      if (!reserve_space(requester, payload.size())) return;
      return defer_appended(requester, raft_.append_entry(EntryType::kCheckpoint, payload));
    case RequestType::kDrainReplica:
      return admit_drain_request(requester, load_struct<DrainRequest>(payload));
    case RequestType::kRevokeCertificates:
      return admit_revocation(requester, load_struct<CertificateStamp>(payload));
    case RequestType::kAdoptWallClocks:
      return admit_wall_clock_request(requester, load_struct<WallClockRequest>(payload));
    default:
      return admit_member_request(requester, load_struct<MemberRequest>(payload));
  }
}

void Admission::admit_query(const RequestRecord& record, Bytes payload) {
  const Requester& requester = record.requester;
  if (replies_.get_awaited_voter_id() != 0) return replies_.send_reply(requester, Status::kBusy, Reason::kLogFull);
  if (!check_overload(record)) return;
  Index index = log_.get_commit_index();
  // A query sees the time of the last applied entry. So after a deadline, it waits for an entry with the present time.
  // ReplyRouter::complete_queries tests this again, so that the test here only saves time.
  const Nanoseconds time_ns = raft_.get_log_time_ns();
  if (!state_.is_offloaded() && state_.get_query_deadline(payload) <= time_ns) {
    if (log_.get_last_timestamp_ns() < time_ns) {
      if (!reserve_space(requester, 0)) return;
      raft_.append_entry(EntryType::kNoOp);
    }
    index = log_.get_last_index();
  }
  if (!replies_.defer_query(requester, payload, raft_.request_read_round(), index)) {
    replies_.send_reply(requester, Status::kBusy, Reason::kQueueFull);
  }
}

void Admission::adopt_session(Session& session) const {
  const Term term = raft_.get_vote_state().term;
  if (session.admission_term == term) return;
  session.admission_term = term;
  session.admitted_mark = session.replicated.mark;
  session.admitted_end_sequence = session.end_sequence;
  session.unapplied_sequence = 0;
  session.last_request_ns = raft_.get_running_time_ns();
}

void Admission::adopt_idle_session(Session& session) {
  if (session.admission_term == raft_.get_vote_state().term) return;
  adopt_session(session);
  if (session.replicated.registration_index > raft_.get_term_start_index()) return;
  session.last_request_ns = evictor_.get_not_serving_time();
}

[[gnu::flatten]] void Admission::admit_session_request(const RequestRecord& record, Bytes payload) {
  const Requester& requester = record.requester;
  Session* session = state_.get_sessions().find_session(requester.session_id);
  if (session != nullptr) adopt_session(*session);
  if (session == nullptr || session->admitted_mark == Session::kClosingMark) {
    // The close may be uncommitted, or a later leader may have registered the session. A probe names no session.
    if (requester.session_id == 0) return replies_.send_reply(requester, Status::kSessionExpired);
    return replies_.defer_refusal(requester, raft_.request_read_round(),
                                  session != nullptr ? log_.get_last_index() : 0);
  }
  if (session->replicated.identity != record.identity) {
    return replies_.send_reply(requester, Status::kInvalidRequest, Reason::kSessionOfOtherIdentity);
  }
  session->last_request_ns = raft_.get_running_time_ns();
  evictor_.record_connection(*session, record.connection_token);
  if (requester.type == RequestType::kCommand) {
    admit_command(record, *session, payload);
  } else if (requester.type == RequestType::kKeepAlive) {
    replies_.send_reply(requester, Status::kOk);
  } else if (reserve_space(requester, 0)) {
    defer_appended(requester, close_session(*session));
  }
}

void Admission::admit_command(const RequestRecord& record, Session& session, Bytes payload) {
  const Requester& requester = record.requester;
  Sequence mark = record.mark;
  const Sequence sequence = requester.sequence;
  if (mark == 0 || mark > sequence || sequence >= kEndSequence) {
    return replies_.send_reply(requester, Status::kInvalidRequest, Reason::kMarkAboveSequence);
  }
  mark = std::max(mark, session.admitted_mark);
  if (sequence < mark) {
    // The reply to a further copy of a datagram is not final.
    if (sequence < session.replicated.mark || requester.is_repeat != 0) {
      return replies_.send_reply(requester, Status::kResultDiscarded);
    }
    return replies_.defer_refusal(requester, 0, log_.get_last_index());
  }
  if (sequence - mark >= session.replicated.window_size) {
    return replies_.send_reply(requester, Status::kBusy, Reason::kWindowFull);
  }
  const SessionTable& sessions = state_.get_sessions();
  // A new number needs no load of its slot, which would miss the cache.
  const WindowSlot* slot = sequence < session.end_sequence ? sessions.find_result(session, sequence) : nullptr;
  if (slot != nullptr) return admit_retry(requester, session, record.mark, slot);
  const bool is_appended = is_in_flight(session, sequence);
  if (!is_appended && !has_required_role(requester, payload)) {
    return replies_.send_reply(requester, Status::kInvalidRequest, Reason::kPermissionDenied);
  }
  if (requester.is_datagram() && (requester.is_repeat != 0 || !replies_.has_room_for_datagram())) {
    // A repeat that is not in the log was refused the first time, and stays refused. One that is gets the first's
    // reply.
    if (!is_appended) replies_.send_reply(requester, Status::kBusy, Reason::kQueueFull);
    return;
  }
  if (is_appended) return admit_retry(requester, session, record.mark, nullptr);
  if (replies_.get_awaited_voter_id() != 0) return replies_.send_reply(requester, Status::kBusy, Reason::kLogFull);
  if (!reserve_space(requester, payload.size()) || !check_overload(record)) return;
  session.admitted_mark = mark;
  session.admitted_end_sequence = std::max(session.admitted_end_sequence, sequence + 1);
  defer_appended(requester, raft_.append_entry({.session_id = requester.session_id,
                                                .sequence = sequence,
                                                .payload_checksum = requester.payload_checksum,
                                                .mark_distance = static_cast<std::uint16_t>(sequence - mark),
                                                .type = EntryType::kCommand,
                                                .withheld_roles = requester.withheld_roles},
                                               payload));
  if (!is_command_run(requester)) record_last_command(session, sequence);
}

[[gnu::noinline]] void Admission::admit_retry(const Requester& requester, Session& session, Sequence mark,
                                              const WindowSlot* slot) {
  const bool awaits_mark = passes_open_number(session, mark) && !has_heard_member_below(kMarkRecordFeatureLevel);
  if (slot != nullptr && !awaits_mark) return replies_.send_result(requester, *slot);
  // A datagram without a reply is sent again, whereas kBusy would say that its first copy was refused.
  if (requester.is_datagram() && !replies_.has_room_for_datagram()) return;
  if (awaits_mark && mark > session.admitted_mark) {
    if (const Reason reason = check_space(0); reason != Reason::kNone) {
      if (requester.is_repeat == 0) replies_.send_reply(requester, Status::kBusy, reason);
      return;
    }
    session.admitted_mark = mark;
    raft_.append_entry(encode_mark_record(requester.session_id, mark), {});
  }
  replies_.defer_reply(requester, log_.get_last_index());
}

bool Admission::passes_open_number(Session& session, Sequence mark) const {
  Sequence& sequence = session.unapplied_sequence;
  sequence = std::max(sequence, session.replicated.mark);
  while (sequence < mark && state_.get_sessions().find_result(session, sequence) != nullptr) ++sequence;
  return sequence < mark;
}

void Admission::record_last_command(const Session& session, Sequence sequence) {
  state_.get_sessions().get_window_slot(session, sequence).admitted_index = log_.get_last_index();
}

bool Admission::has_required_role(const Requester& requester, Bytes command) const {
  if (requester.withheld_roles == 0) return true;
  const auto get_required_role = state_.get_type().get_required_role;
  return get_required_role == nullptr ||
         (requester.withheld_roles & static_cast<std::uint8_t>(get_required_role(command))) == 0;
}

// Returns whether the command is appended, and not yet applied. A command inside a run is found through the slot of the
// run's last one. That is not reused before the mark has passed the whole run.
bool Admission::is_in_flight(const Session& session, Sequence sequence) const {
  const Sequence end_sequence = std::min(sequence + kMaxRunLength, session.admitted_end_sequence);
  for (Sequence later = sequence; later < end_sequence; ++later) {
    const Index index = state_.get_sessions().get_window_slot(session, later).admitted_index - (later - sequence);
    if (index <= state_.get_applied_id().index || index > log_.get_last_index()) continue;
    const EntryHeader header = replica_.ring.get_entry(index).header;
    if (header.type == EntryType::kCommand && header.session_id == session.replicated.id && header.sequence == sequence)
      return true;
  }
  return false;
}

void Admission::admit_registration(const Requester& requester, std::uint64_t identity, const RegisterRequest& request) {
  if (request.window_size == 0 || request.window_size > kMaxWindowSize ||
      SessionTable::round_window_size(request.window_size) > state_.get_settings().max_window_slots) {
    return replies_.send_reply(requester, Status::kInvalidRequest, Reason::kWindowSizeOutOfRange);
  }
  const SessionRegistration registration{
      identity, static_cast<std::uint32_t>(SessionTable::round_window_size(request.window_size)),
      /*uses_counter=*/1};
  const bool may_wait = waiting_registrations_.size() < kMaxWaitingRegistrationCount;
  // It must not take the room that the evictions for an earlier registration have made.
  if ((may_wait && !waiting_registrations_.empty()) || !try_finish_registration(requester, registration, may_wait)) {
    waiting_registrations_.push({requester, registration});
  }
}

std::size_t Admission::admit_waiting_registrations() {
  for (std::size_t count = 0; count < kGroupSize && !waiting_registrations_.empty(); ++count) {
    const auto& [requester, registration] = waiting_registrations_.front();
    has_group_space_ = false;  // It was checked for an earlier group.
    if (!is_serving()) {
      replies_.send_reply(requester, Status::kNotLeader);
    } else if (!try_finish_registration(requester, registration, /*may_wait=*/true)) {
      break;
    }
    waiting_registrations_.pop();
  }
  return 1;
}

bool Admission::try_finish_registration(const Requester& requester, const SessionRegistration& registration,
                                        bool may_wait) {
  const ClusterSettings& settings = state_.get_settings();
  refresh_registrations();
  while (registrations_.session_count >= settings.max_sessions ||
         registrations_.window_slot_count + registration.window_size > settings.max_window_slots) {
    if (evict_session()) continue;
    if (may_wait && evictor_.is_scanning() && check_space(0) == Reason::kNone) return false;
    replies_.send_reply(requester, Status::kBusy, Reason::kSessionsFull);
    return true;
  }
  if (!reserve_space(requester, sizeof(registration))) return true;
  registrations_.last_index = append_registration(registration);
  ++registrations_.session_count;
  registrations_.window_slot_count += registration.window_size;
  defer_appended(requester, registrations_.last_index);
  return true;
}

bool Admission::reserve_space(const Requester& requester, std::size_t payload_size_bytes) {
  const Reason reason = has_group_space_ ? Reason::kNone : check_space(payload_size_bytes);
  if (reason == Reason::kNone) return true;
  overload_.record_overflow();
  replies_.send_reply(requester, Status::kBusy, reason);
  return false;
}

void Admission::defer_appended(const Requester& requester, Index index) {
  replies_.defer_reply(requester, index, get_delay_ns(requester.read_time_ns, now_ns_));
}

bool Admission::evict_session() {
  has_group_space_ = false;  // It was checked for one entry per request.
  if (check_space(0) != Reason::kNone) return false;
  Session* session = evictor_.find_abandoned_session(raft_.get_running_time_ns(),
                                                     [this](Session& other) { adopt_idle_session(other); });
  if (session == nullptr) return false;
  close_session(*session);
  return true;
}

// Reads the table's occupancy, unless an entry in flight will change it.
void Admission::refresh_registrations() {
  const Term term = raft_.get_vote_state().term;
  if (registrations_.term == term && registrations_.last_index > state_.get_applied_id().index) return;
  const SessionTable& sessions = state_.get_sessions();
  registrations_ = {term, 0, sessions.get_session_count(), sessions.get_window_slot_count()};
}

Index Admission::close_session(Session& session) {
  refresh_registrations();
  --registrations_.session_count;
  registrations_.window_slot_count -= session.replicated.window_size;
  session.admitted_mark = Session::kClosingMark;
  registrations_.last_index = raft_.append_entry({.session_id = session.replicated.id,
                                                  .payload_checksum = compute_payload_checksum({}),
                                                  .type = EntryType::kCloseSession},
                                                 {});
  return registrations_.last_index;
}

}  // namespace flatlog
