#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "bench/bench_cluster.h"
#include "bench/events.h"
#include "bench/status_monitor.h"
#include "bench/thread_group.h"
#include "flatlog/client.h"
#include "os/linux_clock.h"

namespace flatlog::bench {

// All referenced objects outlive the FaultRunner.
struct FaultEnvironment {
  const Config& config;
  BenchCluster& cluster;
  const StatusMonitor& monitor;
  EventLog& events;
  Network& network;  // With the client role.
  Network& admin_network;
  Client& client;
};

// Injects each fault on a thread of its own, heals it, waits for its target to catch up, and records the times.
class FaultRunner {
 public:
  // `start_ns` is the end of warmup. A fault that outlasts the workload is healed when the workload ends.
  FaultRunner(const FaultEnvironment& environment, const Workload& workload, Nanoseconds start_ns);

  void throw_if_failed() const { threads_.throw_if_failed(); }
  [[nodiscard]] bool is_finished() const { return threads_.is_finished(); }

 private:
  void run_fault(const Fault& fault, Nanoseconds start_ns, const std::stop_token& stop);
  std::vector<std::size_t> begin_fault(const Fault& fault);
  [[nodiscard]] std::vector<ReplicaId> select_targets(const Fault& fault, const ClusterEvents& events,
                                                      ReplicaId leader_id) const;
  [[nodiscard]] std::optional<ReplicaId> select_target(const Fault& fault, const ClusterEvents& events,
                                                       ReplicaId leader_id) const;
  void inject_fault(const Fault& fault, ReplicaId id, const std::function<bool()>& is_over);
  void stall_threads(const Fault& fault, ReplicaId id, const std::function<bool()>& is_over);
  void heal_fault(const Fault& fault, ReplicaId id);
  [[nodiscard]] std::vector<Fault> get_unhealed_faults(ReplicaId id) const;
  void send_fault_settings(ReplicaId id);
  void transfer_leadership(ReplicaId id);
  bool wait_for_recovery(ReplicaId id, const std::stop_token& stop) const;

  FaultEnvironment environment_;
  std::uint64_t seed_;
  Nanoseconds end_ns_;
  LinuxClock clock_;
  std::map<ReplicaId, std::mutex> settings_mutexes_;  // Orders each node's kSetFaults requests.
  ThreadGroup threads_;
};

}  // namespace flatlog::bench
