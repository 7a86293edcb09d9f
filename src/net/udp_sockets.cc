#include "net/udp_sockets.h"

#include <netinet/in.h>
#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

#include "base/logging.h"
#include "base/units.h"
#include "os/receive_timestamp.h"
#include "os/socket.h"

namespace flatlog {
namespace {

constexpr std::size_t kIpv4Offset = 12;  // In an IpAddress.

union InternetAddress {
  sockaddr generic;
  sockaddr_in ipv4;
  sockaddr_in6 ipv6;
};

// For a source address and a segment size.
struct alignas(cmsghdr) SendControlBuffer {
  std::array<std::byte, CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(sizeof(std::uint16_t))> bytes;
};

struct ReceiveControlBuffer {
  TimestampControlBuffer timestamp;
  std::array<std::byte, CMSG_SPACE(sizeof(int))> segment_size;
};

// Returns the size of `address`.
socklen_t convert_to_address(const IpEndpoint& endpoint, int family, InternetAddress& address) {
  if (family == AF_INET) {
    address.ipv4 = {.sin_family = AF_INET, .sin_port = htons(endpoint.port)};
    std::memcpy(&address.ipv4.sin_addr, &endpoint.host[kIpv4Offset], sizeof(in_addr));
    return sizeof(sockaddr_in);
  }
  address.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(endpoint.port)};
  std::memcpy(&address.ipv6.sin6_addr, endpoint.host.data(), sizeof(in6_addr));
  return sizeof(sockaddr_in6);
}

template <typename Information>
void attach_control_message(msghdr& message, SendControlBuffer& buffer, int level, int type,
                            const Information& information) {
  if (message.msg_controllen == 0) buffer = {};
  auto* header = reinterpret_cast<cmsghdr*>(&buffer.bytes[message.msg_controllen]);
  message.msg_control = &buffer;
  message.msg_controllen += CMSG_SPACE(sizeof(information));
  header->cmsg_len = CMSG_LEN(sizeof(information));
  header->cmsg_level = level;
  header->cmsg_type = type;
  std::memcpy(CMSG_DATA(header), &information, sizeof(information));
}

void select_source(msghdr& message, SendControlBuffer& buffer, int family, const IpAddress& host) {
  InternetAddress source{};
  convert_to_address({host}, family, source);
  if (family == AF_INET) {
    attach_control_message(message, buffer, IPPROTO_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = source.ipv4.sin_addr});
  } else {
    attach_control_message(message, buffer, IPPROTO_IPV6, IPV6_PKTINFO, in6_pktinfo{source.ipv6.sin6_addr});
  }
}

std::size_t get_segment_size_bytes(msghdr& message) {
  int size_bytes = 0;
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr; header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level == SOL_UDP && header->cmsg_type == UDP_GRO)
      std::memcpy(&size_bytes, CMSG_DATA(header), sizeof(size_bytes));
  }
  return size_bytes;
}

bool has_segments(const Datagram& datagram) {
  return datagram.segment_size_bytes != 0 && datagram.segment_size_bytes < datagram.bytes.size();
}

// The calls for one datagram copy fewer arguments, and lower a request's median by 2 us. See journal/latency-budget.md.
std::size_t receive_messages(int socket, std::span<mmsghdr> messages) {
  if (messages.size() != 1) return std::max(recvmmsg(socket, messages.data(), messages.size(), 0, nullptr), 0);
  const ssize_t size_bytes = recvmsg(socket, &messages.front().msg_hdr, 0);
  messages.front().msg_len = size_bytes;
  return size_bytes < 0 ? 0 : 1;
}

// Returns what sendmmsg does.
int send_messages(int socket, std::span<mmsghdr> messages) {
  const msghdr& first = messages.front().msg_hdr;
  if (messages.size() != 1 || first.msg_controllen != 0) return sendmmsg(socket, messages.data(), messages.size(), 0);
  const ssize_t size_bytes = sendto(socket, first.msg_iov->iov_base, first.msg_iov->iov_len, 0,
                                    static_cast<const sockaddr*>(first.msg_name), first.msg_namelen);
  return size_bytes < 0 ? -1 : 1;
}

}  // namespace

IpEndpoint convert_to_endpoint(const sockaddr& address) {
  IpEndpoint endpoint;
  if (address.sa_family == AF_INET) {
    const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(address);
    endpoint.host[kIpv4Offset - 2] = endpoint.host[kIpv4Offset - 1] = UINT8_MAX;
    std::memcpy(&endpoint.host[kIpv4Offset], &ipv4.sin_addr, sizeof(in_addr));
    endpoint.port = ntohs(ipv4.sin_port);
  } else if (address.sa_family == AF_INET6) {
    const auto& ipv6 = reinterpret_cast<const sockaddr_in6&>(address);
    std::memcpy(endpoint.host.data(), &ipv6.sin6_addr, sizeof(in6_addr));
    endpoint.port = ntohs(ipv6.sin6_port);
  }
  return endpoint;
}

std::unique_ptr<UdpSockets> UdpSockets::bind_beside(int tcp_socket, std::size_t socket_count) {
  SocketAddress address;
  CHECK(getsockname(tcp_socket, address.get_pointer(), &address.size_bytes) == 0);
  auto group = std::make_unique<UdpSockets>(address.storage.ss_family, socket_count);
  group->selects_source_ = !is_loopback_host(format_numeric_host(address));
  for (const FileDescriptor& socket : group->sockets_) {
    set_option(socket.get(), SOL_SOCKET, SO_REUSEPORT, 1);
    if (bind(socket.get(), address.get_pointer(), address.size_bytes) == 0) continue;
    log_message(LogLevel::kWarning, "cannot bind UDP port {}, so clients use TCP, which has a longer latency tail: {}",
                convert_to_endpoint(*address.get_pointer()).port, describe_errno(errno));
    return nullptr;
  }
  return group;
}

// The kernel prefers a connected socket to the others on its port.
std::unique_ptr<UdpSockets> UdpSockets::connect_beside(int tcp_socket, std::pmr::memory_resource& memory) try {
  const std::optional<ConnectionAddresses> addresses = get_connection_addresses(tcp_socket);
  if (!addresses) return nullptr;
  const auto& [local, remote] = *addresses;
  std::unique_ptr<UdpSockets> result(new (memory) UdpSockets(local.storage.ss_family, 1, memory));
  const int socket = result->sockets_.front().get();
  set_option(socket, SOL_SOCKET, SO_REUSEPORT, 1);
  set_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 0);
  const int is_enabled = 1;
  setsockopt(socket, SOL_UDP, UDP_GRO, &is_enabled, sizeof(is_enabled));
  if (bind(socket, local.get_pointer(), local.size_bytes) != 0 ||
      connect(socket, remote.get_pointer(), remote.size_bytes) != 0) {
    return nullptr;
  }
  result->connected_remote_ = convert_to_endpoint(*remote.get_pointer());
  int mtu_bytes = 0;
  socklen_t size_bytes = sizeof(mtu_bytes);
  const bool is_ipv4 = result->family_ == AF_INET;
  getsockopt(socket, is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6, is_ipv4 ? IP_MTU : IPV6_MTU, &mtu_bytes, &size_bytes);
  result->route_mtu_bytes_ = mtu_bytes;
  return result;
} catch (const Error&) {
  return nullptr;
}

std::unique_ptr<UdpSockets> UdpSockets::create_unbound(std::size_t socket_count) {
  const bool has_ipv6 = FileDescriptor(socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0)).is_open();
  return std::make_unique<UdpSockets>(has_ipv6 ? AF_INET6 : AF_INET, socket_count);
}

UdpSockets::UdpSockets(int family, std::size_t socket_count, std::pmr::memory_resource& memory)
    : family_(family), sockets_(&memory) {
  while (sockets_.size() < socket_count) {
    sockets_.push_back(adopt_descriptor(socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
    const int descriptor = sockets_.back().get();
    if (family == AF_INET6) set_option(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, 0);
    set_option(descriptor, SOL_SOCKET, SO_RCVBUF, kBufferBytes);
    set_option(descriptor, SOL_SOCKET, SO_SNDBUF, kBufferBytes);
    enable_receive_timestamps(descriptor);
    int buffer_bytes = 0;
    socklen_t size_bytes = sizeof(buffer_bytes);
    CHECK(getsockopt(descriptor, SOL_SOCKET, SO_RCVBUF, &buffer_bytes, &size_bytes) == 0);
    receive_buffer_bytes_ = buffer_bytes;
  }
}

std::size_t UdpSockets::receive_datagrams(std::size_t socket_index, std::span<Datagram> datagrams) {
  CHECK_LE(datagrams.size(), kMaxDatagramBatch);
  std::array<mmsghdr, kMaxDatagramBatch> messages;
  std::array<iovec, kMaxDatagramBatch> vectors;
  std::array<InternetAddress, kMaxDatagramBatch> addresses;
  std::array<ReceiveControlBuffer, kMaxDatagramBatch> controls;
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    vectors[index] = {datagrams[index].bytes.data(), datagrams[index].bytes.size()};
    messages[index].msg_hdr = {.msg_name = &addresses[index],
                               .msg_namelen = sizeof(InternetAddress),
                               .msg_iov = &vectors[index],
                               .msg_iovlen = 1,
                               .msg_control = &controls[index],
                               .msg_controllen = sizeof(ReceiveControlBuffer)};
  }
  const std::size_t count = receive_messages(sockets_[socket_index].get(), std::span(messages).first(datagrams.size()));
  for (std::size_t index = 0; index < count; ++index) {
    mmsghdr& message = messages[index];
    Datagram& datagram = datagrams[index];
    datagram.remote = convert_to_endpoint(addresses[index].generic);
    // Between bind and connect, the kernel queues the datagrams of every sender to the port.
    const bool is_foreign = connected_remote_ && datagram.remote != *connected_remote_;
    const bool is_truncated = (message.msg_hdr.msg_flags & MSG_TRUNC) != 0;
    datagram.bytes = datagram.bytes.first(is_foreign || is_truncated ? 0 : message.msg_len);
    datagram.arrival_time_ns = get_arrival_time_ns(message.msg_hdr);
    datagram.segment_size_bytes = connected_remote_ ? get_segment_size_bytes(message.msg_hdr) : 0;
  }
  return count;
}

void UdpSockets::send_datagrams(std::size_t socket_index, std::span<const Datagram> datagrams) {
  CHECK_LE(datagrams.size(), kMaxDatagramBatch);
  std::array<mmsghdr, kMaxDatagramBatch> messages;
  std::array<iovec, kMaxDatagramBatch> vectors;
  std::array<InternetAddress, kMaxDatagramBatch> addresses;
  std::array<SendControlBuffer, kMaxDatagramBatch> controls;
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    const Datagram& datagram = datagrams[index];
    vectors[index] = {datagram.bytes.data(), datagram.bytes.size()};
    messages[index].msg_hdr = {.msg_iov = &vectors[index], .msg_iovlen = 1};
    if (has_segments(datagram)) {
      attach_control_message(messages[index].msg_hdr, controls[index], SOL_UDP, UDP_SEGMENT,
                             static_cast<std::uint16_t>(datagram.segment_size_bytes));
    }
    if (connected_remote_) continue;
    messages[index].msg_hdr.msg_name = &addresses[index];
    messages[index].msg_hdr.msg_namelen = convert_to_address(datagram.remote, family_, addresses[index]);
    if (selects_source_) select_source(messages[index].msg_hdr, controls[index], family_, datagram.local_host);
  }
  // sendmmsg stops at the first datagram that fails, and reports the cause only if it is the first of the call.
  for (std::size_t index = 0; index < datagrams.size();) {
    const int count =
        send_messages(sockets_[socket_index].get(), std::span(messages).subspan(index, datagrams.size() - index));
    // The device lacks checksum offload, or the route's MTU has fallen below the segment size.
    const bool is_refused = count < 0 && (errno == EIO || errno == EINVAL || errno == EMSGSIZE);
    if (is_refused && has_segments(datagrams[index])) send_segments(socket_index, datagrams[index]);
    index += std::max(count, 1);
  }
}

void UdpSockets::send_segments(std::size_t socket_index, Datagram datagram) {
  MutableBytes rest = datagram.bytes;
  const std::size_t segment_size_bytes = std::exchange(datagram.segment_size_bytes, 0);
  while (!rest.empty()) {
    std::array<Datagram, kMaxDatagramBatch> segments;
    std::size_t count = 0;
    for (; count < segments.size() && !rest.empty(); ++count) {
      segments[count] = datagram;
      segments[count].bytes = take_segment(rest, segment_size_bytes);
    }
    send_datagrams(socket_index, std::span(segments).first(count));
  }
}

}  // namespace flatlog
