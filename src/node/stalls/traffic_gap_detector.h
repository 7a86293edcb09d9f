#pragma once

#include <cstdint>
#include <optional>

#include "node/stalls/delay_history.h"

namespace flatlog {

// Finds the stalls that no commit latency shows, because the requests were held up before they arrived. Such a stall is
// a gap in a steady stream of commits, after which the clients retransmit or catch up. A load that only pauses does
// neither, and a load in regular bursts has no unusual gap.
class TrafficGapDetector {
 public:
  // Totals since the process started.
  struct Counts {
    std::uint64_t commit_count = 0;
    std::uint64_t repeat_count = 0;  // Retransmissions of requests that had arrived.
  };

  struct Gap {
    TimeRange period;
    Index next_index = 0;  // The first entry after it.
  };

  explicit TrafficGapDetector(Nanoseconds min_excess_ns) : min_excess_ns_(min_excess_ns) {}

  // Call after each poll of a serving leader. `next_index` follows the last applied entry.
  void record_counts(Nanoseconds now_ns, const Counts& counts, Index next_index) {
    if (counts.commit_count == counts_.commit_count) return;
    const Nanoseconds gap_ns = now_ns - commit_ns_;
    if (gap_ns > limit_ns_ && !candidate_) [[unlikely]] {
      candidate_ = {{{commit_ns_, now_ns}, next_index_}, counts_};
    } else if (commit_ns_ != 0) {
      longest_gap_ns_ = std::max(longest_gap_ns_, gap_ns);
    }
    commit_ns_ = now_ns;
    counts_ = counts;
    next_index_ = next_index;
  }
  // Forgets the latest gap if a command waited on the leader for half of it.
  void discard_explained_gap(const TimeRange& wait) {
    if (candidate_ && 2 * wait.get_overlap_ns(candidate_->gap.period) >= candidate_->gap.period.get_duration_ns())
      candidate_.reset();
  }
  // The replica does not serve.
  void restart_measurement();
  // Call in each heartbeat interval of a serving leader.
  std::optional<Gap> take_gap(Nanoseconds now_ns, const Counts& counts);

 private:
  struct Candidate {
    Gap gap;
    Counts counts;  // Before the gap.
  };

  void start_period(Nanoseconds now_ns);

  const Nanoseconds min_excess_ns_;
  Nanoseconds limit_ns_ = kNoDeadline;
  Nanoseconds commit_ns_ = 0;
  Counts counts_;
  Index next_index_ = 0;
  std::optional<Candidate> candidate_;
  // The previous period sets the limit and the usual rate.
  Nanoseconds period_start_ns_ = 0;
  std::uint64_t period_start_count_ = 0;
  Nanoseconds longest_gap_ns_ = 0;
  double commits_per_ns_ = 0;
};

}  // namespace flatlog
