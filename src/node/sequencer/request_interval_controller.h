#pragma once

#include <algorithm>

#include "protocol/request_interval.h"

namespace flatlog {

// Finds the request interval at which the connections together keep an overloaded leader's queue short. It is a
// proportional-integral controller. A client follows a new interval only after its next reply, so the gains are
// relative to that lag. journal/overload.md has the measurements behind them.
class RequestIntervalController {
 public:
  // The delay above the normal one at which the interval is steady.
  static constexpr Nanoseconds kTargetExcessNs = 750 * kMicrosecond;

  // Rates are per nanosecond.
  struct Load {
    Nanoseconds duration_ns = 0;  // Since the previous load.
    Nanoseconds excess_ns = 0;
    Nanoseconds stall_ns = 0;  // The longest time for which requests waited without progress, above the unloaded delay.
    Nanoseconds unloaded_delay_ns = 0;
    double request_rate = 0;
    double admission_rate = 0;
    double refused_fraction = 0;  // Of the requests: commands that were refused although they kept to the interval.
    std::size_t active_count = 0;
  };

  explicit RequestIntervalController(double initial_interval_ns) : steady_interval_ns_(initial_interval_ns) {}

  // Returns the new interval, or 0 if the overload has ended.
  Nanoseconds update_interval(const Load& load);

 private:
  double steady_interval_ns_;           // The integral term.
  double saturated_rate_ = 0;           // Of the admissions, while there was a queue.
  Nanoseconds stall_allowance_ns_ = 0;  // The excess that recent stalls explain.
  Nanoseconds spare_duration_ns_ = 0;   // For which there has been no queue.
};

}  // namespace flatlog
