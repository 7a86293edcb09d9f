// The HTTP endpoints /metrics, /livez and /readyz.
#pragma once

#include <functional>
#include <memory>

#include "config/config.h"
#include "flatlog/state_machine.h"
#include "node/replica.h"

namespace flatlog {

// Serves on a background thread, which inherits the constructing thread's CPU affinity and signal mask,
// from construction to destruction. Does nothing if the node's metrics_port is 0.
class MetricsServer {
 public:
  // `get_metrics` is called from that thread; its status.id is 0 while the replica recovers.
  // Throws Error if the port cannot be bound.
  MetricsServer(const Config& config, ReplicaId id, const StateMachineType& type,
                std::function<ReplicaMetrics()> get_metrics);
  ~MetricsServer();
  MetricsServer(const MetricsServer&) = delete;
  MetricsServer& operator=(const MetricsServer&) = delete;

 private:
  class Endpoint;
  std::unique_ptr<Endpoint> endpoint_;
};

}  // namespace flatlog
