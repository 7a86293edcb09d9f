#pragma once

#include <algorithm>

#include "base/units.h"
#include "flatlog/types.h"

namespace flatlog {

// Detects that a thread cannot keep up with its sockets. No queue of the replica fills in such an overload.
class SocketBacklog {
 public:
  // Call after each poll of the sockets. `has_backlog` is whether input was left waiting.
  void record_poll(Nanoseconds now_ns, bool has_backlog) {
    if (has_backlog) {
      duration_ns_ += std::min(now_ns - poll_time_ns_, kMaxPollIntervalNs);
    } else {
      duration_ns_ = 0;
      start_time_ns_ = now_ns;
    }
    poll_time_ns_ = now_ns;
    if (duration_ns_ >= (now_ns < recurrence_end_ns_ ? kRecurrenceDurationNs : kMinDurationNs)) {
      recurrence_end_ns_ = now_ns + kRecurrenceIntervalNs;
    }
  }

  [[nodiscard]] bool is_overloaded() const {
    return duration_ns_ >= kRecurrenceDurationNs && poll_time_ns_ < recurrence_end_ns_;
  }
  [[nodiscard]] Nanoseconds get_start_time() const { return start_time_ns_; }

 private:
  // A thread at 70% of its capacity works off a pause of 40 ms in this time. The pause itself hardly counts.
  static constexpr Nanoseconds kMinDurationNs = 100 * kMillisecond;
  static constexpr Nanoseconds kMaxPollIntervalNs = 5 * kMillisecond;
  // Clients back off after a refusal and then return, so for a while a shorter backlog counts as the same overload.
  static constexpr Nanoseconds kRecurrenceDurationNs = 10 * kMillisecond;
  static constexpr Nanoseconds kRecurrenceIntervalNs = kSecond;

  Nanoseconds poll_time_ns_ = 0;
  Nanoseconds start_time_ns_ = 0;
  Nanoseconds duration_ns_ = 0;
  Nanoseconds recurrence_end_ns_ = 0;
};

}  // namespace flatlog
