#pragma once

#include <memory>
#include <vector>

#include "base/units.h"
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

  // The Poller token of a socket is `first_poller_token` plus its value.
  DatagramEndpoint(Network& network, Poller& poller, std::uint64_t first_poller_token);

  [[nodiscard]] PacketCipher* get_cipher() const { return cipher_.get(); }

  // Returns the body of the packet that the next queue_packet completes.
  [[nodiscard]] MutableBytes get_next_body() { return output_->get_next_body(); }
  void queue_packet(Socket socket, const PacketRoute& route, const PacketKey& key, const PacketHeader& header,
                    std::size_t body_size_bytes);
  void flush_packets();
  // The packets that `send` flushes leave together afterwards. Precondition: they use one socket.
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

  void record_response_time(Nanoseconds duration_ns);
  [[nodiscard]] Nanoseconds get_retransmission_timeout_ns() const { return timeout_ns_; }

 private:
  static constexpr Nanoseconds kInitialTimeoutNs = 10 * kMillisecond;

  std::unique_ptr<DatagramSockets> sockets_;
  std::unique_ptr<PacketCipher> cipher_;
  std::vector<PacketBuffer> input_buffers_;
  std::array<Datagram, kBatchSize> input_;
  std::unique_ptr<PacketBatch<kBatchSize>> output_ = std::make_unique<PacketBatch<kBatchSize>>();
  bool is_batching_ = false;
  Socket output_socket_ = Socket::kFirstTransmission;
  Nanoseconds smoothed_ns_ = 0;
  Nanoseconds deviation_ns_ = 0;
  double timeout_factor_ = 1;
  Nanoseconds timeout_ns_ = kInitialTimeoutNs;
};

}  // namespace flatlog
