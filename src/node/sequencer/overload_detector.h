#pragma once

#include "node/sequencer/delay_meter.h"

namespace flatlog {

// Tells an overload from a stall. Both cause a queue, but a stall first causes a time without progress, which explains
// a delay of its own order. In an overload the delay rises although there is progress.
class OverloadDetector {
 public:
  // With group commit, an entry waits for the write before its own. So a multiple of the unloaded delay is normal.
  static constexpr Nanoseconds kNormalDelayFactor = 2;

  // Call when a leader starts to serve.
  void restart();
  // Call when an overload ends, with what was measured during it.
  void resume(Nanoseconds unloaded_delay_ns);
  // Returns whether an overload has started. `request_rate` is that of the last milliseconds, per nanosecond, and
  // `typical_delay_ns` the median commit delay of the last seconds.
  bool record_sample(const DelaySample& sample, double request_rate, Nanoseconds typical_delay_ns);

  // Returns an upper estimate of the commit delay without load.
  [[nodiscard]] Nanoseconds get_unloaded_delay_ns() const { return unloaded_delay_ns_; }

 private:
  // Returns how far the recent requests are behind served_rate_, as a time.
  Nanoseconds update_deficit_ns(const DelaySample& sample);
  // Returns how long the entries in flight will at least take, or 0 unless the commit rate is the capacity.
  Nanoseconds predict_commit_delay_ns(const DelaySample& sample);

  Nanoseconds unloaded_delay_ns_ = 0;
  Nanoseconds stall_allowance_ns_ = 0;  // The delay that recent stalls explain.
  double served_rate_ = 0;              // A moving average of the request rate while there was no queue.
  double deficit_ns_ = 0;
  // Since the delay was last normal.
  Nanoseconds queue_duration_ns_ = 0;
  Nanoseconds max_allowance_ns_ = 0;
  Nanoseconds excess_duration_ns_ = 0;  // For which the delay has been above the allowance too.
  // Since entries have been applied without a stall and with a queue.
  Nanoseconds saturated_duration_ns_ = 0;
  std::uint64_t saturated_count_ = 0;
};

}  // namespace flatlog
