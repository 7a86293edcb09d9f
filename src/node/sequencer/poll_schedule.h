#pragma once

#include <algorithm>
#include <atomic>

#include "base/units.h"
#include "io/clock.h"

namespace flatlog {

// The earliest and the latest time of the sequencer's next poll. Any thread may read them.
class PollSchedule {
 public:
  // An idle leader is polled this often, for its timers and for everything that has_work does not check.
  static constexpr Nanoseconds kIdleIntervalNs = 100 * kMicrosecond;

  explicit PollSchedule(Nanoseconds max_pause_ns) : max_pause_ns_(max_pause_ns) {}

  // Call at the end of a poll. `is_idle`: only new input or a timer can give the next poll work.
  // A stall inside a poll stops the leader, and half of a short poll is a fixed cost. So an idle leader may pause for
  // 2.5 times the poll's duration, and at most max_pause_ns.
  void record_poll(Nanoseconds start_ns, bool is_idle, const Clock& clock) {
    latest_ns_.store(is_idle ? start_ns + kIdleIntervalNs : 0, std::memory_order_relaxed);
    if (max_pause_ns_ == 0) return;
    const Nanoseconds end_ns = clock.get_monotonic_ns();
    earliest_ns_.store(is_idle ? end_ns + std::min((end_ns - start_ns) * 5 / 2, max_pause_ns_) : 0,
                       std::memory_order_relaxed);
  }

  [[nodiscard]] bool is_paused(Nanoseconds now_ns) const {
    return now_ns < earliest_ns_.load(std::memory_order_relaxed);
  }
  // Returns whether a poll is due even without input.
  [[nodiscard]] bool is_due(Nanoseconds now_ns) const { return now_ns >= latest_ns_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool has_remaining_work() const { return is_due(0); }

 private:
  const Nanoseconds max_pause_ns_;
  std::atomic<Nanoseconds> earliest_ns_ = 0;
  std::atomic<Nanoseconds> latest_ns_ = 0;
};

}  // namespace flatlog
