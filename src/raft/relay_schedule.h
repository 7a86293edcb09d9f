#pragma once

#include <cstddef>

#include "base/units.h"
#include "flatlog/types.h"

namespace flatlog {

// Decides for how long followers relay after the leader's link was saturated. Only direct replication shows whether the
// link is still too slow, and each trial builds a queue if it is. See journal/relayed-replication.md.
class RelaySchedule {
 public:
  struct Sample {
    Nanoseconds time_ns = 0;
    bool is_link_saturated = false;
    std::size_t appended_bytes = 0;  // Since the previous sample.
    Nanoseconds round_trip_ns = 0;   // Of the most distant follower, without a queue.
  };

  void record_sample(const Sample& sample);

  [[nodiscard]] bool is_relaying() const { return is_relaying_; }
  [[nodiscard]] Nanoseconds get_duration_ns() const { return duration_ns_; }

 private:
  // Returns whether a window has just ended in which the log grew at under half of its highest rate with relays.
  bool detect_lower_load(const Sample& sample);

  bool is_relaying_ = false;
  Nanoseconds duration_ns_ = 0;
  Nanoseconds end_ns_ = 0;
  Nanoseconds window_start_ns_ = 0;
  std::size_t window_bytes_ = 0;
  double max_bytes_per_ns_ = 0;
};

}  // namespace flatlog
