// Non-blocking TCP sockets.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "io/network.h"
#include "os/file_descriptor.h"

namespace flatlog {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size_bytes = sizeof(sockaddr_storage);

  sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }
  [[nodiscard]] const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage); }
};

struct ConnectionAddresses {
  SocketAddress local;
  SocketAddress remote;
};

// Returns nothing if `socket` is not connected, as after a reset.
std::optional<ConnectionAddresses> get_connection_addresses(int socket);

void set_option(int socket, int level, int name, int value);

// Accepts a numeric IPv4 or IPv6 address, or "localhost" for 127.0.0.1. Returns nothing for other names.
std::optional<SocketAddress> parse_numeric_address(std::string_view host, std::uint16_t port);
std::string format_numeric_host(const SocketAddress& address);

// Returns whether `host` is "localhost" or a numeric loopback address. It resolves no name.
bool is_loopback_host(std::string_view host);

// Returns a socket that is bound but not listening, on all interfaces unless the host is loopback. Throws Error if the
// port is in use.
FileDescriptor bind_socket(const Address& address);
// The same, on the first of `numeric_hosts` that this machine has.
FileDescriptor bind_socket(const Address& address, std::span<const std::string> numeric_hosts);
void listen_on_socket(int socket, const Address& address);

// Returns an unconnected socket with the options of all connections, or a closed one and errno.
FileDescriptor create_socket(int family);

// Keeps the connection open while its remote side is alive and reads nothing. By default the kernel
// resets it, and drops the output that is still buffered.
void allow_stalled_reader(int socket);

// Sets TCP_KEEPIDLE to 8 to 15 s, by descriptor number. The kernel rounds such timers to about 250 ms, so sockets that
// were opened together with one value would send thousands of probes in one softirq. An accepted socket inherits the
// listener's value, and needs this call. See journal/connection-setup.md.
void stagger_keepalive(int socket);

// Lowers TCP's minimum retransmission timeout from 200 ms, which exceeds the election timeout. Needs Linux 6.15, and
// otherwise has no effect. Only for a connection whose remote side does not delay acknowledgements to await a reply.
void shorten_retransmission_timeout(int socket);

enum class CongestionControl : std::uint8_t {
  kReno,  // Every user may select it. It halves its rate at each loss.
  kBbr,   // It ignores random loss, but paces small writes, which adds latency.
};

// Returns whether this process may select kBbr. The first call can block, because the kernel may load a module.
bool is_bbr_available();
// Precondition for kBbr: is_bbr_available().
void set_congestion_control(int socket, CongestionControl control);

// Returns 0 if the socket is connected, else the errno of its failed connect.
int get_connect_error(int socket);

enum class CloseMode : std::uint8_t { kGraceful, kReset };
void set_close_mode(int socket, CloseMode mode);

// One system call each.
TransferResult receive_from_socket(int socket, MutableBytes buffer, int flags = 0);
TransferResult send_to_socket(int socket, Bytes bytes);

// Returns whether the remote host has yet to acknowledge bytes that were sent.
bool has_unacknowledged_output(int socket);
// Returns whether the remote side has closed or reset the connection.
bool has_input_ended(int socket);
// Closing a socket that has unread input resets the connection and drops its unsent output.
void discard_input(int socket);

}  // namespace flatlog
