#pragma once

#include "support/simulated_network.h"

namespace flatlog {

// Until its destruction, changes at random times how datagrams are lost, repeated, delayed, queued and blocked. It
// leaves the connections alone, and overlaps with the faults of a FaultInjector.
class DatagramFaultInjector {
 public:
  explicit DatagramFaultInjector(SimulatedNetwork& network);
  ~DatagramFaultInjector();
  DatagramFaultInjector(const DatagramFaultInjector&) = delete;
  DatagramFaultInjector& operator=(const DatagramFaultInjector&) = delete;

 private:
  void change_faults();
  void clear_faults();

  SimulatedNetwork& network_;
  Scheduler& scheduler_;
  const NetworkConditions base_conditions_;
  Timer timer_;
};

}  // namespace flatlog
