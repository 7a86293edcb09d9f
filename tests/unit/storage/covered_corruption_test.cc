// Recovery from a log with corrupt entries that the snapshot makes unnecessary.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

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

TEST_F(CoveredCorruptionTest, KnownIssueCorruptSegmentHeaderIsNotSkipped) {
  corrupt_batch(1, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(start_process(), kVerified), "kVerified");
}

}  // namespace
}  // namespace flatlog
