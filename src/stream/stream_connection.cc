#include "stream/stream_connection.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace flatlog {
namespace {

// Neither a Dialer nor a full socket can be waited for, so they are polled.
constexpr Nanoseconds kDialPollIntervalNs = 250 * kMicrosecond;
constexpr Nanoseconds kStopCheckIntervalNs = 20 * kMillisecond;
constexpr std::size_t kBufferedFrameCount = 2;

std::string describe_error(const StreamError& error) {
  switch (error.reason) {
    case DisconnectReason::kNotRetained:
      return fmt::format("its first available index is {}", error.first_available_index);
    case DisconnectReason::kTooSlow:
      return "the consumer read nothing for subscriber_timeout_ms; read more often, or raise that setting";
    case DisconnectReason::kTooManySubscribers:
      return "it serves max_subscribers consumers; add observers, or raise that setting";
    case DisconnectReason::kUnreadable:
      return "it could not read its log or snapshot, or its results have diverged";
    case DisconnectReason::kNoSnapshot:
      return "it has no snapshot at or above the requested index";
    default:
      return "it refused the request";
  }
}

}  // namespace

const char* get_name(DisconnectReason reason) noexcept {
  switch (reason) {
    case DisconnectReason::kNotRetained:
      return "not_retained";
    case DisconnectReason::kTooSlow:
      return "too_slow";
    case DisconnectReason::kTooManySubscribers:
      return "too_many_subscribers";
    case DisconnectReason::kInvalidRequest:
      return "invalid_request";
    case DisconnectReason::kUnreadable:
      return "unreadable";
    case DisconnectReason::kNoSnapshot:
      return "no_snapshot";
    case DisconnectReason::kNodeIsLeader:
      return "node_is_leader";
    case DisconnectReason::kUnreachable:
      return "unreachable";
    case DisconnectReason::kRejected:
      return "rejected";
    case DisconnectReason::kClosed:
      return "closed";
    case DisconnectReason::kTimeout:
      return "timeout";
    case DisconnectReason::kStale:
      return "stale";
    case DisconnectReason::kCorrupt:
      return "corrupt";
  }
  return "unknown";
}

StreamFailure::StreamFailure(const StreamSource& source, DisconnectReason reason, std::string_view detail,
                             Index first_available_index)
    : Error(fmt::format("node {} at {}:{}: {}: {}", source.id, source.address.get_host(), source.address.port,
                        get_name(reason), detail)),
      node_id_(source.id),
      reason_(reason),
      first_available_index_(first_available_index) {}

StreamConnection::StreamConnection(Network& network, Clock& clock, const StreamSource& source,
                                   const StreamConnectionOptions& options)
    : network_(network),
      clock_(clock),
      source_(source),
      request_{.frame = make_frame_header(options.type, sizeof(StreamRequest)),
               .first_index = options.first_index,
               .last_index = options.last_index,
               .max_payload_bytes = static_cast<std::uint32_t>(options.max_payload_bytes),
               .avoids_leader = static_cast<std::uint8_t>(source.avoids_leader),
               .includes_notices = 1,
               .salvages_snapshot = static_cast<std::uint8_t>(options.salvages_snapshot),
               .includes_node_state = static_cast<std::uint8_t>(options.type == StreamFrameType::kReadUncommitted ||
                                                                options.includes_code_history)},
      idle_timeout_ns_(options.idle_timeout_ns),
      first_input_timeout_ns_(std::max(options.first_input_timeout_ns, idle_timeout_ns_)),
      stop_token_(options.stop_token),
      dial_time_ns_(clock.get_monotonic_ns()),
      input_time_ns_(dial_time_ns_),
      dialer_(network.create_dialer()),
      buffer_(kBufferedFrameCount * (sizeof(StreamHeader) + options.max_payload_bytes)),
      input_(Bytes(buffer_).first(0)) {
  if (options.is_backup) request_.frame.reserved = kBackupRequestFlag;
  if (options.repairs_rollback) request_.frame.reserved = kRollbackRequestFlag;
  if (options.offers != nullptr) dialer_ = options.offers->wrap_dialer(std::move(dialer_), clock);
  dialer_->start_dial(source.address, Channel::kStream, source.id);
}

std::optional<StreamFrame> StreamConnection::read_frame(Nanoseconds timeout_ns) {
  const Nanoseconds start_time_ns = clock_.get_monotonic_ns();
  for (;;) {
    while (const std::optional<StreamFrame> frame = take_frame()) {
      if (frame->get_type() != StreamFrameType::kNotice) return frame;
      store_notice(frame->payload);
    }
    // Read before the attempt, so that a pause of this thread is not taken for silence.
    const Nanoseconds now_ns = clock_.get_monotonic_ns();
    const bool is_request_sent = finish_request();
    if (is_request_sent && receive_bytes()) continue;

    const Nanoseconds idle_time_ns = now_ns - input_time_ns_;
    const Nanoseconds limit_ns = received_bytes_ == 0 ? first_input_timeout_ns_ : idle_timeout_ns_;
    if (idle_time_ns >= limit_ns) {
      throw_failure(DisconnectReason::kTimeout, fmt::format("no input for {} ms", idle_time_ns / kMillisecond));
    }
    const Nanoseconds wait_ns = std::min(timeout_ns - (now_ns - start_time_ns), limit_ns - idle_time_ns);
    if (wait_ns <= 0) return std::nullopt;
    if (is_request_sent) {
      std::array<std::uint64_t, 1> tokens{};
      poller_->wait_readable(tokens, wait_ns);
      empty_time_ns_ = std::min(clock_.get_monotonic_ns(), now_ns + wait_ns);
      wait_duration_ns_ += empty_time_ns_ - now_ns;
    } else {
      clock_.sleep_for(std::min(wait_ns, kDialPollIntervalNs));
    }
  }
}

StreamFrame StreamConnection::wait_for_frame(StreamFrameType type) {
  for (;;) {
    if (stop_token_.stop_requested()) throw_error("the request to node {} was canceled", source_.id);
    const std::optional<StreamFrame> frame =
        read_frame(stop_token_.stop_possible() ? kStopCheckIntervalNs : kNoDeadline);
    if (!frame || frame->get_type() == StreamFrameType::kHeartbeat) continue;
    if (frame->get_type() != type) throw_failure(DisconnectReason::kCorrupt, "unexpected frame type");
    return *frame;
  }
}

// The node samples each heartbeat after it has read the request, however long the frame then takes to arrive.
std::optional<Nanoseconds> StreamConnection::get_confirmed_time_ns(const StreamFrame& frame) const {
  if (frame.get_heartbeat_state().is_confirmed == 0) return std::nullopt;
  return dial_time_ns_ - frame.header.staleness_ns;
}

void StreamConnection::store_notice(Bytes payload) {
  if (payload.size() < sizeof(StreamNotice)) throw_failure(DisconnectReason::kCorrupt, "invalid notice frame");
  const auto notice = load_struct<StreamNotice>(payload);
  Bytes starts = payload.subspan(sizeof(StreamNotice));
  starts = starts.first(std::min<std::size_t>(notice.term_start_count, starts.size() / sizeof(TermStart)) *
                        sizeof(TermStart));
  if (compute_payload_checksum(starts) != notice.term_starts_checksum) {
    throw_failure(DisconnectReason::kCorrupt, "the term starts of a notice have a wrong checksum");
  }
  term_starts_ = {};
  for (; !starts.empty(); starts = starts.subspan(sizeof(TermStart)))
    term_starts_.add_start(load_struct<TermStart>(starts));
  notice_ = notice.leader_notice;
  is_notice_new_ = true;
}

bool StreamConnection::finish_request() {
  if (sent_bytes_ == sizeof(StreamRequest)) return true;
  if (!connection_) {
    DialResult result = dialer_->poll_dial();
    if (result.status == DialStatus::kPending) return false;
    if (result.status == DialStatus::kRejected) throw_failure(DisconnectReason::kRejected, result.error);
    if (result.status != DialStatus::kConnected) throw_failure(DisconnectReason::kUnreachable, result.error);
    const StreamFrameType type{request_.frame.type};
    if (result.connection->get_info().has_learner_certificate && !source_.may_be_learner &&
        (type == StreamFrameType::kSubscribe || type == StreamFrameType::kDownloadSnapshot)) {
      throw_failure(DisconnectReason::kUnreachable, "it has a learner's certificate, so its log is not trusted");
    }
    try {
      poller_ = network_.create_poller();
    } catch (const Error& error) {
      throw_failure(DisconnectReason::kUnreachable, error.what());  // This process may have no free descriptor.
    }
    connection_ = std::move(result.connection);
    poller_->add_connection(*connection_, 0);
    input_time_ns_ = empty_time_ns_ = clock_.get_monotonic_ns();
  }
  const TransferResult result = connection_->write_bytes(view_bytes(request_).subspan(sent_bytes_));
  if (result.is_closed) throw_failure(DisconnectReason::kClosed, "the connection closed before the request");
  sent_bytes_ += result.size_bytes;
  return sent_bytes_ == sizeof(StreamRequest);
}

bool StreamConnection::receive_bytes() {
  std::size_t offset = input_.data() - buffer_.data();
  if (input_.empty() || offset > buffer_.size() / kBufferedFrameCount) {
    std::memmove(buffer_.data(), input_.data(), input_.size());
    offset = 0;
  }
  const MutableBytes free_bytes = MutableBytes(buffer_).subspan(offset + input_.size());
  const Nanoseconds read_time_ns = clock_.get_monotonic_ns();
  const TransferResult result = connection_->read_bytes(free_bytes);
  const Nanoseconds previous_empty_time_ns = empty_time_ns_;
  if (result.size_bytes < free_bytes.size()) empty_time_ns_ = read_time_ns;
  input_ = Bytes(buffer_).subspan(offset, input_.size() + result.size_bytes);
  if (result.size_bytes > 0) {
    input_time_ns_ = clock_.get_monotonic_ns();
    arrival_time_ns_ = previous_empty_time_ns;
    max_input_delay_ns_ = std::max(max_input_delay_ns_, input_time_ns_ - arrival_time_ns_);
    if (received_bytes_ == 0) first_input_delay_ns_ = input_time_ns_ - dial_time_ns_;
    received_bytes_ += result.size_bytes;
    if (!startup_duration_ns_ && received_bytes_ >= kStartupSizeBytes) {
      startup_duration_ns_ = input_time_ns_ - dial_time_ns_;
    }
    return true;
  }
  if (result.is_closed) throw_failure(DisconnectReason::kClosed, "the connection closed");
  return false;
}

std::optional<StreamFrame> StreamConnection::take_frame() {
  const FrameResult result =
      peek_frame(input_, sizeof(StreamHeader), sizeof(StreamHeader) + request_.max_payload_bytes);
  if (result.status == FrameStatus::kIncomplete) return std::nullopt;
  if (result.status == FrameStatus::kMalformed) throw_failure(DisconnectReason::kCorrupt, "invalid frame size");
  input_ = input_.subspan(result.frame.size());
  const StreamFrame frame{load_struct<StreamHeader>(result.frame), result.frame.subspan(sizeof(StreamHeader))};
  if (frame.header.frame.reserved != 0 && frame.header.frame.reserved != frame.header.compute_header_checksum()) {
    throw_failure(DisconnectReason::kCorrupt, "a frame header has a wrong checksum");
  }
  if (frame.header.staleness_ns < 0) throw_failure(DisconnectReason::kCorrupt, "negative staleness_ns");
  last_header_ = frame.header;
  if (!startup_duration_ns_ && frame.get_type() == StreamFrameType::kHeartbeat) startup_duration_ns_ = 0;
  if (frame.get_type() != StreamFrameType::kError) return frame;
  if (frame.payload.size() != sizeof(StreamError)) throw_failure(DisconnectReason::kCorrupt, "invalid error frame");
  const auto error = load_struct<StreamError>(frame.payload);
  throw StreamFailure(source_, error.reason, describe_error(error), error.first_available_index);
}

}  // namespace flatlog
