#include "client/concurrency_limiter.h"

namespace flatlog {
namespace {

// Within one delay, the limit moves this fraction of the way to the value that gives the target. 1 would oscillate.
constexpr double kGain = 0.7;
constexpr double kAdditiveCount = 0.5;
// For the whole delay. It must fit in the buffer of a link.
constexpr Nanoseconds kQueueTargetNs = 10 * kMillisecond;
constexpr double kMaxBurstCount = 4;
// The limit of a session that does not use it stays within this much of twice its unfinished requests.
constexpr double kMaxUnusedCount = 8;
// A limit that stays below this value for this time does not shorten the delay: the path has become slower.
constexpr double kAmpleLimit = 2;
constexpr Nanoseconds kMaxScarceDurationNs = kSecond;
// While the delay is near the target, the limit lasts this long after a refusal.
constexpr Nanoseconds kLimitDurationNs = kSecond;
constexpr Nanoseconds kMaxStallNs = kSecond;

}  // namespace

Nanoseconds ConcurrencyLimiter::get_target_delay_ns() const {
  return monitor_.compute_target_delay_ns(std::max(leader_target_ns_, kQueueTargetNs));
}

// The delays of a large surge grow far more slowly than its backlog, so that also predicts a queue.
void ConcurrencyLimiter::try_start_limiting(std::size_t unfinished_count, Nanoseconds now_ns) {
  const auto count = static_cast<double>(std::max<std::size_t>(unfinished_count, 1));
  const double max_count =
      kMaxUnusedCount + monitor_.get_usual_rate() * static_cast<double>(delay_ns_ + QueueMonitor::kMaxQueueNs);
  const Nanoseconds target_ns = monitor_.get_target_delay_ns();
  const bool is_queue_predicted =
      delay_ns_ > target_ns && count > max_count && now_ns - completion_time_ns_ < target_ns;
  if (!is_queue_standing() && !is_queue_predicted) return;
  limit_ = count;
  end_time_ns_ = now_ns + kLimitDurationNs;
}

void ConcurrencyLimiter::record_overflow(std::size_t unfinished_count, Nanoseconds now_ns) {
  monitor_.record_overflow();
  ample_limit_time_ns_ = now_ns;  // A slower path fills no buffer.
  if (!is_limiting() && growth_.record_rise(now_ns) >= kMinRiseCount && is_queue_standing()) {
    try_start_limiting(unfinished_count, now_ns);
  }
}

bool ConcurrencyLimiter::try_admit_within_limit(std::size_t unfinished_count, bool is_query, Nanoseconds now_ns) {
  if (unfinished_count == 0) {
    const double idle_count = static_cast<double>(now_ns - completion_time_ns_) / static_cast<double>(delay_ns_ + 1);
    burst_count_ = std::min(burst_count_ + idle_count, kMaxBurstCount);
    return true;
  }
  if (static_cast<double>(unfinished_count + (is_query ? 2 : 1)) <= limit_ + 0.5) return true;
  if (!is_query && burst_count_ >= 1) {
    --burst_count_;
    return true;
  }
  if (2 * delay_ns_ > get_target_delay_ns()) end_time_ns_ = now_ns + kLimitDurationNs;
  return false;
}

void ConcurrencyLimiter::record_completion(Nanoseconds delay_ns, Nanoseconds leader_delay_ns,
                                           std::size_t unfinished_count, Nanoseconds now_ns) {
  const bool is_after_stall = 2 * (now_ns - completion_time_ns_) > delay_ns;
  monitor_.record_completions(now_ns, delay_ns, 1);
  delay_ns_ = delay_ns;
  completion_time_ns_ = now_ns;
  if (!is_queue_standing()) {
    if (is_after_stall) growth_.clear_rises();
    if (delay_ns <= monitor_.compute_target_delay_ns(QueueMonitor::kShortQueueNs)) growth_ = {};
    if (now_ns > end_time_ns_ || 4 * delay_ns < get_target_delay_ns()) limit_ = 0;
  }
  if (is_limiting()) update_limit(leader_delay_ns, unfinished_count);
  revise_target(now_ns);
}

// The update is that of FAST TCP. By Little's law, the first term keeps what completes within the target. The second
// adds kAdditiveCount requests per delay, which equalizes the sessions, and lengthens the queue by as much for each.
void ConcurrencyLimiter::update_limit(Nanoseconds leader_delay_ns, std::size_t unfinished_count) {
  Nanoseconds target_ns = get_target_delay_ns();
  // The leader's target applies only to what it measures. Otherwise its queue would vanish, and the target with it.
  if (leader_target_ns_ != 0) {
    const Nanoseconds path_delay_ns = std::max<Nanoseconds>(delay_ns_ - leader_delay_ns, 0);
    target_ns = std::min(target_ns, path_delay_ns + monitor_.compute_target_delay_ns(leader_target_ns_));
  }
  const double ratio = static_cast<double>(target_ns) / static_cast<double>(delay_ns_ + 1);
  limit_ += kGain * (std::min(ratio, 2.0) - 1 + kAdditiveCount / limit_);
  limit_ = std::clamp(limit_, 1.0, 2 * static_cast<double>(unfinished_count) + kMaxUnusedCount);
}

void ConcurrencyLimiter::revise_target(Nanoseconds now_ns) {
  if (!monitor_.is_standing() && !is_limiting()) {
    ample_limit_time_ns_ = now_ns;
    return;
  }
  if (limit_ >= kAmpleLimit || leader_target_ns_ != 0) ample_limit_time_ns_ = now_ns;
  if (now_ns - ample_limit_time_ns_ > kMaxScarceDurationNs && monitor_.try_accept_delay())
    ample_limit_time_ns_ = now_ns;
  // Otherwise the sessions behind one queue would raise their targets in turn.
  monitor_.reject_exceeded_delay();
}

void ConcurrencyLimiter::record_refusal(std::size_t unfinished_count, Nanoseconds now_ns) {
  record_overflow(unfinished_count, now_ns);
  if (is_limiting()) limit_ = std::max(limit_ - kGain, 1.0);
}

Nanoseconds ConcurrencyLimiter::check_progress(Nanoseconds submit_time_ns, Nanoseconds now_ns) {
  const Nanoseconds path_delay_ns = completion_time_ns_ == 0 ? 0 : monitor_.get_unloaded_delay_ns();
  const Nanoseconds deadline_ns = std::max(submit_time_ns, completion_time_ns_) + path_delay_ns + kMaxStallNs;
  if (now_ns < deadline_ns) return deadline_ns;
  is_stalled_ = true;
  return kNoDeadline;
}

}  // namespace flatlog
