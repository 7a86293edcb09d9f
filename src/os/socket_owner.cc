#include "os/socket_owner.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <cstring>

#include "os/socket.h"

namespace flatlog {
namespace {

// Copies the IP address to `host`, and returns the port in network byte order.
std::uint16_t split_address(const SocketAddress& address, void* host) {
  if (address.storage.ss_family == AF_INET) {
    const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(address.storage);
    std::memcpy(host, &ipv4.sin_addr, sizeof(ipv4.sin_addr));
    return ipv4.sin_port;
  }
  const auto& ipv6 = reinterpret_cast<const sockaddr_in6&>(address.storage);
  std::memcpy(host, &ipv6.sin6_addr, sizeof(ipv6.sin6_addr));
  return ipv6.sin6_port;
}

template <typename Body>
struct NetlinkMessage {
  nlmsghdr header;
  Body body;
};

template <typename Body>
NetlinkMessage<Body> query_tcp_sockets(inet_diag_req_v2 query, std::uint16_t flags) {
  query.sdiag_protocol = IPPROTO_TCP;
  const NetlinkMessage<inet_diag_req_v2> request{
      {.nlmsg_len = sizeof(request), .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = flags}, query};
  NetlinkMessage<Body> response{};
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_SOCK_DIAG));
  if (!netlink.is_open() || send(netlink.get(), &request, sizeof(request), 0) < 0 ||
      recv(netlink.get(), &response, sizeof(response), 0) < 0) {
    throw_system_error("cannot use NETLINK_SOCK_DIAG");
  }
  return response;
}

}  // namespace

void check_socket_owner_lookup() {
  // A listing of no states has only its final message, with an error number.
  const int result = query_tcp_sockets<int>({.sdiag_family = AF_INET}, NLM_F_REQUEST | NLM_F_DUMP).body;
  if (result != 0) throw_error("cannot use NETLINK_SOCK_DIAG for TCP: {}", describe_errno(-result));
}

std::optional<uid_t> find_remote_user_id(int socket) {
  const std::optional<ConnectionAddresses> addresses = get_connection_addresses(socket);
  if (!addresses) return std::nullopt;
  inet_diag_req_v2 query{.sdiag_family = static_cast<std::uint8_t>(addresses->remote.storage.ss_family),
                         .id = {.idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}};
  query.id.idiag_sport = split_address(addresses->remote, query.id.idiag_src);
  query.id.idiag_dport = split_address(addresses->local, query.id.idiag_dst);
  const auto response = query_tcp_sockets<inet_diag_msg>(query, NLM_F_REQUEST);
  // A closed socket has no inode, and shows user 0. For a missing one, the kernel may return a listener on its port.
  if (response.header.nlmsg_type != SOCK_DIAG_BY_FAMILY || response.body.idiag_inode == 0 ||
      response.body.idiag_state == TCP_LISTEN) {
    return std::nullopt;
  }
  return response.body.idiag_uid;
}

}  // namespace flatlog
