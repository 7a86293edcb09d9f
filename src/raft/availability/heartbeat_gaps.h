#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace flatlog {

// The longest recent interval between two requests of one leader. It covers the pauses of both hosts and the jitter
// of the network between them.
class HeartbeatGaps {
 public:
  static constexpr Nanoseconds kMinObservationNs = kSecond;
  static constexpr Nanoseconds kWindowNs = 30 * kSecond;  // A gap is remembered for one to two windows.

  void record_gap(Nanoseconds gap_ns) {
    longest_gap_ns_ = std::max(longest_gap_ns_, gap_ns);
    recent_gap_ns_ = std::max(recent_gap_ns_ - gap_ns / 8, gap_ns);
    observation_ns_ += gap_ns;
    if (observation_ns_ < window_end_ns_) return;
    window_end_ns_ = observation_ns_ + kWindowNs;
    previous_longest_gap_ns_ = std::exchange(longest_gap_ns_, 0);
  }

  [[nodiscard]] bool has_enough_samples() const { return observation_ns_ >= kMinObservationNs; }
  [[nodiscard]] Nanoseconds get_longest_gap_ns() const { return std::max(longest_gap_ns_, previous_longest_gap_ns_); }
  // A gap counts less by an eighth of the time since.
  [[nodiscard]] Nanoseconds get_recent_gap_ns() const { return recent_gap_ns_; }

 private:
  Nanoseconds observation_ns_ = 0;  // The sum of all gaps.
  Nanoseconds window_end_ns_ = kWindowNs;
  Nanoseconds recent_gap_ns_ = 0;
  Nanoseconds longest_gap_ns_ = 0;
  Nanoseconds previous_longest_gap_ns_ = 0;
};

}  // namespace flatlog
