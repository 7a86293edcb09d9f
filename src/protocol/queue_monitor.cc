#include "protocol/queue_monitor.h"

#include <cstdlib>
#include <utility>

namespace flatlog {
namespace {

constexpr Nanoseconds kMinPeriodNs = 64 * kMillisecond;
// The usual rate is an estimate, so a deficit explains a multiple of itself.
constexpr Nanoseconds kDeficitFactor = 2;
// Random arrivals can hide a deficit of this many requests.
constexpr Nanoseconds kRateNoiseCount = 64;
constexpr Nanoseconds kMinSurgeDurationNs = 2 * kMillisecond;
// A delay grows if it rises by more than this fraction of the elapsed time.
constexpr Nanoseconds kGrowthDivisor = 12;
constexpr Nanoseconds kMinCappedQueueNs = 40 * kMillisecond;  // A stall may leave a shorter one.
constexpr double kRateDecayWeight = 0.25;
// A loss of capacity can pass for a slower path, so the target returns by this fraction per period.
constexpr Nanoseconds kAcceptedDecayDivisor = 128;
// The delay of a disk or network varies, and rises with the load long before its capacity. Beyond a threshold that is
// a larger multiple of the shortest delay, because a slow network's capacity comes from requests that wait to share a
// packet.
constexpr Nanoseconds kJitterFactor = 4;
constexpr Nanoseconds kMinSlowDelayNs = kMillisecond;
constexpr Nanoseconds kSlowJitterFactor = 16;
constexpr Nanoseconds kMaxJitterNs = 64 * kMillisecond;

}  // namespace

Nanoseconds QueueMonitor::compute_target_delay_ns(Nanoseconds min_queue_target_ns) const {
  const Nanoseconds jitter_ns =
      std::max(kJitterFactor * min_delay_ns_, kSlowJitterFactor * (min_delay_ns_ - kMinSlowDelayNs));
  const Nanoseconds queue_ns = std::max(std::min(jitter_ns, kMaxJitterNs), min_queue_target_ns);
  return std::max(get_unloaded_delay_ns() + queue_ns, accepted_delay_ns_);
}

void QueueMonitor::record_completions(Nanoseconds now_ns, Nanoseconds delay_ns, std::uint64_t count) {
  if (period_start_ns_ == 0) period_start_ns_ = completion_time_ns_ = now_ns;
  record_path_delay(delay_ns);
  period_min_delay_ns_ = std::min(period_min_delay_ns_, delay_ns);
  period_count_ += count;
  period_total_delay_ns_ += delay_ns * static_cast<Nanoseconds>(count);
  if (4 * delay_ns > 3 * get_target_delay_ns()) period_late_count_ += count;
  if (detect_surge(now_ns, delay_ns, count) && !is_standing_) {
    is_standing_ = true;
    period_late_count_ = period_count_;
  }
  if (now_ns - period_start_ns_ >= kMinPeriodNs + min_delay_ns_) finish_period(now_ns);
}

// At an unchanged load, a request's delay is at most the deficit, whether the leader, a disk, the network or the
// clients have stopped or slowed down.
bool QueueMonitor::detect_surge(Nanoseconds now_ns, Nanoseconds delay_ns, std::uint64_t count) {
  const Nanoseconds elapsed_ns = now_ns - std::exchange(completion_time_ns_, now_ns);
  const Nanoseconds excess_ns = delay_ns - get_target_delay_ns();
  // Without a queue, a deficit may be a fall of the load, so it is forgotten within a few periods.
  if (excess_ns <= 0) max_deficit_ns_ = deficit_ns_ -= deficit_ns_ * std::min(elapsed_ns, kMillisecond) / kMinPeriodNs;
  deficit_ns_ = std::min(deficit_ns_ + elapsed_ns, kMaxQueueNs);
  max_deficit_ns_ = std::max(max_deficit_ns_, deficit_ns_);
  deficit_ns_ = std::max<Nanoseconds>(deficit_ns_ - static_cast<Nanoseconds>(count) * usual_gap_ns_, 0);
  const bool is_explained = excess_ns <= kDeficitFactor * (max_deficit_ns_ + kRateNoiseCount * usual_gap_ns_);
  surge_start_ns_ = is_explained ? kNoDeadline : std::min(surge_start_ns_, now_ns);
  return !is_explained && now_ns - surge_start_ns_ >= kMinSurgeDurationNs;
}

// The shortest delay of a period is that of the queue which stood throughout.
void QueueMonitor::finish_period(Nanoseconds now_ns) {
  const Nanoseconds duration_ns = now_ns - std::exchange(period_start_ns_, now_ns);
  const Nanoseconds delay_ns = std::exchange(period_min_delay_ns_, kNoDeadline);
  const Nanoseconds growth_ns = delay_ns - std::exchange(previous_min_delay_ns_, delay_ns);
  const std::uint64_t count = std::exchange(period_count_, 0);
  const bool is_mostly_late = 2 * std::exchange(period_late_count_, 0) >= count;

  const double rate = static_cast<double>(count) / static_cast<double>(duration_ns);
  usual_rate_ = std::max(rate, usual_rate_ + (rate - usual_rate_) * kRateDecayWeight);
  usual_gap_ns_ = static_cast<Nanoseconds>(1 / usual_rate_);
  previous_mean_delay_ns_ = std::exchange(period_total_delay_ns_, 0) / static_cast<Nanoseconds>(count);
  accepted_delay_ns_ = std::min(accepted_delay_ns_, 2 * previous_mean_delay_ns_);
  if (is_standing_) accepted_delay_ns_ -= accepted_delay_ns_ / kAcceptedDecayDivisor;
  steady_duration_ns_ += duration_ns;
  if (std::abs(delay_ns - steady_delay_ns_) > steady_delay_ns_ / 4) {
    steady_delay_ns_ = delay_ns;
    steady_duration_ns_ = 0;
  }

  // The growth of the first period does not count, because it may be a step.
  const bool is_long = delay_ns > get_target_delay_ns() + kMaxQueueNs;
  const bool is_growing = is_long || growth_ns > duration_ns / kGrowthDivisor;
  growth_start_delay_ns_ = is_growing ? std::min(growth_start_delay_ns_, delay_ns) : kNoDeadline;
  // A gap between two completions has prolonged the period, and explains a growth of its own.
  const Nanoseconds gap_ns = duration_ns - kMinPeriodNs - min_delay_ns_;
  const bool has_grown = delay_ns - growth_start_delay_ns_ > kLongQueueNs + kDeficitFactor * gap_ns;
  const bool is_capped = std::exchange(has_period_overflow_, false) && steady_duration_ns_ > delay_ns &&
                         delay_ns > std::max(get_unloaded_delay_ns() + kMinCappedQueueNs, accepted_delay_ns_);
  is_standing_ = is_standing_ ? is_mostly_late : is_capped || (has_grown && delay_ns > get_target_delay_ns());
}

}  // namespace flatlog
