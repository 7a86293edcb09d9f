#include "client/concurrency_limiter.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kPeriodNs = 64 * kMillisecond;
constexpr double kRateDecayWeight = 0.25;
// A delay that is this far above the last period's shortest is rising.
constexpr Nanoseconds kMinRiseNs = 40 * kMillisecond;
// Within one delay, the limit moves this fraction of the way to the value that gives the target. 1 would oscillate.
constexpr double kGain = 0.7;
constexpr double kAdditiveCount = 0.5;
constexpr double kMinLimit = 4;
// The limit of a session that does not use it stays within this much of twice its unfinished requests.
constexpr double kMaxUnusedCount = 16;
// A limit holds a queue near the target. So a delay that stays an eighth above it for this time is that of a slower
// path.
constexpr Nanoseconds kMaxExcessDurationNs = 5 * kSecond;
// A steady delay near the target may be either. So the limit then probes with a lower target, and next with a higher
// one. A queue follows one of them, which ends the probes of all its sessions. A path follows neither.
constexpr Nanoseconds kMinProbeQueueNs = 180 * kMillisecond;
constexpr Nanoseconds kMaxProbeQueueNs = 300 * kMillisecond;
constexpr Nanoseconds kMaxSteadyChangeNs = 12 * kMillisecond;
// A session that waits for its congestion window, or for a retransmission, has longer delays for this time.
constexpr Nanoseconds kMaxSpikeDurationNs = 700 * kMillisecond;
constexpr Nanoseconds kLowProbeStartNs = 400 * kMillisecond;
constexpr Nanoseconds kLowProbeChangeNs = 50 * kMillisecond;
constexpr Nanoseconds kHighProbeStartNs = 1700 * kMillisecond;
constexpr Nanoseconds kHighProbeChangeNs = 250 * kMillisecond;
constexpr Nanoseconds kProbeEndNs = 6 * kSecond;
// The limit lasts this long after the last delay near the target.
constexpr Nanoseconds kLimitDurationNs = 3 * kSecond;
constexpr Nanoseconds kIdleTimeoutNs = 200 * kMillisecond;
constexpr Nanoseconds kMaxStallNs = kSecond;
constexpr Nanoseconds kMaxTimerLagNs = 200 * kMillisecond;

}  // namespace

// The delays of a large surge grow far more slowly than its backlog, so that also predicts a queue.
void ConcurrencyLimiter::try_start_limiting(std::size_t unfinished_count, Nanoseconds now_ns) {
  const auto count = static_cast<double>(unfinished_count);
  const bool is_standing = std::min(standing_delay_ns_, path_delay_ns_) > get_target_delay_ns();
  const bool is_rising = path_delay_ns_ > standing_delay_ns_ + kMinRiseNs && now_ns - completion_time_ns_ < kMinRiseNs;
  const double max_count = kMaxUnusedCount + usual_rate_ * static_cast<double>(delay_ns_ + get_target_delay_ns());
  if (!is_standing && !(is_rising && usual_rate_ > 0 && count > max_count)) return;
  limit_ = std::max(count, kMinLimit);
  end_time_ns_ = now_ns + kLimitDurationNs;
}

// Only a completion would otherwise end the limit, however long ago the last one was.
void ConcurrencyLimiter::record_idle_time(Nanoseconds now_ns) {
  is_stalled_ = false;
  if (now_ns - completion_time_ns_ < kIdleTimeoutNs) return;
  growth_ = {};
  path_delay_ns_ = 0;
  limit_ = 0;
}

void ConcurrencyLimiter::record_overflow(std::size_t unfinished_count, Nanoseconds now_ns) {
  if (!is_limiting() && growth_.record_rise(now_ns) >= kMinRiseCount) try_start_limiting(unfinished_count, now_ns);
}

bool ConcurrencyLimiter::try_admit_within_limit(std::size_t unfinished_count, bool is_query, Nanoseconds now_ns) {
  if (static_cast<double>(unfinished_count + (is_query ? 2 : 1)) <= limit_ + 0.5) return true;
  if (2 * path_delay_ns_ > get_target_delay_ns()) end_time_ns_ = now_ns + kLimitDurationNs;
  return false;
}

void ConcurrencyLimiter::record_completion(Nanoseconds delay_ns, Nanoseconds commit_ns, std::size_t unfinished_count,
                                           Nanoseconds now_ns) {
  const bool is_after_stall = 2 * (now_ns - completion_time_ns_) > delay_ns;
  delay_ns_ = delay_ns;
  path_delay_ns_ = std::clamp<Nanoseconds>(delay_ns - commit_ns, 0, delay_ns);
  min_delay_ns_ = std::min(min_delay_ns_, delay_ns);
  completion_time_ns_ = now_ns;
  update_period(now_ns);
  if (is_after_stall) growth_.clear_rises();
  if (path_delay_ns_ <= standing_delay_ns_ && 2 * path_delay_ns_ < get_target_delay_ns()) growth_ = {};
  if (now_ns > end_time_ns_ && path_delay_ns_ < get_target_delay_ns()) limit_ = 0;
  if (is_limiting()) update_limit(unfinished_count);
}

void ConcurrencyLimiter::record_query_completion(Nanoseconds delay_ns, Nanoseconds leader_ns,
                                                 std::size_t unfinished_count, Nanoseconds now_ns) {
  min_query_ns_ = std::min(min_query_ns_, leader_ns);
  const Nanoseconds own_ns = min_query_ns_ * static_cast<Nanoseconds>(unfinished_count + 1);
  record_completion(delay_ns, std::max<Nanoseconds>(leader_ns - own_ns, 0), unfinished_count, now_ns);
}

void ConcurrencyLimiter::update_period(Nanoseconds now_ns) {
  ++period_.completion_count;
  period_.min_delay_ns = std::min(period_.min_delay_ns, path_delay_ns_);
  if (now_ns - period_.start_ns < kPeriodNs) return;
  const double rate = static_cast<double>(period_.completion_count) / static_cast<double>(now_ns - period_.start_ns);
  usual_rate_ = std::max(rate, usual_rate_ + (rate - usual_rate_) * kRateDecayWeight);
  standing_delay_ns_ = period_.min_delay_ns;
  const bool is_after_gap = now_ns - period_.start_ns > kMaxStallNs + get_target_delay_ns();
  if (is_after_gap || 8 * standing_delay_ns_ <= 9 * get_target_delay_ns()) excess_start_ns_ = now_ns;
  if (now_ns - excess_start_ns_ > kMaxExcessDurationNs) min_delay_ns_ = standing_delay_ns_;
  update_probe(is_after_gap, now_ns);
  period_ = {.start_ns = now_ns};
}

void ConcurrencyLimiter::update_probe(bool is_after_gap, Nanoseconds now_ns) {
  if (standing_delay_ns_ <= steady_delay_ns_ + kMaxSteadyChangeNs) steady_end_ns_ = now_ns;
  const bool has_changed =
      standing_delay_ns_ < steady_delay_ns_ - kMaxSteadyChangeNs || now_ns - steady_end_ns_ > kMaxSpikeDurationNs;
  const Nanoseconds queue_ns = steady_delay_ns_ - min_delay_ns_;
  if (has_changed || is_after_gap || !is_limiting() || queue_ns < kMinProbeQueueNs || queue_ns > kMaxProbeQueueNs) {
    steady_delay_ns_ = standing_delay_ns_;
    steady_start_ns_ = steady_end_ns_ = now_ns;
  }
  const Nanoseconds duration_ns = steady_end_ns_ - steady_start_ns_;
  probe_target_ns_ = 0;
  if (duration_ns > kProbeEndNs) {
    min_delay_ns_ = steady_delay_ns_;
  } else if (duration_ns > kHighProbeStartNs) {
    if (steady_end_ns_ == now_ns) probe_target_ns_ = steady_delay_ns_ + kHighProbeChangeNs;
  } else if (duration_ns > kLowProbeStartNs) {
    probe_target_ns_ = std::min(steady_delay_ns_, get_target_delay_ns()) - kLowProbeChangeNs;
  }
}

// The update is that of FAST TCP. By Little's law, the first term keeps what completes within the target. The second
// adds kAdditiveCount requests per delay, which equalizes the sessions, and lengthens the queue by as much for each.
void ConcurrencyLimiter::update_limit(std::size_t unfinished_count) {
  const Nanoseconds path_target_ns = probe_target_ns_ != 0 ? probe_target_ns_ : get_target_delay_ns();
  const Nanoseconds target_ns = path_target_ns + delay_ns_ - path_delay_ns_;
  const double ratio = static_cast<double>(target_ns) / static_cast<double>(delay_ns_ + 1);
  limit_ += kGain * (std::min(ratio, 2.0) - 1 + kAdditiveCount / limit_);
  // The rate shows a fall of the capacity sooner than the delay does.
  const double max_count =
      std::min(2 * static_cast<double>(unfinished_count), usual_rate_ * static_cast<double>(target_ns));
  limit_ = std::clamp(limit_, kMinLimit, max_count + kMaxUnusedCount);
}

Nanoseconds ConcurrencyLimiter::check_progress(Nanoseconds submit_time_ns, Nanoseconds now_ns) {
  const Nanoseconds path_delay_ns = completion_time_ns_ == 0 ? 0 : 2 * min_delay_ns_;
  const Nanoseconds deadline_ns = std::max(submit_time_ns, progress_time_ns_) + path_delay_ns + kMaxStallNs;
  if (now_ns < deadline_ns) return deadline_ns;
  // This process has not polled, so its requests may have left only now.
  if (now_ns > deadline_ns + kMaxTimerLagNs) return (progress_time_ns_ = now_ns) + path_delay_ns + kMaxStallNs;
  is_stalled_ = true;
  return kNoDeadline;
}

}  // namespace flatlog
