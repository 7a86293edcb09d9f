#pragma once

#include "base/agent.h"
#include "node/replica_view.h"

namespace flatlog {

// An observer sends the leader nothing, so it asks its source for the state check that a snapshot download waits for.
class StateCheckForwarder final : public Task {
 public:
  explicit StateCheckForwarder(const ReplicaView& replica) : replica_(replica) {}

  void run_step() override;

 private:
  ReplicaView replica_;
  Index forwarded_index_ = 0;
};

}  // namespace flatlog
