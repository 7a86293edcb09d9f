#include "client/client_session.h"

#include <algorithm>

#include "client/request_outcome.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kBusyRetryIntervalNs = kMillisecond;
constexpr Nanoseconds kWriteRetryIntervalNs = 200 * kMicrosecond;
constexpr Nanoseconds kRegistrationRetryIntervalNs = 100 * kMillisecond;
// A leader at max_connections has room again only when another client leaves.
constexpr Nanoseconds kFullLeaderRetryIntervalNs = 100 * kMillisecond;
constexpr Nanoseconds kMaxAnnouncementDelayNs = 64 * kMillisecond;
constexpr Nanoseconds kChannelRetryIntervalNs = kSecond;
// A session with this many unsent requests sends them over its connection, which carries more in one system call.
constexpr std::uint64_t kBulkRequestCount = 32;
// With fewer unsent and unanswered ones than this, it returns to datagrams.
constexpr std::uint64_t kMinConnectionRequestCount = kBulkRequestCount / 2;
// Above this request interval, a connection would carry each request in packets of its own, which prolongs an overload
// of the network. See journal/separate-machines.md.
constexpr Nanoseconds kMaxBulkIntervalNs = 250 * kMicrosecond;
// So would that of a limited session with at most this many requests. More would wait for the congestion window.
constexpr std::size_t kMaxLimitedRequestCount = 64;
// After this many short results in a row, queries may use datagrams again. A long result then takes a second attempt.
constexpr std::size_t kLongQueryCredit = 16;
constexpr int kMaxProbeCount = 60;  // Two for each retransmission timeout.
// A refused keep-alive is repeated after this fraction of its interval.
constexpr Nanoseconds kKeepAliveRetryDivisor = 8;

}  // namespace

ClientSession::ClientSession(LoopContext& context, SessionHandle handle, const SessionOptions& options)
    : context_(context),
      handle_(handle),
      options_(options),
      transport_(context, handle.index, options.window_size),
      control_time_ns_(options.registers_on_open ? 0 : kNoDeadline),
      commands_(options.window_size),
      queries_(options.window_size),
      datagrams_(context, *this, commands_, queries_, options.window_size) {
  paced_node_.session = this;
  schedule_timer(context_.now_ns);
}

SessionState ClientSession::get_state() const {
  if (lifecycle_ == Lifecycle::kClosed) return SessionState::kClosed;
  if (lifecycle_ == Lifecycle::kClosing) return SessionState::kClosing;
  const bool is_ready = transport_.is_connected_to_leader() && (session_id_ != 0 || !options_.registers_on_open);
  return is_ready ? SessionState::kReady : SessionState::kConnecting;
}

SubmitResult ClientSession::queue_request(RequestType type, Bytes payload, const RequestOptions& options) {
  const bool is_query = type == RequestType::kQuery;
  RequestWindow& window = get_window(is_query);
  if (payload.size() > kMaxCommandBytes) return {Status::kInvalidRequest, Reason::kCommandTooLarge};
  if (window.is_full()) return refuse_overflow(Reason::kWindowFull);
  if (!is_within_limit(is_query)) return {Status::kBusy, Reason::kQueueFull};
  Request* request = context_.pool.allocate_request(payload);
  if (request == nullptr) return refuse_overflow(Reason::kQueueFull);

  const Sequence sequence = window.insert_request(*request);
  request->session = this;
  request->submit_number = ++submit_count_;
  if (!is_query) last_command_number_ = submit_count_;
  request->submit_time_ns = context_.now_ns;
  ++unfinished_count_;
  request->completion = {
      .token = options.token, .status = Status::kNotLeader, .is_query = is_query, .sequence = sequence};
  requests_.push_back(*request);
  if (first_unsent_ == nullptr) first_unsent_ = request;
  context_.request_timers.schedule_no_later_than(*request, compute_deadline(context_.now_ns, options.timeout_ns));
  return {.sequence = sequence};
}

bool ClientSession::is_within_limit(bool is_query) {
  if (options_.waits_in_overload) return true;
  return limiter_.try_admit_request(unfinished_count_, is_query, context_.now_ns) &&
         context_.throttle.try_admit_request(throttle_state_, unfinished_count_, is_query, context_.now_ns);
}

SubmitResult ClientSession::refuse_overflow(Reason reason) {
  limiter_.record_overflow(unfinished_count_, context_.now_ns);
  return {Status::kBusy, reason};
}

// The time for which a reply waits for the application's poll is no queue.
void ClientSession::record_load(const Request& request, const ReplyHeader& header, Nanoseconds arrival_time_ns) {
  if (options_.waits_in_overload) return;
  limiter_.record_reply(context_.now_ns);
  const bool is_query = request.completion.is_query;
  // The reply to a repeated command does not tell how long the first attempt was in the log.
  if (header.status != Status::kOk || (!is_query && header.commit_delay_ns == 0)) return;
  const Nanoseconds end_ns = arrival_time_ns > request.submit_time_ns ? arrival_time_ns : context_.now_ns;
  const Nanoseconds delay_ns = end_ns - request.submit_time_ns;
  const std::size_t other_count = unfinished_count_ - 1;
  if (is_query) return limiter_.record_query_completion(delay_ns, header.send_delay_ns, other_count, context_.now_ns);
  limiter_.record_completion(delay_ns, header.commit_delay_ns - header.append_delay_ns, other_count, context_.now_ns);
}

// Without a leader, the window holds the requests of a failover. Only a timer may check, because a poll reads the
// replies before it runs the timers.
void ClientSession::check_progress() {
  if (requests_.is_empty() || !context_.tracker.get_leader()) return;
  schedule_timer(limiter_.check_progress(requests_.get_first()->submit_time_ns, context_.now_ns));
}

bool ClientSession::queue_duplicate(Sequence sequence) {
  Request* request = commands_.find_request(sequence);
  if (request == nullptr || has_expired_session(*request)) return false;
  queue_attempt(*request);
  return true;
}

void ClientSession::abandon_connection() {
  transport_.drop_connection();
  if (std::exchange(is_control_request_pending_, false)) control_time_ns_ = 0;
  is_probe_pending_ = false;
  is_channel_request_pending_ = false;
  connection_attempt_count_ = 0;
  reset_datagram_channel(0);
  abandon_all_attempts();
}

void ClientSession::reset_datagram_channel(Nanoseconds reopen_delay_ns) {
  datagrams_.close_channel();
  channel_request_time_ns_ = 0;
  channel_time_ns_ = compute_deadline(context_.now_ns, reopen_delay_ns);
  if (reopen_delay_ns > 0) schedule_timer(channel_time_ns_);
}

void ClientSession::abandon_all_attempts() {
  requests_.visit_elements([this](Request& request) {
    if (request.attempts.unanswered_count == 0) return;
    abandon_attempts(request);
    retry_or_finish(request);
  });
}

// ---- Sending ----

void ClientSession::send_requests(SendMode mode) {
  if (lifecycle_ == Lifecycle::kClosing) advance_closing();
  if (lifecycle_ == Lifecycle::kClosed) return;
  if (!prepare_connection()) {
    if (transport_.is_refused_by_leader()) refuse_waiting_requests();
    return;
  }
  if (!is_awaiting_replies()) is_draining_ = false;
  if (datagrams_.is_exhausted() && !datagrams_.is_awaiting_replies()) reset_datagram_channel(0);
  const bool is_delayed = context_.now_ns < resume_time_ns_;
  if (is_delayed) {
    schedule_timer(resume_time_ns_);
    if (transport_.is_refused_by_leader()) refuse_waiting_requests();
  }

  FrameConnection& connection = transport_.get_connection();
  for (bool is_done = false; !is_done;) {
    is_done = is_delayed || is_draining_ || append_queued_requests(mode);
    datagrams_.flush_attempts();
    if (!connection.write_output()) {
      handle_connection_failure();
      return;
    }
    if (connection.has_output()) {
      schedule_timer(context_.now_ns + kWriteRetryIntervalNs);
      return;
    }
  }
}

// The next attempt may be seconds away. A command with an unknown outcome still waits for it.
void ClientSession::refuse_waiting_requests() {
  requests_.visit_elements([this](Request& request) {
    if (request.attempts.unanswered_count > 0 || is_outcome_unknown(request)) return;
    record_reply(request, {.status = Status::kBusy, .reason = Reason::kSessionsFull}, {});
    finish_request(request);
  });
}

// On an idle connection, buffering would start the retransmission timeout before the write.
void ClientSession::buffer_requests() {
  if (transport_.is_connected_to_leader() && connection_attempt_count_ > 0 &&
      transport_kind_ == TransportKind::kConnection && !is_draining_ && context_.now_ns >= resume_time_ns_) {
    append_queued_requests(SendMode::kPaced);
  }
}

bool ClientSession::prepare_connection() {
  if (transport_.is_connected_to_leader()) {
    if (!transport_.can_end_loan()) return true;
    // The two connections have no common order.
    is_draining_ = is_awaiting_replies();
    if (is_draining_) return true;
  }
  const auto& leader = context_.tracker.get_leader();
  if (!leader || context_.tracker.may_leader_have_restarted()) return false;
  // A deposed leader may be paused or partitioned, so its replies are not waited for.
  if (transport_.is_awaiting_replies()) abandon_connection();
  const bool has_attempts = datagrams_.is_awaiting_replies();
  datagrams_.close_channel();
  if (has_attempts) abandon_all_attempts();
  is_draining_ = false;
  // After a rollback, the cluster may grant the session's id to another client.
  const std::uint32_t rollback_count = context_.tracker.get_rollback_count();
  if (std::exchange(rollback_count_, rollback_count) != rollback_count && session_id_ != 0) handle_session_expiry();
  resume_time_ns_ = 0;
  const std::optional<StandbyChannel> channel = transport_.activate_connection(*leader);
  if (!channel && !transport_.borrow_connection(*leader, session_id_, *this)) return false;
  // An idle session shows the leader that it is connected, or a full table could evict it. The delay keeps the
  // keep-alives and channel requests of many clients out of a failover.
  const auto delay_ns = kMaxAnnouncementDelayNs / 16 * static_cast<Nanoseconds>(1 + session_id_ % 16);
  if (session_id_ != 0 && control_time_ns_ > context_.now_ns + delay_ns) postpone_control_request(delay_ns);
  reset_datagram_channel(session_id_ == 0 ? 0 : delay_ns);
  standby_channel_time_ns_ = context_.now_ns + kMaxAnnouncementDelayNs + delay_ns;
  schedule_timer(standby_channel_time_ns_);
  is_channel_request_pending_ = channel && channel->is_awaiting_reply();
  if (channel && channel->get_channel_id() != 0)
    datagrams_.adopt_channel(*channel, transport_.get_connection().get_connection());
  return true;
}

// Returns false if the output buffer is full.
bool ClientSession::append_queued_requests(SendMode mode) {
  // Queries do not keep the session alive, so a keep-alive must not wait for the end of their backlog.
  if (session_id_ != 0 && !append_control_request()) return false;
  while (first_unsent_ != nullptr) {
    Request& request = *first_unsent_;
    if (request.attempts.unsent_count == 0) {
      first_unsent_ = requests_.get_next(request);
      continue;
    }
    if (!request.completion.is_query && session_id_ == 0) {
      control_time_ns_ = 0;
      break;
    }
    const TransportKind kind = select_transport(request, mode);
    if (kind == TransportKind::kNone ||
        (kind == TransportKind::kDatagrams && mode == SendMode::kPaced && delay_partial_packet(request))) {
      if (mode == SendMode::kPaced && !paced_node_.is_linked()) context_.paced_sessions.push_back(paced_node_);
      return true;
    }
    if (kind != transport_kind_) change_transport(kind);
    if (!append_attempt(*first_unsent_, kind)) return false;
  }
  return append_control_request() && append_channel_request();
}

// Returns whether `first` and the requests after it wait for more to fill their packet, and then schedules their send.
bool ClientSession::delay_partial_packet(Request& first) {
  const Nanoseconds end_ns = datagrams_.get_batch_end_ns();
  if (context_.now_ns >= end_ns || datagrams_.fits_in_open_packet(first) ||
      submit_count_ - first.submit_number >= kBulkRequestCount / 2) {
    return false;
  }
  // The packet is full if another of its smallest request would not fit.
  std::size_t total_bytes = 0;
  std::size_t min_bytes = kMaxPacketBodyBytes;
  for (Request* request = &first; request != nullptr; request = requests_.get_next(*request)) {
    total_bytes += DatagramChannel::get_frame_size(*request);
    min_bytes = std::min(min_bytes, DatagramChannel::get_frame_size(*request));
  }
  if (total_bytes + min_bytes > kMaxPacketBodyBytes) return false;
  schedule_timer(end_ns);
  return true;
}

// A paced session waits for replies where it could instead change the transport, which repeats requests.
ClientSession::TransportKind ClientSession::select_transport(const Request& request, SendMode mode) const {
  if (is_long_query(request)) [[unlikely]] {
    // A borrowed connection has a small buffer, and other sessions wait behind its replies.
    const bool must_wait = transport_.is_borrowing() || connection_attempt_count_ >= kMaxLongQueryCount;
    return must_wait ? TransportKind::kNone : TransportKind::kConnection;
  }
  const bool uses_connection = transport_kind_ == TransportKind::kConnection;
  if (!datagrams_.is_ready() || !DatagramChannel::fits_in_packet(request) ||
      (uses_connection && datagrams_.is_awaiting_replies())) {
    return TransportKind::kConnection;
  }
  const std::uint64_t later_count = submit_count_ - request.submit_number;
  const bool is_slow = context_.throttle.get_interval_ns(context_.now_ns) > kMaxBulkIntervalNs ||
                       (limiter_.is_limiting() && unfinished_count_ <= kMaxLimitedRequestCount);
  // Slow queries on both transports would leave one of them silent, as if it had failed. Their results need a poll.
  const bool has_only_queries = last_command_number_ < request.submit_number;
  const bool may_wait = mode == SendMode::kPaced || is_slow || has_only_queries;
  if (uses_connection && connection_attempt_count_ > 0) {
    if (needs_connection_ || (!is_slow && connection_attempt_count_ + later_count >= kMinConnectionRequestCount)) {
      return TransportKind::kConnection;
    }
    if (may_wait) return TransportKind::kNone;
    return can_repeat_in_datagrams() ? TransportKind::kDatagrams : TransportKind::kConnection;
  }
  if (is_slow || later_count < kBulkRequestCount) {
    if (datagrams_.has_room_for(1, DatagramChannel::get_frame_size(request))) return TransportKind::kDatagrams;
    // The connection would lose packets on the same path, and take longer to recover.
    if (datagrams_.is_reply_overdue()) return TransportKind::kNone;
  }
  return may_wait && datagrams_.is_awaiting_replies() ? TransportKind::kNone : TransportKind::kConnection;
}

// Returns whether the channel has room for one more attempt of each unfinished request.
bool ClientSession::can_repeat_in_datagrams() const {
  std::size_t count = 0;
  std::size_t total_bytes = 0;
  for (const Request* request = requests_.get_first(); request != nullptr; request = requests_.get_next(*request)) {
    if (is_long_query(*request) || !DatagramChannel::fits_in_packet(*request)) return false;
    ++count;
    total_bytes += DatagramChannel::get_frame_size(*request);
  }
  return datagrams_.has_room_for(count, total_bytes);
}

// The two transports have no common order. So the new one first repeats the commands that the old one has not answered,
// and no later request can overtake them. A query may be overtaken, and a copy of it would be executed too.
void ClientSession::change_transport(TransportKind kind) {
  transport_kind_ = kind;
  if (kind == TransportKind::kConnection ? !datagrams_.is_awaiting_replies() : connection_attempt_count_ == 0) return;
  requests_.visit_elements([this](Request& request) {
    if (!request.completion.is_query && request.attempts.unanswered_count > 0 && request.attempts.unsent_count == 0 &&
        request.completion.status != Status::kOk && !has_expired_session(request)) {
      queue_attempt(request);
    }
  });
}

// Returns false if the connection's output buffer is full.
bool ClientSession::append_attempt(Request& request, TransportKind kind) {
  Completion& completion = request.completion;
  const SessionId previous_session_id = std::exchange(completion.session_id, completion.is_query ? 0 : session_id_);
  RequestHeader header = make_request_header(request, commands_.get_mark());
  if (is_long_query(request)) [[unlikely]] {
    transport_.get_connection().reserve_input(2 * (sizeof(ReplyHeader) + kMaxQueryResultBytes));
    max_reply_bytes_ = sizeof(ReplyHeader) + kMaxQueryResultBytes;
    header.frame.reserved = kAcceptsLongResultFlag;
  }
  if (kind == TransportKind::kDatagrams) {
    datagrams_.append_attempt(request);
  } else if (const auto payload = transport_.append_request(header)) {
    context_.pool.copy_payload(request, *payload);
    if (connection_attempt_count_++ == 0) needs_connection_ = false;
    needs_connection_ |= is_long_query(request) || !DatagramChannel::fits_in_packet(request);
  } else {
    completion.session_id = previous_session_id;
    return false;
  }
  ++completion.attempt_count;
  --request.attempts.unsent_count;
  ++request.attempts.unanswered_count;
  return true;
}

// Returns false if the output buffer is full.
bool ClientSession::append_control_request() {
  const bool closes = lifecycle_ == Lifecycle::kClosing && requests_.is_empty();
  if (is_control_request_pending_ || (!closes && context_.now_ns < control_time_ns_)) return true;
  if (session_id_ == 0) {
    if (transport_.is_borrowing()) return true;
    const auto payload = append_session_request(RequestType::kRegisterSession, sizeof(RegisterRequest));
    if (!payload) return false;
    store_struct(*payload, RegisterRequest{options_.window_size});
    probe_count_ = 0;
    registration_time_ns_ = context_.now_ns;
    schedule_timer(compute_deadline(context_.now_ns, context_.options.retransmission_timeout_ns / 2));
  } else {
    const RequestType type = closes ? RequestType::kCloseSession : RequestType::kKeepAlive;
    if (!append_session_request(type, 0)) return false;
  }
  is_control_request_pending_ = true;
  return true;
}

// Returns false if the output buffer is full.
bool ClientSession::append_channel_request() {
  if (is_channel_request_pending_ || datagrams_.is_open() || context_.now_ns < channel_time_ns_ || !is_open() ||
      transport_.is_borrowing())
    return true;
  const auto payload = append_session_request(RequestType::kOpenDatagramChannel, sizeof(OpenChannelRequest));
  if (!payload) return false;
  store_struct(*payload, context_.make_channel_request(handle_.index));
  is_channel_request_pending_ = true;
  channel_request_time_ns_ = context_.now_ns;
  return true;
}

// Unlike a retried command, a retried registration is a new entry, so slow commits would outlast every attempt. The
// leader refuses a keep-alive without a session at once, which shows that the connection works.
void ClientSession::probe_during_registration() {
  if (!is_control_request_pending_ || session_id_ != 0 || probe_count_ == kMaxProbeCount) return;
  const Nanoseconds interval_ns = context_.options.retransmission_timeout_ns / 2;
  const Nanoseconds probe_time_ns = transport_.get_silence_deadline() - interval_ns;
  schedule_timer(probe_time_ns > context_.now_ns ? probe_time_ns : compute_deadline(context_.now_ns, interval_ns));
  if (probe_time_ns > context_.now_ns || is_probe_pending_) return;
  is_probe_pending_ = append_session_request(RequestType::kKeepAlive, 0).has_value();
  ++probe_count_;
}

std::optional<MutableBytes> ClientSession::append_session_request(RequestType type, std::size_t payload_size_bytes) {
  return transport_.append_request(
      {.frame = make_frame_header(type, sizeof(RequestHeader) + payload_size_bytes), .session_id = session_id_});
}

// ---- Receiving ----

void ClientSession::handle_datagram(const Datagram& datagram, DatagramEndpoint::Socket socket) {
  const Nanoseconds arrival_time_ns = datagram.arrival_time_ns != 0 ? datagram.arrival_time_ns : context_.now_ns;
  Bytes body = datagrams_.receive_packet(datagram);
  if (body.empty()) return transport_.receive_standby_packet(datagram);
  for (Bytes frame;
       !(frame = take_packet_frame(body, sizeof(ReplyHeader), sizeof(ReplyHeader) + kMaxResultBytes)).empty();) {
    const auto header = load_struct<ReplyHeader>(frame);
    if (header.status <= Status::kInvalidRequest && datagrams_.accept_reply(header, socket, arrival_time_ns)) {
      // The connection's requests wait behind these in the leader, so its silence is no failure.
      if (transport_kind_ == TransportKind::kConnection) transport_.record_input();
      handle_reply(header, frame.subspan(sizeof(header)), datagram.arrival_time_ns);
    }
  }
  send_requests();
}

void ClientSession::handle_readable(std::size_t slot_index) {
  if (!transport_.is_active_slot(slot_index)) {
    transport_.check_standby_connection(slot_index);
    return;
  }
  if (!read_replies()) handle_connection_failure();
  send_requests();
}

void ClientSession::handle_connection_failure() {
  transport_.throttle_redial();
  abandon_connection();
}

// Returns false if the connection is closed or violates the protocol.
bool ClientSession::read_replies() {
  FrameConnection& connection = transport_.get_connection();
  transport_.record_input();
  const bool is_open = connection.read_input();
  for (;;) {
    const auto [status, frame] = connection.take_frame(sizeof(ReplyHeader), max_reply_bytes_);
    if (status != FrameStatus::kComplete) return is_open && status == FrameStatus::kIncomplete;
    if (!handle_connection_reply(frame, connection.get_arrival_time_ns())) return false;
  }
}

bool ClientSession::handle_connection_reply(Bytes frame, Nanoseconds arrival_time_ns) {
  auto header = load_struct<ReplyHeader>(frame);
  if (!transport_.record_reply(header)) return false;
  const RequestType type{header.frame.type};
  if (type != RequestType::kQuery && frame.size() > sizeof(header) + kMaxResultBytes) return false;
  if (type == RequestType::kCommand || type == RequestType::kQuery) {
    if (connection_attempt_count_ == 0) return false;
    --connection_attempt_count_;
  }
  if (type == RequestType::kQuery && transport_.is_borrowing()) header.session_id = 0;
  return handle_reply(header, frame.subspan(sizeof(header)), arrival_time_ns);
}

// The tracker is reading that connection, so any further send waits for the timer.
bool ClientSession::handle_borrowed_reply(Bytes frame, Nanoseconds arrival_time_ns) {
  schedule_timer(context_.now_ns);
  return frame.size() <= sizeof(ReplyHeader) + kMaxResultBytes && handle_connection_reply(frame, arrival_time_ns);
}

void ClientSession::handle_borrowed_close() {
  abandon_connection();
  schedule_timer(context_.now_ns);
}

bool ClientSession::handle_reply(ReplyHeader header, Bytes payload, Nanoseconds arrival_time_ns) {
  if (header.status > Status::kInvalidRequest) return false;
  // The certificate was replaced by one with another subject, so the session is of no further use.
  if (header.reason == Reason::kSessionOfOtherIdentity) header.status = Status::kSessionExpired;
  // The command was applied, and a retry would get the same reply.
  if (header.status == Status::kOutcomeUnknown && header.reason == Reason::kResultTooLarge) {
    header.status = Status::kResultDiscarded;
  }
  if (needs_other_leader(header.status)) {
    is_draining_ = true;
    context_.tracker.report_not_leader(transport_.get_active_slot_index(), context_.now_ns);
  } else {
    context_.tracker.record_reply(transport_.get_active_slot_index(), context_.now_ns);
  }
  if (header.status == Status::kSessionExpired && header.session_id == session_id_ && session_id_ != 0) {
    handle_session_expiry();
  }
  switch (static_cast<RequestType>(header.frame.type)) {
    case RequestType::kCommand:
    case RequestType::kQuery:
      context_.throttle.record_reply(header.request_interval, context_.now_ns);
      handle_request_reply(header, payload, arrival_time_ns);
      return true;
    case RequestType::kOpenDatagramChannel:
      return std::exchange(is_channel_request_pending_, false) && handle_channel_reply(header, payload);
    case RequestType::kRegisterSession:
      return std::exchange(is_control_request_pending_, false) && handle_registration_reply(header, payload);
    case RequestType::kKeepAlive:
      if (header.session_id == 0) return std::exchange(is_probe_pending_, false);
      if (session_id_ != 0 && !needs_other_leader(header.status)) {
        postpone_control_request(keep_alive_interval_ns_ /
                                 (header.status == Status::kBusy ? kKeepAliveRetryDivisor : 1));
      }
      return std::exchange(is_control_request_pending_, false);
    case RequestType::kCloseSession:
      if (lifecycle_ != Lifecycle::kClosing || !requests_.is_empty()) return false;
      handle_close_reply(header.status);
      return std::exchange(is_control_request_pending_, false);
    default:
      return false;
  }
}

// A node of version 0.1, or one without its UDP port, answers kInvalidRequest.
bool ClientSession::handle_channel_reply(const ReplyHeader& header, Bytes payload) {
  if (header.status != Status::kOk) {
    reset_datagram_channel(header.status == Status::kInvalidRequest ? kNoDeadline : kChannelRetryIntervalNs);
    return true;
  }
  if (payload.size() != sizeof(OpenChannelResult) || load_struct<OpenChannelResult>(payload).channel_id == 0)
    return false;
  // If the path has become longer than all timeouts of a channel, no datagram can yield a sample.
  const Nanoseconds round_trip_ns = context_.now_ns - channel_request_time_ns_;
  if (std::exchange(has_channel_timed_out_, false) && channel_request_time_ns_ != 0 &&
      round_trip_ns > context_.datagrams.get_retransmission_timeout_ns()) {
    context_.datagrams.record_response_time(round_trip_ns);
  }
  datagrams_.open_channel(load_struct<OpenChannelResult>(payload).channel_id,
                          transport_.get_connection().get_connection());
  return true;
}

void ClientSession::handle_request_reply(const ReplyHeader& header, Bytes payload, Nanoseconds arrival_time_ns) {
  const bool is_query = static_cast<RequestType>(header.frame.type) == RequestType::kQuery;
  Request* request = get_window(is_query).find_request(header.sequence);
  // Replies mostly arrive in order.
  if (const Request* later_request = commands_.find_request(header.sequence + 2)) prefetch_request(*later_request);
  // The request may have timed out.
  if (request == nullptr || request->attempts.unanswered_count == 0) return;
  if (request->completion.session_id != header.session_id) return;
  if (header.status == Status::kOk && header.session_id == session_id_ && !is_query) {
    control_time_ns_ = context_.now_ns + keep_alive_interval_ns_;
  }
  if (is_query) {
    if (payload.size() > kMaxResultBytes || header.reason == Reason::kResultTooLarge) {
      long_query_credit_ = kLongQueryCredit;
    } else if (long_query_credit_ > 0 && header.status == Status::kOk) {
      --long_query_credit_;
    }
    if (header.reason == Reason::kResultTooLarge && request->completion.status != Status::kOk) {
      request->attempts.has_long_result = true;
      if (--request->attempts.unanswered_count == 0 && request->attempts.unsent_count == 0) queue_attempt(*request);
      return;
    }
  }
  if (request->completion.status != Status::kOk) record_load(*request, header, arrival_time_ns);
  record_reply(*request, header, payload);
  request->completion.arrival_time_ns = arrival_time_ns;
  if (--request->attempts.unanswered_count == 0) retry_or_finish(*request);
}

bool ClientSession::handle_registration_reply(const ReplyHeader& header, Bytes payload) {
  if (session_id_ != 0) return false;
  is_session_table_full_ = header.reason == Reason::kSessionsFull;
  if (needs_other_leader(header.status)) return true;
  if (header.status == Status::kOk) {
    if (payload.size() != sizeof(RegisterResult)) return false;
    const auto result = load_struct<RegisterResult>(payload);
    if (result.session_id == 0) return false;
    session_id_ = result.session_id;
    limiter_.record_registration(context_.now_ns - registration_time_ns_);
    keep_alive_interval_ns_ = std::clamp(result.timeout_ns / 4, kMillisecond, 3600 * kSecond);
    postpone_control_request(keep_alive_interval_ns_);
    return true;
  }
  postpone_control_request(options_.registers_on_open ? kRegistrationRetryIntervalNs : kNoDeadline);
  requests_.visit_elements([&](Request& request) {
    if (request.completion.is_query || request.completion.attempt_count > 0) return;
    record_reply(request, header, {});
    finish_request(request);
  });
  return true;
}

void ClientSession::handle_close_reply(Status status) {
  if (status == Status::kBusy) {
    resume_time_ns_ = context_.now_ns + kBusyRetryIntervalNs;
  } else if (!needs_other_leader(status)) {
    session_id_ = 0;
  }
}

// Commands with an unanswered attempt wait for its reply, which may still be kOk.
void ClientSession::handle_session_expiry() {
  session_id_ = 0;
  control_time_ns_ = options_.registers_on_open ? 0 : kNoDeadline;
  requests_.visit_elements([this](Request& request) {
    if (!has_expired_session(request)) return;
    request.attempts.unsent_count = 0;
    if (request.attempts.unanswered_count == 0) retry_or_finish(request);
  });
}

// ---- Outcomes ----

bool ClientSession::has_expired_session(const Request& request) const {
  return request.completion.session_id != 0 && request.completion.session_id != session_id_;
}

void ClientSession::queue_attempt(Request& request) {
  ++request.attempts.unsent_count;
  if (first_unsent_ == nullptr || request.submit_number < first_unsent_->submit_number) first_unsent_ = &request;
}

// Precondition: no attempt is unanswered.
void ClientSession::retry_or_finish(Request& request) {
  Completion& completion = request.completion;
  const bool retries_busy = completion.status == Status::kBusy && is_outcome_unknown(request);
  if (completion.status != Status::kNotLeader && !retries_busy) {
    finish_request(request);
  } else if (has_expired_session(request)) {
    completion.status = Status::kSessionExpired;
    finish_request(request);
  } else {
    if (retries_busy) {
      const bool is_leader_full = completion.reason == Reason::kSessionsFull;
      resume_time_ns_ = context_.now_ns + (is_leader_full ? kFullLeaderRetryIntervalNs : kBusyRetryIntervalNs);
    }
    request.attempts.unsent_count = 0;
    queue_attempt(request);
  }
}

void ClientSession::finish_request(Request& request) {
  Completion& completion = request.completion;
  if (is_outcome_unknown(request)) {
    completion.status = Status::kOutcomeUnknown;
    if (completion.reason != Reason::kResultTooLarge && completion.reason != Reason::kCommandSkipped) {
      completion.reason = Reason::kNone;
    }
  }
  if (first_unsent_ == &request) first_unsent_ = requests_.get_next(request);
  get_window(completion.is_query).remove_request(completion.sequence);
  context_.request_timers.cancel_timer(request);
  request.unlink();
  --unfinished_count_;
  context_.finished_requests.push_back(request);
}

// ---- Timers ----

void ClientSession::expire_request(Request& request) {
  abandon_attempts(request);
  request.completion.arrival_time_ns = 0;
  finish_request(request);
}

void ClientSession::expire_requests() {
  requests_.visit_elements([this](Request& request) { expire_request(request); });
}

void ClientSession::handle_request_timeout(Request& request) {
  expire_request(request);
  send_requests();
}

// The timer fires at least once per retransmission timeout, so that requests never need to move it.
void ClientSession::handle_timer() {
  if (context_.now_ns >= transport_.get_silence_deadline()) abandon_connection();
  probe_during_registration();
  check_progress();
  if (context_.now_ns < standby_channel_time_ns_) {
    schedule_timer(standby_channel_time_ns_);
  } else if (datagrams_.is_ready() && is_open()) {
    transport_.request_standby_channels(handle_.index);
  }
  schedule_timer(compute_deadline(context_.now_ns, context_.options.retransmission_timeout_ns));
  schedule_timer(transport_.get_silence_deadline());
  if (control_time_ns_ > context_.now_ns) schedule_timer(control_time_ns_);
  if (channel_time_ns_ > context_.now_ns) schedule_timer(channel_time_ns_);
  send_requests();
}

// A delayed datagram may still be appended, so its attempt counts as abandoned. The retries use the connection.
void ClientSession::handle_datagram_timer() {
  if (!datagrams_.handle_timer()) {
    has_channel_timed_out_ = true;
    // A request does not know which transport has its attempts, so those of the connection end too.
    if (connection_attempt_count_ > 0) abandon_connection();
    reset_datagram_channel(kChannelRetryIntervalNs);
    abandon_all_attempts();
  }
  send_requests();
}

void ClientSession::postpone_control_request(Nanoseconds delay_ns) {
  control_time_ns_ = compute_deadline(context_.now_ns, delay_ns);
  schedule_timer(control_time_ns_);
}

void ClientSession::advance_closing() {
  if (!requests_.is_empty()) return;
  close_deadline_ns_ = std::min(close_deadline_ns_, context_.now_ns + kDefaultRequestTimeoutNs);
  const bool may_be_registered = session_id_ != 0 || is_control_request_pending_;
  if (may_be_registered && context_.now_ns < close_deadline_ns_) {
    schedule_timer(close_deadline_ns_);
    return;
  }
  lifecycle_ = Lifecycle::kClosed;
  transport_.close_all_connections();
  datagrams_.close_channel();
  context_.session_timers.cancel_timer(*this);
  context_.closed_session_indexes.push_back(handle_.index);
}

}  // namespace flatlog
