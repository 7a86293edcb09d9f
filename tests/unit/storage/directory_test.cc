#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "storage/identity/metadata_file.h"
#include "storage/inspect.h"
#include "support/storage_harness.h"

namespace flatlog {
namespace {

using testing::HasSubstr;

auto throws_error_with(const char* text) { return testing::ThrowsMessage<Error>(HasSubstr(text)); }

class DirectoryTest : public testing::Test, public StorageHarness {
 protected:
  void expect_refused_start(const char* text) {
    const DiskImage image = disk.copy_image();
    EXPECT_THAT([&] { start_process(); }, throws_error_with(text));
    EXPECT_EQ(disk.copy_image(), image);
  }
};

TEST_F(DirectoryTest, FormatNeverOverwritesReplicaData) {
  start_verified();
  commit_batches(1);
  EXPECT_THAT([&] { format_directory(); }, throws_error_with("already holds"));
  DiskImage image = disk.copy_image();
  image.erase(kMetadataFileName);
  disk.restore_image(image);
  EXPECT_THAT([&] { format_directory(); }, throws_error_with("already holds"));
}

TEST_F(DirectoryTest, RefusesAnotherClusterOrReplica) {
  format_directory();
  options.cluster_id = 8;
  expect_refused_start("belongs to replica 2 of cluster 7");
  options = kSmallStorageOptions;
  options.replica_id = 3;
  expect_refused_start("not to replica 3");
}

TEST_F(DirectoryTest, RefusesAnotherReplicasSnapshotDirectory) {
  start_verified();
  save_snapshot({5, 1, 1});
  SimulatedDisk log_disk(clock);
  options.replica_id = 3;
  EXPECT_THAT([&] { format_storage(options, log_disk, disk, {}); }, throws_error_with("belongs to replica 2"));
}

TEST_F(DirectoryTest, FormatWithoutTheDataVolumeKeepsTheSnapshots) {
  start_verified();
  save_snapshot({5, 1, 1});
  const DiskImage image = disk.copy_image();
  SimulatedDisk mount_point(clock);
  EXPECT_THAT([&] { format_storage(options, mount_point, disk, {}); }, throws_error_with("has already run"));
  EXPECT_TRUE(disk.copy_image() == image && mount_point.list_files().empty());
}

TEST_F(DirectoryTest, RefusesAnUnknownFormatVersion) {
  format_directory();
  for (const std::size_t offset : {12, 4096 + 12}) disk.flip_bit(kMetadataFileName, offset, 1);
  expect_refused_start("disk format version 3");
}

TEST_F(DirectoryTest, IdentityCopiesThatDisagreeOnTheVersionAreCorrupt) {
  format_directory();
  disk.flip_bit(kMetadataFileName, 12, 1);
  disk.flip_bit(kMetadataFileName, 4096 + 12, 2);
  EXPECT_EQ(start_process(), RecoveryState::kDamaged);
}

TEST_F(DirectoryTest, RefusesChangedOrImpossibleGeometry) {
  format_directory();
  options.segment_count = 3;
  expect_refused_start("segment_count=4, which cannot decrease to 3");
  options.segment_size_bytes = 64 * kKibibyte;
  expect_refused_start("segment_size_bytes=32768, which cannot change");
  options.segment_size_bytes = 1000;
  expect_refused_start("segment_size_bytes=1000 is not a multiple of block_size_bytes=512");
}

TEST_F(DirectoryTest, RefusesTooLittleSpaceBeforeWriting) {
  SimulatedDisk small_disk(clock, {.capacity_bytes = 100'000});
  EXPECT_THAT([&] { format_storage(options, small_disk, small_disk, {}); }, throws_error_with("has 100000 free bytes"));
  EXPECT_TRUE(small_disk.list_files().empty());
}

TEST_F(DirectoryTest, SegmentCountGrowsAfterTheLogWrapped) {
  start_verified();
  commit_batches(200);
  save_snapshot(appended_ids[200]);
  commit_batches(100);
  options.segment_count = 7;
  EXPECT_EQ(start_process(), RecoveryState::kVerified);
  const Index first_index = get_statistics().first_retained_index;
  commit_batches(150);
  EXPECT_EQ(read_ids(first_index, 450), get_appended_ids(first_index, 450));
}

TEST_F(DirectoryTest, InitialSnapshotStartsTheLog) {
  const EntryId last_id{500, 3, 99};
  const std::vector<std::byte> content = make_random_bytes(9000, 1);
  format_storage(options, disk, disk, {},
                 InitialSnapshot{last_id, [&](SnapshotOutput& output) { output.write_bytes(content); }});
  EXPECT_EQ(start_process(), RecoveryState::kUnverified);
  EXPECT_EQ(loaded_snapshot, content);
  EXPECT_EQ(hard_state.term, 3);
  EXPECT_EQ(get_statistics().first_retained_index, 501);
  term = 4;
  commit_batches(2);
  start_process();
  EXPECT_EQ(replayed_ids, get_appended_ids(501, 502));
}

TEST_F(DirectoryTest, InspectListsTheRetainedEntriesAndWritesNothing) {
  start_verified();
  commit_batches(70);
  save_snapshot(appended_ids[60]);
  append_entries(5);
  drain_writer();
  truncate_log(72);
  commit_batches(1);
  disk.crash_at_operation(1);
  std::vector<EntryId> ids;
  const DirectoryReport report =
      inspect_directory(disk, disk, [&](const Entry& entry) { ids.push_back(entry.get_id()); });
  EXPECT_EQ(ids, get_appended_ids(1, 73));
  EXPECT_EQ(report.commit_index, 70);
  EXPECT_TRUE(report.problems.empty() && report.warnings.empty());
  ASSERT_EQ(report.snapshots.size(), 1);
  EXPECT_TRUE(report.snapshots[0].is_newest);
  EXPECT_EQ(report.segments[1].state, "live");
  EXPECT_EQ(report.segments[2].state, "free");
}

TEST_F(DirectoryTest, InspectReportsCorruption) {
  EXPECT_THAT([&] { inspect_directory(disk, disk); }, throws_error_with("no readable file"));
  start_verified();
  commit_batches(70);
  save_snapshot(appended_ids[60]);
  for (const Index index : {10, 65}) disk.flip_bit(find_batch(index).file_name, find_batch(index).offset + 200);
  const DirectoryReport report = inspect_directory(disk, disk);
  EXPECT_THAT(report.problems, testing::ElementsAre(HasSubstr("was durable up to")));
  EXPECT_THAT(report.warnings, testing::ElementsAre("entry 10 is unreadable"));
  EXPECT_EQ(report.last_id, appended_ids[64]);
}

}  // namespace
}  // namespace flatlog
