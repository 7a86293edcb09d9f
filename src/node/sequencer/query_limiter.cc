#include "node/sequencer/query_limiter.h"

#include <algorithm>
#include <cmath>

#include "node/sequencer/overload_detector.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kPeriodNs = 100 * kMillisecond;
constexpr double kMaxWaitNs = 200 * kMillisecond;
constexpr double kMaxLowPriorityWaitNs = 100 * kMillisecond;  // Of a query above its connection's share.
// The queue of few connections may be their full windows. So they are refused only after this many rises of a long
// backlog.
constexpr int kMinRiseCount = 24;
// The connections' shares add up to this fraction of the capacity, so that a queue drains although all use theirs.
constexpr double kSharedFraction = 0.5;
constexpr double kBurstCount = 4;  // Of a connection's share.
constexpr std::uint64_t kMinBacklogCount = 4;

}  // namespace

bool QueryLimiter::try_admit_within_limit(std::size_t connection_index, std::uint64_t backlog_count,
                                          Nanoseconds now_ns) {
  if (backlog_count < kMinBacklogCount) return true;
  const double wait_ns = static_cast<double>(backlog_count) / state_.rate;
  if (wait_ns > kMaxWaitNs) return false;
  const double interval_ns = static_cast<double>(state_.active_count) / (state_.rate * kSharedFraction);
  Nanoseconds& end_time_ns = share_end_times_ns_[connection_index];
  if (static_cast<double>(end_time_ns - now_ns) >= kBurstCount * interval_ns) return wait_ns < kMaxLowPriorityWaitNs;
  end_time_ns = std::max(end_time_ns, now_ns) + static_cast<Nanoseconds>(interval_ns);
  return true;
}

void QueryLimiter::record_saturated_cycle(Nanoseconds now_ns, const QueueProgress& progress, std::size_t active_count) {
  if (state_.period_start_ns == 0) state_ = {now_ns, progress.served_count};
  state_.active_count = active_count;
  const auto backlog_count = static_cast<double>(progress.get_backlog_count());
  // Only a rise of about 6% counts, which a light load beside a full window does not repeat.
  const auto backlog_level = static_cast<std::uint64_t>(16 * std::log1p(backlog_count));
  const bool is_growing =
      state_.growth.record_backlog(backlog_level, now_ns) >= kMinRiseCount && backlog_count > state_.rate * kMaxWaitNs;
  if (state_.rate > 0 && (is_growing || active_count >= OverloadDetector::kMinActiveCount)) state_.is_refusing = true;

  const Nanoseconds duration_ns = now_ns - state_.period_start_ns;
  if (duration_ns < kPeriodNs || progress.served_count == state_.served_count) return;
  state_.rate = static_cast<double>(progress.served_count - state_.served_count) / static_cast<double>(duration_ns);
  state_.period_start_ns = now_ns;
  state_.served_count = progress.served_count;
}

}  // namespace flatlog
