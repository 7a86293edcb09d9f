#pragma once

#include <cstddef>

#include "base/units.h"
#include "protocol/client_messages.h"

namespace flatlog {

constexpr bool is_overload_refusal(Status status, Reason reason) {
  return status == Status::kBusy && (reason == Reason::kQueueFull || reason == Reason::kRingFull);
}

// Limits a session's unfinished requests to what an overloaded leader last accepted, so that the library refuses the
// excess without a round trip. See journal/overload.md.
class OverloadLimit {
 public:
  // The limit ends this long after the leader's last refusal, or when the session has no unfinished request.
  static constexpr Nanoseconds kDurationNs = 500 * kMillisecond;

  [[nodiscard]] bool is_active(Nanoseconds now_ns) const { return now_ns < end_time_ns_; }
  [[nodiscard]] bool is_reached() const { return unfinished_count_ >= max_unfinished_count_; }

  void add_request() { ++unfinished_count_; }

  // `status` and `reason` are the request's outcome.
  void finish_request(Status status, Reason reason, Nanoseconds now_ns) {
    if (--unfinished_count_ == 0) {
      end_time_ns_ = 0;
    } else if (is_overload_refusal(status, reason)) {
      max_unfinished_count_ = unfinished_count_;
      end_time_ns_ = now_ns + kDurationNs;
    }
  }

 private:
  std::size_t unfinished_count_ = 0;
  std::size_t max_unfinished_count_ = 0;
  Nanoseconds end_time_ns_ = 0;
};

}  // namespace flatlog
