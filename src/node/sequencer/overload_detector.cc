#include "node/sequencer/overload_detector.h"

#include <algorithm>

namespace flatlog {
namespace {

// An overload starts when the delay has been this far above what is normal or explained, for the duration.
constexpr Nanoseconds kStartExcessNs = 4 * kMillisecond;
constexpr Nanoseconds kStartDurationNs = 2 * kMillisecond;
// A stall explains a multiple of its duration, because a request may meet several, and that allowance shrinks at half
// of the speed of time. So a leader at up to 85% of its capacity works off a stall without a refusal.
constexpr Nanoseconds kStallFactor = 4;
constexpr Nanoseconds kAllowanceDecayDivisor = 2;
// A saturated disk also works in long steps, so no stall explains more than this.
constexpr Nanoseconds kMaxAllowanceNs = 200 * kMillisecond;
// A slow disk's delay varies more, so this multiple of its typical delay is allowed at any load.
constexpr Nanoseconds kTypicalDelayFactor = 16;
// A disk or host also has dips: periods of low throughput without a stall. While the load is about what was recently
// served without a queue, a queue is taken for one, until it exceeds either limit.
constexpr double kMaxDipRateFactor = 1.25;
constexpr Nanoseconds kMaxDipDelayNs = 60 * kMillisecond;
constexpr Nanoseconds kMaxDipDurationNs = 200 * kMillisecond;
// Saturated workers limit the request rate that this thread sees, so a surge then shows only in the input delay.
constexpr Nanoseconds kMaxDipInputDelayNs = 8 * kMillisecond;
constexpr double kServedRateAveragingNs = 250 * kMillisecond;
constexpr double kDeficitDecayNs = 50 * kMillisecond;
// A time without requests may be a stall of the clients, whose burst follows. This covers one of 40 ms.
constexpr Nanoseconds kMaxIdleAllowanceNs = 60 * kMillisecond;
// The requests of a whole failover arrive at once.
constexpr Nanoseconds kFailoverAllowanceNs = 400 * kMillisecond;

}  // namespace

void OverloadDetector::restart() {
  *this = {};
  stall_allowance_ns_ = kFailoverAllowanceNs;
}

void OverloadDetector::resume(Nanoseconds unloaded_delay_ns) {
  const double served_rate = served_rate_;
  *this = {};
  served_rate_ = served_rate;
  unloaded_delay_ns_ = unloaded_delay_ns;
}

bool OverloadDetector::record_sample(const DelaySample& sample, double request_rate, Nanoseconds typical_delay_ns) {
  if (sample.commit_delay_ns) {
    // A step of the commit delay either leaves it normal, or causes a stall of at least half of its new value.
    const Nanoseconds limit_ns =
        std::min(kNormalDelayFactor * sample.longest_stall_ns, kMaxAllowanceNs / kNormalDelayFactor);
    unloaded_delay_ns_ = std::min(std::max(unloaded_delay_ns_, limit_ns), *sample.commit_delay_ns);
  }
  stall_allowance_ns_ = std::max(
      {stall_allowance_ns_ - sample.duration_ns / kAllowanceDecayDivisor,
       std::min(kStallFactor * sample.get_waited_stall_ns(), kMaxAllowanceNs),
       std::min(kStallFactor * std::max(sample.longest_stall_ns, update_deficit_ns(sample)), kMaxIdleAllowanceNs),
       kTypicalDelayFactor * typical_delay_ns});
  const Nanoseconds delay_ns =
      sample.input_delay_ns + std::max(sample.get_longest_commit_delay_ns(), predict_commit_delay_ns(sample));
  const bool has_queue = delay_ns > kNormalDelayFactor * unloaded_delay_ns_ + kStartExcessNs;
  queue_duration_ns_ = has_queue ? queue_duration_ns_ + sample.duration_ns : 0;
  max_allowance_ns_ = has_queue ? std::max(max_allowance_ns_, stall_allowance_ns_) : 0;
  if (!has_queue) {
    const auto duration_ns = static_cast<double>(sample.duration_ns);
    served_rate_ += (request_rate - served_rate_) * duration_ns / (kServedRateAveragingNs + duration_ns);
  }
  const bool is_dip = request_rate <= kMaxDipRateFactor * served_rate_ && queue_duration_ns_ <= kMaxDipDurationNs &&
                      sample.input_delay_ns <= kMaxDipInputDelayNs &&
                      sample.input_delay_ns + sample.get_longest_commit_delay_ns() <= kMaxDipDelayNs;
  // Full socket buffers limit the delay, and frequent stalls would then renew the allowance for ever.
  const bool is_excessive = has_queue && !is_dip &&
                            (delay_ns > stall_allowance_ns_ + kStartExcessNs ||
                             queue_duration_ns_ > kAllowanceDecayDivisor * (max_allowance_ns_ + kStartExcessNs));
  // A stall of this thread is one long sample.
  excess_duration_ns_ = is_excessive ? excess_duration_ns_ + std::min(sample.duration_ns, kStartDurationNs / 2) : 0;
  return excess_duration_ns_ >= kStartDurationNs;
}

// Workers or clients that lose some of their CPUs still make progress, but fewer requests arrive, and the rest follow
// in a burst. Saturated workers cause no deficit.
Nanoseconds OverloadDetector::update_deficit_ns(const DelaySample& sample) {
  if (served_rate_ == 0) return 0;
  const auto duration_ns = static_cast<double>(sample.duration_ns);
  const double missing_ns = duration_ns - static_cast<double>(sample.request_count) / served_rate_;
  deficit_ns_ = std::max(deficit_ns_ / (1 + duration_ns / kDeficitDecayNs) + missing_ns, 0.0);
  return static_cast<Nanoseconds>(deficit_ns_);
}

// The measured delay is that of the oldest entries. At ten times the capacity, the newest will wait ten times as long.
Nanoseconds OverloadDetector::predict_commit_delay_ns(const DelaySample& sample) {
  const bool is_saturated = sample.longest_stall_ns < kStartExcessNs &&
                            sample.oldest_entry_age_ns > kNormalDelayFactor * unloaded_delay_ns_ + kMillisecond;
  saturated_duration_ns_ = is_saturated ? saturated_duration_ns_ + sample.duration_ns : 0;
  saturated_count_ = is_saturated ? saturated_count_ + sample.applied_count : 0;
  if (saturated_duration_ns_ < kStartDurationNs || saturated_count_ == 0) return 0;
  // Half, because the rate of a few milliseconds is inexact.
  return saturated_duration_ns_ * static_cast<Nanoseconds>(sample.in_flight_count) /
         static_cast<Nanoseconds>(2 * saturated_count_);
}

}  // namespace flatlog
