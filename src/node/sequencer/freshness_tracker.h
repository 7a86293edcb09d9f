#pragma once

#include <algorithm>

#include "flatlog/types.h"

namespace flatlog {

// Finds the last time at which a node's log had what its leader or source had committed.
class FreshnessTracker {
 public:
  // `announced_index` was the other node's commit index at `announced_time_ns`. Returns that time for the latest
  // announcement that `commit_index` is known to have reached, or 0.
  Nanoseconds update_time_ns(Index announced_index, Nanoseconds announced_time_ns, Index commit_index) {
    if (commit_index >= announced_index) time_ns_ = std::max(time_ns_, announced_time_ns);
    // Under load the log may never reach the latest announcement, so an earlier one is kept as the target.
    if (commit_index >= target_index_) {
      time_ns_ = std::max(time_ns_, target_time_ns_);
      target_index_ = announced_index;
      target_time_ns_ = announced_time_ns;
    }
    return time_ns_;
  }

 private:
  Nanoseconds time_ns_ = 0;
  Index target_index_ = 0;
  Nanoseconds target_time_ns_ = 0;
};

}  // namespace flatlog
