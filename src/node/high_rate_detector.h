#pragma once

#include "base/units.h"
#include "flatlog/types.h"

namespace flatlog {

// Detects that entries arrive so fast that a follower's sequencer needs a whole thread. See journal/capacity.md.
class HighRateDetector {
 public:
  // Call periodically. Returns whether the log grew by over 1,000,000 entries/s in one of the last two intervals.
  bool record_progress(Nanoseconds now_ns, Index last_index) {
    const bool was_high = is_high_;
    is_high_ = time_ns_ != 0 && last_index > last_index_ + static_cast<Index>((now_ns - time_ns_) / kMicrosecond);
    time_ns_ = now_ns;
    last_index_ = last_index;
    return is_high_ || was_high;
  }

 private:
  Nanoseconds time_ns_ = 0;  // 0 before the first call.
  Index last_index_ = 0;
  bool is_high_ = false;
};

}  // namespace flatlog
