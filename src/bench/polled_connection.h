#pragma once

#include <memory>

#include "config/config.h"
#include "io/frame_connection.h"
#include "io/network.h"

namespace flatlog::bench {

// A client-channel connection to one node that redials by itself. No method blocks.
class PolledConnection {
 public:
  // `network` outlives the connection.
  PolledConnection(Network& network, const NodeConfig& node, std::size_t buffer_size_bytes);

  // Advances the dial. Returns the connection, or null while it is not open.
  FrameConnection* poll_connection();
  void close_connection() { connection_.replace_connection(nullptr); }

 private:
  ReplicaId node_id_;
  Address address_;
  std::unique_ptr<Dialer> dialer_;
  FrameConnection connection_;
};

}  // namespace flatlog::bench
