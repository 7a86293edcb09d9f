// What the log writer does after the events of another process's writes.
#include <gmock/gmock.h>

#include "support/known_issue.h"
#include "support/storage_harness.h"

namespace flatlog {
namespace {

using enum FileEvent::Type;
using testing::EndsWith;

class ExternalWriteTest : public testing::Test, public StorageHarness {
 protected:
  ExternalWriteTest() {
    start_verified();
    commit_batches(70);
  }

  // Returns whether the writer reports the new batch before any check, and before the timeout of one.
  bool write_batch() {
    append_entries(1);
    for (int count = 0; count < 10; ++count) poll_writer();
    return get_writer().get_durable_index() == get_last_index();
  }

  // The first batch shows that the node's own writes cause events.
  void restart_with_own_events() {
    start_process();
    disk.add_file_event({kUnattributedWrite, "segment-0001"});
    ASSERT_TRUE(write_batch());
  }

  void corrupt_batch(Index index) {
    const BatchLocation location = find_batch(index);
    disk.flip_bit(location.file_name, location.offset + sizeof(BatchHeader));
  }

  void expect_report_before_next_batch(const std::string& name) {
    EXPECT_FALSE(write_batch());
    EXPECT_THAT(storage->find_deleted_file(), EndsWith(name));
    EXPECT_TRUE(get_writer().has_deleted_file());
    drain_writer();
  }
};

TEST_F(ExternalWriteTest, CorruptBatchIsReportedUntilASnapshotCoversIt) {
  corrupt_batch(10);
  disk.add_file_event({kExternalWrite, "segment-0000"});
  expect_report_before_next_batch("segment-0000");
  EXPECT_GT(get_statistics().corrupt_read_count, 0);
  save_snapshot(appended_ids[9]);
  EXPECT_THAT(storage->find_deleted_file(), EndsWith("segment-0000"));
  save_snapshot(appended_ids[10]);
  EXPECT_EQ(storage->find_deleted_file(), "");
  EXPECT_FALSE(get_writer().has_deleted_file());
  EXPECT_EQ(start_process(), RecoveryState::kVerified);
}

TEST_F(ExternalWriteTest, LostEventsCauseACheckOfAllFiles) {
  corrupt_batch(66);
  disk.add_file_event({});
  expect_report_before_next_batch("segment-0001");
}

TEST_F(ExternalWriteTest, UnattributedWriteCountsOnlyForAFileThatTheNodeNoLongerWrites) {
  restart_with_own_events();
  disk.add_file_event({kUnattributedWrite, "segment-0001"});
  disk.add_file_event({kUnattributedWrite, "metadata"});
  EXPECT_TRUE(write_batch());
  disk.overwrite_file("segment-0000", {});
  disk.add_file_event({kUnattributedWrite, "segment-0000"});
  expect_report_before_next_batch("segment-0000");
}

TEST_F(ExternalWriteTest, UnattributedWriteCountsIfTheNodesWritesCauseNoEvents) {
  corrupt_batch(66);
  disk.add_file_event({kUnattributedWrite, "segment-0001"});
  expect_report_before_next_batch("segment-0001");
}

// See journal/bug-external-write-unnoticed.md.
TEST_F(ExternalWriteTest, KnownIssueUnattributedWriteToTheCurrentSegmentIsTakenForTheNodes) {
  restart_with_own_events();
  corrupt_batch(66);
  disk.add_file_event({kUnattributedWrite, "segment-0001"});
  check_known_issue(!write_batch(), "with inotify and io_uring, the write is noticed only when its file is closed");
}

TEST_F(ExternalWriteTest, BatchThatWasInFlightIsVerifiedWhenItIsDurable) {
  append_entries(1);
  poll_writer();
  ASSERT_EQ(disk.get_queued_write_count(), 1);
  disk.stall_until(clock.get_monotonic_ns() + kSecond);
  corrupt_batch(71);
  disk.add_file_event({kExternalWrite, "segment-0001"});
  clock.sleep_for(kSecond / 2);
  poll_writer();
  ASSERT_EQ(storage->find_deleted_file(), "");
  clock.sleep_for(kSecond);
  expect_report_before_next_batch("segment-0001");
}

TEST_F(ExternalWriteTest, SnapshotThatWasUnfinishedIsVerifiedWhenItIsPublished) {
  const std::unique_ptr<SnapshotWriter> writer = storage->get_snapshot_store().create_writer({});
  writer->write_bytes(make_random_bytes(20'000, 1));
  writer->finish_content(ring->get_last_id());
  disk.flip_bit("snapshot-0", 10'000);
  disk.add_file_event({kExternalWrite, "snapshot-0"});
  EXPECT_TRUE(write_batch());
  writer->publish_snapshot();
  expect_report_before_next_batch("snapshot-0");
  save_snapshot(ring->get_last_id());
  EXPECT_EQ(storage->find_deleted_file(), "");
}

TEST_F(ExternalWriteTest, CorruptMetadataIsReported) {
  for (const std::uint64_t slot : {2, 3}) disk.flip_bit("metadata", slot * get_slot_size_bytes(disk));
  disk.add_file_event({kExternalWrite, "metadata"});
  expect_report_before_next_batch("metadata");
}

TEST_F(ExternalWriteTest, CloseDelaysNoBatchAndIsVerifiedByThePeriodicCheck) {
  corrupt_batch(10);
  disk.add_file_event({kExternalClose, "segment-0000"});
  EXPECT_TRUE(write_batch());
  EXPECT_THAT(storage->find_deleted_file(), EndsWith("segment-0000"));
}

TEST_F(ExternalWriteTest, BatchWaitsForNoExternalWriteThatFollowsIt) {
  for (int round = 0; round < 3; ++round) {
    const Index checked_index = get_last_index();
    disk.add_file_event({kExternalWrite, "segment-0000"});
    clock.sleep_for(kSecond / 2);
    EXPECT_FALSE(write_batch());
    EXPECT_EQ(get_writer().get_durable_index(), checked_index);
    EXPECT_EQ(storage->find_deleted_file(), "");
  }
  EXPECT_FALSE(get_writer().has_deleted_file());
}

}  // namespace
}  // namespace flatlog
