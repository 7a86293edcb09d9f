#include "client/datagram_channel.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "client/client_session.h"

namespace flatlog {
namespace {

using Socket = DatagramEndpoint::Socket;

// The initial window and the minimum are those of RFC 9002, section 7.2.
constexpr std::size_t kInitialWindowBytes = 10 * kMaxPacketBodyBytes;
constexpr std::size_t kMinWindowBytes = 2 * kMaxPacketBodyBytes;
constexpr std::size_t kMaxWindowBytes = 24 * kMaxPacketBodyBytes;  // Within the leader's replay window.
constexpr Nanoseconds kMaxBackoffNs = 32 * kMillisecond;
// An overloaded leader's delay varies quickly, and each needless copy takes the capacity of a request.
// A new leader is overloaded by the retries of all sessions.
constexpr Nanoseconds kMinOverloadTimeoutNs = 10 * kMillisecond;
constexpr Nanoseconds kMaxPingIntervalNs = 30 * kSecond;
// A queue delay above this minimum spaces a session's partly filled packets by a multiple of the excess.
// See journal/client-packets.md.
constexpr Nanoseconds kMinBatchQueueDelayNs = 200 * kMicrosecond;
constexpr Nanoseconds kBatchIntervalFactor = 4;
constexpr int kSilenceTimeoutCount = 8;

}  // namespace

DatagramChannel::DatagramChannel(LoopContext& context, ClientSession& session, const RequestWindow& commands,
                                 const RequestWindow& queries, std::size_t window_size)
    : context_(context),
      session_(session),
      commands_(commands),
      queries_(queries),
      attempts_(std::min<std::size_t>(std::bit_ceil(2 * window_size), kMaxRequestSpan)) {}

DatagramChannel::~DatagramChannel() { explicit_bzero(&keys_, sizeof(keys_)); }

void DatagramChannel::open_channel(std::uint64_t channel_id, const Connection& connection) {
  channel_id_ = channel_id;
  remote_ = connection.get_info().remote;
  max_bundle_bytes_ = get_max_bundle_bytes(connection.get_info().max_segment_bytes);
  keys_ = connection.derive_packet_keys(channel_id);
  congestion_window_bytes_ = kInitialWindowBytes;
  if (is_validated_) return;
  restart_timer();
  send_ping();
}

void DatagramChannel::adopt_channel(const StandbyChannel& standby, const Connection& connection) {
  packet_number_ = StandbyChannel::kPingPacketNumber;
  is_validated_ = is_awaiting_new_leader_ = standby.is_validated();
  accepts_bundles_ = standby.accepts_bundles();
  open_channel(standby.get_channel_id(), connection);
}

void DatagramChannel::close_channel() {
  channel_id_ = 0;
  keys_ = {};
  is_validated_ = false;
  accepts_bundles_ = false;
  is_awaiting_new_leader_ = false;
  packet_number_ = 0;
  first_number_ = next_number_ = first_sampled_number_ = 1;
  timed_out_number_ = 0;
  silent_timeout_count_ = 0;
  has_loss_ = false;
  in_flight_bytes_ = 0;
  min_path_delay_ns_ = kNoDeadline;
  queue_delay_ns_ = 0;
  context_.datagram_timers.cancel_timer(*this);
}

// ---- Sending ----

// Queues in the network or in the leader's sockets grow with the number of packets, and hardly with their size. A reply
// ends the wait, so a past queue cannot delay a request by more than the present response time.
Nanoseconds DatagramChannel::get_batch_end_ns() const {
  if (queue_delay_ns_ <= kMinBatchQueueDelayNs || !is_awaiting_replies()) return 0;
  // It shares the datagram of queued packets. An overloaded leader keeps its queue short, and the wait would double it.
  if (accepts_bundles_ && (context_.datagrams.has_queued_packets() || session_.is_overloaded())) {
    return 0;
  }
  return send_time_ns_ + kBatchIntervalFactor * (queue_delay_ns_ - kMinBatchQueueDelayNs);
}

void DatagramChannel::append_attempt(const Request& request) {
  const std::size_t size_bytes = get_frame_size(request);
  if (!is_awaiting_replies()) {
    if (context_.now_ns - sample_time_ns_ > kBatchIntervalFactor * queue_delay_ns_) queue_delay_ns_ = 0;
    first_slot_number_ = next_number_;
    restart_timer();
  }
  if (body_size_bytes_ + size_bytes > kMaxPacketBodyBytes) queue_packet(Socket::kFirstTransmission);
  get_attempt(next_number_) = {request.completion.sequence, context_.now_ns, static_cast<std::uint16_t>(size_bytes),
                               request.completion.is_query};
  in_flight_bytes_ += size_bytes;
  send_time_ns_ = context_.now_ns;
  append_frame(Socket::kFirstTransmission, request, next_number_++);
}

void DatagramChannel::flush_attempts() {
  if (body_size_bytes_ > 0) queue_packet(Socket::kFirstTransmission);
  context_.datagrams.flush_packets();
}

void DatagramChannel::append_frame(Socket socket, const Request& request, std::uint32_t number) {
  const MutableBytes frame =
      context_.datagrams.get_next_body(socket).subspan(body_size_bytes_, get_frame_size(request));
  RequestHeader header = make_request_header(request, commands_.get_mark());
  header.frame.reserved = static_cast<std::uint16_t>(number - first_number_);
  store_struct(frame, header);
  context_.pool.copy_payload(request, frame.subspan(sizeof(header)));
  body_size_bytes_ += frame.size();
}

PacketHeader DatagramChannel::make_packet_header() {
  return {.channel_id = channel_id_, .packet_number = ++packet_number_, .min_request_number = first_number_};
}

void DatagramChannel::queue_packet(Socket socket) {
  const PacketRoute route{
      .remote = remote_, .accepts_bundles = accepts_bundles_, .max_bundle_bytes = max_bundle_bytes_};
  if (context_.datagrams.queue_packet(socket, route, keys_.sending, make_packet_header(),
                                      std::exchange(body_size_bytes_, 0)))
    get_attempt(next_number_ - 1).is_in_large_bundle = true;
}

void DatagramChannel::send_ping() { context_.datagrams.send_ping(remote_, keys_.sending, make_packet_header()); }

// ---- Receiving ----

Bytes DatagramChannel::receive_packet(const Datagram& datagram) {
  if (!is_open() || datagram.remote != remote_ || load_struct<PacketHeader>(datagram.bytes).channel_id != channel_id_) {
    return {};
  }
  const std::optional<Bytes> body = open_packet(context_.datagrams.get_cipher(), keys_.receiving, datagram.bytes);
  if (!body) return {};
  accepts_bundles_ = confirms_bundles(datagram.bytes);
  if (!std::exchange(is_validated_, true)) context_.datagram_timers.cancel_timer(*this);
  return *body;
}

bool DatagramChannel::accept_reply(const ReplyHeader& reply, Socket socket, Nanoseconds arrival_time_ns) {
  if (reply.request_number < first_number_ || reply.request_number >= next_number_) return false;
  Attempt& attempt = get_attempt(reply.request_number);
  const RequestType type = attempt.is_query ? RequestType::kQuery : RequestType::kCommand;
  if (attempt.size_bytes == 0 || attempt.sequence != reply.sequence || RequestType{reply.frame.type} != type) {
    return false;
  }
  if (socket == Socket::kFirstTransmission) {
    if (context_.options.paces_requests) {
      record_path_delay(arrival_time_ns - attempt.send_time_ns - reply.send_delay_ns + reply.append_delay_ns);
    }
    // A refusal comes sooner than a commit.
    if (reply.status == Status::kOk &&
        (reply.request_number >= first_sampled_number_ || reply.request_number == timed_out_number_)) {
      context_.datagrams.record_response_time(arrival_time_ns - attempt.send_time_ns);
    }
    // One packet more for each window that is answered.
    congestion_window_bytes_ =
        std::min(kMaxWindowBytes,
                 congestion_window_bytes_ + kMaxPacketBodyBytes * attempt.size_bytes / congestion_window_bytes_);
  }
  if (attempt.is_in_large_bundle) context_.datagrams.record_large_bundle_reply(socket);
  silent_timeout_count_ = 0;
  is_awaiting_new_leader_ = false;
  finish_attempt(attempt);
  has_loss_ = (has_loss_ || socket == Socket::kRetransmission) && first_number_ < first_sampled_number_;
  return true;
}

// `delay_ns` is a response time without the commit: the round trip, and the wait in front of the leader's log.
// One late reply raises the queue delay only by half. One early reply ends it, as does an idle batch interval.
void DatagramChannel::record_path_delay(Nanoseconds delay_ns) {
  if (delay_ns <= 0) return;  // A step of a wall clock has falsified a kernel timestamp.
  context_.datagrams.record_path_delay(delay_ns);
  min_path_delay_ns_ = std::min(min_path_delay_ns_, delay_ns);
  const Nanoseconds excess_ns = delay_ns - min_path_delay_ns_;
  queue_delay_ns_ = std::min(excess_ns, (queue_delay_ns_ + excess_ns) / 2);
  sample_time_ns_ = context_.now_ns;
}

void DatagramChannel::finish_attempt(Attempt& attempt) {
  in_flight_bytes_ -= std::exchange(attempt.size_bytes, 0);
  if (get_attempt(first_number_).size_bytes != 0) return;
  while (is_awaiting_replies() && get_attempt(first_number_).size_bytes == 0) ++first_number_;
  context_.datagram_timers.cancel_timer(*this);
  if (is_awaiting_replies()) restart_timer();
}

// ---- Retransmission ----

// At the maximum, the second timeout ends the channel when a silent connection would be replaced.
Nanoseconds DatagramChannel::get_base_timeout_ns() const {
  const Nanoseconds min_timeout_ns = is_awaiting_new_leader_ || session_.is_overloaded() ? kMinOverloadTimeoutNs : 0;
  return std::min(std::max(context_.datagrams.get_retransmission_timeout_ns(), min_timeout_ns),
                  context_.options.retransmission_timeout_ns / 3 + 1);
}

void DatagramChannel::restart_timer() {
  progress_time_ns_ = context_.now_ns;
  timeout_count_ = 0;
  timeout_ns_ = get_base_timeout_ns();
  context_.datagram_timers.schedule_no_later_than(*this, context_.now_ns + timeout_ns_);
}

// The interval doubles once and then grows fourfold, and each timeout sends one packet. So a pause of 40 ms costs the
// leader five more packets from each session that is waiting.
bool DatagramChannel::handle_timer() {
  const Nanoseconds base_timeout_ns = get_base_timeout_ns();
  const Nanoseconds max_timeout_ns = is_validated_ ? std::max(kMaxBackoffNs, 2 * base_timeout_ns) : kMaxPingIntervalNs;
  timeout_ns_ = std::min(timeout_ns_ * (++timeout_count_ == 1 ? 2 : 4), max_timeout_ns);
  context_.datagram_timers.schedule_no_later_than(*this, context_.now_ns + timeout_ns_);
  if (!is_validated_) {
    send_ping();
    return true;
  }
  const Nanoseconds silence_ns = context_.now_ns - progress_time_ns_;
  ++silent_timeout_count_;
  if (std::max(timeout_count_, silent_timeout_count_) > kSilenceTimeoutCount ||
      (timeout_count_ > 1 && silence_ns >= context_.options.retransmission_timeout_ns)) {
    return false;
  }
  if (timeout_count_ == 1) congestion_window_bytes_ = std::max(kMinWindowBytes, congestion_window_bytes_ / 2);
  if (first_number_ >= first_sampled_number_) timed_out_number_ = first_number_;
  first_sampled_number_ = next_number_;
  retransmit_attempts();
  return true;
}

Request* DatagramChannel::find_request(const Attempt& attempt) const {
  return (attempt.is_query ? queries_ : commands_).find_request(attempt.sequence);
}

// A timeout may mean a pause, and sends one packet. Once a loss is certain, all attempts go at once, since a burst of
// losses would otherwise take a timeout for each packet.
void DatagramChannel::retransmit_attempts() {
  const bool sends_all = std::exchange(has_loss_, false);
  for (std::uint32_t number = first_number_; number < next_number_; ++number) {
    Attempt& attempt = get_attempt(number);
    if (attempt.size_bytes != 0 && find_request(attempt) == nullptr) finish_attempt(attempt);
  }
  for (std::uint32_t number = first_number_; number < next_number_; ++number) {
    const Attempt& attempt = get_attempt(number);
    if (attempt.size_bytes == 0) continue;
    if (body_size_bytes_ + attempt.size_bytes > kMaxPacketBodyBytes) {
      if (!sends_all) break;
      queue_packet(Socket::kRetransmission);
    }
    Request& request = *find_request(attempt);
    ++request.completion.attempt_count;
    append_frame(Socket::kRetransmission, request, number);
  }
  if (body_size_bytes_ > 0) queue_packet(Socket::kRetransmission);
  context_.datagrams.flush_packets();
}

}  // namespace flatlog
