#pragma once

#include <optional>

#include "io/frame_connection.h"
#include "simulation/simulated_cluster.h"

namespace flatlog {

// One connection of the client channel, without the library's retries.
class RawClient {
 public:
  struct Reply {
    ReplyHeader header;
    std::vector<std::byte> payload;
  };

  // Blocks until it is connected.
  RawClient(SimulatedCluster& cluster, ReplicaId replica_id, HostId host_id = 300);

  SimulatedEndpoint& get_endpoint() { return endpoint_; }
  FrameConnection& get_connection() { return connection_; }

  void send_request(RequestType type, RequestHeader header, Bytes payload = {});
  // Sends bytes that need not be a frame, or drops them if the output buffer is full.
  void send_bytes(Bytes bytes);
  void send_command(SessionId session_id, Sequence sequence, CommandId id, Sequence mark = 1);
  // Returns nullopt on timeout, and if the connection is closed.
  std::optional<Reply> try_receive_reply(Nanoseconds timeout_ns);
  // Throws Violation if none arrives.
  Reply receive_reply();

  ReplyHeader execute_command(SessionId session_id, Sequence sequence, CommandId id, Sequence mark = 1);
  // Returns 0 if the registration is refused.
  SessionId register_session(std::uint64_t window_size = 64);

 private:
  SimulatedCluster& cluster_;
  SimulatedEndpoint endpoint_;
  FrameConnection connection_{kMaxReplyBytes, kMebibyte};
};

}  // namespace flatlog
