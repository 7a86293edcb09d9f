#include "node/sequencer/overload_detector.h"

#include <algorithm>
#include <utility>

namespace flatlog {
namespace {

constexpr Nanoseconds kMinQueueDelayNs = kMillisecond;
// A surge starts when the delay has been this far above what is normal or explained, for the duration.
constexpr Nanoseconds kStartExcessNs = 4 * kMillisecond;
constexpr Nanoseconds kStartDurationNs = 2 * kMillisecond;
// The usual rate is an estimate, so a deficit explains a multiple of itself.
constexpr Nanoseconds kDeficitFactor = 2;
// It is forgotten at this fraction of the speed of time. A leader at up to 85% of its capacity catches up faster.
constexpr Nanoseconds kDeficitDecayDivisor = 10;
// A deficit before a queue starts may be a stall of the clients, or a fall of the load. So it counts only within one
// window, and only as far as a stall of 40 ms needs. The window before that also gives the usual rate.
constexpr Nanoseconds kWindowNs = 64 * kMillisecond;
constexpr Nanoseconds kMaxEarlierDeficitNs = 24 * kMillisecond;
// A disk's delay rises with the load, so this multiple of the typical delay is allowed for commits.
constexpr Nanoseconds kTypicalDelayFactor = 16;
// A commit delay that rises by a fraction of the elapsed time looks the same as an overload by that fraction. Less than
// this one is taken for a slower network or disk.
constexpr Nanoseconds kGrowthDivisor = 13;
// Full socket buffers stop the growth of the input delay. It counts as falling from this fraction of the time on.
constexpr Nanoseconds kDrainDivisor = 40;
constexpr Nanoseconds kPeriodNs = 80 * kMillisecond;
constexpr int kMinOverloadedPeriodCount = 2;
// The backlog of a stall up to this length is no overload while it drains at this fraction of the speed of time.
constexpr Nanoseconds kMaxStallNs = 42 * kMillisecond;
constexpr Nanoseconds kStallDrainDivisor = 64;
// It shrinks at half of the speed of time.
constexpr Nanoseconds kFailoverAllowanceNs = 400 * kMillisecond;

}  // namespace

OverloadDetector::OverloadDetector(bool is_new_leader)
    : failover_allowance_ns_(is_new_leader ? kFailoverAllowanceNs : 0) {}

bool OverloadDetector::record_sample(const DelaySample& sample, const Baseline& baseline) {
  const bool exceeds_limit = sample.get_total_delay_ns() > baseline.normal_delay_ns + kMaxExplainedDelayNs;
  const bool is_excessive = detect_surge(sample, baseline.typical_delay_ns) || exceeds_limit;
  const bool has_standing_queue = detect_standing_queue(sample, baseline);
  history_[sample_count_++ % kHistorySize] = {sample.duration_ns, sample.served_count};
  // A stall of this thread is one long sample.
  excess_duration_ns_ = is_excessive ? excess_duration_ns_ + std::min(sample.duration_ns, kStartDurationNs / 2) : 0;
  failover_allowance_ns_ = std::max<Nanoseconds>(failover_allowance_ns_ - sample.duration_ns / 2, 0);
  const Nanoseconds queue_ns = sample.get_total_delay_ns() - std::min(baseline.normal_delay_ns, sample.commit_delay_ns);
  stall_backlog_ns_ -= sample.duration_ns / (queue_ns > kMinQueueDelayNs ? kStallDrainDivisor : 1);
  stall_backlog_ns_ = std::max(stall_backlog_ns_, std::min(sample.longest_stall_ns, kMaxStallNs));
  if (sample.get_total_delay_ns() <= failover_allowance_ns_ || queue_ns <= stall_backlog_ns_ + kStartExcessNs)
    return false;
  if (baseline.active_count < kMinActiveCount) return has_standing_queue && exceeds_limit;
  return has_standing_queue || excess_duration_ns_ >= kStartDurationNs;
}

bool OverloadDetector::detect_surge(const DelaySample& sample, Nanoseconds typical_delay_ns) {
  const Nanoseconds earlier_delay_ns = std::min({period_.min_delay_ns, previous_periods_[0].min_delay_ns,
                                                 previous_periods_[1].min_delay_ns, sample.get_total_delay_ns()});
  const Nanoseconds excess_ns = sample.get_total_delay_ns() - 2 * earlier_delay_ns;
  if (excess_ns < kMinQueueDelayNs) {
    queue_.reset();
    return false;
  }
  if (!queue_) queue_ = Queue{compute_recent_deficit(), {}};
  queue_->deficit.add_throughput({sample.duration_ns, sample.served_count});
  queue_->total.add_throughput({sample.duration_ns, sample.served_count});
  const Nanoseconds explained_ns = kDeficitFactor * std::max(queue_->deficit.max_ns, sample.longest_stall_ns);
  const Nanoseconds growth_ns = std::min(queue_->total.duration_ns / kGrowthDivisor, sample.commit_delay_ns);
  // The measured delay is that of the oldest entries. At ten times the capacity, the newest will wait ten times as
  // long. Half of that counts, because the rate of a few milliseconds is inexact.
  // That of a load which has just begun is too low until several commits have passed.
  const double rate = queue_->total.get_rate();
  const auto predicted_ns = rate > queue_->deficit.usual_rate && queue_->total.duration_ns > 4 * typical_delay_ns
                                ? static_cast<Nanoseconds>(static_cast<double>(sample.in_flight_count) / rate)
                                : 0;
  const Nanoseconds disk_allowance_ns = kTypicalDelayFactor * typical_delay_ns;
  const auto exceeds_allowance = [&](Nanoseconds delay_ns, Nanoseconds allowance_ns) {
    return delay_ns > kStartExcessNs + growth_ns + std::max(explained_ns, allowance_ns);
  };
  return exceeds_allowance(excess_ns, std::min(disk_allowance_ns, sample.commit_delay_ns)) ||
         exceeds_allowance(predicted_ns / 2 - 2 * earlier_delay_ns, disk_allowance_ns);
}

OverloadDetector::Deficit OverloadDetector::compute_recent_deficit() const {
  const auto get_throughput = [this](std::size_t age) { return history_[(sample_count_ - 1 - age) % kHistorySize]; };
  std::size_t age = 0;
  const auto read_window_rate = [&] {
    Throughput total;
    for (; age < std::min(sample_count_, kHistorySize) && total.duration_ns < kWindowNs; ++age) {
      total.add_throughput(get_throughput(age));
    }
    return total.get_rate();
  };
  const double recent_rate = read_window_rate();
  const std::size_t recent_count = age;
  Deficit deficit{read_window_rate()};
  for (std::size_t count = recent_count; count > 0; --count) deficit.add_throughput(get_throughput(count - 1));
  return {std::max(deficit.usual_rate, recent_rate), std::min(deficit.current_ns, kMaxEarlierDeficitNs),
          std::min(deficit.max_ns, kMaxEarlierDeficitNs)};
}

void OverloadDetector::Deficit::add_throughput(const Throughput& throughput) {
  // A thread that stalled serves its backlog in the same sample, so the maximum is taken in between.
  current_ns += throughput.duration_ns;
  max_ns = std::max(max_ns - throughput.duration_ns / kDeficitDecayDivisor, current_ns);
  const auto served_count = static_cast<double>(throughput.served_count);
  if (served_count == 0) return;
  const bool has_caught_up = served_count >= usual_rate * static_cast<double>(current_ns);
  current_ns = has_caught_up ? 0 : current_ns - static_cast<Nanoseconds>(served_count / usual_rate);
}

bool OverloadDetector::detect_standing_queue(const DelaySample& sample, const Baseline& baseline) {
  period_.duration_ns += sample.duration_ns;
  period_.longest_stall_ns = std::max(period_.longest_stall_ns, sample.longest_stall_ns);
  period_.overflow_count += sample.overflow_count;
  period_.min_delay_ns = std::min(period_.min_delay_ns, sample.get_total_delay_ns());
  period_.min_input_delay_ns = std::min(period_.min_input_delay_ns, sample.input_delay_ns);
  period_.min_in_flight_count =
      std::min(period_.min_in_flight_count, static_cast<std::int64_t>(sample.in_flight_count));
  period_.applied_count += static_cast<std::int64_t>(sample.applied_count);
  if (period_.duration_ns < kPeriodNs) return false;

  const Period& previous = previous_periods_[0];
  const Nanoseconds min_queue_ns = baseline.normal_delay_ns + kStartExcessNs;
  const Nanoseconds min_growth_ns = period_.duration_ns / kGrowthDivisor;
  const bool is_growing = period_.min_delay_ns - previous.min_delay_ns > min_growth_ns &&
                          sample.get_total_delay_ns() - period_.min_delay_ns > min_growth_ns / 2;
  const bool is_draining = previous.min_delay_ns - period_.min_delay_ns > period_.duration_ns / kDrainDivisor;
  const bool is_limited_by_buffers =
      period_.min_input_delay_ns > min_queue_ns || (period_.overflow_count > 0 && period_.min_delay_ns > min_queue_ns);
  // The delay of a window that was sent at once also grows, but not its backlog.
  const bool is_backlog_growing =
      period_.min_in_flight_count - previous.min_in_flight_count > period_.applied_count / kGrowthDivisor;
  const bool has_queue = baseline.active_count >= kMinActiveCount
                             ? is_growing || (is_limited_by_buffers && !is_draining)
                             : is_growing && is_backlog_growing;
  const bool is_overloaded = has_queue && period_.longest_stall_ns < kPeriodNs / 2;
  overloaded_period_count_ = is_overloaded ? overloaded_period_count_ + 1 : 0;
  previous_periods_ = {std::exchange(period_, Period{}), previous};
  return overloaded_period_count_ >= kMinOverloadedPeriodCount;
}

}  // namespace flatlog
