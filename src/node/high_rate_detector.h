#pragma once

#include "base/units.h"
#include "flatlog/types.h"

namespace flatlog {

// Detects that entries arrive so fast that a follower's sequencer needs a whole thread, and a leader's needs the
// Executor. See journal/capacity.md.
class HighRateDetector {
 public:
  explicit HighRateDetector(std::uint64_t entries_per_s) : entries_per_s_(entries_per_s) {}

  // Call periodically. Returns whether the log grew by over entries_per_s in one of the last two intervals.
  bool record_progress(Nanoseconds now_ns, Index last_index) {
    const bool was_high = is_high_;
    const auto interval_us = static_cast<std::uint64_t>((now_ns - time_ns_) / kMicrosecond);
    is_high_ = time_ns_ != 0 && last_index > last_index_ + (interval_us * entries_per_s_ / (kSecond / kMicrosecond));
    time_ns_ = now_ns;
    last_index_ = last_index;
    return is_high_ || was_high;
  }

 private:
  std::uint64_t entries_per_s_;
  Nanoseconds time_ns_ = 0;  // 0 before the first call.
  Index last_index_ = 0;
  bool is_high_ = false;
};

}  // namespace flatlog
