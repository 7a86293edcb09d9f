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
  static constexpr Nanoseconds kTargetExcessNs = kMillisecond;

  // Rates are per nanosecond.
  struct Load {
    Nanoseconds duration_ns = 0;  // Since the previous load.
    Nanoseconds input_excess_ns = 0;
    Nanoseconds commit_excess_ns = 0;
    Nanoseconds stall_ns = 0;  // The longest time for which requests waited without progress, above the unloaded delay.
    Nanoseconds unloaded_delay_ns = 0;
    double request_rate = 0;
    double admission_rate = 0;
    // Of the requests: refused although they kept to the interval; from connections that the interval limits.
    double refused_fraction = 0;
    double limited_fraction = 0;
    std::size_t active_count = 0;
  };

  explicit RequestIntervalController(double initial_interval_ns) : steady_interval_ns_(initial_interval_ns) {}

  // Returns the new interval, or 0 if the overload has ended.
  Nanoseconds update_interval(const Load& load);

 private:
  // Returns the minimum excess of the last one or two lags.
  Nanoseconds update_standing_excess(Nanoseconds excess_ns, double lag_count);

  double steady_interval_ns_;           // The integral term.
  double saturated_rate_ = 0;           // Of the admissions, while there was a queue.
  double limited_fraction_ = 1;         // A moving average.
  Nanoseconds stall_allowance_ns_ = 0;  // The excess that recent stalls explain.
  Nanoseconds spare_duration_ns_ = 0;   // For which there has been no queue.
  double window_lag_count_ = 0;
  Nanoseconds min_excess_ns_ = INT64_MAX;
  Nanoseconds previous_min_excess_ns_ = INT64_MAX;
};

}  // namespace flatlog
