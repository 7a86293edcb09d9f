// What happened in the cluster during a run. All times are on the monotonic clock.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <mutex>
#include <vector>

#include "bench/workload.h"
#include "flatlog/types.h"

namespace flatlog::bench {

inline constexpr Nanoseconds kEndOfTime = std::numeric_limits<Nanoseconds>::max();

struct Interval {
  Nanoseconds start_ns = 0;
  Nanoseconds end_ns = kEndOfTime;  // Exclusive; kEndOfTime while the interval is open.

  [[nodiscard]] bool contains_time(Nanoseconds time_ns) const { return start_ns <= time_ns && time_ns < end_ns; }
};

struct FaultRecord {
  Fault fault;
  ReplicaId replica_id = 0;
  Interval interval;             // From the injection until the target has caught up.
  Nanoseconds heal_time_ns = 0;  // Of the resume, restart or heal.
  bool has_recovered = false;
  Nanoseconds session_open_duration_ns = 0;  // Of a session_storm.
};

struct ClusterEvents {
  std::vector<Nanoseconds> rollover_times_ns;  // Of any replica; sorted.
  std::vector<Interval> snapshots;             // While any replica saves one; sorted and disjoint.
  std::vector<FaultRecord> faults;             // In the order of injection.
};

// ClusterEvents that several threads update and read.
class EventLog {
 public:
  template <typename Function>
  auto update_events(const Function& function) {
    const std::scoped_lock lock(mutex_);
    return function(events_);
  }

  [[nodiscard]] ClusterEvents copy_events() const {
    const std::scoped_lock lock(mutex_);
    return events_;
  }

 private:
  mutable std::mutex mutex_;
  ClusterEvents events_;
};

// Sums over all replicas and all of their processes.
struct ClusterCounters {
  std::uint64_t election_count = 0;
  std::uint64_t rollover_count = 0;
  std::uint64_t snapshot_count = 0;
  std::uint64_t log_written_bytes = 0;
  std::uint64_t snapshot_written_bytes = 0;
  std::uint64_t hot_path_allocations = 0;
  std::uint64_t hot_path_page_faults = 0;
  std::uint64_t hot_path_blocking_switches = 0;

  bool operator==(const ClusterCounters&) const = default;
};

// The counters at each time at which they changed.
using CounterHistory = std::map<Nanoseconds, ClusterCounters>;

}  // namespace flatlog::bench
