#pragma once

#include <string_view>

#include "client/admin_client.h"
#include "client/dial_attempt.h"
#include "io/frame_connection.h"

namespace flatlog {

// One request to one node, on a connection of its own.
class NodeExchange {
 public:
  struct Request {
    Channel channel{};
    RequestType type{};
    Bytes payload;  // Outlives the exchange.
  };

  // Starts dialing. The connection joins `poller` with `token`. Throws Error if the payload is too large.
  NodeExchange(Network& network, Poller& poller, std::uint64_t token, const Member& node, const Request& request,
               Nanoseconds now_ns);

  // Does not block. Returns the latest time for the next call, which is also due when `token` is readable.
  Nanoseconds advance_time(Nanoseconds now_ns);

  [[nodiscard]] bool is_finished() const { return is_finished_; }
  [[nodiscard]] bool may_be_delivered() const { return may_be_delivered_; }
  // Until is_finished(), it describes a timeout.
  [[nodiscard]] const NodeReply& get_reply() const { return reply_; }

 private:
  void finish_dial();
  void transfer_bytes();
  void finish_exchange(Reachability reachability, std::string_view error);

  Poller& poller_;
  std::uint64_t token_;
  Request request_;
  DialAttempt dial_;
  FrameConnection connection_{kMaxReplyBytes, kMaxRequestBytes};
  bool is_finished_ = false;
  bool may_be_delivered_ = false;
  NodeReply reply_;
};

}  // namespace flatlog
