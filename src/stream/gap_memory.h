#pragma once

#include <map>
#include <mutex>

#include "stream/outage.h"

namespace flatlog {

// The last not_retained answer that a stream has received.
struct GapAnswer {
  ReplicaId node_id = 0;  // 0 before the first one.
  Nanoseconds time_ns = 0;
  // Doubles at each restart, so that a node that always answers late cannot prevent the report of a gap.
  Nanoseconds min_interruption_ns = kSecond;
  bool has_node_failed = false;  // A later attempt got no answer from node_id.
};

// How long a stream had waited for its nodes when it reported a gap.
struct ReportedGap {
  struct Node {
    StreamSource source;
    bool is_former_member = false;
    std::optional<Nanoseconds> first_timeout_ns;  // If it was silent.
    Nanoseconds last_failure_time_ns = 0;
    std::optional<Nanoseconds> wait_start_time_ns;
  };

  Index missing_index = 0;
  Nanoseconds time_ns = 0;
  GapAnswer answer;
  std::vector<Node> nodes;
};

// The last gap of each cluster. An application may accept a gap by opening a new subscription, and the log could wrap
// again while that waits for the same nodes. Thread-safe. It never blocks, because a forked child may inherit a locked
// mutex, and a miss only costs a wait.
class GapMemory {
 public:
  void store_gap(ClusterId cluster_id, ReportedGap gap) {
    if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) gaps_[cluster_id] = std::move(gap);
  }

  // Returns the cluster's gap if it is below `first_index` and was reported from `min_time_ns` on.
  std::optional<ReportedGap> find_gap(ClusterId cluster_id, Index first_index, Nanoseconds min_time_ns) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock || !gaps_.contains(cluster_id)) return std::nullopt;
    const ReportedGap& gap = gaps_.at(cluster_id);
    return gap.missing_index < first_index && gap.time_ns >= min_time_ns ? std::optional(gap) : std::nullopt;
  }

 private:
  std::mutex mutex_;
  std::map<ClusterId, ReportedGap> gaps_;
};

}  // namespace flatlog
