#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/agent.h"
#include "node/replica_view.h"
#include "protocol/status_details.h"
#include "stream/connection_offers.h"

namespace flatlog {

// Serves committed entries and snapshots on Channel::kStream. One Task serves the consumers whose next
// entry is in the ring, and another those that need the disk. Neither ever waits for a consumer.
class StreamServer {
 public:
  // Creates the Listener, and does no I/O. It stores the leader's offers in `offers`, which outlives it.
  StreamServer(const ReplicaView& replica, ConnectionOffers& offers);
  ~StreamServer();

  // Returns each Task with a name for its thread.
  std::vector<std::pair<std::string, Task*>> get_tasks();

  // Returns the number of consumers being served, other nodes included. Any thread.
  [[nodiscard]] std::uint64_t get_subscriber_count() const;
  // Any thread.
  void fill_details(StatusDetails& details, Nanoseconds now_ns) const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace flatlog
