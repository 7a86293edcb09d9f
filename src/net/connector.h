#pragma once

#include <deque>
#include <list>
#include <map>
#include <string>
#include <tuple>

#include "net/closer.h"
#include "net/handshake.h"
#include "net/linux_dialer.h"

namespace flatlog {

// Carries out dial attempts on a background thread. The attempts in progress are limited for each
// destination, so that thousands of simultaneous dials neither overflow the remote backlog nor
// delay a dial to another node.
//
// The addresses of a name are connected to in parallel with staggered starts, as in RFC 8305. Only the first
// to connect gets a handshake. The next dial starts with it, or with its successor if the handshake failed.
class Connector {
 public:
  Connector(NetworkState& state, const Epoll& epoll, Closer& closer, RequestSignal& signal);
  ~Connector();
  Connector(const Connector&) = delete;
  Connector& operator=(const Connector&) = delete;

  // Any thread.
  std::unique_ptr<Dialer> create_dialer() { return create_linux_dialer(requests_); }
  // Does bounded work, and returns the time of the next call.
  Nanoseconds run_due_work(Nanoseconds now_ns);

 private:
  struct Outgoing;
  struct Destination {
    std::size_t active_count = 0;
    std::deque<Outgoing*> waiting;
  };

  void enqueue_attempt(DialRequest& attempt, Nanoseconds now_ns);
  // Starts at most one attempt, and returns the time of the next call.
  Nanoseconds start_waiting_attempt(Destination& destination, Nanoseconds now_ns);
  // Returns the time of the next call.
  Nanoseconds connect_due_addresses(Nanoseconds now_ns);
  void add_new_addresses(Outgoing& outgoing) const;
  void repeat_connects(Outgoing& outgoing, Nanoseconds now_ns);
  // Returns false, and records the error, if the connect fails at once.
  bool start_connect(Outgoing& outgoing, std::size_t address_index);
  // Closes all but the oldest `retained_count` connecting sockets of the address.
  void close_connects(Outgoing& outgoing, std::size_t address_index, std::size_t retained_count);
  void connect_next_address(Outgoing& outgoing);
  void handle_connect_results(Outgoing& outgoing);
  void advance_attempt(Outgoing& outgoing);
  void finish_attempt(Outgoing& outgoing, const HandshakeResult& result);
  void cancel_connects(Outgoing& outgoing);

  NetworkState& state_;
  const Epoll& epoll_;
  Closer& closer_;
  RequestQueue<DialRequest> requests_;
  std::map<std::tuple<std::string, std::uint16_t, Channel>, Destination> destinations_;
  std::list<Outgoing> pending_;     // Oldest first.
  std::list<Outgoing*> staggered_;  // Those that are connecting, earliest first.
};

}  // namespace flatlog
