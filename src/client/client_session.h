#pragma once

#include <algorithm>

#include "client/concurrency_limiter.h"
#include "client/datagram_channel.h"
#include "client/loop_context.h"
#include "client/session_transport.h"

namespace flatlog {

// The client's side of one session: registration, send order, retries and the outcome of each request.
// As a ListNode, it is in the loop's list of sessions with deferred requests.
class ClientSession : public ListNode, public TimerNode {
 public:
  ClientSession(LoopContext& context, SessionHandle handle, const SessionOptions& options);

  [[nodiscard]] SessionHandle get_handle() const { return handle_; }
  [[nodiscard]] SessionState get_state() const;
  [[nodiscard]] bool is_open() const { return lifecycle_ == Lifecycle::kOpen; }
  [[nodiscard]] bool has_all_standby_connections() const { return transport_.has_all_standby_connections(); }
  [[nodiscard]] std::size_t count_free_window_slots() const {
    return std::min(commands_.count_free_slots(), queries_.count_free_slots());
  }
  [[nodiscard]] bool is_session_table_full() const { return is_session_table_full_; }
  [[nodiscard]] bool is_overloaded() const {
    return context_.throttle.is_active(context_.now_ns) || limiter_.is_limiting();
  }

  // These four take effect at the next send_requests. `type` is kCommand or kQuery.
  SubmitResult queue_request(RequestType type, Bytes payload, const RequestOptions& options);
  bool queue_duplicate(Sequence sequence);
  void start_closing() { lifecycle_ = Lifecycle::kClosing; }
  // Gives up the active connection, and queues the requests that it has not answered.
  void abandon_connection();
  // Finishes every unfinished request as its timeout would.
  void expire_requests();

  // Both send what is queued, as far as there is a leader and the socket accepts it. With paces_requests, the first may
  // delay requests to save packets.
  void send_requests() { send_requests(context_.options.paces_requests ? SendMode::kPaced : SendMode::kImmediate); }
  void flush_requests() { send_requests(SendMode::kImmediate); }
  // Does the part of send_requests that needs no system call, while the payloads are still in the cache.
  void buffer_requests();

  void handle_readable(std::size_t slot_index);
  // Returns false if `frame` violates the protocol.
  bool handle_borrowed_reply(Bytes frame, Nanoseconds arrival_time_ns);
  void handle_borrowed_close();
  void handle_datagram(const Datagram& datagram, DatagramEndpoint::Socket socket);
  void handle_datagram_timer();
  void handle_member_removal() { transport_.drop_former_members(); }
  void handle_timer();
  void handle_request_timeout(Request& request);

 private:
  enum class Lifecycle : std::uint8_t { kOpen, kClosing, kClosed };
  enum class TransportKind : std::uint8_t { kConnection, kDatagrams, kNone };
  enum class SendMode : std::uint8_t { kImmediate, kPaced };

  [[nodiscard]] RequestWindow& get_window(bool is_query) { return is_query ? queries_ : commands_; }
  [[nodiscard]] bool is_awaiting_replies() const {
    return transport_.is_awaiting_replies() || datagrams_.is_awaiting_replies();
  }
  [[nodiscard]] bool is_long_query(const Request& request) const {
    return request.completion.is_query && (long_query_credit_ > 0 || request.attempts.has_long_result);
  }
  [[nodiscard]] bool has_expired_session(const Request& request) const;
  [[nodiscard]] bool prepare_connection();
  bool append_control_request();
  void send_requests(SendMode mode);
  bool append_queued_requests(SendMode mode);
  bool delay_partial_packet(Request& first);
  bool append_channel_request();
  void probe_during_registration();
  [[nodiscard]] bool is_within_limit(bool is_query);
  SubmitResult refuse_overflow(Reason reason);
  void record_load(const Request& request, const ReplyHeader& header, Nanoseconds arrival_time_ns);
  void check_progress();
  std::optional<MutableBytes> append_session_request(RequestType type, std::size_t payload_size_bytes);
  [[nodiscard]] TransportKind select_transport(const Request& request, SendMode mode) const;
  [[nodiscard]] bool can_repeat_in_datagrams() const;
  void change_transport(TransportKind kind);
  bool append_attempt(Request& request, TransportKind kind);
  void reset_datagram_channel(Nanoseconds reopen_delay_ns);
  void abandon_all_attempts();

  void handle_connection_failure();
  bool read_replies();
  bool handle_connection_reply(Bytes frame, Nanoseconds arrival_time_ns);
  bool handle_reply(ReplyHeader header, Bytes payload, Nanoseconds arrival_time_ns);
  bool handle_channel_reply(const ReplyHeader& header, Bytes payload);
  bool handle_registration_reply(const ReplyHeader& header, Bytes payload);
  void handle_request_reply(const ReplyHeader& header, Bytes payload, Nanoseconds arrival_time_ns);
  void handle_close_reply(Status status);
  void handle_session_expiry();

  void queue_attempt(Request& request);
  void retry_or_finish(Request& request);
  void refuse_waiting_requests();
  void expire_request(Request& request);
  void finish_request(Request& request);
  void advance_closing();
  void postpone_control_request(Nanoseconds delay_ns);
  void schedule_timer(Nanoseconds deadline_ns) { context_.session_timers.schedule_no_later_than(*this, deadline_ns); }

  LoopContext& context_;
  SessionHandle handle_;
  SessionOptions options_;
  Lifecycle lifecycle_ = Lifecycle::kOpen;
  SessionTransport transport_;

  SessionId session_id_ = 0;            // 0 until registered, and again after expiry.
  std::uint32_t rollback_count_ = 0;    // The tracker's, at the last change of the connection.
  bool is_session_table_full_ = false;  // According to the last registration reply.
  // Registration, keep-alives and closing use one request at a time.
  bool is_control_request_pending_ = false;
  bool is_probe_pending_ = false;
  int probe_count_ = 0;                   // Since the registration was sent.
  Nanoseconds control_time_ns_ = 0;       // When a registration or keep-alive is due.
  Nanoseconds registration_time_ns_ = 0;  // When the latest one was sent.
  Nanoseconds keep_alive_interval_ns_ = 0;
  Nanoseconds close_deadline_ns_ = kNoDeadline;

  // Numbering continues across registrations, so that a number never names two commands.
  RequestWindow commands_;
  RequestWindow queries_;
  DatagramChannel datagrams_;
  bool is_channel_request_pending_ = false;
  bool has_channel_timed_out_ = false;        // Since the last channel was opened.
  Nanoseconds channel_request_time_ns_ = 0;   // Of the pending request, or 0 if a standby connection has sent it.
  Nanoseconds channel_time_ns_ = 0;           // When to ask for a datagram channel, if there is none.
  Nanoseconds standby_channel_time_ns_ = 0;   // No standby connection asks for one earlier.
  std::size_t connection_attempt_count_ = 0;  // Unanswered commands and queries on the connection.
  bool needs_connection_ = false;             // Since there were none, one of them was unfit for a datagram.
  TransportKind transport_kind_ = TransportKind::kConnection;  // Of the latest attempt.
  PacedSession paced_node_;
  IntrusiveList<Request> requests_;  // Unfinished, in submit order.
  Request* first_unsent_ = nullptr;  // No earlier request has an unsent attempt.
  // While it is not 0, queries accept long results, and so use the connection. Each short result lowers it.
  std::size_t long_query_credit_ = 0;
  std::size_t max_reply_bytes_ = sizeof(ReplyHeader) + kMaxResultBytes;  // Raised by the first such query.
  std::uint64_t submit_count_ = 0;
  std::uint64_t last_command_number_ = 0;  // The submit_number of the latest command.
  std::size_t unfinished_count_ = 0;
  ConcurrencyLimiter limiter_;
  RequestThrottle::SessionState throttle_state_;
  // After a retryable refusal, sending waits for the other replies, so that all retries keep their order.
  bool is_draining_ = false;
  Nanoseconds resume_time_ns_ = 0;  // After a kBusy that must be retried.
};

}  // namespace flatlog
