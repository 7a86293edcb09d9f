#include <gtest/gtest.h>

#include "storage/snapshot/snapshot_chunks.h"
#include "support/storage_harness.h"

namespace flatlog {
namespace {

using enum RecoveryState;

class SnapshotTest : public testing::Test, public StorageHarness {
 protected:
  SnapshotTest() { start_verified(); }
  SnapshotStore& get_store() { return storage->get_snapshot_store(); }

  // Gives one chunk of snapshot-1 the content that it has in `old_image`, as a lost write does.
  void revert_chunk(const DiskImage& old_image, std::size_t chunk_number) {
    const std::size_t offset = get_slot_size_bytes(disk) + (chunk_number * options.transfer_size_bytes);
    std::vector<std::byte> content = disk.copy_image().at("snapshot-1");
    copy_bytes(MutableBytes(content).subspan(offset),
               Bytes(old_image.at("snapshot-1")).subspan(offset, options.transfer_size_bytes));
    disk.overwrite_file("snapshot-1", content);
  }

  void write_abandoned_snapshot() {
    const auto writer = get_store().create_writer({});
    writer->write_bytes(make_random_bytes(20'000, 0));
    writer->finish_content(ring->get_last_id());
  }

  void read_newest_content() {
    std::vector<std::byte> content(get_store().get_newest_info().size_bytes);
    get_store().open_newest()->read_bytes(content);
  }
};

TEST_F(SnapshotTest, ContentOfAnySizeRoundTrips) {
  EXPECT_EQ(get_store().open_newest(), nullptr);
  Index index = 0;
  for (const std::size_t size_bytes : {50'000, 0, 1, 8183, 8184, 8185, 2 * 8184}) {
    save_snapshot({++index, 1, 1}, size_bytes);
    start_process();
    EXPECT_EQ(loaded_snapshot, make_random_bytes(size_bytes, index));
    EXPECT_EQ(get_store().get_newest_info().checksum, compute_checksum(loaded_snapshot));
    std::vector<std::byte> too_long(size_bytes + 1);
    EXPECT_THROW(get_store().open_newest()->read_bytes(too_long), SnapshotUnreadable);
  }
}

TEST_F(SnapshotTest, ReadAheadReturnsAllGroupsAndReportsAnUnreadableBlock) {
  constexpr std::size_t kSizeBytes = 17 * kMebibyte;
  save_snapshot({1, 1, 1}, kSizeBytes);
  const auto read_content = [&] {
    const auto reader = get_store().open_newest();
    std::vector<std::byte> content(kSizeBytes);
    reader->read_bytes(std::span(content).first(10'000));
    reader->enable_read_ahead();
    reader->read_bytes(std::span(content).subspan(10'000));
    return content;
  };
  EXPECT_TRUE(read_content() == make_random_bytes(kSizeBytes, 1));
  disk.fail_block_reads("snapshot-0", 13 * kMebibyte);
  EXPECT_THROW(read_content(), SnapshotUnreadable);
}

TEST_F(SnapshotTest, AbandonedOrOlderSnapshotDoesNotReplaceTheNewest) {
  save_snapshot({10, 1, 1});
  save_snapshot({5, 1, 1});
  std::size_t paced_bytes = 0;
  auto writer = get_store().create_writer([&](std::size_t size_bytes) { paced_bytes += size_bytes; });
  writer->write_bytes(make_random_bytes(30'000, 0));
  writer->finish_content({20, 1, 1});
  writer.reset();
  EXPECT_EQ(paced_bytes, 32 * kKibibyte);
  start_process();
  EXPECT_EQ(loaded_snapshot_id.index, 10);
}

TEST_F(SnapshotTest, ReaderOfAnOverwrittenSlotThrows) {
  save_snapshot({10, 1, 1});
  const auto reader = get_store().open_newest();
  save_snapshot({20, 1, 1});
  save_snapshot({30, 1, 1});
  std::vector<std::byte> content(10);
  EXPECT_THROW(reader->read_bytes(content), SnapshotUnreadable);
}

TEST_F(SnapshotTest, SnapshotBeyondTheEndOfTheLogResetsTheLog) {
  commit_batches(5);
  save_snapshot({100, 4, 1});
  EXPECT_EQ(start_process(), kVerified);
  EXPECT_EQ(get_writer().get_durable_index(), 100);
  EXPECT_EQ(get_statistics().first_retained_index, 101);
  EXPECT_EQ(hard_state.term, 4);
  term = 4;
  commit_batches(2);
  EXPECT_EQ(start_process(), kVerified);
  EXPECT_EQ(replayed_ids, get_appended_ids(101, 102));
}

TEST_F(SnapshotTest, LogThatDivergedFromTheSnapshotIsNotReplayedOrServed) {
  append_entries(30);
  drain_writer();
  save_snapshot({20, 2, 1234});
  EXPECT_EQ(start_process(), kVerified);
  EXPECT_TRUE(replayed_ids.empty());
  EXPECT_EQ(get_statistics().first_retained_index, 21);
}

TEST_F(SnapshotTest, LogThatDivergedInTheSegmentBeforeTheScanIsNotServed) {
  commit_batches(60);
  ASSERT_EQ(find_batch(57).offset, 0);
  save_snapshot({56, 2, 1234});
  start_process();
  EXPECT_EQ(get_statistics().first_retained_index, 57);
}

TEST_F(SnapshotTest, CancelledEntriesThatChainToALaterSnapshotAreNotReplayed) {
  append_entries(30);
  drain_writer();
  const EntryId snapshot_id = appended_ids[20];
  truncate_log(10);
  commit_batches(1);
  save_snapshot(snapshot_id);
  EXPECT_EQ(start_process(), kVerified);
  EXPECT_TRUE(replayed_ids.empty());
}

TEST_F(SnapshotTest, CorruptNewestSnapshotFallsBackToTheOlderOne) {
  commit_batches(100);
  save_snapshot(appended_ids[30]);
  save_snapshot(appended_ids[90]);
  const DiskImage image = disk.copy_image();
  const SimulatedMarkerPage saved_marker = marker;
  for (const std::size_t offset : {40, 4096, 20'000}) {
    kill_process();
    disk.restore_image(image);
    marker = saved_marker;
    disk.flip_bit("snapshot-1", offset);
    EXPECT_EQ(start_process(), kVerified);
    EXPECT_EQ(loaded_snapshot, make_random_bytes(20'000, 30));
    EXPECT_EQ(replayed_ids, get_appended_ids(31, 100));
  }
}

TEST_F(SnapshotTest, ChunkOfAnInterruptedSaveFailsItsOwnChecksum) {
  commit_batches(100);
  save_snapshot(appended_ids[30]);
  write_abandoned_snapshot();
  const DiskImage old_image = disk.copy_image();
  start_process();
  save_snapshot(appended_ids[90]);
  revert_chunk(old_image, 0);
  std::vector<std::byte> content(1);
  EXPECT_THROW(get_store().open_newest()->read_bytes(content), SnapshotUnreadable);
}

// Version 0.4 could write such a file.
TEST_F(SnapshotTest, ChunkOfAnotherSaveWithTheSameSequenceFailsTheChecksumOfTheContent) {
  commit_batches(100);
  save_snapshot(appended_ids[30]);
  save_snapshot(appended_ids[90]);
  const auto header = load_struct<SnapshotHeader>(disk.copy_image().at("snapshot-1"));
  ChunkWriter(*disk.open_file("snapshot-1"), get_slot_size_bytes(disk), header, {})
      .write_bytes(make_random_bytes(10'000, 0));
  EXPECT_THROW(read_newest_content(), SnapshotUnreadable);
  EXPECT_EQ(start_process(), kVerified);
  EXPECT_EQ(loaded_snapshot, make_random_bytes(20'000, 30));
}

TEST_F(SnapshotTest, InterruptedRepairOfTheNewestSnapshotLeavesTheOlderOne) {
  commit_batches(100);
  save_snapshot(appended_ids[30]);
  const std::array<std::function<void()>, 3> faults = {[&] { disk.flip_bit("snapshot-1", 40); },
                                                       [&] {
                                                         disk.flip_bit("snapshot-1", 20'000);
                                                         storage->scrub_files({});
                                                       },
                                                       [&] {
                                                         disk.flip_bit("snapshot-1", 20'000);
                                                         EXPECT_THROW(read_newest_content(), SnapshotUnreadable);
                                                       }};
  for (const auto& inject_fault : faults) {
    save_snapshot(appended_ids[90]);
    inject_fault();
    for (int count = 0; count < 2; ++count) write_abandoned_snapshot();
    ASSERT_EQ(start_process(), kVerified);
    ASSERT_EQ(loaded_snapshot_id.index, 30);
  }
}

TEST_F(SnapshotTest, FinishedRepairOfTheNewestSnapshotLeavesTheOlderOne) {
  commit_batches(100);
  save_snapshot(appended_ids[30]);
  save_snapshot(appended_ids[90]);
  disk.flip_bit("snapshot-1", 40);
  save_snapshot(appended_ids[100]);
  EXPECT_EQ(storage->find_deleted_file(), "");
  EXPECT_EQ(get_store().get_previous_info().last_id.index, 30);
  EXPECT_EQ(start_process(), kVerified);
  EXPECT_EQ(loaded_snapshot_id.index, 100);
}

TEST_F(SnapshotTest, TransientReadErrorDoesNotCostTheNewestSnapshot) {
  commit_batches(100);
  save_snapshot(appended_ids[30]);
  save_snapshot(appended_ids[90]);
  disk.flip_bit("snapshot-1", 20'000);
  ASSERT_THROW(read_newest_content(), SnapshotUnreadable);
  disk.flip_bit("snapshot-1", 20'000);
  write_abandoned_snapshot();
  EXPECT_EQ(start_process(), kVerified);
  EXPECT_EQ(loaded_snapshot_id.index, 90);
}

TEST_F(SnapshotTest, CorruptSnapshotWithoutAContiguousLogMeansDamaged) {
  commit_batches(200);
  save_snapshot(appended_ids[30]);
  save_snapshot(appended_ids[200]);
  commit_batches(100);
  disk.flip_bit("snapshot-1", 5000);
  reboot_host(0);
  EXPECT_EQ(start_process(), kDamaged);
  EXPECT_EQ(get_last_index(), 30);
  commit_batches(200);
  EXPECT_EQ(start_process(), kDamaged);
  EXPECT_EQ(replayed_ids, get_appended_ids(31, 230));
}

TEST_F(SnapshotTest, CorruptInstalledSnapshotMeansDamaged) {
  commit_batches(5);
  install_snapshot({100, 2, 1});
  disk.flip_bit("snapshot-0", 40);
  EXPECT_EQ(start_process(), kDamaged);
  EXPECT_EQ(get_last_index(), 0);
  install_snapshot({100, 2, 1});
  commit_batches(1);
  start_process();
  EXPECT_EQ(replayed_ids, get_appended_ids(101, 101));
}

}  // namespace
}  // namespace flatlog
