#pragma once

#include <array>
#include <cstdint>

#include "base/units.h"
#include "flatlog/types.h"

namespace flatlog {

// Measures the round trip of one member's entries, and spaces their batches by a small fraction of it. A path that is
// long, or that queues, so gets fewer and larger packets. See journal/peer-batching.md.
class AppendPacer {
 public:
  [[nodiscard]] bool is_batch_due(Nanoseconds now_ns) const { return now_ns >= next_batch_ns_; }
  // The batch ends at `last_index`, and may have no entries.
  void record_batch(Index last_index, Nanoseconds now_ns, Nanoseconds min_interval_ns);
  void record_response(Index received_index, Nanoseconds now_ns);
  // Call before entries are sent again. They give no sample, because a response may be to either copy.
  void forget_batches();

  // Returns 0 before the first sample.
  [[nodiscard]] Nanoseconds get_min_round_trip_ns() const;
  // Returns by how much the recent round trips exceed the minimum.
  [[nodiscard]] Nanoseconds get_queue_delay_ns() const;

 private:
  struct Batch {
    Index last_index = 0;
    Nanoseconds send_ns = 0;
  };

  void record_sample(Nanoseconds sample_ns, bool is_upper_bound, Nanoseconds now_ns);

  std::array<Batch, 32> batches_{};  // The oldest unacknowledged ones, from first_batch_number_.
  std::uint32_t first_batch_number_ = 0;
  std::uint32_t next_batch_number_ = 0;
  Index sent_index_ = 0;
  Nanoseconds next_batch_ns_ = 0;
  Nanoseconds round_trip_ns_ = 0;
  std::array<Nanoseconds, 2> min_round_trips_ns_{};  // Of the current and the previous period.
  Nanoseconds period_end_ns_ = 0;
};

}  // namespace flatlog
