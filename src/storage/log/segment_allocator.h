#pragma once

#include "storage/log/log_state.h"
#include "storage/log/segment_set.h"

namespace flatlog {

// Decides which segment the log continues in, and publishes the free space. For the disk thread.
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
  [[nodiscard]] Segment& find_free_segment() const;
  void publish_free_bytes();

  SegmentSet& segments_;
  StorageStatistics& statistics_;
  LogPosition end_position_ = 0;
  std::uint64_t first_needed_sequence_ = 0;
  std::size_t free_segment_count_ = 0;  // Those that are unused, or below first_needed_sequence_.
};

}  // namespace flatlog
