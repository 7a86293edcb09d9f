#include "client/concurrency_limiter.h"

namespace flatlog {
namespace {

// Within one delay, the limit moves this fraction of the way to the value that gives the target. 1 would oscillate.
constexpr double kGain = 0.7;
constexpr double kAdditiveCount = 0.5;
// The limit falls by this much for each request that is lost or refused, since a full buffer caps the delay.
constexpr double kLossCount = 2;
// Above this fraction of losses, the target is shorter for a while, so that the queue fits in the buffer.
constexpr double kMaxLossFraction = 0.15;
constexpr double kLossWeight = 1.0 / 16;
constexpr Nanoseconds kLossyQueueNs = 10 * kMillisecond;
constexpr double kMaxBurstCount = 4;
// The limit of a session that does not use it stays within this much of twice its unfinished requests.
constexpr double kMaxUnusedCount = 16;
// A limit that stays below this value for this time does not shorten the delay: the path has become slower.
constexpr double kAmpleLimit = 2;
constexpr Nanoseconds kMaxScarceDurationNs = kSecond;
constexpr int kMaxTrialCount = 4;  // Each multiplies that time by 4.
// While the delay is near the target, the limit lasts this long after a refusal.
constexpr Nanoseconds kLimitDurationNs = kSecond;
// A longer wait in the leader counts nevertheless, because a leader with few requests is slow to see a growth.
constexpr Nanoseconds kMaxIgnoredDelayNs = 400 * kMillisecond;
constexpr Nanoseconds kMaxStallNs = kSecond;

}  // namespace

Nanoseconds ConcurrencyLimiter::get_target_delay_ns() const {
  const bool is_lossy = completion_time_ns_ < loss_time_ns_ + kLimitDurationNs;
  return is_lossy ? monitor_.get_unloaded_delay_ns() + kLossyQueueNs : monitor_.get_target_delay_ns();
}

// The delays of a large surge grow far more slowly than its backlog, so that also predicts a queue.
void ConcurrencyLimiter::try_start_limiting(std::size_t unfinished_count, Nanoseconds now_ns) {
  const auto count = static_cast<double>(std::max<std::size_t>(unfinished_count, 1));
  const double max_count =
      kMaxUnusedCount + monitor_.get_usual_rate() * static_cast<double>(delay_ns_ + QueueMonitor::kMaxQueueNs);
  const Nanoseconds target_ns = monitor_.get_target_delay_ns();
  const bool is_queue_predicted =
      path_delay_ns_ > target_ns && count > max_count && now_ns - completion_time_ns_ < target_ns;
  if (!is_queue_standing() && !is_queue_predicted) return;
  limit_ = count;
  end_time_ns_ = now_ns + kLimitDurationNs;
}

// Only a completion would otherwise end the limit, however long ago the last one was.
void ConcurrencyLimiter::record_idle_time(Nanoseconds now_ns) {
  is_stalled_ = false;
  if (now_ns - completion_time_ns_ < QueueMonitor::kMaxQueueNs) return;
  monitor_.record_empty_queue();
  growth_ = {};
  leader_target_ns_ = path_delay_ns_ = 0;
  limit_ = 0;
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
  if (2 * path_delay_ns_ > get_target_delay_ns()) end_time_ns_ = now_ns + kLimitDurationNs;
  return false;
}

void ConcurrencyLimiter::record_completion(Nanoseconds delay_ns, const LeaderDelay& leader_delay,
                                           std::size_t unfinished_count, Nanoseconds now_ns) {
  loss_fraction_ -= loss_fraction_ * kLossWeight;
  const bool is_after_stall = 2 * (now_ns - completion_time_ns_) > delay_ns;
  // Only the leader can tell whether its queue is an overload, or the full window of another caller.
  monitor_.record_path_delay(delay_ns);
  path_delay_ns_ =
      std::min(std::max<Nanoseconds>(delay_ns - std::min(leader_delay.admitted_ns, kMaxIgnoredDelayNs), 0) +
                   monitor_.get_unloaded_delay_ns() / 2,
               delay_ns);
  monitor_.record_completions(now_ns, path_delay_ns_, 1);
  delay_ns_ = delay_ns;
  completion_time_ns_ = now_ns;
  if (!is_queue_standing()) {
    if (is_after_stall) growth_.clear_rises();
    if (delay_ns <= monitor_.compute_target_delay_ns(QueueMonitor::kShortQueueNs)) growth_ = {};
    if (delay_ns <= monitor_.get_unloaded_delay_ns() + QueueMonitor::kShortQueueNs) trial_count_ = 0;
    if (now_ns > end_time_ns_) limit_ = 0;
  }
  if (is_limiting()) update_limit(leader_delay.total_ns, unfinished_count);
  revise_target(now_ns);
}

// The update is that of FAST TCP. By Little's law, the first term keeps what completes within the target. The second
// adds kAdditiveCount requests per delay, which equalizes the sessions, and lengthens the queue by as much for each.
void ConcurrencyLimiter::update_limit(Nanoseconds leader_delay_ns, std::size_t unfinished_count) {
  Nanoseconds target_ns = get_target_delay_ns() + delay_ns_ - path_delay_ns_;
  // The leader's target applies only to what it measures. Otherwise its queue would vanish, and the target with it.
  if (leader_target_ns_ != 0) {
    // A leader that polls rarely underestimates its own unloaded delay.
    const Nanoseconds unloaded_ns = monitor_.get_unloaded_delay_ns();
    const Nanoseconds path_delay_ns = std::max<Nanoseconds>(delay_ns_ - leader_delay_ns, 0);
    target_ns = std::min(target_ns, path_delay_ns + unloaded_ns + std::max(leader_target_ns_, 2 * unloaded_ns));
  }
  const double ratio = static_cast<double>(target_ns) / static_cast<double>(delay_ns_ + 1);
  limit_ += kGain * (std::min(ratio, 2.0) - 1 + kAdditiveCount / limit_);
  limit_ = std::clamp(limit_, 1.0, 2 * static_cast<double>(unfinished_count) + kMaxUnusedCount);
}

// A limit at its minimum means a slower path, or a queue with one request of each
// of many sessions. A trial with a longer target tells them apart, because only the queue grows. Without it, the
// sessions would raise their targets in turn.
void ConcurrencyLimiter::revise_target(Nanoseconds now_ns) {
  if (monitor_.get_standing_delay_ns() > max_trial_delay_ns_) monitor_.reject_accepted_delay();
  if (limit_ >= kAmpleLimit || leader_target_ns_ != 0 || (!monitor_.is_standing() && !is_limiting())) {
    ample_limit_time_ns_ = now_ns;
  } else if (now_ns - ample_limit_time_ns_ > kMaxScarceDurationNs << (2 * trial_count_) &&
             monitor_.try_accept_delay()) {
    ample_limit_time_ns_ = now_ns;
    max_trial_delay_ns_ = monitor_.get_standing_delay_ns() * 5 / 4;
    trial_count_ = std::min(trial_count_ + 1, kMaxTrialCount);
  }
}

void ConcurrencyLimiter::record_loss(std::size_t unfinished_count, Nanoseconds now_ns) {
  record_overflow(unfinished_count, now_ns);
  loss_fraction_ += kLossWeight;
  if (!is_limiting()) return;
  limit_ = std::max(limit_ - kLossCount, 1.0);
  if (loss_fraction_ > kMaxLossFraction) loss_time_ns_ = now_ns;
}

Nanoseconds ConcurrencyLimiter::check_progress(Nanoseconds submit_time_ns, Nanoseconds now_ns) {
  const Nanoseconds path_delay_ns = completion_time_ns_ == 0 ? 0 : monitor_.get_unloaded_delay_ns();
  const Nanoseconds deadline_ns =
      std::max({submit_time_ns, completion_time_ns_, resume_time_ns_}) + path_delay_ns + kMaxStallNs;
  if (now_ns < deadline_ns) return deadline_ns;
  // This process has not polled, so its requests may have left only now.
  if (now_ns > deadline_ns + QueueMonitor::kMaxQueueNs) return (resume_time_ns_ = now_ns) + path_delay_ns + kMaxStallNs;
  is_stalled_ = true;
  return kNoDeadline;
}

}  // namespace flatlog
