#pragma once

#include <optional>
#include <span>

#include "storage/disk_format.h"

namespace flatlog {

// The batches in flight: their buffers, how many there may be, and which are durable. For the disk thread.
// Writes are numbered in order of submission, and may complete in any order.
class WriteWindow {
 public:
  static constexpr Nanoseconds kFastWriteNs = 50 * kMicrosecond;

  // Each buffer holds `buffer_size_bytes`.
  WriteWindow(const StorageOptions& options, std::size_t buffer_size_bytes, Arena& arena);

  [[nodiscard]] std::size_t get_depth() const { return slots_.size(); }
  [[nodiscard]] std::size_t get_in_flight_count() const { return submitted_count_ - durable_count_; }
  // Returns 0 if no write is in flight.
  [[nodiscard]] Nanoseconds get_oldest_submit_time_ns() const {
    return get_in_flight_count() == 0 ? 0 : get_slot(durable_count_).submit_time_ns;
  }
  // Returns whether writes are so short that a few microseconds of the thread's other work matter.
  [[nodiscard]] bool are_writes_fast() const { return mean_latency_ns_ < kFastWriteNs; }
  [[nodiscard]] bool can_submit(Nanoseconds now_ns) const { return get_in_flight_count() == 0 || can_overlap(now_ns); }

  // Precondition of both: can_submit.
  [[nodiscard]] MutableBytes get_next_buffer() const { return get_slot(submitted_count_).buffer; }
  // Marks the batch in the next buffer as in flight, and returns its write number.
  std::uint64_t add_write(Nanoseconds now_ns);

  // Returns the write's latency.
  Nanoseconds complete_write(std::uint64_t write_number, Nanoseconds now_ns);
  // Removes the oldest write if it is complete. A later one counts only after it, since a log has no gaps.
  std::optional<BatchHeader> take_durable_batch();

 private:
  struct Slot {
    MutableBytes buffer;
    Nanoseconds submit_time_ns = 0;
    bool is_complete = false;
  };

  [[nodiscard]] Slot& get_slot(std::uint64_t write_number) const { return slots_[write_number % slots_.size()]; }
  [[nodiscard]] bool can_overlap(Nanoseconds now_ns) const;

  bool is_depth_automatic_;
  Nanoseconds min_interval_ns_;
  std::span<Slot> slots_;
  std::uint64_t submitted_count_ = 0;
  std::uint64_t durable_count_ = 0;  // At most submitted_count_, and less by at most the depth.
  Nanoseconds last_submit_time_ns_ = 0;
  Nanoseconds mean_latency_ns_ = kMillisecond;  // The disk counts as slow until it is measured.
};

}  // namespace flatlog
