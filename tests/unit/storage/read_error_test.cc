// Blocks that the device cannot read.
#include <gtest/gtest.h>

#include "storage/identity/metadata_file.h"
#include "support/storage_harness.h"

namespace flatlog {
namespace {

using enum RecoveryState;

class ReadErrorTest : public testing::Test, public StorageHarness {
 protected:
  ReadErrorTest() : StorageHarness(get_options(), {.block_size_bytes = kDiskBufferAlignment}) { start_verified(); }

  // A segment holds about 30 batches.
  static StorageOptions get_options() {
    StorageOptions options = kSmallStorageOptions;
    options.segment_size_bytes = 128 * kKibibyte;
    return options;
  }

  void fail_batch_reads(Index index, std::uint64_t offset = 0) {
    const BatchLocation location = find_batch(index);
    disk.fail_block_reads(location.file_name, location.offset + offset);
  }
};

TEST_F(ReadErrorTest, UnreadableBatchMeansDamagedUntilItIsOverwritten) {
  commit_batches(10);
  fail_batch_reads(5);
  ASSERT_EQ(start_process(), kDamaged);
  EXPECT_EQ(replayed_ids, get_appended_ids(1, 4));
  commit_batches(3);
  hard_state.recovery_state = kVerified;
  save_hard_state();
  EXPECT_EQ(start_process(), kVerified);
  EXPECT_EQ(replayed_ids, get_appended_ids(1, 7));
}

TEST_F(ReadErrorTest, UnreadableLastBatchIsNoTornTail) {
  for (const Index last_index : {1, 2, 16, 17}) {
    for (const std::size_t offset : {std::size_t{0}, kDiskBufferAlignment}) {
      reboot_host(0);
      disk.wipe_files();
      commit_index = 0;
      start_verified();
      commit_batches(last_index, kMaxCommandBytes);
      fail_batch_reads(last_index, offset);
      reboot_host(1);
      EXPECT_EQ(start_process(), kDamaged) << "last_index=" << last_index << " offset=" << offset;
      EXPECT_EQ(get_last_index(), last_index - 1);
    }
  }
}

TEST_F(ReadErrorTest, UnreadableUnusedBlocksAreHarmless) {
  commit_batches(3);
  fail_batch_reads(3, 2 * kDiskBufferAlignment);
  disk.fail_block_reads("segment-0003", 0);
  reboot_host(1);
  EXPECT_EQ(start_process(), kUnverified);
  commit_batches(100);
  EXPECT_EQ(read_ids(1, 103), get_appended_ids(1, 103));
}

TEST(SmallBlockReadErrorTest, UnreadableBlockLeavesItsNeighborsReadable) {
  StorageHarness harness;
  harness.start_verified();
  harness.commit_batches(3);
  const StorageHarness::BatchLocation location = harness.find_batch(3);
  harness.disk.fail_block_reads(location.file_name, location.offset + location.header.size_bytes);
  EXPECT_EQ(harness.start_process(), kVerified);
}

TEST_F(ReadErrorTest, EachUnreadableMetadataSlotIsRewritten) {
  for (std::size_t slot = 0; slot < 4; ++slot) {
    hard_state = {.voted_for = 9, .recovery_state = kVerified};
    save_hard_state();
    disk.fail_block_reads(kMetadataFileName, slot * kDiskBufferAlignment);
    reboot_host(1);
    EXPECT_EQ(start_process(), slot < 2 ? kUnverified : kDamaged) << "slot " << slot;
    hard_state.recovery_state = kVerified;
    save_hard_state();
    reboot_host(1);
    EXPECT_EQ(start_process(), kUnverified) << "slot " << slot;
  }
}

TEST_F(ReadErrorTest, UnreadableSnapshotGivesWayToTheOlderOne) {
  commit_batches(10);
  save_snapshot(appended_ids[4]);
  save_snapshot(appended_ids[8]);
  disk.fail_block_reads("snapshot-1", 2 * kDiskBufferAlignment);
  std::vector<std::byte> content(20'000);
  EXPECT_THROW(storage->get_snapshot_store().open_newest()->read_bytes(content), SnapshotUnreadable);
  EXPECT_EQ(get_statistics().corrupt_read_count, 1);
  EXPECT_EQ(start_process(), kVerified);
  EXPECT_EQ(replayed_ids, get_appended_ids(5, 10));
}

TEST_F(ReadErrorTest, ReaderServesTheEntriesAroundAnUnreadableBatch) {
  commit_batches(100);
  fail_batch_reads(50);
  EXPECT_EQ(read_ids(1, 100), get_appended_ids(1, 49));
  EXPECT_EQ(get_statistics().corrupt_read_count, 1);
  EXPECT_EQ(read_ids(51, 100), get_appended_ids(51, 100));

  save_snapshot(appended_ids[50]);
  EXPECT_EQ(storage->create_log_reader(ReadMode::kSynchronous)->read_entries(50, 100).status, ReadStatus::kNotRetained);
  EXPECT_EQ(get_statistics().first_retained_index, 51);
}

}  // namespace
}  // namespace flatlog
