#pragma once

#include <mutex>
#include <vector>

#include "base/units.h"
#include "bench/status_history.h"
#include "bench/thread_group.h"
#include "config/config.h"
#include "io/network.h"

namespace flatlog::bench {

// Polls the status of every configured node and member on a thread of its own. It keeps its connections open, because a
// connection per request would load the hot threads that are being measured. Thread-safe.
class StatusMonitor {
 public:
  static constexpr Nanoseconds kPollIntervalNs = 20 * kMillisecond;

  // All arguments outlive the monitor.
  StatusMonitor(const Config& config, Network& network, EventLog& events);

  [[nodiscard]] std::vector<ReplicaStatus> get_statuses_since(Nanoseconds time_ns) const;
  // Of the nodes that answered in the last second.
  [[nodiscard]] std::vector<ReplicaStatus> get_recent_statuses() const;
  [[nodiscard]] CounterHistory get_counter_history() const;

 private:
  void poll_nodes(const Config& config, Network& network, const std::stop_token& stop);

  mutable std::mutex mutex_;
  StatusHistory history_;
  ThreadGroup thread_;
};

// Returns whether the node may vote, and has applied `index` without needing to fetch.
bool is_caught_up(const ReplicaStatus& status, const ReplicaStatus& leader, Index index);

}  // namespace flatlog::bench
