#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "base/units.h"
#include "bench/events.h"
#include "bench/sample.h"

namespace flatlog::bench {

// The `ok` replies of a run by their arrival time, in memory that depends only on the run's duration.
class ReplyTimeline {
 public:
  static constexpr Nanoseconds kResolutionNs = 250 * kMicrosecond;

  explicit ReplyTimeline(Nanoseconds start_ns) : start_ns_(start_ns) {}

  // Precondition: the sample finished at or after start_ns. Samples may come in any order.
  void record_sample(const Sample& sample);

  [[nodiscard]] std::uint64_t count_ok_replies(const Interval& interval) const;

  // Returns, in time order, each interval without an `ok` reply that begins with an unfinished request due.
  // Gaps longer than kResolutionNs are exact; shorter ones may be left out.
  [[nodiscard]] std::vector<Interval> find_gaps() const;

 private:
  struct Bucket {
    Nanoseconds first_ok_time_ns = kEndOfTime;
    Nanoseconds last_ok_time_ns = 0;
    Nanoseconds earliest_due_time_ns = kEndOfTime;  // Of all requests that finished in the bucket.
    std::uint64_t ok_count = 0;
  };

  [[nodiscard]] std::size_t get_bucket_index(Nanoseconds time_ns) const {
    return static_cast<std::size_t>((time_ns - start_ns_) / kResolutionNs);
  }

  Nanoseconds start_ns_;
  Nanoseconds last_finish_time_ns_ = 0;
  std::deque<Bucket> buckets_;
};

// Returns the full length of the longest of `gaps`, a result of find_gaps, that overlaps `interval`.
Nanoseconds find_longest_gap(const std::vector<Interval>& gaps, const Interval& interval);

}  // namespace flatlog::bench
