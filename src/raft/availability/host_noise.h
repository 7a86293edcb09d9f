#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace flatlog {

// Tells whether a follower's own host often pauses it for longer than the handover timeout. It would then be no better
// a leader than one that is silent for that long, and a handover to it would only add a failover to the noise. Each
// pause adds to a debt that shrinks in real time, so more than one per 2 s, or three in a row, make the host noisy.
class HostNoise {
 public:
  // `elapsed_ns` is the time since the previous cycle. Returns true once for each lasting period of noise.
  bool record_cycle(Nanoseconds elapsed_ns, Nanoseconds handover_timeout_ns) {
    debt_ns_ = elapsed_ns > handover_timeout_ns ? std::min(debt_ns_ + kPauseCostNs, kMaxDebtNs)
                                                : std::max<Nanoseconds>(debt_ns_ - elapsed_ns, 0);
    is_noisy_ = debt_ns_ > (is_noisy_ ? kPauseCostNs : 2 * kPauseCostNs);
    is_reported_ &= is_noisy_;
    return debt_ns_ == kMaxDebtNs && !std::exchange(is_reported_, true);
  }
  [[nodiscard]] bool is_noisy() const { return is_noisy_; }

 private:
  static constexpr Nanoseconds kPauseCostNs = 2 * kSecond;
  static constexpr Nanoseconds kMaxDebtNs = 12 * kSecond;

  // The time before the first cycle counts as a pause, so a new process must first run this long without another.
  Nanoseconds debt_ns_ = 500 * kMillisecond;
  bool is_noisy_ = true;
  bool is_reported_ = false;
};

}  // namespace flatlog
