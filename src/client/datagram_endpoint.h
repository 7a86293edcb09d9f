#pragma once

#include <memory>
#include <vector>

#include "base/batch_pacer.h"
#include "flatlog/state_machine.h"
#include "io/network.h"
#include "io/packet_batch.h"

namespace flatlog {

// The datagram sockets of one event loop, and what its sessions have learned about the leader's response time.
class DatagramEndpoint {
 public:
  // A retransmission has another source port, so network cards and switches hash it to another queue or path. Its
  // reply returns there, so a reply on the first socket is always a valid sample of the response time.
  enum class Socket : std::uint8_t { kFirstTransmission, kRetransmission };

  static constexpr std::size_t kBatchSize = 16;

  // The Poller token of a socket is `first_poller_token` plus its value. `now_ns` follows the loop's clock.
  DatagramEndpoint(Network& network, Poller& poller, std::uint64_t first_poller_token, const Nanoseconds& now_ns);

  [[nodiscard]] PacketCipher* get_cipher() const { return cipher_.get(); }

  // Returns the body of the packet that the next queue_packet for `socket` completes.
  [[nodiscard]] MutableBytes get_next_body(Socket socket) { return get_output(socket).get_next_body(); }
  // Returns whether the packet is in a large bundle: one above kMaxDatagramBytes.
  bool queue_packet(Socket socket, PacketRoute route, const PacketKey& key, const PacketHeader& header,
                    std::size_t body_size_bytes);
  // Sends the queued packets. Under a sustained load on a path that record_path_delay shows to be slow, they stay until
  // get_flush_deadline instead, to share their datagrams with later ones.
  void flush_packets();
  [[nodiscard]] bool has_queued_packets() const { return !std::ranges::all_of(outputs_, &Output::is_empty); }
  [[nodiscard]] Nanoseconds get_flush_deadline() const {
    return has_queued_packets() ? pacer_.get_next_batch_ns() : kNoDeadline;
  }
  // Sends them at once.
  void send_packets();
  // The packets that `send` flushes leave together afterwards.
  template <typename Function>
  void batch_packets(Function send) {
    is_batching_ = true;
    send();
    is_batching_ = false;
    flush_packets();
  }
  void send_ping(const IpEndpoint& remote, const PacketKey& key, const PacketHeader& header);

  // `max_count` is at most kBatchSize. The result is valid until the next call.
  std::span<const Datagram> receive_packets(Socket socket, std::size_t max_count);

  // `delay_ns` is a response time without the commit.
  void record_path_delay(Nanoseconds delay_ns) { pacer_.record_round_trip(delay_ns, now_ns_); }
  // `socket` has received the first reply to a request that was first sent in a large bundle.
  void record_large_bundle_reply(Socket socket);
  void record_response_time(Nanoseconds duration_ns);
  [[nodiscard]] Nanoseconds get_retransmission_timeout_ns() const { return timeout_ns_; }

 private:
  static constexpr Nanoseconds kInitialTimeoutNs = 10 * kMillisecond;

  using Output = PacketBatch<kBatchSize>;

  Output& get_output(Socket socket) { return outputs_[static_cast<std::size_t>(socket)]; }

  const Nanoseconds& now_ns_;
  std::unique_ptr<DatagramSockets> sockets_;
  std::unique_ptr<PacketCipher> cipher_;
  std::vector<BundleBuffer> input_buffers_;
  std::array<Datagram, kBatchSize> input_;
  std::vector<Output> outputs_;  // By socket.
  BatchPacer pacer_;
  bool is_batching_ = false;
  std::int64_t excess_loss_count_ = 0;  // Lost minus answered requests in large bundles, in the current period.
  Nanoseconds loss_period_end_ns_ = 0;
  Nanoseconds suspended_until_ns_ = 0;  // No large bundle is sent before it.
  Nanoseconds smoothed_ns_ = 0;
  Nanoseconds deviation_ns_ = 0;
  double timeout_factor_ = 1;
  Nanoseconds timeout_ns_ = kInitialTimeoutNs;
};

}  // namespace flatlog
