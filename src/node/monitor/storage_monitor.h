#pragma once

#include "base/agent.h"
#include "node/replica_view.h"

namespace flatlog {

// Rereads the files that the next start needs, at Config::scrub_bytes_per_s, so that corruption is repaired while the
// node still has its state in memory.
class StorageMonitor final : public Task {
 public:
  explicit StorageMonitor(const ReplicaView& replica) : replica_(replica) {}

  static bool is_needed(const ReplicaView& replica) { return replica.config.scrub_bytes_per_s > 0; }

  void run_step() override;

 private:
  void pace_read(std::size_t size_bytes);

  ReplicaView replica_;
  std::size_t unpaced_bytes_ = 0;  // Read since the last sleep.
};

}  // namespace flatlog
