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
  [[nodiscard]] Nanoseconds get_longest_commit_delay_ns() const {
    return std::max(commit_delay_ns.value_or(0), oldest_entry_age_ns);
  }
  // Returns the part of longest_stall_ns in which requests waited.
  [[nodiscard]] Nanoseconds get_waited_stall_ns() const {
    return std::min(longest_stall_ns, input_delay_ns + get_longest_commit_delay_ns());
  }

  Nanoseconds duration_ns = 0;
  std::uint64_t request_count = 0;   // Commands and queries that reached the sequencer.
  std::uint64_t applied_count = 0;   // Entries.
  Index in_flight_count = 0;         // Entries that are appended and not applied at the end.
  Nanoseconds input_delay_ns = 0;    // The mean wait of the requests in sockets and queues.
  Nanoseconds longest_stall_ns = 0;  // Without progress. It may have started in an earlier sample.
  Nanoseconds oldest_entry_age_ns = 0;
  std::optional<Nanoseconds> commit_delay_ns;    // The mean of the applied entries.
  std::optional<Nanoseconds> unloaded_delay_ns;  // The same for those that were appended to a short queue.
};

// Measures a leader's delays before and after the append, without a clock read of its own.
class DelayMeter {
 public:
  explicit DelayMeter(Arena& arena) : probes_(arena, kMaxProbeCount) {}

  // Forgets all measurements.
  void restart(Nanoseconds now_ns, Index last_index, Index applied_index);

  void record_request(Nanoseconds input_delay_ns) { input_delay_.add_value(input_delay_ns); }
  // Call after each cycle's appends. A queue of up to `max_unloaded_count` entries in flight is short. Returns a
  // sample once per millisecond.
  std::optional<DelaySample> record_cycle(Nanoseconds now_ns, Index last_index, Index applied_index,
                                          Index max_unloaded_count);

  // Returns when a measured entry was last appended to a short queue.
  [[nodiscard]] Nanoseconds get_unloaded_append_time_ns() const { return unloaded_append_time_ns_; }

 private:
  static constexpr Nanoseconds kSampleIntervalNs = kMillisecond;
  static constexpr Nanoseconds kProbeIntervalNs = 100 * kMicrosecond;
  static constexpr std::size_t kMaxProbeCount = 4096;

  // An entry whose commit delay is measured.
  struct Probe {
    Index index = 0;
    Nanoseconds append_time_ns = 0;
    bool is_unloaded = false;
  };

  struct Mean {
    void add_value(Nanoseconds value_ns) {
      total_ns += value_ns;
      ++count;
    }
    // Starts a new mean.
    std::optional<Nanoseconds> take_value();

    Nanoseconds total_ns = 0;
    std::int64_t count = 0;
  };

  DelaySample finish_sample(Nanoseconds now_ns, Index last_index);

  FixedQueue<Probe> probes_;
  Probe last_probe_;
  Index applied_index_ = 0;
  Nanoseconds progress_time_ns_ = 0;
  Nanoseconds unloaded_append_time_ns_ = 0;

  // Of the current sample.
  Nanoseconds start_time_ns_ = 0;
  Index start_index_ = 0;
  Nanoseconds longest_stall_ns_ = 0;
  Mean input_delay_;
  Mean commit_delay_;
  Mean unloaded_delay_;
};

}  // namespace flatlog
