// What the log writer does after the events of another process's writes.
#include <gmock/gmock.h>

#include <utility>

#include "protocol/incarnation_table.h"
#include "storage/files.h"
#include "storage/identity/marker.h"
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

  void corrupt_batch(Index index) {
    const BatchLocation location = find_batch(index);
    disk.flip_bit(location.file_name, location.offset + sizeof(BatchHeader));
  }

  // Overwrites a range of `target_name` with the same range of `source`, and adds the event.
  void copy_range(const std::vector<std::byte>& source, const char* target_name, std::size_t size_bytes,
                  std::size_t offset = 0) {
    std::vector<std::byte> content = disk.copy_image().at(target_name);
    std::ranges::copy(Bytes(source).subspan(offset, size_bytes), MutableBytes(content).subspan(offset).begin());
    disk.overwrite_file(target_name, content);
    disk.add_file_event({kExternalWrite, target_name});
  }

  void copy_first_block(const char* source_name, const char* target_name) {
    copy_range(disk.copy_image().at(source_name), target_name, disk.get_block_size_bytes());
  }

  std::unique_ptr<SnapshotWriter> write_unpublished_snapshot() {
    std::unique_ptr<SnapshotWriter> writer = storage->get_snapshot_store().create_writer({});
    writer->write_bytes(make_random_bytes(20'000, 1));
    writer->finish_content(ring->get_last_id());
    return writer;
  }

  void write_foreign_snapshot_header(const char* name) {
    const std::size_t size_bytes = get_slot_size_bytes(disk);
    const SnapshotHeader header{.cluster_id = options.cluster_id,
                                .replica_id = options.replica_id + 1,
                                .chunk_size_bytes = static_cast<std::uint32_t>(size_bytes),
                                .sequence = 1};
    write_record(*disk.open_file(name), 0, size_bytes, header, 0);
    disk.add_file_event({kExternalWrite, name});
  }

  // Cancels the entries from 71 to 75 with a batch that is then corrupted, and saves a snapshot at index 72.
  void corrupt_covered_truncation(std::size_t batch_count, std::size_t entries_per_batch) {
    append_entries(5);
    drain_writer();
    truncate_log(70);
    for (; batch_count > 0; --batch_count) {
      append_entries(entries_per_batch - 1);
      commit_batches(1);
    }
    save_snapshot(appended_ids[72]);
    corrupt_batch(71);
    disk.add_file_event({kExternalWrite, "segment-0001"});
  }

  // Cancels the entries from 71 on, and corrupts the batch that held `index`. The snapshot covers the whole log.
  void expect_report_of_cancelled_batch(Index index) {
    const BatchLocation location = find_batch(index);
    truncate_log(70);
    commit_batches(2);
    save_snapshot(appended_ids[72]);
    disk.flip_bit(location.file_name, location.offset + sizeof(BatchHeader));
    disk.add_file_event({kExternalWrite, location.file_name});
    clock.sleep_for(kSecond);
    poll_writer();
    EXPECT_THAT(storage->find_deleted_file(), EndsWith(location.file_name));
    commit_batches(1);
    EXPECT_EQ(start_process(), RecoveryState::kDamaged);
  }

  void expect_report_until_snapshot_at(Index index) {
    expect_report_before_next_batch("segment-0001");
    commit_batches(index + 1 - get_last_index());
    save_snapshot(appended_ids[index - 1]);
    EXPECT_THAT(storage->find_deleted_file(), EndsWith("segment-0001"));
    save_snapshot(appended_ids[index]);
    EXPECT_EQ(storage->find_deleted_file(), "");
    EXPECT_EQ(start_process(), RecoveryState::kVerified);
    EXPECT_EQ(get_last_index(), index + 1);
  }

  void expect_report_before_next_batch(const std::string& name) {
    EXPECT_FALSE(write_batch());
    EXPECT_THAT(storage->find_deleted_file(), EndsWith(name));
    EXPECT_TRUE(get_writer().has_deleted_file());
    drain_writer();
  }
};

class ScrubTest : public ExternalWriteTest {
 protected:
  // Returns the file that the following check reports.
  std::string scrub_and_check(const PaceCallback& pace = [](std::size_t) {}) {
    storage->scrub_files(pace);
    return storage->find_deleted_file();
  }
};

TEST_F(ScrubTest, ReadsOnlyWhatTheNextStartNeeds) {
  std::size_t read_bytes = 0;
  const auto count_bytes = [&](std::size_t size_bytes) { read_bytes += size_bytes; };
  EXPECT_EQ(scrub_and_check(count_bytes), "");
  EXPECT_GT(std::exchange(read_bytes, 0), options.segment_size_bytes);
  save_snapshot(ring->get_last_id());
  corrupt_batch(10);
  EXPECT_EQ(scrub_and_check(count_bytes), "");
  const std::size_t header_bytes = options.segment_count * disk.get_block_size_bytes();
  EXPECT_LT(read_bytes, options.segment_size_bytes + header_bytes);
}

TEST_F(ScrubTest, CorruptBatchIsReportedWithoutAnEventUntilASnapshotCoversIt) {
  corrupt_batch(10);
  ASSERT_EQ(storage->find_deleted_file(), "");
  EXPECT_THAT(scrub_and_check(), EndsWith("segment-0000"));
  EXPECT_GT(get_statistics().corrupt_read_count, 0);
  save_snapshot(ring->get_last_id());
  EXPECT_EQ(scrub_and_check(), "");
  EXPECT_EQ(start_process(), RecoveryState::kVerified);
}

TEST_F(ScrubTest, CorruptSnapshotIsReportedWithoutAnEvent) {
  write_unpublished_snapshot()->publish_snapshot();
  disk.flip_bit("snapshot-0", 10'000);
  ASSERT_EQ(storage->find_deleted_file(), "");
  EXPECT_THAT(scrub_and_check(), EndsWith("snapshot-0"));
}

TEST_F(ScrubTest, CorruptMetadataRecordIsReportedWithoutAnEvent) {
  disk.flip_bit("metadata", (2 * get_slot_size_bytes(disk)) + sizeof(RecordPrefix));
  ASSERT_EQ(storage->find_deleted_file(), "");
  EXPECT_THAT(scrub_and_check(), EndsWith("metadata"));
}

TEST_F(ScrubTest, CorruptMetadataRecordIsRewrittenFromMemory) {
  hard_state.voted_for = 5;
  hard_state.clock_lag_ns = 7 * kSecond;
  save_hard_state();
  for (const std::uint64_t slot : {2, 3}) {
    // The second round follows a start that has saved no hard state.
    disk.flip_bit("metadata", (slot * get_slot_size_bytes(disk)) + sizeof(RecordPrefix));
    ASSERT_THAT(scrub_and_check(), EndsWith("metadata"));
    clock.sleep_for(kSecond);
    for (int count = 0; count < 10; ++count) poll_writer();
    EXPECT_EQ(scrub_and_check(), "");
    EXPECT_FALSE(get_writer().has_deleted_file());
    ASSERT_EQ(start_process(), RecoveryState::kVerified);
    EXPECT_EQ(recovered.hard_state.voted_for, 5);
    EXPECT_EQ(recovered.hard_state.clock_lag_ns, 7 * kSecond);
  }
}

TEST_F(ScrubTest, EitherCorruptIdentityIsRewritten) {
  for (const std::uint64_t slot : {0, 1}) {
    disk.flip_bit("metadata", (slot * get_slot_size_bytes(disk)) + sizeof(RecordPrefix));
    EXPECT_EQ(scrub_and_check(), "");
  }
  disk.flip_bit("metadata", sizeof(RecordPrefix) + 1);
  EXPECT_EQ(start_process(), RecoveryState::kVerified);
}

TEST_F(ScrubTest, HeaderOfTheCurrentSegmentInACoveredOrFreeOneIsRewritten) {
  save_snapshot(ring->get_last_id());
  for (const char* name : {"segment-0000", "segment-0003"}) {
    copy_first_block("segment-0001", name);
    ASSERT_TRUE(disk.poll_file_event().has_value());
    EXPECT_EQ(scrub_and_check(), "");
    commit_batches(1);
    EXPECT_EQ(start_process(), RecoveryState::kVerified);
  }
}

TEST_F(ScrubTest, CorruptHeaderOfACoveredOrFreeSegmentIsRewritten) {
  save_snapshot(ring->get_last_id());
  const DiskImage image = disk.copy_image();
  for (const char* name : {"segment-0000", "segment-0003"}) disk.flip_bit(name, 0);
  EXPECT_EQ(scrub_and_check(), "");
  EXPECT_TRUE(disk.copy_image() == image);
}

TEST_F(ScrubTest, CheckDuringASaveRequestsNoFurtherSave) {
  corrupt_batch(10);
  const std::unique_ptr<SnapshotWriter> writer = write_unpublished_snapshot();
  EXPECT_THAT(scrub_and_check(), EndsWith("segment-0000"));
  EXPECT_EQ(get_statistics().corrupt_read_count, 0);
}

TEST_F(ScrubTest, HardStateThatIsRequestedDuringARewriteStaysPendingUntilItIsWritten) {
  disk.flip_bit("metadata", (2 * get_slot_size_bytes(disk)) + sizeof(RecordPrefix));
  ASSERT_THAT(scrub_and_check(), EndsWith("metadata"));
  clock.sleep_for(kSecond);
  ASSERT_GT(poll_writer(), 0);
  hard_state.term = term + 1;
  get_writer().save_hard_state(hard_state);
  while (get_writer().is_hard_state_pending()) poll_writer();
  reboot_host(0);
  EXPECT_EQ(start_process(), RecoveryState::kUnverified);
  EXPECT_EQ(recovered.hard_state.term, term + 1);
}

TEST_F(ScrubTest, FilesThatAreReusedDuringAPassAreNotReported) {
  write_unpublished_snapshot()->publish_snapshot();
  int pause_count = 0;
  const auto reuse_all_files = [&](std::size_t /*size_bytes*/) {
    ++pause_count;
    for (std::size_t count = 0; count < options.segment_count; ++count) {
      commit_batches(70);
      save_snapshot(ring->get_last_id());
    }
  };
  EXPECT_EQ(scrub_and_check(reuse_all_files), "");
  EXPECT_GE(pause_count, 2);
  EXPECT_EQ(get_statistics().corrupt_read_count, 0);
}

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

TEST_F(ExternalWriteTest, CorruptTruncationIsReportedUntilASnapshotExceedsTheCancelledEntries) {
  corrupt_covered_truncation(3, 1);
  expect_report_until_snapshot_at(76);
}

TEST_F(ExternalWriteTest, CorruptTruncationAtTheEndOfTheLogIsReported) {
  corrupt_covered_truncation(1, 2);
  expect_report_until_snapshot_at(76);
}

TEST_F(ExternalWriteTest, CorruptTruncationDamagesTheNextStart) {
  corrupt_covered_truncation(3, 1);
  EXPECT_EQ(start_process(), RecoveryState::kDamaged);
}

TEST_F(ExternalWriteTest, CorruptCancelledBatchBeforeAnotherIsReported) {
  for (int count = 0; count < 2; ++count) {
    append_entries(5);
    drain_writer();
  }
  expect_report_of_cancelled_batch(71);
}

TEST_F(ExternalWriteTest, CorruptCancelledBatchAtTheStartOfASegmentIsReported) {
  do {
    append_entries(1);
    drain_writer();
  } while (find_batch(get_last_index()).offset != 0);
  expect_report_of_cancelled_batch(get_last_index());
}

TEST_F(ExternalWriteTest, LostEventsCauseACheckOfAllFiles) {
  corrupt_batch(66);
  disk.add_file_event({});
  expect_report_before_next_batch("segment-0001");
}

TEST_F(ExternalWriteTest, WriteToTheCurrentSegmentIsVerifiedBeforeTheNextBatch) {
  corrupt_batch(66);
  disk.add_file_event({kExternalWrite, "segment-0001"});
  expect_report_before_next_batch("segment-0001");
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
  const std::unique_ptr<SnapshotWriter> writer = write_unpublished_snapshot();
  disk.flip_bit("snapshot-0", 10'000);
  disk.add_file_event({kExternalWrite, "snapshot-0"});
  EXPECT_TRUE(write_batch());
  writer->publish_snapshot();
  expect_report_before_next_batch("snapshot-0");
  save_snapshot(ring->get_last_id());
  EXPECT_EQ(storage->find_deleted_file(), "");
}

TEST_F(ExternalWriteTest, TruncationDuringASaveIsFoundWithoutAnEvent) {
  const std::unique_ptr<SnapshotWriter> writer = storage->get_snapshot_store().create_writer({});
  writer->write_bytes(make_random_bytes(20'000, 1));
  disk.overwrite_file("snapshot-0", {});
  writer->finish_content(ring->get_last_id());  // Extends the file to its expected size.
  EXPECT_NE(writer->find_external_damage(), "");
}

TEST_F(ExternalWriteTest, TruncationBetweenTheVerificationAndThePublicationIsReportedWithoutAnEvent) {
  const std::unique_ptr<SnapshotWriter> writer = write_unpublished_snapshot();
  ASSERT_EQ(writer->find_external_damage(), "");
  disk.overwrite_file("snapshot-0", {});
  writer->publish_snapshot();
  EXPECT_THAT(storage->find_deleted_file(), EndsWith("snapshot-0"));
}

TEST_F(ExternalWriteTest, CorruptMetadataIsReported) {
  for (const std::uint64_t slot : {2, 3}) disk.flip_bit("metadata", slot * get_slot_size_bytes(disk));
  disk.add_file_event({kExternalWrite, "metadata"});
  expect_report_before_next_batch("metadata");
}

TEST_F(ExternalWriteTest, FreeHeaderInTheCurrentSegmentIsReportedUntilThatSegmentIsObsolete) {
  save_snapshot(ring->get_last_id());
  copy_first_block("segment-0003", "segment-0001");
  expect_report_before_next_batch("segment-0001");
  save_snapshot(ring->get_last_id());
  const std::uint64_t corrupt_read_count = get_statistics().corrupt_read_count;
  EXPECT_THAT(storage->find_deleted_file(), EndsWith("segment-0001"));
  EXPECT_EQ(get_statistics().corrupt_read_count, corrupt_read_count);
  commit_batches(70);
  save_snapshot(ring->get_last_id());
  EXPECT_EQ(storage->find_deleted_file(), "");
  commit_batches(1);
  EXPECT_EQ(start_process(), RecoveryState::kVerified);
}

TEST_F(ExternalWriteTest, StaleHeaderAfterACorruptFirstHeaderIsReported) {
  save_snapshot(ring->get_last_id());
  disk.flip_bit("segment-0001", 0);
  copy_range(disk.copy_image().at("segment-0000"), "segment-0001", disk.get_block_size_bytes(),
             disk.get_block_size_bytes());
  expect_report_before_next_batch("segment-0001");
}

TEST_F(ExternalWriteTest, CoveredCorruptFirstHeaderIsAccepted) {
  save_snapshot(ring->get_last_id());
  disk.flip_bit("segment-0001", 0);
  disk.add_file_event({kExternalWrite, "segment-0001"});
  commit_batches(1);
  EXPECT_EQ(storage->find_deleted_file(), "");
  EXPECT_EQ(start_process(), RecoveryState::kVerified);
}

TEST_F(ExternalWriteTest, CopyOfTheCurrentSegmentOntoACoveredOneIsRepairedBeforeTheNextBatch) {
  save_snapshot(ring->get_last_id());
  copy_range(disk.copy_image().at("segment-0001"), "segment-0000", options.segment_size_bytes);
  EXPECT_FALSE(write_batch());
  EXPECT_EQ(storage->find_deleted_file(), "");
  drain_writer();
  reboot_host(0);
  EXPECT_EQ(start_process(), RecoveryState::kUnverified);
  EXPECT_EQ(get_last_index(), 71);
}

TEST_F(ExternalWriteTest, CopyOfACorruptSegmentOntoAFreeOneIsKeptUntilASnapshotCoversIt) {
  copy_first_block("segment-0001", "segment-0003");
  const BatchLocation location = find_batch(69);
  disk.flip_bit("segment-0001", location.offset + sizeof(BatchHeader));
  const std::vector<std::byte> copy = disk.copy_image().at("segment-0003");
  expect_report_before_next_batch("segment-0003");
  EXPECT_TRUE(disk.copy_image().at("segment-0003") == copy);
  save_snapshot(ring->get_last_id());
  EXPECT_EQ(storage->find_deleted_file(), "");
  EXPECT_EQ(start_process(), RecoveryState::kVerified);
}

TEST_F(ExternalWriteTest, IntactBatchOfAnotherHistoryIsReportedAlthoughASnapshotCoversIt) {
  save_snapshot(ring->get_last_id());
  BatchLocation location = find_batch(67);
  ++location.header.write_generation;
  std::vector<std::byte> content = disk.copy_image().at("segment-0001");
  const std::uint64_t salt = load_struct<DirectoryIdentity>(disk.copy_image().at("metadata")).salt;
  encode_record(location.header, salt, MutableBytes(content).subspan(location.offset));
  copy_range(content, "segment-0001", content.size());
  expect_report_before_next_batch("segment-0001");
}

TEST_F(ExternalWriteTest, EitherCorruptMetadataRecordIsReportedUntilItIsRewritten) {
  for (const std::uint64_t slot : {2, 3}) {
    disk.flip_bit("metadata", slot * get_slot_size_bytes(disk));
    disk.add_file_event({kExternalWrite, "metadata"});
    expect_report_before_next_batch("metadata");
    for (int count = 0; count < 2; ++count) save_hard_state();
    EXPECT_EQ(storage->find_deleted_file(), "");
  }
}

TEST_F(ExternalWriteTest, OneIdentityOfAnotherDirectoryIsReported) {
  auto identity = load_struct<DirectoryIdentity>(disk.copy_image().at("metadata"));
  ++identity.salt;
  write_record(*disk.open_file("metadata"), get_slot_size_bytes(disk), get_slot_size_bytes(disk), identity, 0);
  disk.add_file_event({kExternalWrite, "metadata"});
  expect_report_before_next_batch("metadata");
}

TEST_F(ExternalWriteTest, ForeignSnapshotInTheOlderSlotIsReportedUntilItIsOverwritten) {
  save_snapshot(ring->get_last_id());
  write_foreign_snapshot_header("snapshot-1");
  expect_report_before_next_batch("snapshot-1");
  EXPECT_GT(get_statistics().corrupt_read_count, 0);
  save_snapshot(ring->get_last_id());
  EXPECT_EQ(storage->find_deleted_file(), "");
  EXPECT_EQ(start_process(), RecoveryState::kVerified);
}

TEST_F(ExternalWriteTest, ForeignSnapshotInTheNewestSlotIsReportedUntilItIsOverwritten) {
  save_snapshot(ring->get_last_id());
  write_foreign_snapshot_header("snapshot-0");
  expect_report_before_next_batch("snapshot-0");
  save_snapshot(ring->get_last_id());
  EXPECT_THAT(storage->find_deleted_file(), EndsWith("snapshot-0"));
  save_snapshot(ring->get_last_id());
  EXPECT_EQ(storage->find_deleted_file(), "");
  EXPECT_EQ(start_process(), RecoveryState::kVerified);
}

class CorruptFirstHeaderTest : public ExternalWriteTest, public testing::WithParamInterface<const char*> {
 protected:
  void corrupt_first_header() {
    disk.flip_bit(GetParam(), 0);
    disk.add_file_event({kExternalWrite, GetParam()});
    clock.sleep_for(kSecond);
    poll_writer();
  }
};

TEST_P(CorruptFirstHeaderTest, RebootAtARolloverIsNoDamage) {
  save_snapshot(ring->get_last_id());
  const std::vector<std::byte> expected_content = disk.copy_image().at(GetParam());
  corrupt_first_header();
  EXPECT_EQ(storage->find_deleted_file(), "");
  EXPECT_TRUE(disk.copy_image().at(GetParam()) == expected_content);
  do {
    commit_batches(1);
  } while (find_batch(get_last_index()).header.get_end_position() % options.segment_size_bytes != 0);
  const Index last_index = get_last_index();
  reboot_host(0);
  EXPECT_EQ(start_process(), RecoveryState::kUnverified);
  EXPECT_EQ(get_last_index(), last_index);
}

TEST_P(CorruptFirstHeaderTest, RewriteIsRetriedAfterDiskFull) {
  save_snapshot(ring->get_last_id());
  const std::vector<std::byte> expected_content = disk.copy_image().at(GetParam());
  corrupt_first_header();
  disk.set_operation_hook([] { throw DiskFull("No space left on device"); });
  for (int count = 0; count < 2; ++count) EXPECT_EQ(storage->find_deleted_file(), "");
  disk.set_operation_hook({});
  EXPECT_TRUE(write_batch());
  EXPECT_EQ(storage->find_deleted_file(), "");
  EXPECT_EQ(disk.copy_image().at(GetParam()).front(), expected_content.front());
}

TEST_P(CorruptFirstHeaderTest, OtherWriteErrorIsFatal) {
  save_snapshot(ring->get_last_id());
  corrupt_first_header();
  disk.set_write_failure(true);
  EXPECT_THROW(static_cast<void>(storage->find_deleted_file()), Error);
  disk.set_write_failure(false);
  EXPECT_EQ(start_process(), RecoveryState::kVerified);
}

// A covered segment, the current one and a free one.
INSTANTIATE_TEST_SUITE_P(Segments, CorruptFirstHeaderTest,
                         testing::Values("segment-0000", "segment-0001", "segment-0003"));

TEST_F(ExternalWriteTest, WritesToOtherNamesAreIgnored) {
  corrupt_batch(10);
  for (const char* name : {"notes", "segment-0000.copy", "snapshot-0.copy", "metadata.copy"}) {
    for (const FileEvent::Type type : {kExternalWrite, kExternalClose}) {
      disk.add_file_event({type, name});
    }
  }
  EXPECT_TRUE(write_batch());
  EXPECT_EQ(storage->find_deleted_file(), "");
}

class WriteDuringRecoveryTest : public ExternalWriteTest {
 protected:
  void replay_entry(const Entry& entry) override {
    StorageHarness::replay_entry(entry);
    if (!std::exchange(is_write_pending_, false)) return;
    disk.flip_bit("segment-0000", sizeof(BatchHeader));
    disk.add_file_event({kExternalWrite, "segment-0000"});
  }

  bool is_write_pending_ = true;
};

TEST_F(WriteDuringRecoveryTest, IsVerifiedBeforeTheFirstBatch) {
  ASSERT_EQ(start_process(), RecoveryState::kVerified);
  expect_report_before_next_batch("segment-0000");
}

TEST_F(ExternalWriteTest, WriteRightAfterASnapshotIsVerifiedBeforeTheNextBatch) {
  const std::unique_ptr<SnapshotWriter> writer = write_unpublished_snapshot();
  writer->publish_snapshot();
  disk.flip_bit("snapshot-0", 10'000);
  disk.add_file_event({kExternalWrite, "snapshot-0"});
  EXPECT_FALSE(write_batch());
}

TEST_F(ExternalWriteTest, ObserverThatIsKilledBeforeStoringItsMarkerIsIntact) {
  options.is_observer = true;
  start_process();
  const MarkerState previous_state = Marker(marker).load_state().value_or(MarkerState{});
  start_process();
  kill_process();
  marker.clear_page();
  Marker(marker).store_state(previous_state);
  start_without_leader();
  EXPECT_FALSE(storage->is_read_only());
}

TEST_F(ExternalWriteTest, ObserverWithACopyFromItsPreviousRunIsDamaged) {
  options.is_observer = true;
  start_process();
  const auto image = disk.copy_image();
  start_process();
  kill_process();
  for (const auto& [name, content] : image) disk.overwrite_file(name, content);
  start_without_leader();
  EXPECT_TRUE(storage->is_read_only());
}

TEST_F(ExternalWriteTest, CorruptOrDeletedHostRecordIsNoMoveAfterAReboot) {
  const std::uint64_t location_id = recovered.incarnation_id & kLocationIdMask;
  for (const bool is_deleted : {false, true}) {
    if (is_deleted) {
      disk.delete_file("metadata.host");
    } else {
      disk.flip_bit("metadata.host", 0);
      disk.add_file_event({kExternalWrite, "metadata.host"});
    }
    EXPECT_TRUE(write_batch());
    EXPECT_EQ(storage->find_deleted_file(), "");
    for (int reboot_count = 0; reboot_count < 2; ++reboot_count) {
      reboot_host(0);
      start_process();
      EXPECT_EQ(recovered.incarnation_id & kLocationIdMask, location_id);
    }
  }
}

TEST_F(ExternalWriteTest, RepairedHostRecordDoesNotApplyToACopyFromAnotherRun) {
  const auto image = disk.copy_image();
  start_process();
  const std::uint64_t location_id = recovered.incarnation_id & kLocationIdMask;
  disk.delete_file("metadata.host");
  EXPECT_EQ(storage->find_deleted_file(), "");
  reboot_host(1);
  for (const auto& [name, content] : image) {
    if (name != "metadata.host") disk.overwrite_file(name, content);
  }
  ASSERT_EQ(start_process(), RecoveryState::kUnverified);
  EXPECT_NE(recovered.incarnation_id & kLocationIdMask, location_id);
}

// Version 0.2 leaves the host record unchanged.
TEST_F(ExternalWriteTest, HostRecordFromBeforeARollbackHidesNoMove) {
  const auto is_return_detected = [&](bool deletes_host_record) {
    const auto host_record = disk.copy_image().at("metadata.host");
    reboot_host(1);
    disk.delete_file("metadata.host");  // The next start counts as a move.
    start_process();
    const std::uint64_t location_id = recovered.incarnation_id & kLocationIdMask;
    reboot_host(1);
    disk.overwrite_file("metadata.host", host_record);
    if (deletes_host_record) disk.delete_file("metadata.host");
    EXPECT_EQ(start_process(), RecoveryState::kUnverified);
    return (recovered.incarnation_id & kLocationIdMask) != location_id;
  };
  EXPECT_TRUE(is_return_detected(/*deletes_host_record=*/true));
  EXPECT_TRUE(is_return_detected(/*deletes_host_record=*/false));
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
