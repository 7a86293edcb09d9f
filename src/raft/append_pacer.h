#pragma once

#include <array>
#include <cstdint>

#include "base/batch_pacer.h"
#include "flatlog/types.h"

namespace flatlog {

// Measures the round trip of one member's entries, and spaces their batches with it.
class AppendPacer {
 public:
  [[nodiscard]] bool is_batch_due(Nanoseconds now_ns) const { return now_ns >= pacer_.get_next_batch_ns(); }
  // The batch ends at `last_index`, and may have no entries.
  void record_batch(Index last_index, Nanoseconds now_ns, Nanoseconds min_interval_ns);
  void record_response(Index received_index, Nanoseconds now_ns);
  // Call before entries are sent again. They give no sample, because a response may be to either copy.
  void forget_batches();

  [[nodiscard]] Nanoseconds get_min_round_trip_ns() const { return pacer_.get_min_round_trip_ns(); }
  [[nodiscard]] Nanoseconds get_queue_delay_ns() const { return pacer_.get_queue_delay_ns(); }

 private:
  struct Batch {
    Index last_index = 0;
    Nanoseconds send_ns = 0;
  };

  std::array<Batch, 32> batches_{};  // The oldest unacknowledged ones, from first_batch_number_.
  std::uint32_t first_batch_number_ = 0;
  std::uint32_t next_batch_number_ = 0;
  Index sent_index_ = 0;
  BatchPacer pacer_;
};

}  // namespace flatlog
