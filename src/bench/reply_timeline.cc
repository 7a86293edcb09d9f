#include "bench/reply_timeline.h"

#include <algorithm>
#include <ranges>

namespace flatlog::bench {

void ReplyTimeline::record_sample(const Sample& sample) {
  const std::size_t bucket_index = get_bucket_index(sample.finish_time_ns);
  if (bucket_index >= buckets_.size()) buckets_.resize(bucket_index + 1);
  Bucket& bucket = buckets_[bucket_index];
  bucket.earliest_due_time_ns = std::min(bucket.earliest_due_time_ns, sample.due_time_ns);
  last_finish_time_ns_ = std::max(last_finish_time_ns_, sample.finish_time_ns);
  if (sample.status != Status::kOk) return;
  bucket.first_ok_time_ns = std::min(bucket.first_ok_time_ns, sample.finish_time_ns);
  bucket.last_ok_time_ns = std::max(bucket.last_ok_time_ns, sample.finish_time_ns);
  ++bucket.ok_count;
}

std::uint64_t ReplyTimeline::count_ok_replies(const Interval& interval) const {
  const std::size_t end_index = std::min(get_bucket_index(interval.end_ns), buckets_.size());
  std::uint64_t count = 0;
  for (std::size_t index = get_bucket_index(interval.start_ns); index < end_index; ++index) {
    count += buckets_[index].ok_count;
  }
  return count;
}

std::vector<Interval> ReplyTimeline::find_gaps() const {
  std::vector<Interval> gaps;
  Nanoseconds next_ok_time_ns = last_finish_time_ns_;
  Nanoseconds earliest_due_time_ns = kEndOfTime;  // Of the requests that finish after the current bucket.
  const auto add_gap = [&](Nanoseconds previous_ok_time_ns) {
    const Nanoseconds start_ns = std::max(previous_ok_time_ns, earliest_due_time_ns);
    if (start_ns < next_ok_time_ns) gaps.push_back({start_ns, next_ok_time_ns});
  };
  for (const Bucket& bucket : std::views::reverse(buckets_)) {
    if (bucket.ok_count > 0) {
      add_gap(bucket.last_ok_time_ns);
      next_ok_time_ns = bucket.first_ok_time_ns;
    }
    earliest_due_time_ns = std::min(earliest_due_time_ns, bucket.earliest_due_time_ns);
  }
  add_gap(start_ns_);
  std::ranges::reverse(gaps);
  return gaps;
}

Nanoseconds find_longest_gap(const std::vector<Interval>& gaps, const Interval& interval) {
  Nanoseconds longest_ns = 0;
  auto gap = std::ranges::upper_bound(gaps, interval.start_ns, {}, &Interval::end_ns);
  for (; gap != gaps.end() && gap->start_ns < interval.end_ns; ++gap) {
    longest_ns = std::max(longest_ns, gap->end_ns - gap->start_ns);
  }
  return longest_ns;
}

}  // namespace flatlog::bench
