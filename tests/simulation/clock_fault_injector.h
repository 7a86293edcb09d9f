#pragma once

#include <vector>

#include "simulation/simulated_cluster.h"

namespace flatlog {

// Gives the monotonic clocks a drift. Until its destruction, it steps wall clocks, slows log time, and stops or reboots
// hosts for longer than a FaultInjector does. It sets the History's bound on early expiry to match.
class ClockFaultInjector {
 public:
  // Call before the first election.
  explicit ClockFaultInjector(SimulatedCluster& cluster);
  ~ClockFaultInjector();
  ClockFaultInjector(const ClockFaultInjector&) = delete;
  ClockFaultInjector& operator=(const ClockFaultInjector&) = delete;

 private:
  enum class Mode : std::uint8_t {
    kSlowdowns,    // Wall clocks step back, and an operator adopts them. Nothing but that may step log time.
    kLag,          // Wall clocks are wrong by constants, and log time lags them. An outage may add 1 s.
    kWrongClocks,  // Wall clocks step anywhere. An outage may add kMaxOutageStepNs.
  };

  void run_faults();
  void start_lag();
  void step_wall_clocks();
  void adopt_wall_clocks(bool is_cancellation);
  void miss_slowdown();
  void reboot_nodes(ReplicaId excluded_id);
  void sleep_up_to(Nanoseconds duration_ns);
  SimulatedNode& draw_node();

  SimulatedCluster& cluster_;
  Scheduler& scheduler_;
  Mode mode_;
  LogTimeBound* bound_ = nullptr;
  std::vector<SimulatedNode*> stopped_nodes_;
  Fiber fiber_{scheduler_, [this] { run_faults(); }};
};

}  // namespace flatlog
