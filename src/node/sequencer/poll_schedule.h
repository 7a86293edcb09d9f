#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <utility>

#include "base/units.h"
#include "io/clock.h"

namespace flatlog {

// The earliest and the latest time of the sequencer's next poll. Any thread may read them.
class PollSchedule {
 public:
  // An idle leader is polled this often, for its timers and for everything that has_work does not check.
  static constexpr Nanoseconds kIdleIntervalNs = 100 * kMicrosecond;

  explicit PollSchedule(Nanoseconds max_pause_ns) : max_pause_ns_(max_pause_ns) {}

  // Call about once per heartbeat interval, with the total of the process. Simultaneous stalls count as one, because
  // no pause hides them.
  void record_stall_count(Nanoseconds now_ns, std::uint64_t stall_count) {
    if (std::exchange(stall_count_, stall_count) == stall_count) return;
    debt_end_ns_ = std::min(std::max(debt_end_ns_, now_ns) + kDebtPerStallNs, now_ns + kMaxDebtNs);
  }

  // Call at the end of a poll. `is_idle`: only new input or a timer can give the next poll work.
  // A stall inside a poll stops the leader, and half of a short poll is a fixed cost. So while stalls are frequent, an
  // idle leader pauses for 2.5 times the poll's duration, and at most max_pause_ns. See journal/stall-exposure.md.
  void record_poll(Nanoseconds start_ns, bool is_idle, const Clock& clock) {
    latest_ns_.store(is_idle ? start_ns + kIdleIntervalNs : 0, std::memory_order_relaxed);
    if (debt_end_ns_ - start_ns <= kToleratedDebtNs) return;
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
  // Each stall adds to a debt that shrinks in real time. Three in a row, or three per second, cause no pause.
  static constexpr Nanoseconds kToleratedDebtNs = kSecond;
  static constexpr Nanoseconds kDebtPerStallNs = kToleratedDebtNs / 3;
  static constexpr Nanoseconds kMaxDebtNs = 2 * kToleratedDebtNs;

  const Nanoseconds max_pause_ns_;
  std::uint64_t stall_count_ = 0;
  Nanoseconds debt_end_ns_ = 0;
  std::atomic<Nanoseconds> earliest_ns_ = 0;
  std::atomic<Nanoseconds> latest_ns_ = 0;
};

}  // namespace flatlog
