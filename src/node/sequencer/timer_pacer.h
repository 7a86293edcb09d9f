#pragma once

#include <algorithm>
#include <cstddef>

#include "base/units.h"
#include "flatlog/types.h"

namespace flatlog {

// A state machine does bounded timer work per entry, so overdue work drains only as fast as entries are appended. This
// decides how many no-ops a leader adds, so that it appends one entry per kEntryIntervalNs at any load. They are evenly
// spaced, so a command waits for few of them. See journal/expiry-pacing.md.
class TimerPacer {
 public:
  static constexpr Nanoseconds kEntryIntervalNs = 2 * kMicrosecond;
  static constexpr Nanoseconds kMaxBurstNs = 256 * kEntryIntervalNs;  // For a thread that sleeps between cycles.
  // The leader learns that the work is done only when it applies an entry. Unapplied entries are therefore limited to
  // kMinWindowCount plus those applied since work became overdue, which at most doubles the entries that it takes.
  static constexpr Index kMinWindowCount = 8;
  static constexpr Index kMaxWindowCount = 8192;

  // Call in each cycle in which no work is overdue.
  void stop_pacing() { is_pacing_ = false; }

  // Call in each other cycle, and append the returned number of no-ops.
  std::size_t take_no_op_count(Nanoseconds now_ns, Index last_index, Index applied_index) {
    if (!is_pacing_) {
      is_pacing_ = true;
      first_applied_index_ = applied_index;
      paced_index_ = last_index;
      paced_time_ns_ = now_ns - (static_cast<Nanoseconds>(kMinWindowCount) * kEntryIntervalNs);
    }
    // Other entries use up time too.
    const auto other_count = static_cast<Nanoseconds>(last_index - std::min(last_index, paced_index_));
    paced_time_ns_ = std::min(std::max(paced_time_ns_, now_ns - kMaxBurstNs) + (other_count * kEntryIntervalNs),
                              now_ns + kMaxBurstNs);
    const auto credit_count = static_cast<Index>(std::max<Nanoseconds>(now_ns - paced_time_ns_, 0) / kEntryIntervalNs);
    const Index window_end_index =
        applied_index + std::min(kMinWindowCount + (applied_index - first_applied_index_), kMaxWindowCount);
    const Index no_op_count = std::min(credit_count, window_end_index - std::min(window_end_index, last_index));
    paced_time_ns_ += static_cast<Nanoseconds>(no_op_count) * kEntryIntervalNs;
    paced_index_ = last_index + no_op_count;
    return no_op_count;
  }

 private:
  bool is_pacing_ = false;
  Index first_applied_index_ = 0;
  Index paced_index_ = 0;  // The entries up to it have used the time up to paced_time_ns_.
  Nanoseconds paced_time_ns_ = 0;
};

}  // namespace flatlog
