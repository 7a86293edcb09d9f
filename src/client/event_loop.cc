#include "client/event_loop.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/process_token.h"
#include "client/client_session.h"

namespace flatlog {
namespace {

constexpr int kMaxCatchUpStepCount = 256;  // The input of a busy loop never ends.
// The bounds on the work of one poll.
constexpr std::size_t kMaxReadsPerStep = 32;
constexpr std::size_t kMaxSessionTimersPerStep = 16;
constexpr std::size_t kMaxRequestTimersPerStep = 1024;

void validate_options(const EventLoopOptions& options) {
  if (options.max_requests == 0) throw_error("max_requests=0 must be at least 1");
  if (options.payload_pool_bytes < kMaxCommandBytes) {
    throw_error("payload_pool_bytes={} must be at least {}, the size of the largest command",
                options.payload_pool_bytes, kMaxCommandBytes);
  }
  if (options.retransmission_timeout_ns < kMillisecond) {
    throw_error("retransmission_timeout_ns={} must be at least {}", options.retransmission_timeout_ns, kMillisecond);
  }
}

class PollingEventLoop final : public EventLoop {
 public:
  PollingEventLoop(const Config& config, Network& network, Clock& clock, const EventLoopOptions& options,
                   std::uint32_t channel_number_limit, ConfigReloader config_reloader)
      : clock_(clock),
        cluster_id_(config.cluster_id),
        config_reloader_(std::move(config_reloader)),
        context_(config, network, options, channel_number_limit),
        completions_(options.max_requests) {}

  SessionHandle open_session(const SessionOptions& options) override {
    if (options.window_size < 1 || options.window_size > kMaxWindowSize) {
      throw_error("window_size={} must be from 1 to {}", options.window_size, kMaxWindowSize);
    }
    read_clock();
    const SessionHandle handle = allocate_handle();
    sessions_[handle.index] = std::make_unique<ClientSession>(context_, handle, options);
    return handle;
  }

  void close_session(SessionHandle handle) override {
    ClientSession& session = get_open_session(handle);
    session.start_closing();
    read_clock();
    session.send_requests();
  }

  [[nodiscard]] SessionState get_session_state(SessionHandle handle) const override {
    const ClientSession* session = find_session(handle);
    return session == nullptr ? SessionState::kClosed : session->get_state();
  }

  [[nodiscard]] std::size_t count_free_window_slots(SessionHandle handle) const override {
    const ClientSession* session = find_session(handle);
    return session == nullptr || !session->is_open() ? 0 : session->count_free_window_slots();
  }

  SubmitResult submit_command(SessionHandle handle, Bytes command, const RequestOptions& options) override {
    return submit_request(handle, RequestType::kCommand, command, options);
  }

  SubmitResult submit_query(SessionHandle handle, Bytes query, const RequestOptions& options) override {
    return submit_request(handle, RequestType::kQuery, query, options);
  }

  void flush_requests() override {
    if (deferred_sessions_.is_empty() && context_.paced_sessions.is_empty() &&
        !context_.datagrams.has_queued_packets()) {
      return;
    }
    check_process();
    read_clock();
    context_.datagrams.batch_packets([this] {
      while (ClientSession* session = deferred_sessions_.pop_front()) session->flush_requests();
      while (const PacedSession* paced = context_.paced_sessions.pop_front()) paced->session->flush_requests();
    });
    if (context_.datagrams.has_queued_packets()) context_.datagrams.send_packets();
  }

  void expire_requests(SessionHandle handle) override { get_open_session(handle).expire_requests(); }

  std::span<const Completion> poll(Nanoseconds timeout_ns) override {
    run_until([this] { return !context_.finished_requests.is_empty(); }, compute_deadline(read_clock(), timeout_ns));
    read_backlog();
    // Otherwise each would stay until a later batch is as large.
    for (Completion& completion : std::span(completions_).first(std::exchange(long_result_end_, 0))) {
      completion.long_result.reset();
    }
    std::size_t count = 0;
    while (count < completions_.size() && !context_.finished_requests.is_empty()) {
      Request& request = *context_.finished_requests.pop_front();
      if (request.completion.long_result) long_result_end_ = count + 1;
      completions_[count++] = std::move(request.completion);
      context_.pool.free_request(request);
    }
    return std::span(completions_).first(count);
  }

  [[nodiscard]] int get_wait_descriptor() const override { return context_.poller->get_wait_descriptor(); }

  [[nodiscard]] Nanoseconds get_wait_timeout_ns() const override {
    if (!context_.finished_requests.is_empty()) return 0;
    return std::max<Nanoseconds>(get_next_deadline() - clock_.get_monotonic_ns(), 0);
  }

  bool wait_until_ready(Nanoseconds timeout_ns) override {
    return wait_for_sessions(timeout_ns, [](const ClientSession& session) {
      return !session.is_open() ||
             (session.get_state() == SessionState::kReady && session.has_all_standby_connections());
    });
  }

  bool close_all_sessions(Nanoseconds timeout_ns) override {
    if (is_inherited()) return false;
    for (const auto& session : sessions_) {
      if (session->is_open()) close_session(session->get_handle());
    }
    return wait_for_sessions(timeout_ns,
                             [](const ClientSession& session) { return session.get_state() == SessionState::kClosed; });
  }

  [[nodiscard]] ClusterState get_cluster_state() const override { return context_.tracker.get_cluster_state(); }
  [[nodiscard]] std::string describe_replicas() const override {
    const bool is_session_table_full = std::ranges::any_of(
        sessions_, [](const auto& session) { return session->is_open() && session->is_session_table_full(); });
    return context_.tracker.describe_replicas() +
           (is_session_table_full ? "; the leader refused a session: max_sessions or max_window_slots is reached" : "");
  }

  bool duplicate_command(SessionHandle handle, Sequence sequence) override {
    ClientSession& session = get_open_session(handle);
    if (!session.queue_duplicate(sequence)) return false;
    read_clock();
    session.send_requests();
    return true;
  }

  void reconnect_session(SessionHandle handle) override {
    ClientSession& session = get_open_session(handle);
    session.abandon_connection();
    if (!session.is_linked()) deferred_sessions_.push_back(session);
  }

 private:
  [[nodiscard]] bool is_inherited() const { return process_token_ != get_process_token(); }

  // Both processes would use the same sequence numbers, and one could take the other's reply for its own.
  void check_process() const {
    if (is_inherited()) throw_error("the event loop belongs to a parent process; create a new Client after fork()");
  }

  Nanoseconds read_clock() { return context_.now_ns = clock_.get_monotonic_ns(); }

  [[nodiscard]] Nanoseconds get_next_deadline() const {
    return std::min({context_.tracker.get_next_deadline(), context_.dialer.get_next_deadline(),
                     context_.request_timers.get_next_deadline(), context_.session_timers.get_next_deadline(),
                     context_.datagram_timers.get_next_deadline(), context_.datagrams.get_flush_deadline()});
  }

  SessionHandle allocate_handle() {
    if (!context_.closed_session_indexes.empty()) {
      const SessionHandle closed = sessions_[context_.closed_session_indexes.back()]->get_handle();
      context_.closed_session_indexes.pop_back();
      return {closed.index, closed.generation + 1};
    }
    sessions_.emplace_back();
    context_.closed_session_indexes.reserve(sessions_.capacity());
    context_.session_timers.reserve_timers(sessions_.capacity());
    context_.datagram_timers.reserve_timers(sessions_.capacity());
    context_.loans.reserve_loans(sessions_.capacity());
    context_.dialer.reserve_dialers(sessions_.size());
    return {static_cast<std::uint32_t>(sessions_.size() - 1), 1};
  }

  [[nodiscard]] ClientSession* find_session(SessionHandle handle) const {
    if (handle.index >= sessions_.size()) return nullptr;
    ClientSession* session = sessions_[handle.index].get();
    return session->get_handle().generation == handle.generation ? session : nullptr;
  }

  [[nodiscard]] ClientSession& get_open_session(SessionHandle handle) const {
    ClientSession* session = find_session(handle);
    if (session == nullptr || !session->is_open()) {
      throw_error("the session with index={} and generation={} is not open in this event loop; call open_session",
                  handle.index, handle.generation);
    }
    return *session;
  }

  SubmitResult submit_request(SessionHandle handle, RequestType type, Bytes payload, const RequestOptions& options) {
    check_process();
    ClientSession& session = get_open_session(handle);
    read_clock();
    SubmitResult result = session.queue_request(type, payload, options);
    if (result.reason == Reason::kQueueFull && context_.tracker.has_lost_leader()) result.status = Status::kNotLeader;
    ++submit_count_;
    if (!options.defers_send && deferred_sessions_.is_empty()) {
      session.send_requests();
      return result;
    }
    session.buffer_requests();
    if (!session.is_linked()) deferred_sessions_.push_back(session);
    if (!options.defers_send) send_deferred_requests();
    return result;
  }

  void send_deferred_requests() {
    if (deferred_sessions_.is_empty()) return;
    check_process();
    // The retransmission timeout starts at the send, which may be long after the last submit.
    read_clock();
    context_.datagrams.batch_packets([this] {
      while (ClientSession* session = deferred_sessions_.pop_front()) session->send_requests();
    });
  }

  template <typename Predicate>
  bool wait_for_sessions(Nanoseconds timeout_ns, Predicate predicate) {
    const Nanoseconds deadline_ns = compute_deadline(read_clock(), timeout_ns);
    // After an idle time, many notices may precede the end of a connection.
    for (int count = 0; count < kMaxCatchUpStepCount && run_step(0); ++count) {
    }
    std::size_t index = 0;
    const auto is_done = [&] {
      while (index < sessions_.size() && predicate(*sessions_[index])) ++index;
      return index == sessions_.size();
    };
    return run_until(is_done, deadline_ns);
  }

  // Runs at least one step.
  template <typename Condition>
  bool run_until(Condition condition, Nanoseconds deadline_ns) {
    send_deferred_requests();
    for (;;) {
      run_step(condition() ? 0 : deadline_ns);
      if (condition()) return true;
      if (context_.now_ns >= deadline_ns || read_clock() >= deadline_ns) return false;
    }
  }

  // With one step per poll, a caller that submits more requests per poll than a step reads would leave the replies in
  // its sockets for seconds. See journal/bugs/overload/slow-busy-on-compact-thread.md.
  void read_backlog() {
    const std::size_t max_step_count =
        std::min<std::size_t>(std::exchange(submit_count_, 0) / DatagramEndpoint::kBatchSize, kMaxCatchUpStepCount);
    for (std::size_t count = 0; count < max_step_count && has_read_backlog_; ++count) {
      read_clock();
      run_step(0);
    }
  }

  // Input comes before timers, so that a reply that waited in the socket is not taken for a timeout.
  // Returns whether there was input.
  bool run_step(Nanoseconds deadline_ns) {
    check_process();
    const bool has_input = read_connections(std::min(deadline_ns, get_next_deadline()));
    if (!context_.tracker.get_leader()) reload_addresses();
    const bool may_dial =
        context_.now_ns >= std::min(context_.tracker.get_next_deadline(), context_.dialer.get_next_deadline());
    context_.tracker.advance_time(context_.now_ns);
    if (context_.tracker.take_member_removal()) {
      for (const auto& session : sessions_) session->handle_member_removal();
    }
    if (context_.tracker.take_leader_change() && context_.tracker.get_leader()) {
      context_.datagrams.batch_packets([this] {
        for (const auto& session : sessions_) session->send_requests();
      });
    }
    if (may_dial) advance_dials();
    run_timers();
    return has_input;
  }

  void reload_addresses() {
    const std::optional<Config> config = config_reloader_.load_changed_config(context_.now_ns);
    if (config && config->cluster_id == cluster_id_) context_.tracker.set_configured_members(*config);
  }

  // The dialer acts only at its deadline, or on a change in the tracker, which makes the tracker's deadline due.
  void advance_dials() {
    for (const std::uint64_t token : context_.dialer.advance_time(context_.now_ns)) {
      sessions_[std::bit_cast<PollerToken>(token).session_number - 1]->send_requests();
    }
  }

  bool read_connections(Nanoseconds deadline_ns) {
    const Nanoseconds timeout_ns = std::max<Nanoseconds>(deadline_ns - context_.now_ns, 0);
    const std::size_t token_count = context_.poller->wait_readable(tokens_, timeout_ns);
    if (timeout_ns > 0) read_clock();
    has_unread_datagrams_ = false;
    has_read_backlog_ = token_count == tokens_.size();
    for (const std::uint64_t token : std::span(tokens_).first(token_count)) {
      const auto [slot_index, session_number] = std::bit_cast<PollerToken>(token);
      if (session_number == PollerToken::kDatagramSockets) {
        read_datagrams(static_cast<DatagramEndpoint::Socket>(slot_index));
      } else if (session_number == 0) {
        context_.tracker.read_notices(slot_index, context_.now_ns);
      } else {
        sessions_[session_number - 1]->handle_readable(slot_index);
      }
    }
    return token_count > 0;
  }

  void read_datagrams(DatagramEndpoint::Socket socket) {
    // Looking for a second datagram would delay the only awaited reply by over 1 us.
    const std::size_t max_count = context_.pool.get_allocated_count() == 1 ? 1 : DatagramEndpoint::kBatchSize;
    const std::span<const Datagram> datagrams = context_.datagrams.receive_packets(socket, max_count);
    has_read_backlog_ |= datagrams.size() == max_count;
    has_unread_datagrams_ |= datagrams.size() == max_count &&
                             datagrams.back().arrival_time_ns < context_.datagram_timers.get_next_deadline();
    const auto handle_packet = [&](const Datagram& packet) {
      const std::uint32_t session_index = load_struct<PacketHeader>(packet.bytes).client_token;
      if (session_index < sessions_.size()) sessions_[session_index]->handle_datagram(packet, socket);
    };
    context_.datagrams.batch_packets([&] {
      for (const Datagram& datagram : datagrams) visit_packets(datagram, handle_packet);
    });
  }

  void run_timers() {
    for (std::size_t count = 0; count < kMaxRequestTimersPerStep; ++count) {
      Request* request = context_.request_timers.pop_expired(context_.now_ns);
      if (request == nullptr) break;
      request->session->handle_request_timeout(*request);
    }
    context_.datagrams.batch_packets([this] {
      for (std::size_t count = 0; count < kMaxSessionTimersPerStep; ++count) {
        ClientSession* session = context_.session_timers.pop_expired(context_.now_ns);
        if (session == nullptr) break;
        session->handle_timer();
      }
    });
    for (std::size_t count = 0; count < kMaxSessionTimersPerStep && !has_unread_datagrams_; ++count) {
      const DatagramChannel* channel = context_.datagram_timers.pop_expired(context_.now_ns);
      if (channel == nullptr) break;
      channel->get_session().handle_datagram_timer();
    }
  }

  Clock& clock_;
  ClusterId cluster_id_;
  ConfigReloader config_reloader_;
  std::uint64_t process_token_ = get_process_token();
  LoopContext context_;
  IntrusiveList<ClientSession> deferred_sessions_;
  std::vector<std::unique_ptr<ClientSession>> sessions_;  // A closed session stays until its index is reused.
  std::array<std::uint64_t, kMaxReadsPerStep> tokens_{};
  // Has max_requests elements: an unreturned completion would free its window slot but stay in the pool.
  std::vector<Completion> completions_;
  std::size_t long_result_end_ = 0;    // No completion from this index on has a long_result.
  std::size_t submit_count_ = 0;       // Since the last poll.
  bool has_read_backlog_ = false;      // The last step reached a limit of its reads.
  bool has_unread_datagrams_ = false;  // That may have arrived before the next retransmission was due.
};

}  // namespace

std::unique_ptr<EventLoop> create_event_loop(const Config& config, Network& network, Clock& clock,
                                             const EventLoopOptions& options, std::uint32_t channel_number_limit,
                                             const ConfigReloader& config_reloader) {
  validate_options(options);
  return std::make_unique<PollingEventLoop>(config, network, clock, options, channel_number_limit, config_reloader);
}

}  // namespace flatlog
