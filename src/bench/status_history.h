#pragma once

#include <map>
#include <optional>
#include <vector>

#include "bench/events.h"
#include "protocol/admin_messages.h"
#include "protocol/status_details.h"

namespace flatlog::bench {

// Turns the statuses of the nodes into counters and events. Counters continue across process restarts.
class StatusHistory {
 public:
  explicit StatusHistory(EventLog& events) : events_(events) {}

  // The first status of a node only sets the baseline of its counters.
  void record_status(const ReplicaStatus& status, Nanoseconds time_ns, const StatusDetails& details = {});

  // Returns the latest status of each node that has answered since `time_ns`, by id.
  [[nodiscard]] std::vector<ReplicaStatus> get_statuses_since(Nanoseconds time_ns) const;
  [[nodiscard]] const CounterHistory& get_counter_history() const { return counter_history_; }

 private:
  struct TimedStatus {
    ReplicaStatus status;
    Nanoseconds time_ns = 0;
    StatusDetails details;
  };

  void record_events(const ReplicaStatus& status, const ReplicaStatus& previous, const Interval& interval);

  EventLog& events_;
  std::map<ReplicaId, TimedStatus> latest_;
  ClusterCounters totals_;
  CounterHistory counter_history_;
};

// Returns the serving leader with the highest term.
std::optional<ReplicaStatus> find_leader(const std::vector<ReplicaStatus>& statuses);

}  // namespace flatlog::bench
