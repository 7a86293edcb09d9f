// Shared by the overload control of the leader and of the client library.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace flatlog {

// Tells callers that submit regardless of the replies from callers that replace each finished request: only the backlog
// of the former keeps reaching new maxima. The latter have chosen their own wait.
class BacklogGrowth {
 public:
  // Returns in how many separate milliseconds the backlog has reached a new maximum, or 0 if `count` is none.
  int record_backlog(std::uint64_t count, Nanoseconds now_ns) {
    if (count <= max_count_) return 0;
    max_count_ = count;
    return record_rise(now_ns);
  }

  // Call instead if a fixed limit prevents a new maximum.
  int record_rise(Nanoseconds now_ns) {
    if (now_ns >= next_rise_ns_) {
      next_rise_ns_ = now_ns + kMillisecond;
      ++rise_count_;
    }
    return rise_count_;
  }

  // Call after a stall, which explains the rises so far.
  void clear_rises() { rise_count_ = 0; }

 private:
  std::uint64_t max_count_ = 0;
  Nanoseconds next_rise_ns_ = 0;
  int rise_count_ = 0;
};

}  // namespace flatlog
