#pragma once

#include "io/packet.h"
#include "simulation/raw_client.h"

namespace flatlog {

// One session with a datagram channel, without the library's numbering and retransmission.
class RawDatagramClient {
 public:
  using Packet = std::vector<std::byte>;

  struct Request {
    std::uint32_t number = 1;
    std::uint32_t min_request_number = 1;
    RequestType type = RequestType::kCommand;
    Sequence sequence = 1;
    Sequence mark = 1;
    std::vector<std::byte> payload;
  };

  // Blocks until the session is registered and the channel is open.
  RawDatagramClient(SimulatedCluster& cluster, ReplicaId replica_id, HostId host_id = 300,
                    std::uint64_t window_size = 64);

  RawClient& get_raw_client() { return client_; }
  [[nodiscard]] SessionId get_session_id() const { return session_id_; }
  [[nodiscard]] const IpEndpoint& get_remote() const { return remote_; }
  // Replaces the channel, and restarts the packet numbers.
  void open_channel();

  // Has the next packet number.
  PacketHeader create_header(std::uint32_t min_request_number = 1);
  [[nodiscard]] std::vector<std::byte> encode_frame(const Request& request) const;
  Packet create_packet(const PacketHeader& header, Bytes body);
  Packet create_packet(const Request& request);
  void send_packet(Packet packet);
  void send_request(const Request& request) { send_packet(create_packet(request)); }

  // Waits for `duration_ns`, and returns the replies that arrived. An answer without frames gives one header of zeros.
  std::vector<ReplyHeader> collect_replies(Nanoseconds duration_ns = 10 * kMillisecond);

 private:
  SimulatedCluster& cluster_;
  RawClient client_;
  SessionId session_id_;
  IpEndpoint remote_;
  std::unique_ptr<DatagramSockets> sockets_;
  std::unique_ptr<PacketCipher> cipher_;
  std::uint64_t channel_id_ = 0;
  std::uint64_t packet_number_ = 0;
  PacketKeys keys_;
};

}  // namespace flatlog
