#pragma once

#include <list>
#include <memory>

#include "net/network_state.h"

namespace flatlog {

// Closes connections on a background thread. Input that arrives at a closed socket resets the
// connection and drops its unsent output. So a socket with unacknowledged output stays open until that is
// acknowledged or the remote side closes, for a bounded time and in a bounded number.
class Closer {
 public:
  Closer(const NetworkState& state, const Epoll& epoll, RequestSignal& signal);
  ~Closer();
  Closer(const Closer&) = delete;
  Closer& operator=(const Closer&) = delete;

  // Takes ownership of `socket`. Releasing the connection sends it back to this Closer.
  std::unique_ptr<LinuxConnection> create_connection(FileDescriptor socket);
  // Precondition: the socket is not in the epoll.
  void close_connection(std::unique_ptr<LinuxConnection> connection);
  // Does bounded work, and returns the time of the next call.
  Nanoseconds run_due_work(Nanoseconds now_ns);

 private:
  struct Lingering;

  const NetworkState& state_;
  const Epoll& epoll_;
  RequestQueue<LinuxConnection> released_connections_;
  std::list<Lingering> lingering_;  // Oldest first.
};

}  // namespace flatlog
