#include "storage/log/segment_allocator.h"

#include <algorithm>
#include <ranges>

namespace flatlog {

SegmentAllocator::SegmentAllocator(SegmentSet& segments, StorageStatistics& statistics)
    : segments_(segments), statistics_(statistics) {
  statistics.block_size_bytes = segments.get_block_size_bytes();
  statistics.capacity_bytes = segments.get_segments().size() * segments.get_segment_size_bytes();
  for (Segment& segment : segments.get_segments()) ring_.push_back({&segment, segment.sequence});
  std::ranges::stable_sort(ring_, {}, &Item::sequence);
  for (const Item item : ring_) {
    if (item.sequence != kNoSequence) append_item(*item.segment, item.sequence, item.segment->first_index);
  }
}

// The loop visits only the segments whose entries were all truncated.
void SegmentAllocator::append_item(Segment& segment, std::uint64_t sequence, Index first_index) {
  for (std::size_t rank = used_count_; rank > 0 && get_used_item(rank - 1).min_first_index > first_index; --rank) {
    get_used_item(rank - 1).min_first_index = first_index;
  }
  get_used_item(used_count_++) = {&segment, sequence, first_index, first_index};
}

template <typename Predicate>
std::size_t SegmentAllocator::count_leading_items(const Predicate& predicate) {
  const auto ranks = std::views::iota(std::size_t{0}, used_count_);
  const auto end =
      std::ranges::partition_point(ranks, [&](std::size_t rank) { return predicate(get_used_item(rank)); });
  return static_cast<std::size_t>(end - ranks.begin());
}

File& SegmentAllocator::allocate_segment(const BatchHeader& first_batch, Nanoseconds now_ns) {
  CHECK(has_free_segment());
  CHECK_EQ(first_batch.position % segments_.get_segment_size_bytes(), 0);
  if (used_count_ == ring_.size()) {
    CHECK_LT(get_used_item(0).sequence, first_needed_sequence_);
    oldest_slot_ = (oldest_slot_ + 1) % ring_.size();
    --used_count_;
  }
  Segment& segment = *get_used_item(used_count_).segment;
  const std::uint64_t sequence = first_batch.position / segments_.get_segment_size_bytes();
  append_item(segment, sequence, first_batch.first_index);
  CHECK(segment.file != nullptr);
  segment.first_batch = first_batch;
  // The order keeps a reader from taking the recycled segment for a corrupt one.
  segment.first_index = first_batch.first_index;
  raise_atomic(statistics_.first_retained_index, get_used_item(0).min_first_index);
  segments_.assign_sequence(segment, sequence);
  --free_segment_count_;
  if (first_batch.position != 0) {
    statistics_.rollover_count.add();
    statistics_.last_rollover_time_ns.store(now_ns, std::memory_order_relaxed);
  }
  return *segment.file;
}

void SegmentAllocator::count_free_segments(Index snapshot_index, LogPosition durable_position) {
  CHECK_LE(durable_position, end_position_);
  // As SegmentSet::find_first_needed_sequence, by binary search.
  const std::size_t segment_size_bytes = segments_.get_segment_size_bytes();
  std::size_t end_rank = count_leading_items([&](const Item& item) {
    return item.sequence * segment_size_bytes < durable_position && item.min_first_index <= snapshot_index + 1;
  });
  // The truncation that has lowered their min_first_index is not yet durable.
  while (end_rank > 0 && get_used_item(end_rank - 1).first_index > snapshot_index + 1) --end_rank;
  first_needed_sequence_ = end_rank == 0 ? 0 : get_used_item(end_rank - 1).sequence;
  free_segment_count_ = ring_.size() - used_count_ +
                        count_leading_items([&](const Item& item) { return item.sequence < first_needed_sequence_; });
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
