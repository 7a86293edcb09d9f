#include "bench/polled_connection.h"

namespace flatlog::bench {

PolledConnection::PolledConnection(Network& network, const NodeConfig& node, std::size_t buffer_size_bytes)
    : node_id_(node.id),
      address_(node.address),
      dialer_(network.create_dialer()),
      connection_(buffer_size_bytes, buffer_size_bytes) {}

FrameConnection* PolledConnection::poll_connection() {
  if (!connection_.is_open()) {
    DialResult result = dialer_->poll_dial();
    if (result.status == DialStatus::kConnected) {
      connection_.replace_connection(std::move(result.connection));
    } else if (result.status != DialStatus::kPending) {
      dialer_->start_dial(address_, Channel::kClient, node_id_);
    }
  }
  return connection_.is_open() ? &connection_ : nullptr;
}

}  // namespace flatlog::bench
