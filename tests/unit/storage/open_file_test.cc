// Files that are deleted, truncated or overwritten while the replica runs.
#include <gmock/gmock.h>

#include "support/storage_harness.h"

namespace flatlog {
namespace {

using testing::EndsWith;

class OpenFileTest : public testing::Test, public StorageHarness {
 protected:
  OpenFileTest() {
    start_verified();
    commit_batches(3);
  }

  void expect_report_with_next_write() {
    ASSERT_FALSE(get_writer().has_deleted_file());
    commit_batches(1);
    EXPECT_TRUE(get_writer().has_deleted_file());
  }
};

TEST_F(OpenFileTest, NextWriteReportsItsDeletedSegment) {
  disk.delete_file("segment-0000");
  expect_report_with_next_write();
  EXPECT_THAT(storage->find_deleted_file(), EndsWith("segment-0000"));
}

TEST_F(OpenFileTest, NextWriteReportsAnotherDeletedSegment) {
  disk.delete_file("segment-0003");
  expect_report_with_next_write();
}

TEST_F(OpenFileTest, NextWriteReportsDeletedMetadata) {
  disk.delete_file("metadata");
  expect_report_with_next_write();
}

TEST_F(OpenFileTest, NextWriteReportsAReplacedSegment) {
  disk.open_file("notes");
  disk.rename_file("notes", "segment-0003");
  expect_report_with_next_write();
}

TEST_F(OpenFileTest, ChangesOfOtherNamesCauseNoLookup) {
  const auto count_lookups_of_write = [&] {
    const std::uint64_t previous_count = disk.get_lookup_count();
    commit_batches(1);
    return disk.get_lookup_count() - previous_count;
  };
  const std::uint64_t usual_count = count_lookups_of_write();
  for (const char* name : {"metadata.archive.open", "segment-0001.open", "segment-1", "segment-0004", "-", "2"}) {
    disk.open_file(name);
    disk.delete_file(name);
  }
  EXPECT_EQ(count_lookups_of_write(), usual_count);
  EXPECT_FALSE(get_writer().has_deleted_file());
}

TEST(UnwatchedDirectoryTest, NextWriteReportsAnotherDeletedSegment) {
  StorageHarness harness(kSmallStorageOptions, {.can_watch_names = false});
  harness.start_verified();
  harness.commit_batches(1);
  ASSERT_FALSE(harness.get_writer().has_deleted_file());
  harness.disk.delete_file("segment-0003");
  harness.commit_batches(1);
  EXPECT_TRUE(harness.get_writer().has_deleted_file());
}

TEST_F(OpenFileTest, MetadataWriteReportsItsDeletedFile) {
  disk.delete_file("metadata");
  save_hard_state();
  EXPECT_TRUE(get_writer().has_deleted_file());
}

TEST_F(OpenFileTest, TruncatedSegmentStaysReportedAfterItHasGrownAgain) {
  const auto resize_segment = [&](std::size_t size_bytes) {
    std::vector<std::byte> content = disk.copy_image().at("segment-0000");
    content.resize(size_bytes);
    disk.overwrite_file("segment-0000", content);
  };
  resize_segment(options.segment_size_bytes / 2);
  expect_report_with_next_write();
  resize_segment(options.segment_size_bytes);
  EXPECT_THAT(storage->find_deleted_file(), EndsWith("segment-0000"));
  EXPECT_TRUE(get_writer().has_deleted_file());
}

TEST_F(OpenFileTest, OlderCopyOntoASegmentIsFoundDespiteLaterWrites) {
  const DiskImage old_image = disk.copy_image();
  commit_batches(1);
  ASSERT_EQ(storage->find_deleted_file(), "");
  disk.overwrite_file("segment-0000", old_image.at("segment-0000"));
  commit_batches(1);
  for (int check = 0; check < 3; ++check) EXPECT_THAT(storage->find_deleted_file(), EndsWith("segment-0000"));
}

TEST_F(OpenFileTest, RecyclingAndAFlippedBitAreNoDeletion) {
  for (int round = 0; round < 20; ++round) {
    commit_batches(50);
    save_snapshot(ring->get_last_id());
    if (round % 7 != 0) continue;
    ASSERT_EQ(storage->find_deleted_file(), "");
  }
  const BatchLocation location = find_batch(get_last_index());
  disk.flip_bit(location.file_name, location.offset);
  EXPECT_EQ(storage->find_deleted_file(), "");
  EXPECT_FALSE(get_writer().has_deleted_file());
}

TEST_F(OpenFileTest, TruncatedSnapshotIsReportedUntilTheNextOneIsSaved) {
  save_snapshot(ring->get_last_id());
  disk.overwrite_file("snapshot-0", {});
  EXPECT_THAT(storage->find_deleted_file(), EndsWith("snapshot-0"));
  storage->get_snapshot_store().restore_deleted_files();
  EXPECT_EQ(get_statistics().corrupt_read_count, 1);
  save_snapshot(ring->get_last_id());
  EXPECT_EQ(storage->find_deleted_file(), "");
}

TEST_F(OpenFileTest, OlderCopyOntoAnEarlierSegmentIsFoundAlsoAfterARestart) {
  const DiskImage old_image = disk.copy_image();
  commit_batches(70);
  const DiskImage current_image = disk.copy_image();
  for (int run = 0; run < 2; ++run) {
    ASSERT_EQ(storage->find_deleted_file(), "");
    disk.overwrite_file("segment-0000", old_image.at("segment-0000"));
    EXPECT_THAT(storage->find_deleted_file(), EndsWith("segment-0000"));
    disk.overwrite_file("segment-0000", current_image.at("segment-0000"));
    ASSERT_EQ(start_process(), RecoveryState::kVerified);
  }
}

TEST_F(OpenFileTest, OverwrittenSnapshotIsReportedUntilTheNextOneIsSaved) {
  for (int count = 0; count < 2; ++count) save_snapshot(ring->get_last_id());
  disk.overwrite_file("snapshot-1", disk.copy_image().at("snapshot-0"));
  EXPECT_THAT(storage->find_deleted_file(), EndsWith("snapshot-1"));
  storage->get_snapshot_store().restore_deleted_files();
  EXPECT_EQ(get_statistics().corrupt_read_count, 1);
  save_snapshot(ring->get_last_id());
  EXPECT_EQ(storage->find_deleted_file(), "");
}

TEST_F(OpenFileTest, OlderCopyOntoTheMetadataIsFound) {
  const DiskImage old_image = disk.copy_image();
  save_hard_state();
  ASSERT_EQ(storage->find_deleted_file(), "");
  disk.overwrite_file("metadata", old_image.at("metadata"));
  EXPECT_THAT(storage->find_deleted_file(), EndsWith("metadata"));
}

TEST_F(OpenFileTest, OtherFileOntoTheMetadataIsFound) {
  disk.overwrite_file("metadata", disk.copy_image().at("segment-0000"));
  EXPECT_THAT(storage->find_deleted_file(), EndsWith("metadata"));
}

TEST_F(OpenFileTest, PeriodicCheckFindsAnEarlierSegmentTruncatedWithoutAnEvent) {
  commit_batches(70);
  disk.overwrite_file("segment-0000", {});
  EXPECT_THAT(storage->find_deleted_file(), EndsWith("segment-0000"));
}

}  // namespace
}  // namespace flatlog
