// Recovery from a log with corrupt entries that the snapshot makes unnecessary.
#include <gtest/gtest.h>

#include "support/known_issue.h"
#include "support/storage_harness.h"

namespace flatlog {
namespace {

using enum RecoveryState;

class CoveredCorruptionTest : public testing::Test, public StorageHarness {
 protected:
  static constexpr std::size_t kBodyOffset = sizeof(BatchHeader);

  CoveredCorruptionTest() {
    start_verified();
    commit_batches(30);
    save_snapshot(appended_ids[20]);
  }

  void corrupt_batch(Index index, std::size_t offset) {
    const BatchLocation location = find_batch(index);
    disk.flip_bit(location.file_name, location.offset + offset);
  }

  void fill_segment() {
    do {
      commit_batches(1);
    } while (find_batch(get_last_index()).header.get_end_position() % options.segment_size_bytes != 0);
  }

  void expect_intact_log_after(Index snapshot_index) {
    ASSERT_EQ(start_process(), kVerified);
    commit_batches(2);
    reboot_host(1);
    ASSERT_EQ(start_process(), kUnverified);
    EXPECT_EQ(read_ids(snapshot_index + 1, 32), get_appended_ids(snapshot_index + 1, 32));
  }
};

TEST_F(CoveredCorruptionTest, CorruptBatchesUpToTheSnapshotAreSkipped) {
  for (const Index index : {1, 6, 20}) corrupt_batch(index, kBodyOffset);
  for (const Index index : {5, 12}) corrupt_batch(index, 0);
  EXPECT_EQ(start_process(), kVerified);
  EXPECT_EQ(replayed_ids, get_appended_ids(21, 30));
  commit_batches(1);
  reboot_host(1);
  EXPECT_EQ(start_process(), kUnverified);
  EXPECT_EQ(read_ids(21, 31), get_appended_ids(21, 31));
}

TEST_F(CoveredCorruptionTest, CorruptRangeThatPassesTheSnapshotMeansDamaged) {
  for (const Index index : {19, 20, 21}) corrupt_batch(index, kBodyOffset);
  reboot_host(1);
  EXPECT_EQ(start_process(), kDamaged);
  EXPECT_TRUE(replayed_ids.empty());
}

TEST_F(CoveredCorruptionTest, SnapshotThatWasUnreadableAtOneStartDoesNotSupersedeALaterOne) {
  save_snapshot(appended_ids[25]);
  for (const char* name : {"snapshot-0", "snapshot-1"}) disk.fail_block_reads(name, 0);
  ASSERT_EQ(start_process(), kVerified);
  disk.clear_read_failures();
  save_snapshot(appended_ids[30]);
  EXPECT_EQ(start_process(), kVerified);
  EXPECT_EQ(loaded_snapshot_id.index, 30);
}

TEST_F(CoveredCorruptionTest, CorruptSegmentHeaderIsSkipped) {
  corrupt_batch(1, 0);
  expect_intact_log_after(20);
}

TEST_F(CoveredCorruptionTest, SkippedSegmentHeaderIsNoDamageAfterARebootAtARollover) {
  corrupt_batch(1, 0);
  ASSERT_EQ(start_process(), kVerified);
  fill_segment();
  const Index last_index = get_last_index();
  reboot_host(0);
  ASSERT_EQ(start_process(), kUnverified);
  EXPECT_EQ(read_ids(21, last_index), get_appended_ids(21, last_index));
}

TEST_F(CoveredCorruptionTest, TransientReadErrorOfAFirstBlockLosesNoEntry) {
  disk.fail_block_reads(find_batch(1).file_name, 0);
  ASSERT_EQ(start_process(), kVerified);
  disk.clear_read_failures();
  ASSERT_EQ(start_process(), kVerified);
  EXPECT_EQ(read_ids(1, 30), get_appended_ids(1, 30));
}

// See journal/bugs/storage/corrupt-header-outlasts-verification.md.
TEST_F(CoveredCorruptionTest, KnownIssueUnreadableFirstBlockIsDamageAfterARebootAtARollover) {
  disk.fail_block_reads(find_batch(1).file_name, 0);
  ASSERT_EQ(start_process(), kVerified);
  fill_segment();
  reboot_host(0);
  check_known_issue(start_process() == kUnverified, "a block that an earlier start skipped makes the replica damaged");
}

// Apart from the unreadable block, the disk is the same as before the segment's reuse.
TEST_F(CoveredCorruptionTest, UnreadableFirstBlockMayHoldTheOnlyBatchOfAReusedSegment) {
  disk.fail_block_reads("segment-0000", 0);
  ASSERT_EQ(start_process(), kVerified);
  for (std::size_t count = 0; count < options.segment_count; ++count) {
    fill_segment();
    save_snapshot(ring->get_last_id());
  }
  auto expected_image = disk.copy_image();
  commit_batches(1);
  const auto image = disk.copy_image();
  std::copy_n(image.at("segment-0000").begin(), disk.get_block_size_bytes(), expected_image.at("segment-0000").begin());
  ASSERT_TRUE(image == expected_image);
  disk.fail_block_reads("segment-0000", 0);
  reboot_host(0);
  EXPECT_EQ(start_process(), kDamaged);
}

TEST_F(CoveredCorruptionTest, SegmentWithASkippedHeaderIsDamageIfItIsErasedAfterItsReuse) {
  corrupt_batch(1, 0);
  ASSERT_EQ(start_process(), kVerified);
  for (std::size_t count = 0; count < options.segment_count; ++count) {
    fill_segment();
    save_snapshot(ring->get_last_id());
  }
  commit_batches(1);
  ASSERT_EQ(find_batch(get_last_index()).file_name, "segment-0000");
  corrupt_batch(get_last_index(), 0);
  reboot_host(1);
  EXPECT_EQ(start_process(), kDamaged);
}

TEST_F(CoveredCorruptionTest, CorruptBodyOfTheLastBatchIsSkipped) {
  save_snapshot(appended_ids[30]);
  ASSERT_EQ(start_process(), kVerified);
  corrupt_batch(30, kBodyOffset);
  expect_intact_log_after(30);
}

TEST_F(CoveredCorruptionTest, CorruptHeaderOfTheLastBatchIsSkipped) {
  save_snapshot(appended_ids[30]);
  corrupt_batch(30, 0);
  expect_intact_log_after(30);
}

TEST_F(CoveredCorruptionTest, CorruptHeaderOfTheLastBatchIsSkippedAfterARestart) {
  save_snapshot(appended_ids[30]);
  ASSERT_EQ(start_process(), kVerified);
  corrupt_batch(30, 0);
  expect_intact_log_after(30);
}

TEST_F(CoveredCorruptionTest, CorruptLastBatchAboveTheSnapshotMeansDamaged) {
  save_snapshot(appended_ids[29]);
  corrupt_batch(30, kBodyOffset);
  EXPECT_EQ(start_process(), kDamaged);
}

}  // namespace
}  // namespace flatlog
