#pragma once

#include <algorithm>

#include "flatlog/types.h"

namespace flatlog {

// A leader's source of entry timestamps. It runs on the monotonic clock, so a jump of the wall clock
// changes only its speed, by at most 10%.
class LogClock {
 public:
  void start_at(Nanoseconds log_time_ns, Nanoseconds monotonic_ns) {
    offset_ns_ = log_time_ns - monotonic_ns;
    last_slew_ns_ = monotonic_ns;
  }

  void slew_toward(Nanoseconds wall_ns, Nanoseconds monotonic_ns) {
    const Nanoseconds limit_ns = (monotonic_ns - last_slew_ns_) / 10;
    offset_ns_ += std::clamp(wall_ns - get_log_time_ns(monotonic_ns), -limit_ns, limit_ns);
    last_slew_ns_ = monotonic_ns;
  }

  [[nodiscard]] Nanoseconds get_log_time_ns(Nanoseconds monotonic_ns) const { return monotonic_ns + offset_ns_; }

 private:
  Nanoseconds offset_ns_ = 0;
  Nanoseconds last_slew_ns_ = 0;
};

}  // namespace flatlog
