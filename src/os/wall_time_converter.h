#pragma once

#include <algorithm>
#include <atomic>

#include "flatlog/types.h"

namespace flatlog {

// Converts past times of the wall clock to the monotonic clock. Their offset changes only when the wall clock jumps.
// Thread-safe.
class WallTimeConverter {
 public:
  // `offset_ns` is the current wall time minus `now_ns`. If the wall clock has jumped since `wall_time_ns`, the result
  // is between the true time and `now_ns`.
  Nanoseconds convert_to_monotonic(Nanoseconds wall_time_ns, Nanoseconds offset_ns, Nanoseconds now_ns) {
    if (offset_ns != offset_ns_.load()) {
      jump_time_ns_.store(now_ns);
      offset_ns_.store(offset_ns);
    }
    const Nanoseconds time_ns = wall_time_ns - offset_ns;
    // An earlier time is from another offset, and says nothing about the age. The jump may be long ago.
    return time_ns < jump_time_ns_.load() ? now_ns : std::min(time_ns, now_ns);
  }

 private:
  std::atomic<Nanoseconds> offset_ns_ = 0;
  std::atomic<Nanoseconds> jump_time_ns_ = 0;  // When offset_ns_ was first seen.
};

}  // namespace flatlog
