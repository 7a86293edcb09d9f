#include "client/datagram_endpoint.h"

#include <algorithm>
#include <utility>

namespace flatlog {
namespace {

// Above the stalls that the leader's threads hide from each other, so that most retransmissions follow a real loss.
constexpr Nanoseconds kMinTimeoutNs = 400 * kMicrosecond;
// A late reply widens the timeout by a factor, and any other narrows it, so that under 1% of the replies are late.
constexpr double kLateReplyFactor = 1.25;
constexpr double kTimelyReplyFactor = 0.999;
constexpr double kMaxTimeoutFactor = 4;
constexpr std::size_t kSocketCount = 2;
// A path has a lower MTU than its two hosts if the requests in large bundles of one period have this many more losses
// than replies.
constexpr std::int64_t kMinExcessLossCount = 16;
constexpr Nanoseconds kLossPeriodNs = 500 * kMillisecond;
constexpr Nanoseconds kSuspensionNs = 60 * kSecond;

}  // namespace

DatagramEndpoint::DatagramEndpoint(Network& network, Poller& poller, std::uint64_t first_poller_token,
                                   const Nanoseconds& now_ns)
    : now_ns_(now_ns),
      sockets_(network.create_client_sockets(kSocketCount)),
      cipher_(network.create_packet_cipher()),
      input_buffers_(kBatchSize),
      outputs_(kSocketCount) {
  poller.add_sockets(*sockets_, first_poller_token);
}

bool DatagramEndpoint::queue_packet(Socket socket, PacketRoute route, const PacketKey& key, const PacketHeader& header,
                                    std::size_t body_size_bytes) {
  if (socket == Socket::kRetransmission || now_ns_ < suspended_until_ns_) route.max_bundle_bytes = kMaxDatagramBytes;
  Output& output = get_output(socket);
  const std::size_t size_bytes = output.add_packet(route, cipher_.get(), key, header, body_size_bytes);
  if (output.is_full()) send_packets();
  return size_bytes > kMaxDatagramBytes;
}

// It has the maximum size, so that a path that drops large datagrams is not used.
void DatagramEndpoint::send_ping(const IpEndpoint& remote, const PacketKey& key, const PacketHeader& header) {
  std::ranges::fill(get_next_body(Socket::kFirstTransmission), std::byte{0});
  queue_packet(Socket::kFirstTransmission, {remote}, key, header, kMaxPacketBodyBytes);
  flush_packets();
}

void DatagramEndpoint::flush_packets() {
  if (!is_batching_ && now_ns_ >= get_flush_deadline()) send_packets();
}

void DatagramEndpoint::send_packets() {
  pacer_.record_batch(now_ns_);
  for (std::size_t index = 0; index < kSocketCount; ++index) {
    if (!outputs_[index].is_empty()) sockets_->send_datagrams(index, outputs_[index].take_datagrams());
  }
}

void DatagramEndpoint::record_large_bundle_reply(Socket socket) {
  if (now_ns_ >= loss_period_end_ns_) {
    if (std::exchange(excess_loss_count_, 0) >= kMinExcessLossCount) suspended_until_ns_ = now_ns_ + kSuspensionNs;
    loss_period_end_ns_ = now_ns_ + kLossPeriodNs;
  }
  excess_loss_count_ += socket == Socket::kRetransmission ? 1 : -1;
}

std::span<const Datagram> DatagramEndpoint::receive_packets(Socket socket, std::size_t max_count) {
  const std::span<Datagram> batch = std::span(input_).first(max_count);
  for (std::size_t index = 0; index < max_count; ++index) batch[index].bytes = input_buffers_[index];
  return batch.first(sockets_->receive_datagrams(static_cast<std::size_t>(socket), batch));
}

// RFC 6298, section 2. One long stall of the leader must not delay the recovery of the next loss, so a sample counts
// as at most two timeouts. With a sample for each request, the estimator forgets a varying delay within one round trip,
// so the needless retransmissions scale its result.
void DatagramEndpoint::record_response_time(Nanoseconds duration_ns) {
  timeout_factor_ = std::clamp(timeout_factor_ * (duration_ns > timeout_ns_ ? kLateReplyFactor : kTimelyReplyFactor),
                               1.0, kMaxTimeoutFactor);
  if (smoothed_ns_ == 0) {
    smoothed_ns_ = std::max<Nanoseconds>(duration_ns, 1);
    deviation_ns_ = smoothed_ns_ / 2;
  } else {
    const Nanoseconds error_ns = std::clamp<Nanoseconds>(duration_ns, 1, 2 * timeout_ns_) - smoothed_ns_;
    deviation_ns_ += (std::abs(error_ns) - deviation_ns_) / 4;
    smoothed_ns_ += error_ns / 8;
  }
  const Nanoseconds timeout_ns = std::max(kMinTimeoutNs, smoothed_ns_ + std::max(smoothed_ns_, 4 * deviation_ns_));
  timeout_ns_ = static_cast<Nanoseconds>(timeout_factor_ * static_cast<double>(timeout_ns));
}

}  // namespace flatlog
