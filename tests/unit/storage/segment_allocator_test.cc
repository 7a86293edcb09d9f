#include "storage/log/segment_allocator.h"

#include <gtest/gtest.h>

#include "support/storage_harness.h"

namespace flatlog {
namespace {

constexpr std::size_t kSegmentCount = 50;
constexpr std::size_t kSegmentBytes = 4096;

class SegmentAllocatorTest : public testing::Test {
 protected:
  SegmentAllocatorTest() {
    for (Segment& segment : segments.get_segments()) segment.file = disk.open_file(segment.name);
    restart_allocator();
  }

  static DirectoryIdentity make_identity() {
    DirectoryIdentity identity;
    identity.block_size_bytes = 512;
    identity.segment_size_bytes = kSegmentBytes;
    return identity;
  }

  void restart_allocator() {
    allocator.emplace(segments, statistics);
    allocator->set_end_position(end_position);
    allocator->count_free_segments(snapshot_index, end_position);
  }

  File& allocate_segment(Index first_index) {
    BatchHeader header;
    header.position = end_position;
    header.first_index = first_index;
    File& file = allocator->allocate_segment(header, 0);
    allocator->set_end_position(end_position += kSegmentBytes);
    return file;
  }

  ManualClock clock;
  SimulatedDisk disk{clock};
  SegmentSet segments{disk, make_identity(), kSegmentCount};
  StorageStatistics statistics;
  std::optional<SegmentAllocator> allocator;
  LogPosition end_position = 0;
  Index snapshot_index = 0;
};

TEST_F(SegmentAllocatorTest, AgreesWithScansOfAllSegmentsDespiteTruncationsAndRestarts) {
  Random random(1);
  Index first_index = 1;
  for (int step = 0; step < 5000; ++step) {
    if (random() % 100 == 0) restart_allocator();
    if (allocator->has_free_segment()) {
      const File& file = allocate_segment(first_index);
      ASSERT_EQ(segments.find_segment(end_position - 1)->file.get(), &file);
      ASSERT_EQ(statistics.first_retained_index, segments.find_first_index_above(0));
    }
    if (random() % 40 == 0) snapshot_index += random() % (first_index - snapshot_index);
    const Index truncated_count = random() % 6 == 0 ? random() % 40 : 0;
    first_index += 10;
    first_index -= std::min(truncated_count, first_index - snapshot_index - 1);
    const LogPosition durable_position = end_position - std::min(end_position, random() % (3 * kSegmentBytes));
    allocator->count_free_segments(snapshot_index, durable_position);
    const std::uint64_t needed_sequence = segments.find_first_needed_sequence(snapshot_index, durable_position);
    const auto is_free = [&](std::uint64_t sequence) { return sequence == kNoSequence || sequence < needed_sequence; };
    ASSERT_EQ(statistics.free_bytes,
              std::ranges::count_if(segments.get_segments(), is_free, &Segment::sequence) * kSegmentBytes);
  }
  EXPECT_GT(end_position, 20 * kSegmentCount * kSegmentBytes);
}

// The values in the other segments would change the result of any scan that read them.
TEST_F(SegmentAllocatorTest, RolloverReadsNoOtherSegment) {
  for (Index index = 1; index <= kSegmentCount; ++index) allocate_segment(index);
  std::deque<Segment>& files = segments.get_segments();
  files[10].set_contents(kNoSequence, 1);
  files[11].set_contents(kSegmentCount - 1, 1);
  allocator->count_free_segments(1, end_position);
  EXPECT_EQ(statistics.free_bytes, kSegmentBytes);
  EXPECT_EQ(segments.find_segment(end_position - 1), &files.back());
  EXPECT_EQ(&allocate_segment(kSegmentCount + 1), files.front().file.get());
  EXPECT_EQ(statistics.first_retained_index, 2);
}

}  // namespace
}  // namespace flatlog
