#include "os/socket.h"

#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <limits>

#include "base/units.h"
#include "os/receive_timestamp.h"

namespace flatlog {
namespace {

constexpr int kMinKeepaliveIdleS = 8;
constexpr int kKeepaliveIdleValueCount = 8;  // Above 16 s, the timer granularity is 2 s at CONFIG_HZ=250.
constexpr int kKeepaliveIntervalS = 5;
constexpr int kUserTimeoutMs = 30'000;

// Linux tries every even source port before any odd one, which takes milliseconds for each connect
// beyond 14,000 to one destination. IP_LOCAL_PORT_RANGE ends that preference from Linux 6.8, and
// the system's range still applies. Older kernels ignore or refuse the option.
constexpr int kLocalPortRangeOption = 51;
constexpr std::uint32_t kAllPorts = 0xFFFF'0001;

[[noreturn]] void throw_bind_error(const Address& address) {
  if (errno != EADDRINUSE) throw_system_error("cannot listen on {}:{}", address.get_host(), address.port);
  throw_error("cannot listen on {}:{}: the port is in use; stop the process that uses it or configure another port",
              address.get_host(), address.port);
}

// Linux can pick the destination port as the source port of a local connection if nothing listens on it.
bool is_connected_to_itself(int socket) {
  const std::optional<ConnectionAddresses> addresses = get_connection_addresses(socket);
  return addresses &&
         std::memcmp(addresses->local.get_pointer(), addresses->remote.get_pointer(), addresses->local.size_bytes) == 0;
}

bool try_set_congestion_control(int socket, CongestionControl control) {
  const std::string_view name = control == CongestionControl::kBbr ? "bbr" : "reno";
  return setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
}

TransferResult convert_failure() { return {.is_closed = errno != EAGAIN && errno != EINTR}; }

}  // namespace

std::optional<ConnectionAddresses> get_connection_addresses(int socket) {
  ConnectionAddresses addresses;
  if (getsockname(socket, addresses.local.get_pointer(), &addresses.local.size_bytes) != 0 ||
      getpeername(socket, addresses.remote.get_pointer(), &addresses.remote.size_bytes) != 0) {
    return std::nullopt;
  }
  return addresses;
}

void set_option(int socket, int level, int name, int value) {
  CHECK(setsockopt(socket, level, name, &value, sizeof(value)) == 0);
}

std::optional<SocketAddress> parse_numeric_address(std::string_view host, std::uint16_t port) {
  const std::string numeric_host(host == "localhost" ? "127.0.0.1" : host);
  const addrinfo hints{.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (getaddrinfo(numeric_host.c_str(), std::to_string(port).c_str(), &hints, &results) != 0) return std::nullopt;
  SocketAddress address{.size_bytes = results->ai_addrlen};
  std::memcpy(&address.storage, results->ai_addr, results->ai_addrlen);
  freeaddrinfo(results);
  return address;
}

std::string format_numeric_host(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(address.get_pointer(), address.size_bytes, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  return host.data();
}

bool is_loopback_host(std::string_view host) {
  const std::optional<SocketAddress> address = parse_numeric_address(host, 0);
  if (!address) return false;
  const std::string canonical_host = format_numeric_host(*address);
  return canonical_host.starts_with("127.") || canonical_host == "::1";
}

FileDescriptor create_socket(int family) {
  FileDescriptor result(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!result.is_open()) return result;
  // On an outgoing socket, this keeps its TIME_WAIT state from blocking a node that binds the same port.
  set_option(result.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(result.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(result.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  stagger_keepalive(result.get());
  set_option(result.get(), IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalS);
  set_option(result.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, kUserTimeoutMs);
  set_congestion_control(result.get(), CongestionControl::kReno);
  setsockopt(result.get(), IPPROTO_IP, kLocalPortRangeOption, &kAllPorts, sizeof(kAllPorts));
  return result;
}

void stagger_keepalive(int socket) {
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kMinKeepaliveIdleS + (socket % kKeepaliveIdleValueCount));
}

void allow_stalled_reader(int socket) { set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 0); }

void shorten_retransmission_timeout(int socket) {
  constexpr int kMinTimeoutOption = 45;  // TCP_RTO_MIN_US.
  constexpr int kMinTimeoutUs = 12'000;  // Rounds up to the required two timer ticks at every CONFIG_HZ.
  setsockopt(socket, IPPROTO_TCP, kMinTimeoutOption, &kMinTimeoutUs, sizeof(kMinTimeoutUs));
}

bool is_bbr_available() {
  static const bool is_available = try_set_congestion_control(create_socket(AF_INET).get(), CongestionControl::kBbr);
  return is_available;
}

void set_congestion_control(int socket, CongestionControl control) { try_set_congestion_control(socket, control); }

FileDescriptor bind_socket(const Address& address) {
  if (is_loopback_host(address.get_host())) return bind_socket(address, std::array{std::string(address.get_host())});
  return bind_socket(address, std::array<std::string, 2>{"::", "0.0.0.0"});
}

FileDescriptor bind_socket(const Address& address, std::span<const std::string> numeric_hosts) {
  FileDescriptor socket;
  const auto bind_host = [&](std::string_view host) {
    const std::optional<SocketAddress> local = parse_numeric_address(host, address.port);
    if (!local) return false;
    socket = create_socket(local->storage.ss_family);
    if (!socket.is_open()) return false;
    if (local->storage.ss_family == AF_INET6) set_option(socket.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
    // With SO_REUSEADDR, a second process can bind the port until this one listens. So use it only if
    // needed, which is when connections of a previous process are in TIME_WAIT.
    return std::ranges::any_of(std::array{0, 1}, [&](int reuses_address) {
      set_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, reuses_address);
      return bind(socket.get(), local->get_pointer(), local->size_bytes) == 0;
    });
  };
  for (const std::string& host : numeric_hosts) {
    if (bind_host(host)) return socket;
    if (errno != EAFNOSUPPORT && errno != EADDRNOTAVAIL) break;
  }
  throw_bind_error(address);
}

void listen_on_socket(int socket, const Address& address) {
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  // Accepted sockets inherit this, so a killed node leaves none in TIME_WAIT. A dial that meets
  // such a socket is refused only after a retransmission, 10 ms later.
  set_close_mode(socket, CloseMode::kReset);
  if (listen(socket, std::numeric_limits<int>::max()) != 0) throw_bind_error(address);
}

void set_close_mode(int socket, CloseMode mode) {
  const linger setting{.l_onoff = mode == CloseMode::kReset ? 1 : 0, .l_linger = 0};
  CHECK(setsockopt(socket, SOL_SOCKET, SO_LINGER, &setting, sizeof(setting)) == 0);
}

int get_connect_error(int socket) {
  int error_number = 0;
  socklen_t size_bytes = sizeof(error_number);
  CHECK(getsockopt(socket, SOL_SOCKET, SO_ERROR, &error_number, &size_bytes) == 0);
  return error_number == 0 && is_connected_to_itself(socket) ? ECONNREFUSED : error_number;
}

TransferResult receive_from_socket(int socket, MutableBytes buffer, int flags) {
  iovec data{buffer.data(), buffer.size()};
  TimestampControlBuffer control;
  msghdr message{.msg_iov = &data, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof(control)};
  const ssize_t result = recvmsg(socket, &message, flags);
  if (result < 0) return convert_failure();
  return {.size_bytes = static_cast<std::size_t>(result),
          .is_closed = result == 0 && !buffer.empty(),
          .arrival_time_ns = get_arrival_time_ns(message)};
}

TransferResult send_to_socket(int socket, Bytes bytes) {
  const ssize_t result = send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (result < 0) return convert_failure();
  return {.size_bytes = static_cast<std::size_t>(result)};
}

bool has_unacknowledged_output(int socket) {
  int size_bytes = 0;
  return ioctl(socket, SIOCOUTQ, &size_bytes) == 0 && size_bytes > 0;
}

bool has_input_ended(int socket) {
  pollfd request{.fd = socket, .events = POLLRDHUP};
  return poll(&request, 1, 0) == 1;
}

void discard_input(int socket) {
  constexpr int kMaxReadCount = 128;  // Covers the largest default receive buffer, and ends under a flood.
  std::array<std::byte, 64 * kKibibyte> buffer;
  for (int count = 0; count < kMaxReadCount; ++count) {
    if (receive_from_socket(socket, buffer).size_bytes < buffer.size()) return;
  }
}

}  // namespace flatlog
