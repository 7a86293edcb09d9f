#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/fixed_queue.h"
#include "base/units.h"
#include "flatlog/types.h"

namespace flatlog {

// What the requests of about one millisecond experienced. A commit delay runs from an append to the application.
struct DelaySample {
  [[nodiscard]] Nanoseconds get_total_delay_ns() const { return input_delay_ns + commit_delay_ns; }

  Nanoseconds duration_ns = 0;
  std::uint64_t request_count = 0;   // Commands and queries that reached the sequencer.
  std::uint64_t overflow_count = 0;  // Of those: refused because the ring or log was full.
  std::uint64_t applied_count = 0;   // Entries.
  std::uint64_t served_count = 0;    // Applied entries and accepted queries.
  Index in_flight_count = 0;         // Entries that are appended and not applied at the end.
  Nanoseconds longest_stall_ns = 0;  // Without progress. It may have started in an earlier sample.
  // The mean wait of the recent requests in sockets and queues.
  Nanoseconds input_delay_ns = 0;
  // The mean of the entries that were applied last, or the age of the oldest entry in flight if that is more.
  Nanoseconds commit_delay_ns = 0;
  bool has_commit = false;  // An entry was measured in this sample.
};

// Measures a leader's delays before and after the append, without a clock read of its own.
class DelayMeter {
 public:
  explicit DelayMeter(Arena& arena) : probes_(arena, kMaxProbeCount) {}

  // Forgets all measurements.
  void restart(Nanoseconds now_ns, Index last_index, Index applied_index);

  void record_request(Nanoseconds input_delay_ns, std::size_t count) {
    input_delay_.add_value(input_delay_ns, static_cast<std::int64_t>(count));
  }
  void record_accepted_query() { ++query_count_; }
  void record_overflow() { ++overflow_count_; }
  // Call after each cycle's appends. Returns a sample once per millisecond.
  std::optional<DelaySample> record_cycle(Nanoseconds now_ns, Index last_index, Index applied_index);

 private:
  static constexpr Nanoseconds kSampleIntervalNs = kMillisecond;
  static constexpr Nanoseconds kProbeIntervalNs = 100 * kMicrosecond;
  static constexpr std::size_t kMaxProbeCount = 4096;

  // An entry whose commit delay is measured.
  struct Probe {
    Index index = 0;
    Nanoseconds append_time_ns = 0;
  };

  struct Mean {
    void add_value(Nanoseconds value_ns, std::int64_t value_count = 1) {
      total_ns += value_ns * value_count;
      count += value_count;
    }
    [[nodiscard]] std::optional<Nanoseconds> get_value() const {
      return count == 0 ? std::nullopt : std::optional(total_ns / count);
    }

    Nanoseconds total_ns = 0;
    std::int64_t count = 0;
  };

  DelaySample finish_sample(Nanoseconds now_ns, Index last_index);

  FixedQueue<Probe> probes_;
  Probe last_probe_;
  Index applied_index_ = 0;
  Nanoseconds progress_time_ns_ = 0;
  Nanoseconds last_commit_delay_ns_ = 0;
  Mean recent_input_delay_;  // Each sample halves the weight of the earlier ones.

  // Of the current sample.
  Nanoseconds start_time_ns_ = 0;
  Index start_index_ = 0;
  Nanoseconds longest_stall_ns_ = 0;
  Mean input_delay_;
  Mean commit_delay_;
  std::uint64_t query_count_ = 0;
  std::uint64_t overflow_count_ = 0;
};

}  // namespace flatlog
