#include "node/stalls/traffic_gap_detector.h"

#include <cmath>

namespace flatlog {
namespace {

constexpr Nanoseconds kPeriodNs = kSecond;
// Fewer commits in a period are no steady stream.
constexpr std::uint64_t kMinCommitCount = 100;
// A longer gap is a change of the load, or an outage that every other monitor shows.
constexpr Nanoseconds kMaxGapNs = kSecond;
// The clients have this multiple of the gap to catch up.
constexpr Nanoseconds kCatchUpFactor = 2;
// Of a Poisson count.
constexpr double kMinStandardDeviationCount = 3;

}  // namespace

void TrafficGapDetector::restart_measurement() {
  limit_ns_ = kNoDeadline;
  commit_ns_ = period_start_ns_ = 0;
  candidate_.reset();
}

void TrafficGapDetector::start_period(Nanoseconds now_ns) {
  const std::uint64_t count = counts_.commit_count - std::exchange(period_start_count_, counts_.commit_count);
  const bool is_steady = period_start_ns_ != 0 && count >= kMinCommitCount;
  limit_ns_ = is_steady ? 2 * longest_gap_ns_ + min_excess_ns_ : kNoDeadline;
  commits_per_ns_ = static_cast<double>(count) / static_cast<double>(now_ns - period_start_ns_);
  period_start_ns_ = now_ns;
  longest_gap_ns_ = 0;
}

std::optional<TrafficGapDetector::Gap> TrafficGapDetector::take_gap(Nanoseconds now_ns, const Counts& counts) {
  if (!candidate_) {
    if (period_start_ns_ == 0 || now_ns - period_start_ns_ >= kPeriodNs) start_period(now_ns);
    return std::nullopt;
  }
  const Candidate candidate = *candidate_;
  const TimeRange& period = candidate.gap.period;
  const Nanoseconds gap_ns = period.get_duration_ns();
  if (gap_ns <= kMaxGapNs && now_ns < period.end_ns + kCatchUpFactor * gap_ns) return std::nullopt;
  candidate_.reset();
  // The load may have changed, and then gaps of this length are usual.
  longest_gap_ns_ = std::max(longest_gap_ns_, gap_ns);
  const double usual_count = commits_per_ns_ * static_cast<double>(now_ns - period.end_ns);
  const double min_extra_count =
      std::max(commits_per_ns_ * static_cast<double>(gap_ns) / 2, kMinStandardDeviationCount * std::sqrt(usual_count));
  const bool has_caught_up =
      static_cast<double>(counts.commit_count - candidate.counts.commit_count) >= usual_count + min_extra_count;
  const bool has_waited = has_caught_up || counts.repeat_count > candidate.counts.repeat_count;
  return gap_ns <= kMaxGapNs && has_waited ? std::optional(candidate.gap) : std::nullopt;
}

}  // namespace flatlog
