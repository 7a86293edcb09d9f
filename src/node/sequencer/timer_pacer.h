#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/units.h"
#include "flatlog/state_machine.h"

namespace flatlog {

// A state machine does bounded timer work per entry, so overdue work drains only as fast as entries are appended. This
// decides how many no-ops a leader adds, so that it appends one entry per kEntryIntervalNs, or as many as commit
// without a queue. They are evenly spaced, so a command waits for few of them. See journal/expiry-pacing.md.
class TimerPacer {
 public:
  static constexpr Nanoseconds kEntryIntervalNs = 2 * kMicrosecond;
  static constexpr Nanoseconds kMaxBurstNs = 256 * kEntryIntervalNs;  // For a thread that sleeps between cycles.
  // The leader learns that the work is done only when it applies an entry. Unapplied entries are therefore limited to
  // a window of at most kMinWindowCount plus those applied since work became overdue, which at most doubles the entries
  // that it takes.
  static constexpr Index kMinWindowCount = 8;
  static constexpr Index kMaxWindowCount = 8192;

  struct LogPosition {
    Index last_index = 0;
    Index applied_index = 0;
    Nanoseconds applied_age_ns = 0;  // Since the append of the entry at applied_index.
  };

  // Call in each cycle in which no work is overdue.
  void stop_pacing() { is_pacing_ = false; }
  // Call while clients are refused for overload. Their commands do timer work too.
  void minimize_window() {
    window_count_ = kMinWindowCount;
    jitter_ns_ = 0;
  }

  // Call in each other cycle, and append the returned number of no-ops.
  std::size_t take_no_op_count(Nanoseconds now_ns, const LogPosition& position) {
    const Index last_index = position.last_index;
    if (!is_pacing_) {
      *this = {};
      is_pacing_ = true;
      applied_index_ = position.applied_index;
      paced_index_ = last_index;
      round_end_index_ = last_index + 1;
      paced_time_ns_ = now_ns - (static_cast<Nanoseconds>(kMinWindowCount) * kEntryIntervalNs);
    }
    if (position.applied_index > applied_index_) update_window(position);
    // Other entries use up time too.
    const auto other_count = static_cast<Nanoseconds>(last_index - std::min(last_index, paced_index_));
    paced_time_ns_ = std::min(std::max(paced_time_ns_, now_ns - kMaxBurstNs) + (other_count * kEntryIntervalNs),
                              now_ns + kMaxBurstNs);
    const auto credit_count = static_cast<Index>(std::max<Nanoseconds>(now_ns - paced_time_ns_, 0) / kEntryIntervalNs);
    const Index window_end_index = applied_index_ + window_count_;
    const Index no_op_count = std::min(credit_count, window_end_index - std::min(window_end_index, last_index));
    paced_time_ns_ += static_cast<Nanoseconds>(no_op_count) * kEntryIntervalNs;
    paced_index_ = last_index + no_op_count;
    round_no_op_count_ += no_op_count;
    return no_op_count;
  }

 private:
  // A round's delay shows a queue if it exceeds the base delay by this fraction, plus kDelayToleranceNs.
  static constexpr Nanoseconds kToleranceDivisor = 4;
  static constexpr Nanoseconds kDelayToleranceNs = 250 * kMicrosecond;
  // After the first queue, the window grows by this fraction of the applied entries.
  static constexpr Index kGrowthDivisor = 8;

  // A round ends when the first entry that was appended in it is applied. Its delay is the shortest in it, because
  // with group commit, only the last entry of a batch shows whether a full batch was waiting before it.
  void update_window(const LogPosition& position) {
    const Index applied_count = position.applied_index - std::exchange(applied_index_, position.applied_index);
    growth_credit_ += has_queued_ ? applied_count : applied_count * kGrowthDivisor;
    window_count_ = std::min(window_count_ + (growth_credit_ / kGrowthDivisor), kMaxWindowCount);
    growth_credit_ %= kGrowthDivisor;
    round_delay_ns_ = std::min(round_delay_ns_, position.applied_age_ns);
    if (applied_index_ < round_end_index_) return;
    round_end_index_ = position.last_index + 1;
    const Nanoseconds delay_ns = std::exchange(round_delay_ns_, kNoDeadline);
    base_delay_ns_ = std::min(base_delay_ns_, delay_ns);
    const Nanoseconds normal_delay_ns = base_delay_ns_ + jitter_ns_;
    const Nanoseconds tolerance_ns = (normal_delay_ns / kToleranceDivisor) + kDelayToleranceNs;
    const Index no_op_count = previous_no_op_count_ + round_no_op_count_;
    previous_no_op_count_ = std::exchange(round_no_op_count_, 0);
    if (delay_ns <= normal_delay_ns + tolerance_ns) return;
    // So few no-ops cause no queue, so the disk or network varies or has slowed. One stall moves only one step.
    if (no_op_count <= 4 * kMinWindowCount) jitter_ns_ += tolerance_ns;
    has_queued_ = true;
    window_count_ = std::max(window_count_ / 2, kMinWindowCount);
  }

  bool is_pacing_ = false;
  bool has_queued_ = false;
  Index round_no_op_count_ = 0;
  Index previous_no_op_count_ = 0;  // Of the round before.
  Index window_count_ = kMinWindowCount;
  Index growth_credit_ = 0;  // In 1/kGrowthDivisor of an entry.
  Index applied_index_ = 0;
  Index round_end_index_ = 0;
  Nanoseconds round_delay_ns_ = kNoDeadline;
  Nanoseconds base_delay_ns_ = kNoDeadline;  // The shortest of the rounds.
  Nanoseconds jitter_ns_ = 0;                // How far the delay exceeds that without a queue of no-ops.
  Index paced_index_ = 0;                    // The entries up to it have used the time up to paced_time_ns_.
  Nanoseconds paced_time_ns_ = 0;
};

}  // namespace flatlog
