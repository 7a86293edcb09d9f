// The datagram sockets of SimulatedNetwork.
#pragma once

#include <deque>
#include <vector>

#include "support/simulated_network.h"

namespace flatlog {

class SimulatedPoller;

inline IpAddress get_ip_address(HostId host_id) {
  IpAddress address{};
  store_struct(std::as_writable_bytes(std::span(address)), host_id);
  return address;
}

inline IpEndpoint get_ip_endpoint(const EndpointOptions& options) {
  return {get_ip_address(options.host_id), options.address ? options.address->port : std::uint16_t{0}};
}

inline PacketKey get_simulated_key(std::uint64_t channel_id, HostId sender_id) {
  PacketKey key;
  store_struct(key.key, std::array<std::uint64_t, 2>{channel_id, sender_id});
  return key;
}

class SimulatedDatagramSockets final : public DatagramSockets {
 public:
  // The sockets share `port`. If it is 0, each has a port of its own.
  SimulatedDatagramSockets(SimulatedEndpoint& endpoint, std::size_t socket_count, std::uint16_t port);
  ~SimulatedDatagramSockets() override;
  SimulatedDatagramSockets(const SimulatedDatagramSockets&) = delete;
  SimulatedDatagramSockets& operator=(const SimulatedDatagramSockets&) = delete;

  // All datagrams go to the first socket of `remote`.
  void connect_socket(const SimulatedDatagramSockets& remote) {
    remote_ = {get_ip_address(remote.host_id_), remote.sockets_.front().port};
  }

  std::size_t receive_datagrams(std::size_t socket_index, std::span<Datagram> datagrams) override;
  void send_datagrams(std::size_t socket_index, std::span<const Datagram> datagrams) override;
  std::optional<std::size_t> find_readable_socket(std::size_t first_index);
  [[nodiscard]] int get_wait_descriptor(std::size_t /*socket_index*/) const override { return -1; }

 private:
  friend class SimulatedPoller;

  struct Packet {
    IpEndpoint source;
    std::vector<std::byte> bytes;
    Nanoseconds arrival_time_ns = 0;
  };
  struct Socket {
    std::uint16_t port = 0;
    std::deque<Packet> packets;
  };

  void send_segment(std::size_t socket_index, const Datagram& datagram);
  void schedule_delivery(const Packet& packet, const IpEndpoint& destination);
  void accept_packet(const Packet& packet, std::uint16_t port);

  SimulatedEndpoint& endpoint_;
  SimulatedNetwork& network_;
  HostId host_id_;
  std::vector<Socket> sockets_;
  std::optional<IpEndpoint> remote_;
  SimulatedPoller* poller_ = nullptr;
  std::uint64_t first_token_ = 0;
};

}  // namespace flatlog
