// The evidence of the flight recorder: the recent periods in which one stage of a replica was delayed.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

#include "base/seqlock.h"
#include "config/config.h"

namespace flatlog {

// In monotonic time.
struct TimeRange {
  [[nodiscard]] Nanoseconds get_duration_ns() const { return end_ns - start_ns; }
  [[nodiscard]] Nanoseconds get_overlap_ns(const TimeRange& other) const {
    return std::max<Nanoseconds>(std::min(end_ns, other.end_ns) - std::max(start_ns, other.start_ns), 0);
  }

  Nanoseconds start_ns = 0;
  Nanoseconds end_ns = 0;
};

// One agent adds disjoint periods, and any thread reads them.
class DelayHistory {
 public:
  void add_delay(const TimeRange& delay) { delays_[count_++ % delays_.size()].store(delay); }
  [[nodiscard]] Nanoseconds sum_overlap_ns(const TimeRange& period) const {
    Nanoseconds total_ns = 0;
    for (const Seqlock<TimeRange>& delay : delays_) total_ns += delay.load().get_overlap_ns(period);
    return total_ns;
  }

 private:
  std::array<Seqlock<TimeRange>, 32> delays_;
  std::size_t count_ = 0;
};

// Returns the longest time for which a thread may sleep between two polls of an idle agent.
inline Nanoseconds get_max_sleep_ns(const Config& config, bool is_spinning) {
  return is_spinning ? 0 : config.limit_poll_interval(config.heartbeat_interval_ns / 2);
}

// Records the long gaps between the starts of an agent's polls: its thread did not run, or one poll took that long.
class PauseMeter {
 public:
  PauseMeter(const Config& config, bool is_spinning)
      : min_pause_ns_(config.stall_threshold_ns / 2), max_sleep_ns_(get_max_sleep_ns(config, is_spinning)) {}

  // `now_ns` is the start of the poll. A thread sleeps only after a poll without work.
  void record_poll(Nanoseconds now_ns, std::size_t work_count) {
    if (now_ns > deadline_ns_) [[unlikely]] {
      history_.add_delay({poll_ns_, now_ns});
    }
    poll_ns_ = now_ns;
    deadline_ns_ = now_ns + min_pause_ns_ + (work_count == 0 ? max_sleep_ns_ : 0);
  }
  // Any thread.
  [[nodiscard]] const DelayHistory& get_history() const { return history_; }

 private:
  const Nanoseconds min_pause_ns_;
  const Nanoseconds max_sleep_ns_;
  Nanoseconds poll_ns_ = 0;
  Nanoseconds deadline_ns_ = kNoDeadline;
  DelayHistory history_;
};

// Times one entry at a time through one stage of the log, and records those that take much longer than the median.
class StageMeter {
 public:
  explicit StageMeter(Nanoseconds min_excess_ns) : min_excess_ns_(min_excess_ns) {}

  // The entries up to `input_index` have entered the stage, and those up to `output_index` have left it.
  void record_progress(Nanoseconds now_ns, Index input_index, Index output_index) {
    // A truncation can remove the timed entry.
    if (timed_index_ > input_index) timed_index_ = 0;
    if (timed_index_ != 0 && output_index >= timed_index_) finish_sample(now_ns);
    if (timed_index_ != 0 || input_index <= output_index) return;
    timed_index_ = input_index;
    start_ns_ = now_ns;
  }
  void cancel_sample() { timed_index_ = 0; }

  [[nodiscard]] Nanoseconds get_median_ns() const { return median_ns_; }
  // With group commit, an entry also waits for the write before its own, so twice the median is normal.
  [[nodiscard]] Nanoseconds get_limit_ns() const {
    return sample_count_ < kInitialSampleCount ? kNoDeadline : 2 * median_ns_ + min_excess_ns_;
  }
  // Includes the entry that is still in the stage at `now_ns`.
  [[nodiscard]] Nanoseconds sum_overlap_ns(const TimeRange& period, Nanoseconds now_ns) const {
    const bool is_late = timed_index_ != 0 && now_ns - start_ns_ > get_limit_ns();
    return history_.sum_overlap_ns(period) + (is_late ? period.get_overlap_ns({start_ns_, now_ns}) : 0);
  }

 private:
  static constexpr std::uint64_t kInitialSampleCount = 4;
  // The estimate moves towards each sample at this rate, so it follows a lasting change within about a second.
  static constexpr Nanoseconds kAdaptationNs = 256 * kMillisecond;
  static constexpr Nanoseconds kMaxSampleWeightNs = kAdaptationNs / 8;
  static constexpr Nanoseconds kMinStepBaseNs = 50 * kMicrosecond;

  void finish_sample(Nanoseconds now_ns) {
    timed_index_ = 0;
    const Nanoseconds delay_ns = now_ns - start_ns_;
    if (delay_ns > get_limit_ns()) history_.add_delay({start_ns_, now_ns});
    const Nanoseconds weight_ns = std::min(now_ns - std::exchange(sample_ns_, now_ns), kMaxSampleWeightNs);
    const Nanoseconds step_ns = (median_ns_ + kMinStepBaseNs) / 8 * weight_ns / (kAdaptationNs / 8) + 1;
    if (++sample_count_ > kInitialSampleCount) {
      median_ns_ += std::clamp(delay_ns - median_ns_, -step_ns, step_ns);
    } else if (sample_count_ == 1 || delay_ns < median_ns_) {
      median_ns_ = delay_ns;
    }
  }

  const Nanoseconds min_excess_ns_;
  Index timed_index_ = 0;  // 0 if the stage is empty.
  Nanoseconds start_ns_ = 0;
  Nanoseconds sample_ns_ = 0;
  Nanoseconds median_ns_ = 0;
  std::uint64_t sample_count_ = 0;
  DelayHistory history_;
};

}  // namespace flatlog
