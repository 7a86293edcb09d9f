// What the background threads of one Linux network share.
#pragma once

#include <array>
#include <atomic>
#include <limits>
#include <memory>
#include <mutex>

#include "net/linux_listener.h"
#include "net/linux_network.h"
#include "net/resolver.h"
#include "net/revocation_filter.h"
#include "tls/tls_context.h"

namespace flatlog {

inline constexpr Nanoseconds kNoDeadline = std::numeric_limits<Nanoseconds>::max();

// The context of a descriptor in a background thread's epoll. The thread fetches one event at a
// time, so a handler may destroy itself or any other handler.
class EventHandler {
 public:
  virtual ~EventHandler() = default;
  virtual void handle_event() = 0;
};

// Warnings that remote hosts can cause, limited to a few each second. Thread-safe.
class RateLimitedLog {
 public:
  void log_warning(std::string_view message);

 private:
  std::mutex mutex_;
  Nanoseconds interval_end_ns_ = 0;
  std::size_t logged_count_ = 0;
  std::size_t suppressed_count_ = 0;
};

struct NetworkState {
  // Validates the options, loads the certificates and binds the port.
  explicit NetworkState(LinuxNetworkOptions network_options);

  // Returns why a connection with `host` would be unprotected against the configuration, or an empty string.
  [[nodiscard]] std::string check_transport(std::string_view host) const;

  const LinuxNetworkOptions options;
  std::unique_ptr<TlsContext> tls;  // Null in plaintext.
  FileDescriptor listen_socket;
  std::atomic<bool> is_listening = false;
  mutable std::atomic<std::size_t> connection_count = 0;  // All that have a socket.
  // For Network::has_dial_backlog, by recipient id modulo the size.
  std::array<std::atomic<Nanoseconds>, 64> dial_backlog_end_times_ns{};
  RevocationFilter revocations;  // It outlives the connections in `listeners`.
  ListenerRegistry listeners;
  Resolver resolver;
  RateLimitedLog log;
};

}  // namespace flatlog
