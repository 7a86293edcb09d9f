#include "storage/log/segment_allocator.h"

#include <algorithm>

namespace flatlog {

SegmentAllocator::SegmentAllocator(SegmentSet& segments, StorageStatistics& statistics)
    : segments_(segments), statistics_(statistics) {
  statistics.block_size_bytes = segments.get_block_size_bytes();
  statistics.capacity_bytes = segments.get_segments().size() * segments.get_segment_size_bytes();
}

// Prefers an unused segment to the oldest one, which retains as much history as possible.
Segment& SegmentAllocator::find_free_segment() const {
  std::deque<Segment>& segments = segments_.get_segments();
  const auto get_sequence = [](const Segment& segment) { return segment.sequence.load(); };
  const auto unused = std::ranges::find(segments, kNoSequence, get_sequence);
  if (unused != segments.end()) return *unused;
  Segment& oldest = *std::ranges::min_element(segments, {}, get_sequence);
  CHECK_LT(oldest.sequence.load(), first_needed_sequence_);
  return oldest;
}

File& SegmentAllocator::allocate_segment(const BatchHeader& first_batch, Nanoseconds now_ns) {
  CHECK(has_free_segment());
  CHECK_EQ(first_batch.position % segments_.get_segment_size_bytes(), 0);
  Segment& segment = find_free_segment();
  CHECK(segment.file != nullptr);
  segment.first_batch = first_batch;
  // The order keeps a reader from taking the recycled segment for a corrupt one.
  segment.first_index = first_batch.first_index;
  raise_atomic(statistics_.first_retained_index, segments_.find_first_index_above(0));
  segment.sequence = first_batch.position / segments_.get_segment_size_bytes();
  --free_segment_count_;
  if (first_batch.position != 0) {
    statistics_.rollover_count.add();
    statistics_.last_rollover_time_ns.store(now_ns, std::memory_order_relaxed);
  }
  return *segment.file;
}

void SegmentAllocator::count_free_segments(Index snapshot_index, LogPosition durable_position) {
  CHECK_LE(durable_position, end_position_);
  first_needed_sequence_ = segments_.find_first_needed_sequence(snapshot_index, durable_position);
  free_segment_count_ = std::ranges::count_if(segments_.get_segments(), [&](const Segment& segment) {
    return segment.sequence == kNoSequence || segment.sequence < first_needed_sequence_;
  });
  publish_free_bytes();
  statistics_.covered_index.store(snapshot_index, std::memory_order_release);
}

void SegmentAllocator::set_end_position(LogPosition position) {
  CHECK_GE(position, end_position_);
  end_position_ = position;
  publish_free_bytes();
}

void SegmentAllocator::publish_free_bytes() {
  const std::size_t segment_size_bytes = segments_.get_segment_size_bytes();
  const std::uint64_t free_bytes =
      round_up(end_position_, segment_size_bytes) - end_position_ + (free_segment_count_ * segment_size_bytes);
  statistics_.free_bytes.store(free_bytes, std::memory_order_relaxed);
}

}  // namespace flatlog
