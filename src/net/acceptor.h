#pragma once

#include <list>

#include "net/closer.h"
#include "net/handshake.h"

namespace flatlog {

// Accepts connections on a background thread, and gives those that pass the handshake to the listeners.
class Acceptor final : public EventHandler {
 public:
  Acceptor(NetworkState& state, const Epoll& epoll, Closer& closer, std::size_t max_pending_count);
  ~Acceptor() override;
  Acceptor(const Acceptor&) = delete;
  Acceptor& operator=(const Acceptor&) = delete;

  // The listening socket is readable.
  void handle_event() override;
  // Does bounded work, and returns the time of the next call.
  Nanoseconds run_due_work(Nanoseconds now_ns);

 private:
  struct Incoming;

  // Closes the oldest pending connection if it has had time for a handshake. Returns whether it did.
  bool evict_oldest(Nanoseconds now_ns);
  // Leaves new connections in the kernel's backlog for a moment.
  void pause_accepting(Nanoseconds now_ns);
  void start_handshake(FileDescriptor socket, const SocketAddress& remote_address);
  void finish_handshake(Incoming& incoming, const HandshakeResult& result);

  NetworkState& state_;
  const Epoll& epoll_;
  Closer& closer_;
  std::size_t max_pending_count_;
  bool is_accepting_ = false;
  Nanoseconds resume_at_ns_ = 0;
  std::list<Incoming> pending_;  // Oldest first.
};

}  // namespace flatlog
