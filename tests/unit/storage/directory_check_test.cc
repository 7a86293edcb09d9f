// Directories that look intact, but are not the ones on which the replica last ran.
#include <gmock/gmock.h>

#include "storage/identity/directory_record.h"
#include "storage/inspect.h"
#include "support/storage_harness.h"

namespace flatlog {
namespace {

using enum RecoveryState;

struct MemoryRecordStore final : DirectoryRecordStore {
  [[nodiscard]] std::string get_path() const override { return "record"; }
  [[nodiscard]] std::uint64_t get_directory_hash() const override { return directory_hash + filesystem_id; }
  [[nodiscard]] std::uint64_t get_inode_hash() const override { return directory_hash; }
  [[nodiscard]] std::uint64_t get_state_inode_hash() const override { return state_inode_hash; }
  [[nodiscard]] std::optional<DirectoryRecord> load_record() const override { return saved_record; }
  void save_record(const DirectoryRecord& record) override {
    if (is_read_only) throw Error("read-only");
    saved_record = record;
  }
  [[nodiscard]] std::string get_rebuild_path() const override { return "rebuild record"; }
  [[nodiscard]] std::optional<RebuildRecord> load_rebuild_record() const override { return rebuild_record; }
  void check_rebuild_location(bool /*is_new_member*/) const override {
    if (may_miss_volume) throw Error("missing volume");
  }
  void check_snapshot_location(bool /*has_snapshot_file*/, bool /*is_new_member*/) const override {
    if (may_miss_snapshot_volume) throw Error("missing snapshot volume");
  }
  void save_rebuilt_salt_hash(std::uint64_t salt_hash) override {
    if (is_rebuild_record_writable) rebuild_record = {.salt_hash = salt_hash, .id = ++rebuild_count};
  }

  std::optional<RebuildRecord> rebuild_record;
  std::uint64_t rebuild_count = 0;
  bool is_rebuild_record_writable = true;
  std::optional<DirectoryRecord> saved_record;
  std::uint64_t directory_hash = 1;
  std::uint64_t filesystem_id = 0;
  std::uint64_t state_inode_hash = 1;
  bool is_read_only = false;
  bool may_miss_volume = false;
  bool may_miss_snapshot_volume = false;
};

class DirectoryCheckTest : public testing::Test, public StorageHarness {
 protected:
  DirectoryCheckTest() {
    directory_record_store = &store_;
    start_verified();
    commit_batches(3);
  }

  // Also expects that `inspect` predicts the result.
  RecoveryState inspect_and_start() {
    const NodeContext node{options, Marker(marker).load_state(), &store_};
    const DirectoryReport report = inspect_directory(disk, disk, {}, node);
    const RecoveryState state = start_without_leader();
    EXPECT_EQ(report.problems.empty(), state != kDamaged);
    return state;
  }

  RecoveryState reboot_with_image(const DiskImage& image) {
    reboot_host(1);
    disk.restore_image(image);
    return image.empty() ? start_without_leader() : inspect_and_start();
  }

  MemoryRecordStore store_;
};

TEST_F(DirectoryCheckTest, VolumeThatReturnsAfterARebuildIsDamaged) {
  const DiskImage volume = disk.copy_image();
  ASSERT_EQ(reboot_with_image({}), kDamaged);
  EXPECT_EQ(reboot_with_image(volume), kUnverified);
  ASSERT_EQ(reboot_with_image({}), kDamaged);
  storage->begin_repair(/*is_new_member=*/false);
  hard_state.recovery_state = kVerified;
  save_hard_state();
  const DiskImage rebuilt = disk.copy_image();

  EXPECT_EQ(reboot_with_image(volume), kDamaged);
  EXPECT_EQ(reboot_with_image(rebuilt), kUnverified);
}

TEST_F(DirectoryCheckTest, VolumeThatReturnsWithItsOwnRecordOrNoneIsDamaged) {
  const DiskImage volume = disk.copy_image();
  const std::array visible_records = {std::optional<DirectoryRecord>(), store_.saved_record};
  ASSERT_EQ(reboot_with_image({}), kDamaged);
  storage->begin_repair(/*is_new_member=*/false);
  for (const std::optional<DirectoryRecord>& record : visible_records) {
    store_.saved_record = record;
    EXPECT_EQ(reboot_with_image(volume), kDamaged);
  }
}

TEST_F(DirectoryCheckTest, NewClusterIgnoresTheRebuildRecordOfItsPredecessor) {
  MemoryRecordStore store;
  store.save_rebuilt_salt_hash(1);
  StorageHarness harness;
  harness.directory_record_store = &store;
  harness.format_directory();
  for (int count = 0; count < 2; ++count) EXPECT_EQ(harness.start_without_leader(), kUnverified);
}

TEST_F(DirectoryCheckTest, RebuildRecordThatCouldNotBeReplacedDoesNotDamageALaterRebuild) {
  for (const bool is_writable : {true, false}) {
    store_.is_rebuild_record_writable = is_writable;
    ASSERT_EQ(reboot_with_image({}), kDamaged);
    storage->begin_repair(/*is_new_member=*/false);
    hard_state.recovery_state = kVerified;
    save_hard_state();
    for (int count = 0; count < 2; ++count) EXPECT_EQ(reboot_with_image(disk.copy_image()), kUnverified);
  }
}

TEST_F(DirectoryCheckTest, DirectoryOfAnEarlierVersionStartsOnAFullVolume) {
  const std::array names = {"metadata.start", "metadata.host", "metadata.ring"};
  kill_process();
  for (const char* name : names) disk.delete_file(name);
  store_.saved_record.reset();
  disk.set_volume_full(true);
  for (int count = 0; count < 2; ++count) {
    ASSERT_EQ(inspect_and_start(), kVerified);
    commit_batches(1);
    EXPECT_EQ(storage->find_deleted_file(), "");
  }
  disk.set_volume_full(false);
  EXPECT_EQ(storage->find_deleted_file(), "");
  for (const char* name : names) EXPECT_FALSE(disk.copy_image().at(name).empty()) << name;
}

TEST_F(DirectoryCheckTest, CorruptHeaderOfALastBatchFromBeforeTheLastStartIsDamageUnlessASnapshotCoversIt) {
  for (const bool is_covered : {true, false}) {
    for (const bool is_rebooted : {false, true}) {
      commit_batches(2);
      save_snapshot(appended_ids[get_last_index() - (is_covered ? 0 : 1)]);
      const BatchLocation location = find_batch(get_last_index());
      ASSERT_NE(start_without_leader(), kDamaged);
      if (is_rebooted) reboot_host(1);
      disk.flip_bit(location.file_name, location.offset);
      ASSERT_EQ(inspect_and_start() != kDamaged, is_covered) << "is_rebooted=" << is_rebooted;
      if (is_covered) continue;
      disk.flip_bit(location.file_name, location.offset);
      ASSERT_NE(start_without_leader(), kDamaged);
    }
  }
}

TEST_F(DirectoryCheckTest, CorruptLastHeaderThatTheRunningNodeRepairedIsNoDamage) {
  const BatchLocation location = find_batch(get_last_index());
  disk.flip_bit(location.file_name, location.offset);
  disk.add_file_event({FileEvent::Type::kExternalWrite, "segment-0000"});
  clock.sleep_for(kSecond);
  poll_writer();
  ASSERT_NE(storage->find_deleted_file(), "");
  save_snapshot(ring->get_last_id());
  ASSERT_EQ(storage->find_deleted_file(), "");
  EXPECT_EQ(inspect_and_start(), kVerified);
}

TEST_F(DirectoryCheckTest, RebuildThatCannotBeRecordedWritesNothing) {
  store_.is_read_only = true;
  EXPECT_EQ(inspect_and_start(), kVerified);
  const DiskImage volume = disk.copy_image();
  ASSERT_EQ(reboot_with_image({}), kDamaged);
  EXPECT_THROW(storage->begin_repair(/*is_new_member=*/false), Error);
  EXPECT_TRUE(disk.list_files().empty());
  EXPECT_EQ(reboot_with_image(volume), kUnverified);
}

TEST_F(DirectoryCheckTest, CopyThatAMoveLeftInAnotherDirectoryIsDamaged) {
  storage->finish_run();
  const DiskImage original = disk.copy_image();
  store_.directory_hash = 2;
  EXPECT_EQ(reboot_with_image(original), kUnverified);
  store_.directory_hash = 1;
  EXPECT_EQ(reboot_with_image(original), kDamaged);
}

TEST_F(DirectoryCheckTest, CopyFromDuringTheLastRunIsDamaged) {
  const DiskImage early_copy = disk.copy_image();
  commit_batches(1);
  storage->finish_run();
  const DiskImage final_copy = disk.copy_image();
  store_.directory_hash = 2;
  EXPECT_EQ(reboot_with_image(early_copy), kDamaged);
  DiskImage slow_copy = final_copy;
  slow_copy.at("segment-0000") = early_copy.at("segment-0000");
  EXPECT_EQ(reboot_with_image(slow_copy), kDamaged);
  EXPECT_EQ(reboot_with_image(final_copy), kUnverified);
}

TEST_F(DirectoryCheckTest, CopyAfterACrashNeedsTheMarkerOrTheRemovalOfTheRecord) {
  store_.directory_hash = 2;
  EXPECT_EQ(inspect_and_start(), kVerified);
  store_.directory_hash = 3;
  EXPECT_EQ(reboot_with_image(disk.copy_image()), kDamaged);
  store_.saved_record.reset();
  EXPECT_EQ(inspect_and_start(), kUnverified);
}

TEST_F(DirectoryCheckTest, DirectoryCanMoveWithItsStateDirectoryAfterAPowerLoss) {
  store_.directory_hash = store_.state_inode_hash = 2;
  EXPECT_EQ(reboot_with_image(disk.copy_image()), kUnverified);
}

TEST_F(DirectoryCheckTest, FilesystemIdCanChangeAtAPowerLoss) {
  store_.filesystem_id = 10;
  EXPECT_EQ(reboot_with_image(disk.copy_image()), kUnverified);
}

TEST_F(DirectoryCheckTest, DirectoryOfVersion04CanMove) {
  DiskImage image = disk.copy_image();
  image.erase("metadata.run");
  store_.directory_hash = 2;
  EXPECT_EQ(reboot_with_image(image), kUnverified);
}

TEST_F(DirectoryCheckTest, StopRestoresADeletedSnapshot) {
  save_snapshot(ring->get_last_id());
  for (const char* name : {"snapshot-0", "snapshot-1"}) disk.delete_file(name);
  storage->finish_run();
  EXPECT_EQ(inspect_and_start(), kVerified);
  EXPECT_EQ(loaded_snapshot_id.index, 3);
}

TEST_F(DirectoryCheckTest, RebuildThatMayMissAVolumeWritesNothing) {
  const DiskImage old_copy = disk.copy_image();
  ASSERT_EQ(inspect_and_start(), kVerified);
  const DiskImage volume = disk.copy_image();
  store_.directory_hash = 2;
  store_.may_miss_volume = true;
  for (const DiskImage& image : {DiskImage(), old_copy}) {
    ASSERT_EQ(reboot_with_image(image), kDamaged);
    EXPECT_THROW(storage->begin_repair(/*is_new_member=*/false), Error);
    EXPECT_TRUE(disk.copy_image() == image);
  }
  store_.directory_hash = 1;
  EXPECT_EQ(reboot_with_image(volume), kUnverified);
}

TEST_F(DirectoryCheckTest, DirectoryCanMoveAfterStartsThatCouldNotSaveTheRecord) {
  const DiskImage early_copy = disk.copy_image();
  ASSERT_EQ(inspect_and_start(), kVerified);
  store_.is_read_only = true;
  for (int count = 0; count < 2; ++count) ASSERT_EQ(inspect_and_start(), kVerified);
  storage->finish_run();
  store_.directory_hash = 2;
  EXPECT_EQ(reboot_with_image(disk.copy_image()), kUnverified);
  EXPECT_EQ(reboot_with_image(early_copy), kDamaged);
}

TEST_F(DirectoryCheckTest, MarkerOverridesTheRecordOnlyAfterARunOfAnEarlierVersion) {
  store_.saved_record = DirectoryRecord{.salt_hash = 1};
  EXPECT_EQ(inspect_and_start(), kDamaged);
  directory_record_store = nullptr;
  ASSERT_EQ(start_without_leader(), kVerified);
  directory_record_store = &store_;
  EXPECT_EQ(inspect_and_start(), kVerified);
  EXPECT_EQ(reboot_with_image(disk.copy_image()), kUnverified);
}

TEST_F(DirectoryCheckTest, RunningReplicaRestoresARemovedOrRevertedRecord) {
  const DiskImage volume = disk.copy_image();
  const std::array deployed_records = {std::optional<DirectoryRecord>(), store_.saved_record};
  for (const std::optional<DirectoryRecord>& record : deployed_records) {
    ASSERT_EQ(reboot_with_image({}), kDamaged);
    storage->begin_repair(/*is_new_member=*/false);
    store_.saved_record = record;
    EXPECT_EQ(storage->find_deleted_file(), "");
    EXPECT_EQ(reboot_with_image(volume), kDamaged);
  }
}

TEST_F(DirectoryCheckTest, CopyThatReplacedTheOpenFilesMustHaveTheirLog) {
  const DiskImage early_copy = disk.copy_image();
  commit_batches(1);
  const DiskImage complete_copy = disk.copy_image();
  disk.delete_file("metadata");
  ASSERT_NE(storage->find_deleted_file(), "");
  EXPECT_EQ(reboot_with_image(early_copy), kDamaged);
  EXPECT_EQ(reboot_with_image(complete_copy), kUnverified);
}

TEST_F(DirectoryCheckTest, MissingSnapshotVolumeIsDamageBeforeTheLogWraps) {
  DiskImage image = disk.copy_image();
  image.erase("snapshot-0");
  image.erase("snapshot-1");
  EXPECT_EQ(reboot_with_image(image), kDamaged);
  store_.may_miss_snapshot_volume = true;
  EXPECT_THROW(storage->begin_repair(/*is_new_member=*/false), Error);
  EXPECT_TRUE(disk.copy_image() == image);
}

TEST_F(DirectoryCheckTest, ZeroedNewestSegmentIsNoTornTail) {
  commit_batches(70);
  ASSERT_EQ(find_batch(get_last_index()).file_name, "segment-0001");
  DiskImage image = disk.copy_image();
  std::ranges::fill(image.at("segment-0001"), std::byte{0});
  EXPECT_EQ(reboot_with_image(image), kDamaged);
}

TEST_F(DirectoryCheckTest, MarkerFromBeforeTheLastRunIsIgnored) {
  const SimulatedMarkerPage first_marker = std::exchange(marker, {});
  ASSERT_EQ(start_process(), kUnverified);
  commit_batches(1);
  marker = first_marker;
  EXPECT_EQ(inspect_and_start(), kUnverified);
}

TEST_F(DirectoryCheckTest, InspectComparesTheMarkerAndTheReplicaId) {
  const DiskImage old_image = disk.copy_image();
  commit_batches(1);
  kill_process();
  disk.restore_image(old_image);
  EXPECT_EQ(inspect_and_start(), kDamaged);
  ++options.replica_id;
  EXPECT_THROW(inspect_directory(disk, disk, {}, NodeContext{options}), Error);
}

}  // namespace
}  // namespace flatlog
