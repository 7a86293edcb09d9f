#pragma once

#include <sys/socket.h>

#include <memory>
#include <optional>
#include <vector>

#include "base/block_pool.h"
#include "base/units.h"
#include "io/datagram.h"
#include "os/file_descriptor.h"

namespace flatlog {

// Returns zeros unless `address` is a sockaddr_in or sockaddr_in6.
IpEndpoint convert_to_endpoint(const sockaddr& address);

class UdpSockets final : public DatagramSockets, public ResourceAllocated {
 public:
  // Of each direction. The kernel limits them to net.core.rmem_max and wmem_max.
  static constexpr std::uint32_t kBufferBytes = 4 * kMebibyte;

  // Binds to the address and port number of `tcp_socket`. The kernel gives each sender's datagrams to one of the
  // sockets. Returns null, with a warning, if the port is in use.
  static std::unique_ptr<UdpSockets> bind_beside(int tcp_socket, std::size_t socket_count);
  // One socket with the addresses and port numbers of the connected `tcp_socket`, which ignores Datagram::remote when
  // it sends, and leaves the datagram of any other sender empty. Returns null if that port is in use or no descriptor
  // is left.
  static std::unique_ptr<UdpSockets> connect_beside(
      int tcp_socket, std::pmr::memory_resource& memory = *std::pmr::new_delete_resource());
  // Each socket gets an ephemeral port when it first sends.
  static std::unique_ptr<UdpSockets> create_unbound(std::size_t socket_count);

  UdpSockets(int family, std::size_t socket_count,
             std::pmr::memory_resource& memory = *std::pmr::new_delete_resource());

  std::size_t receive_datagrams(std::size_t socket_index, std::span<Datagram> datagrams) override;
  void send_datagrams(std::size_t socket_index, std::span<const Datagram> datagrams) override;
  [[nodiscard]] std::size_t get_route_mtu_bytes() const override { return route_mtu_bytes_; }
  [[nodiscard]] std::size_t get_receive_buffer_bytes() const override { return receive_buffer_bytes_; }
  [[nodiscard]] int get_wait_descriptor(std::size_t socket_index) const override {
    return sockets_[socket_index].get();
  }

  [[nodiscard]] std::span<const FileDescriptor> get_descriptors() const { return sockets_; }

 private:
  // Sends each segment of `datagram` in a message of its own.
  void send_segments(std::size_t socket_index, Datagram datagram);

  int family_;
  std::optional<IpEndpoint> connected_remote_;
  std::size_t route_mtu_bytes_ = 0;
  std::size_t receive_buffer_bytes_ = 0;
  bool selects_source_ = false;  // Bound to all addresses of the host, of which a client accepts only one.
  std::pmr::vector<FileDescriptor> sockets_;
};

}  // namespace flatlog
