#pragma once

#include <algorithm>
#include <array>

#include "base/units.h"

namespace flatlog {

// Spaces the batches on one network path by a small fraction of its round trip. A path that is long, or that queues, so
// gets fewer and larger packets. See journal/peer-batching.md and journal/separate-machines.md.
class BatchPacer {
 public:
  [[nodiscard]] Nanoseconds get_next_batch_ns() const { return next_batch_ns_; }
  void make_batch_due() { next_batch_ns_ = 0; }

  void record_batch(Nanoseconds now_ns, Nanoseconds min_interval_ns = 0) {
    const Nanoseconds delay_share_ns = std::min(get_min_round_trip_ns() / kRoundTripDivisor, kMaxUnloadedIntervalNs) +
                                       get_queue_delay_ns() / kQueueDelayDivisor;
    const Nanoseconds interval_ns = std::clamp(delay_share_ns, min_interval_ns, kMaxIntervalNs);
    // A full batch is sent although it is not due, and does not postpone the next one further.
    next_batch_ns_ = std::clamp(next_batch_ns_, now_ns - kBurstBatchCount * interval_ns, now_ns) + interval_ns;
  }

  // With `is_upper_bound`, `sample_ns` can only lower the estimate.
  void record_round_trip(Nanoseconds sample_ns, Nanoseconds now_ns, bool is_upper_bound = false) {
    if (period_end_ns_ == 0) min_round_trips_ns_[0] = round_trip_ns_ = sample_ns;
    if (now_ns >= period_end_ns_) {
      min_round_trips_ns_ = {sample_ns, min_round_trips_ns_[0]};
      period_end_ns_ = now_ns + kMinimumPeriodNs;
    }
    min_round_trips_ns_[0] = std::min(min_round_trips_ns_[0], sample_ns);
    if (sample_ns < round_trip_ns_) {
      round_trip_ns_ -= (round_trip_ns_ - sample_ns) / kFallDivisor;
    } else if (!is_upper_bound) {
      round_trip_ns_ += (sample_ns - round_trip_ns_) / kRiseDivisor;
    }
  }

  // Returns 0 before the first sample.
  [[nodiscard]] Nanoseconds get_min_round_trip_ns() const { return std::ranges::min(min_round_trips_ns_); }
  // Returns by how much the recent round trips exceed the minimum.
  [[nodiscard]] Nanoseconds get_queue_delay_ns() const {
    return std::max<Nanoseconds>(round_trip_ns_ - get_min_round_trip_ns(), 0);
  }

 private:
  // The interval is the sum of a fraction of the minimum round trip and a fraction of the queue delay.
  static constexpr int kRoundTripDivisor = 32;
  static constexpr Nanoseconds kMaxUnloadedIntervalNs = 250 * kMicrosecond;
  static constexpr int kQueueDelayDivisor = 8;
  static constexpr Nanoseconds kMaxIntervalNs = kMillisecond;
  // This many batches may follow each other at once, so that only a sustained load waits.
  static constexpr int kBurstBatchCount = 8;
  // The estimate rises slowly and falls quickly, so that a stall does not count as a queue.
  static constexpr int kRiseDivisor = 8;
  static constexpr int kFallDivisor = 2;
  static constexpr Nanoseconds kMinimumPeriodNs = 5 * kSecond;

  Nanoseconds next_batch_ns_ = 0;
  Nanoseconds round_trip_ns_ = 0;
  std::array<Nanoseconds, 2> min_round_trips_ns_{};  // Of the current and the previous period.
  Nanoseconds period_end_ns_ = 0;
};

}  // namespace flatlog
