#include <gtest/gtest.h>

#include "storage/identity/metadata_file.h"
#include "support/storage_harness.h"

namespace flatlog {
namespace {

using enum RecoveryState;

class RecoveryTest : public testing::Test, public StorageHarness {
 protected:
  RecoveryTest() {
    options.write_depth = 3;
    start_verified();
  }

  void corrupt_batch(Index index, std::size_t offset = 200) {
    const BatchLocation location = find_batch(index);
    disk.flip_bit(location.file_name, location.offset + offset);
  }

  // Leaves a batch of one entry in flight for a second.
  void submit_slow_batch() {
    disk.set_extra_latency(kSecond);
    append_entries(1);
    poll_writer();
    disk.set_extra_latency(0);
  }

  // Makes the second of two batches durable, and loses power before the first one is.
  void lose_first_of_two_batches() {
    submit_slow_batch();
    append_entries(1);
    poll_writer();
    poll_writer();
    reboot_host(0);
  }
};

TEST_F(RecoveryTest, ProcessRestartKeepsStateIncarnationAndEntries) {
  commit_batches(150);
  const std::uint64_t incarnation_id = recovered.incarnation_id;
  EXPECT_EQ(start_process(), kVerified);
  EXPECT_EQ(recovered.incarnation_id, incarnation_id);
  EXPECT_EQ(recovered.founding_membership.member_count, 1);
  EXPECT_EQ(replayed_ids, get_appended_ids(1, 150));
  EXPECT_EQ(get_writer().get_durable_index(), 150);
}

TEST_F(RecoveryTest, RebootStartsUnverifiedWithANewIncarnation) {
  commit_batches(3);
  const std::uint64_t incarnation_id = recovered.incarnation_id;
  reboot_host(0);
  EXPECT_EQ(start_process(), kUnverified);
  EXPECT_NE(recovered.incarnation_id, incarnation_id);
  EXPECT_EQ(replayed_ids, get_appended_ids(1, 3));
}

TEST_F(RecoveryTest, CancelledEntriesAreNotReplayed) {
  append_entries(9);
  drain_writer();
  truncate_log(4);
  commit_batches(2);
  start_process();
  EXPECT_EQ(replayed_ids, get_appended_ids(1, 6));
}

TEST_F(RecoveryTest, OldBatchAtTheTailOfARecycledSegmentIsNotReplayed) {
  for (int round = 0; round < 3; ++round) {
    commit_batches(100);
    save_snapshot(ring->get_last_id());
  }
  commit_batches(3);
  ASSERT_GT(get_statistics().first_retained_index, 1);
  reboot_host(0);
  EXPECT_EQ(start_process(), kUnverified);
  EXPECT_EQ(replayed_ids, get_appended_ids(301, 303));
}

TEST_F(RecoveryTest, PayloadThatImitatesABatchHeaderIsNotEvidenceOfDamage) {
  commit_batches(1);
  BatchHeader forged = find_batch(1).header;
  forged.position = 1024;
  forged.durable_position = 1024;
  std::vector<std::byte> payload(1000);
  encode_record(forged, 0, MutableBytes(payload).subspan(512 - sizeof(BatchHeader) - sizeof(EntryHeader)));
  append_entry(payload);
  drain_writer();
  corrupt_batch(2, 0);
  reboot_host(0);
  EXPECT_EQ(start_process(), kUnverified);
  EXPECT_EQ(get_last_index(), 1);
}

TEST_F(RecoveryTest, BatchAfterALostOneStaysLostWhenAnIdenticalOneIsWritten) {
  commit_batches(1);
  lose_first_of_two_batches();
  EXPECT_EQ(start_process(), kUnverified);
  ASSERT_EQ(get_last_index(), 1);
  const EntryId lost_id = appended_ids[2];
  commit_batches(1);
  ASSERT_EQ(appended_ids[2], lost_id);
  reboot_host(0);
  EXPECT_EQ(start_process(), kUnverified);
  EXPECT_EQ(get_last_index(), 2);
}

TEST_F(RecoveryTest, FirstBatchOfASegmentIsDiscardedWhenThePreviousBatchIsLost) {
  commit_batches(55);
  lose_first_of_two_batches();
  ASSERT_EQ(find_batch(57).offset, 0);
  EXPECT_EQ(start_process(), kUnverified);
  EXPECT_EQ(get_last_index(), 55);
  ++term;
  commit_batches(10);
  start_process();
  EXPECT_EQ(replayed_ids, get_appended_ids(1, 65));
}

TEST_F(RecoveryTest, FlippedBitInAnyBlockOfAnAcknowledgedBatchMeansDamaged) {
  commit_batches(56, 100);
  commit_batches(3, 1500);
  const DiskImage image = disk.copy_image();
  for (const Index index : {1, 30, 56, 57, 58}) {
    const BatchLocation location = find_batch(index);
    for (std::size_t offset = 8; offset < location.header.size_bytes; offset += 503) {
      disk.flip_bit(location.file_name, location.offset + offset);
      reboot_host(1);
      EXPECT_EQ(start_process(), kDamaged) << "index=" << index << " offset=" << offset;
      EXPECT_EQ(replayed_ids, get_appended_ids(1, index - 1));
      kill_process();
      disk.restore_image(image);
    }
  }
}

TEST_F(RecoveryTest, CorruptReplacementRestoresTheCancelledSuffixAndMeansDamaged) {
  append_entries(9);
  drain_writer();
  const std::vector<EntryId> old_ids = get_appended_ids(1, 9);
  truncate_log(4);
  commit_batches(2);
  corrupt_batch(5);
  EXPECT_EQ(start_process(), kDamaged);
  EXPECT_EQ(replayed_ids, old_ids);
}

TEST_F(RecoveryTest, CorruptLastBatchIsDetectedByTheMarker) {
  commit_batches(3);
  corrupt_batch(3);
  EXPECT_EQ(start_process(), kDamaged);
}

TEST_F(RecoveryTest, CorruptLastBatchOfAnEarlierStartIsDetectedWithoutAMarker) {
  commit_batches(3);
  start_process();
  corrupt_batch(3);
  reboot_host(0);
  EXPECT_EQ(start_process(), kDamaged);
}

TEST_F(RecoveryTest, RepairedReplicaIsNotDamagedAgainByItsDiscardedSuffix) {
  commit_batches(100);
  corrupt_batch(5);
  ASSERT_EQ(start_process(), kDamaged);
  ++term;
  commit_batches(2);
  hard_state.recovery_state = kVerified;
  save_hard_state();
  EXPECT_EQ(start_process(), kVerified);
  reboot_host(0);
  EXPECT_EQ(start_process(), kUnverified);
  EXPECT_EQ(replayed_ids, get_appended_ids(1, 6));
}

TEST_F(RecoveryTest, TornWritesInRecycledSegmentsNeverMeanDamaged) {
  for (int round = 0; round < 200; ++round) {
    commit_batches(2, 900);
    const Index durable_index = get_last_index();
    save_snapshot(appended_ids[durable_index - 1], 100);
    disk.set_extra_latency(kSecond);
    for (int batch = 0; batch < 3; ++batch) {
      append_entries(1, 900);
      poll_writer();
    }
    disk.set_extra_latency(0);
    reboot_host(0.7);
    ASSERT_EQ(start_process(), kUnverified);
    ASSERT_GE(get_last_index(), durable_index);
    ASSERT_EQ(replayed_ids, get_appended_ids(durable_index, get_last_index()));
  }
}

// A kill ends a write in parts early, while the marker survives and a later write can complete.
TEST_F(RecoveryTest, KillBetweenThePartsOfAWriteKeepsTheReplicaVerified) {
  const std::size_t block_size_bytes = disk.get_block_size_bytes();
  for (std::size_t round = 0; round < 200; ++round) {
    commit_batches(2, 900);
    const Index durable_index = get_last_index();
    save_snapshot(appended_ids[durable_index - 1], 100);
    const DiskImage old_image = disk.copy_image();
    disk.set_extra_latency(kSecond);
    append_entries(1, 3000);
    poll_writer();
    disk.set_extra_latency(0);
    const BatchLocation location = find_batch(durable_index + 1);
    append_entries(round % 2);
    poll_writer();
    poll_writer();
    kill_process();

    DiskImage image = disk.copy_image();
    const std::size_t written_bytes = (1 + round % 5) * block_size_bytes;
    const std::size_t offset = location.offset + written_bytes;
    copy_bytes(MutableBytes(image.at(location.file_name)).subspan(offset),
               Bytes(old_image.at(location.file_name)).subspan(offset, location.header.size_bytes - written_bytes));
    disk.restore_image(image);
    ASSERT_EQ(start_process(), kVerified) << "round " << round;
    ASSERT_EQ(get_last_index(), durable_index) << "round " << round;
    ++term;
  }
}

TEST_F(RecoveryTest, EntryReadFromTheCacheAfterAKillSurvivesPowerLoss) {
  submit_slow_batch();
  start_process();
  ASSERT_EQ(get_writer().get_durable_index(), 1);
  reboot_host(0);
  EXPECT_EQ(start_process(), kUnverified);
  EXPECT_EQ(get_last_index(), 1);
}

TEST_F(RecoveryTest, MissingSegmentMeansDamaged) {
  commit_batches(60);
  DiskImage image = disk.copy_image();
  image.erase(find_batch(60).file_name);
  reboot_host(0);
  disk.restore_image(image);
  EXPECT_EQ(start_process(), kDamaged);
  commit_batches(100);
  EXPECT_EQ(get_writer().get_durable_index(), 156);
}

TEST_F(RecoveryTest, CorruptHeaderOfAnUnusedSegmentIsHarmless) {
  commit_batches(3);
  disk.flip_bit("segment-0003", 20);
  reboot_host(0);
  EXPECT_EQ(start_process(), kUnverified);
  commit_batches(200);
  EXPECT_EQ(get_writer().get_durable_index(), 203);
}

TEST_F(RecoveryTest, CopyFromBeforeATruncationIsDamagedDespiteItsHigherIndex) {
  append_entries(9);
  drain_writer();
  const DiskImage image = disk.copy_image();
  truncate_log(2);
  commit_batches(1);
  const std::uint64_t incarnation_id = recovered.incarnation_id;
  kill_process();
  disk.restore_image(image);
  EXPECT_EQ(start_process(), kDamaged);
  EXPECT_NE(recovered.incarnation_id, incarnation_id);
}

TEST_F(RecoveryTest, CopyFromBeforeAVoteIsDamaged) {
  const DiskImage image = disk.copy_image();
  hard_state.voted_for = 9;
  save_hard_state();
  kill_process();
  disk.restore_image(image);
  EXPECT_EQ(start_process(), kDamaged);
}

TEST_F(RecoveryTest, CorruptMetadataNeverSilentlyYieldsAnOlderVote) {
  hard_state.voted_for = 9;
  save_hard_state();
  const DiskImage image = disk.copy_image();
  const SimulatedMarkerPage saved_marker = marker;
  std::size_t damaged_count = 0;
  for (const bool has_marker : {true, false}) {
    for (std::size_t slot = 0; slot < 4; ++slot) {
      kill_process();
      disk.restore_image(image);
      marker = has_marker ? saved_marker : SimulatedMarkerPage{};
      disk.flip_bit(kMetadataFileName, (slot * 4096) + 12);
      if (start_process() == kDamaged) {
        ++damaged_count;
      } else {
        EXPECT_EQ(hard_state.voted_for, 9);
      }
    }
  }
  EXPECT_EQ(damaged_count, 3);  // The newest record, and without a marker either record.
}

TEST_F(RecoveryTest, WipedFoundingMemberIsDamagedUntilItSavesAnotherState) {
  reboot_host(0);
  disk.wipe_files();
  EXPECT_EQ(start_process(), kDamaged);
  EXPECT_EQ(recovered.founding_membership.member_count, 0);
  commit_batches(5);
  EXPECT_EQ(start_process(), kDamaged);
  reboot_host(0);
  EXPECT_EQ(start_process(), kDamaged);
  EXPECT_EQ(replayed_ids, get_appended_ids(1, 5));

  hard_state.recovery_state = kVerified;
  save_hard_state();
  EXPECT_EQ(start_process(), kVerified);
}

TEST_F(RecoveryTest, DamagedStartWritesNothingAndServesItsEntries) {
  commit_batches(100);
  const DiskImage intact_image = disk.copy_image();
  corrupt_batch(5);
  const DiskImage image = disk.copy_image();
  ASSERT_EQ(start_without_leader(), kDamaged);
  drain_writer();
  EXPECT_TRUE(storage->is_read_only());
  EXPECT_EQ(read_ids(1, 4), get_appended_ids(1, 4));
  EXPECT_TRUE(disk.copy_image() == image);

  kill_process();
  disk.restore_image(intact_image);
  EXPECT_EQ(start_without_leader(), kVerified);
  EXPECT_EQ(replayed_ids, get_appended_ids(1, 100));
}

TEST_F(RecoveryTest, ReadsOnlyFromTheSnapshotsSegmentOn) {
  commit_batches(200);
  save_snapshot(appended_ids[195], 100);
  const std::uint64_t read_bytes = disk.get_read_bytes();
  start_process();
  EXPECT_LT(disk.get_read_bytes() - read_bytes, 2 * options.segment_size_bytes);
  EXPECT_EQ(read_ids(1, 200), get_appended_ids(1, 200));
}

}  // namespace
}  // namespace flatlog
