#include "node/stream_server/consumer.h"

#include <algorithm>
#include <array>

#include "base/logging.h"

namespace flatlog {
namespace {

// A finished consumer has this many times subscriber_timeout_ns to read its last frame.
constexpr Nanoseconds kLingerTimeoutFactor = 360;
// A blocked connection is retried after this fraction of the time for which it has been blocked.
constexpr Nanoseconds kRetryDelayDivisor = 4;
constexpr Nanoseconds kLivenessCheckDivisor = 8;  // Of subscriber_timeout_ns.
constexpr Nanoseconds kDrainingDurationNs = 2 * kMillisecond;

std::vector<std::byte> encode_notice(const StreamRound& round, bool has_checksum) {
  const TermStarts term_starts = round.term_starts->load();
  const Bytes starts = std::as_bytes(term_starts.get_starts());
  const StreamNotice notice{round.notice, static_cast<std::uint32_t>(term_starts.get_starts().size()),
                            compute_payload_checksum(starts)};
  const StreamHeader header = round.make_header(StreamFrameType::kNotice, sizeof(notice) + starts.size(), has_checksum);
  std::vector<std::byte> frame(header.frame.size_bytes);
  store_struct(frame, header);
  store_struct(MutableBytes(frame).subspan(sizeof(header)), notice);
  copy_bytes(MutableBytes(frame).last(starts.size()), starts);
  return frame;
}

}  // namespace

Consumer::Consumer(ConnectionPointer connection, const Config& config, std::atomic<std::uint64_t>& active_count,
                   Nanoseconds now_ns)
    : connection_(std::move(connection)),
      node_id_(connection_->get_info().remote_id),
      active_count_(&active_count),
      timeout_ns_(config.subscriber_timeout_ns),
      heartbeat_interval_ns_(StreamTiming(config).heartbeat_interval_ns),
      progress_time_ns_(now_ns) {
  ++active_count;
}

template <typename Payload>
void Consumer::send_struct(const StreamRound& round, StreamFrameType type, const Payload& payload) {
  std::array<std::byte, sizeof(StreamHeader) + sizeof(Payload)> frame{};
  store_struct(frame, round.make_header(type, sizeof(Payload), is_node()));
  store_struct(MutableBytes(frame).subspan(sizeof(StreamHeader)), payload);
  send_frame(round, frame);
}

bool Consumer::poll_connection(const StreamRound& round) {
  if (!is_closed() && round.now_ns >= liveness_check_time_ns_) close_if_dead(round);
  if (is_closed() || round.now_ns < retry_time_ns_) return false;
  if (state_ == State::kAwaitingRequest) {
    read_request(round);
    request_time_ns_ = round.now_ns;
  }
  if (state_ == State::kStreaming && request_.includes_notices != 0) {
    // A confirmed heartbeat must come from a round that was sampled after the request arrived.
    if (round.now_ns <= request_time_ns_) return false;
    if (output_.empty() && notice_version_ < round.notice_version) {
      notice_version_ = round.notice_version;
      send_frame(round, encode_notice(round, is_node()));
      heartbeat_time_ns_ = 0;
    }
  }
  if (state_ == State::kStreaming && request_.avoids_leader != 0 && round.is_leader && has_slot() &&
      cursor_.snapshot_reader == nullptr) {
    finish_with_error(round, DisconnectReason::kNodeIsLeader);
  }
  if (!output_.empty()) flush_output(round);
  if (state_ == State::kStreaming && output_.empty()) return true;

  if (state_ != State::kAwaitingRequest) discard_input();
  const Nanoseconds blocked_ns = round.now_ns - progress_time_ns_;
  if (state_ == State::kStreaming && blocked_ns >= timeout_ns_) {
    log_message(LogLevel::kWarning, "disconnecting a stream consumer that read nothing for {} ms: next_index={}",
                blocked_ns / kMillisecond, cursor_.next_index);
    finish_with_error(round, DisconnectReason::kTooSlow);
  } else if (state_ == State::kAwaitingRequest && blocked_ns >= timeout_ns_) {
    reject_request(round);
  } else if (blocked_ns / kLingerTimeoutFactor >= timeout_ns_) {
    close_connection();
  }
  retry_time_ns_ = round.now_ns + std::min(blocked_ns / kRetryDelayDivisor, heartbeat_interval_ns_);
  return false;
}

// The socket accepts heartbeats for minutes after the other host has died, and keepalive waits while they are in
// flight.
void Consumer::close_if_dead(const StreamRound& round) {
  liveness_check_time_ns_ = round.now_ns + (timeout_ns_ / kLivenessCheckDivisor);
  if (connection_->get_unacknowledged_duration_ns() >= timeout_ns_) close_connection();
}

void Consumer::read_request(const StreamRound& round) {
  const TransferResult result = connection_->read_bytes(view_mutable_bytes(request_).subspan(request_size_bytes_));
  request_size_bytes_ += result.size_bytes;
  const bool is_complete = request_size_bytes_ == sizeof(StreamRequest);
  const bool has_wrong_size =
      request_size_bytes_ >= sizeof(FrameHeader) && request_.frame.size_bytes != sizeof(StreamRequest);
  if (result.is_closed) {
    close_connection();
  } else if (has_wrong_size || (is_complete && !is_valid_request(request_))) {
    reject_request(round);
  } else if (is_complete) {
    state_ = State::kStreaming;
    cursor_.next_index = request_.first_index;
    progress_time_ns_ = round.now_ns;
  }
}

// Nobody reads an offered connection that has no request, so it would linger.
void Consumer::reject_request(const StreamRound& round) {
  if (has_sent_offer_) return close_connection();
  finish_with_error(round, has_slot() ? DisconnectReason::kInvalidRequest : DisconnectReason::kTooManySubscribers);
}

void Consumer::send_offer(const StreamRound& round) {
  has_sent_offer_ = true;
  const StreamRequest offer{.frame = make_frame_header(StreamFrameType::kOfferConnection, sizeof(StreamRequest)),
                            .first_index = 1,
                            .max_payload_bytes = kMaxEntryBytes};
  send_frame(round, view_bytes(offer));
}

ConnectionPointer Consumer::take_connection() {
  close_connection();
  return std::move(connection_);
}

// Closing a socket with unread input would reset it, and discard the error frame.
void Consumer::discard_input() {
  std::array<std::byte, 256> buffer{};
  if (connection_->read_bytes(buffer).is_closed) close_connection();
}

void Consumer::send_frame(const StreamRound& round, Bytes frame) {
  const Bytes remaining = frame.subspan(write_bytes(round, frame));
  output_.reserve(remaining.size());
  output_.assign(remaining.begin(), remaining.end());
  heartbeat_time_ns_ = round.now_ns + heartbeat_interval_ns_;
  sent_up_to_date_time_ns_ = round.now_ns - round.staleness_ns;
}

void Consumer::send_heartbeat_if_due(const StreamRound& round) {
  // An observer forwards its source's heartbeat at once, or each level of a chain would add an interval of staleness.
  const bool forwards_heartbeat =
      is_node() && round.staleness_ns > heartbeat_interval_ns_ &&
      round.now_ns - round.staleness_ns >= sent_up_to_date_time_ns_ + (heartbeat_interval_ns_ / 2);
  if (round.now_ns < heartbeat_time_ns_ && !forwards_heartbeat) return;
  if (request_.includes_notices != 0) return send_struct(round, StreamFrameType::kHeartbeat, round.heartbeat_state);
  send_frame(round, view_bytes(round.make_header(StreamFrameType::kHeartbeat, 0, is_node())));
}

void Consumer::wait_writable(Nanoseconds timeout_ns) {
  if (connection_->wait_writable(timeout_ns)) retry_time_ns_ = 0;
}

void Consumer::flush_output(const StreamRound& round) {
  const auto size_bytes = static_cast<std::ptrdiff_t>(write_bytes(round, output_));
  output_.erase(output_.begin(), output_.begin() + size_bytes);
}

std::size_t Consumer::write_bytes(const StreamRound& round, Bytes bytes) {
  if (round.is_partitioned && is_node()) return 0;
  const TransferResult result = connection_->write_bytes(bytes);
  if (result.is_closed) close_connection();
  if (result.size_bytes > 0) progress_time_ns_ = round.now_ns;
  return result.size_bytes;
}

void Consumer::release_slot() {
  if (has_slot()) --*std::exchange(active_count_, nullptr);
}

void Consumer::finish_stream() {
  if (is_finished()) return;
  state_ = State::kFinished;
  cursor_ = {};
  release_slot();
}

void Consumer::finish_with_error(const StreamRound& round, DisconnectReason reason, Index first_available_index) {
  const StreamHeader header = round.make_header(StreamFrameType::kError, sizeof(StreamError), is_node());
  const StreamError error{first_available_index, reason};
  output_.reserve(output_.size() + header.frame.size_bytes);
  for (const Bytes part : {view_bytes(header), view_bytes(error)})
    output_.insert(output_.end(), part.begin(), part.end());
  finish_stream();
  flush_output(round);
}

void Consumer::close_connection() {
  finish_stream();
  state_ = State::kClosed;
}

bool Consumer::is_draining(Nanoseconds now_ns) const {
  return !output_.empty() && now_ns - progress_time_ns_ < kDrainingDurationNs;
}

bool Consumer::is_snapshot_download() const {
  return static_cast<StreamFrameType>(request_.frame.type) == StreamFrameType::kDownloadSnapshot;
}

}  // namespace flatlog
