#pragma once

#include <vector>

#include "storage/log/log_state.h"
#include "storage/log/segment_set.h"

namespace flatlog {

// Decides which segment the log continues in, and publishes the free space. For the disk thread, so no method but
// the constructor visits all segments.
class SegmentAllocator {
 public:
  SegmentAllocator(SegmentSet& segments, StorageStatistics& statistics);

  [[nodiscard]] bool has_free_segment() const { return free_segment_count_ > 0; }
  // Reuses a free segment for the part of the log that starts with `first_batch`. Precondition: has_free_segment.
  File& allocate_segment(const BatchHeader& first_batch, Nanoseconds now_ns);

  // Frees the segments that a snapshot at `snapshot_index` and the log up to `durable_position` make unnecessary.
  void count_free_segments(Index snapshot_index, LogPosition durable_position);
  // Accounts for the writes that were submitted up to `position`.
  void set_end_position(LogPosition position);

 private:
  struct Item {
    Segment* segment = nullptr;
    std::uint64_t sequence = kNoSequence;
    Index first_index = kNoIndex;
    Index min_first_index = kNoIndex;  // Of this segment and all later ones, which a truncation can make lower.
  };

  // `rank` is 0 for the oldest used segment.
  [[nodiscard]] Item& get_used_item(std::size_t rank) { return ring_[(oldest_slot_ + rank) % ring_.size()]; }
  // Returns the number of used segments that precede the first one for which `predicate` is false.
  template <typename Predicate>
  [[nodiscard]] std::size_t count_leading_items(const Predicate& predicate);
  void append_item(Segment& segment, std::uint64_t sequence, Index first_index);
  void publish_free_bytes();

  SegmentSet& segments_;
  StorageStatistics& statistics_;
  // The used segments by sequence, and then the unused ones. Those are taken first, which retains the most history.
  std::vector<Item> ring_;
  std::size_t oldest_slot_ = 0;
  std::size_t used_count_ = 0;
  LogPosition end_position_ = 0;
  std::uint64_t first_needed_sequence_ = 0;
  std::size_t free_segment_count_ = 0;  // Those that are unused, or below first_needed_sequence_.
};

}  // namespace flatlog
