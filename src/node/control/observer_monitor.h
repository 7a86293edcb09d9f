#pragma once

#include <optional>
#include <set>

#include "base/agent.h"
#include "node/replica_view.h"

namespace flatlog {

// Asks the observers of cluster.toml what they can apply, so that a leader logs nothing that stops one.
class ObserverMonitor final : public Task {
 public:
  explicit ObserverMonitor(const ReplicaView& replica) : replica_(replica) {}

  // Returns whether `replica` needs this task.
  static bool is_needed(const ReplicaView& replica);
  // For the sequencer. Returns the limits of a recent poll, or requests a poll. Does not block or allocate.
  static std::optional<NodeLimits> request_limits(const ReplicaView& replica, Nanoseconds now_ns);

  void run_step() override;

 private:
  // Returns zeros if `observer` does not answer, or runs a version before 0.3.
  [[nodiscard]] NodeLimits fetch_limits(const NodeConfig& observer) const;

  ReplicaView replica_;
  std::set<ReplicaId> limiting_ids_;  // The observers about which a warning was logged.
};

// Returns `proposed`, with the version and each capacity raised from `current` only as far as `limits` allow.
ClusterSettings limit_settings(ClusterSettings proposed, const ClusterSettings& current, const NodeLimits& limits);

}  // namespace flatlog
