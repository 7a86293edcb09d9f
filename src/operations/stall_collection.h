#pragma once

#include <string>
#include <vector>

#include "client/admin_client.h"
#include "protocol/stalls.h"

namespace flatlog {

struct ClusterStalls {
  struct RecordedStall {
    ReplicaId leader_id = 0;
    Stall stall;
  };

  struct NodeResult {
    ReplicaId id = 0;
    std::string error;  // Empty if the node has reported its stalls.
  };

  std::vector<RecordedStall> stalls;  // Oldest first.
  std::vector<NodeResult> nodes;      // All but the observers that answer.
};

// Asks every replica, because each knows only the stalls of its own terms as the leader.
ClusterStalls collect_stalls(AdminClient& client, Nanoseconds timeout_ns);

}  // namespace flatlog
