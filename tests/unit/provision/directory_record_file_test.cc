#include "provision/directory_record_file.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "provision/directory_location.h"
#include "support/io_test_support.h"
#include "support/mount_namespace.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;

// Replica 1 of two hosts, with a data directory inside `mount_point_`.
class DirectoryRecordFileTest : public testing::Test {
 protected:
  DirectoryRecordFileTest() {
    for (const ReplicaId id : {1, 2}) {
      NodeConfig& node = config_.nodes.emplace_back();
      node.id = id;
      node.address = make_address(fmt::format("log-{}", id), 7400);
      node.data_directory = node.snapshot_directory = data_directory_;
    }
    fs::create_directory(mount_point_);
  }

  // As at a start.
  [[nodiscard]] std::unique_ptr<DirectoryRecordStore> open_store() const {
    fs::create_directory(config_.nodes[0].data_directory);
    return open_directory_record_file(config_path_, config_, 1, directory_.get_path());
  }
  [[nodiscard]] fs::path get_record_path() const { return open_store()->get_path(); }
  [[nodiscard]] bool is_rebuild_allowed(bool is_new_member = false) const {
    try {
      open_store()->check_rebuild_location(is_new_member);
      return true;
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), testing::HasSubstr("format --join"));
      return false;
    }
  }

  TestDirectory directory_;
  fs::path config_path_ = directory_.get_path() / "cluster.toml";
  fs::path mount_point_ = directory_.get_path() / "volume";
  fs::path data_directory_ = mount_point_ / "replica-1";
  Config config_;
};

TEST_F(DirectoryRecordFileTest, CopyBelowAVolumeHasAnotherHashUnderTheSameMountPoint) {
  const fs::path volume = directory_.get_path() / "copy";
  fs::create_directory(volume);
  run_in_mount_namespace([&] {
    const std::uint64_t hash = open_store()->get_directory_hash();
    bind_directory(mount_point_, mount_point_);
    EXPECT_EQ(open_store()->get_directory_hash(), hash);
    bind_directory(volume, mount_point_);
    EXPECT_NE(open_store()->get_directory_hash(), hash);
  });
}

TEST_F(DirectoryRecordFileTest, DeletedDirectoryIsRebuilt) {
  open_store()->save_record({});
  fs::remove(data_directory_);
  EXPECT_TRUE(is_rebuild_allowed());
}

TEST_F(DirectoryRecordFileTest, NewDiskIsRebuiltButItsEmptyMountPointIsNot) {
  run_in_mount_namespace([&] {
    mount_new_volume(mount_point_);
    open_store()->save_record({});
    unmount_directory(mount_point_);
    EXPECT_FALSE(is_rebuild_allowed());
    bind_directory(mount_point_, mount_point_);
    EXPECT_FALSE(is_rebuild_allowed());
    mount_new_volume(mount_point_);
    EXPECT_TRUE(is_rebuild_allowed());
  });
}

TEST_F(DirectoryRecordFileTest, RootOfAFilesystemIsRebuiltWithoutARecord) {
  run_in_mount_namespace([&] {
    mount_new_volume(mount_point_);
    EXPECT_FALSE(is_rebuild_allowed());
    mount_new_volume(data_directory_);
    EXPECT_TRUE(is_rebuild_allowed());
  });
}

TEST_F(DirectoryRecordFileTest, NewMemberIsBuiltUnlessItHasRunInAnotherDirectory) {
  EXPECT_TRUE(is_rebuild_allowed(/*is_new_member=*/true));
  open_store()->save_record({});
  config_.nodes[0].data_directory = directory_.get_path() / "other";
  EXPECT_FALSE(is_rebuild_allowed(/*is_new_member=*/true));
}

TEST_F(DirectoryRecordFileTest, MarkAllowsOneRebuild) {
  EXPECT_FALSE(is_rebuild_allowed());
  save_join_mark(data_directory_);
  EXPECT_TRUE(is_rebuild_allowed());
  open_store()->save_record({});
  fs::remove(get_record_path());
  EXPECT_FALSE(is_rebuild_allowed());
}

TEST_F(DirectoryRecordFileTest, MarkThatAVolumeCoveredDuringAStartAllowsNoRebuild) {
  run_in_mount_namespace([&] {
    save_join_mark(data_directory_, JoinMark::kAbandonVolume);
    fs::last_write_time(data_directory_ / "metadata.join", fs::file_time_type::clock::now() - std::chrono::minutes(1));
    mount_new_volume(data_directory_);
    open_store()->save_record({});
    unmount_directory(data_directory_);
    EXPECT_FALSE(is_rebuild_allowed());
    save_join_mark(data_directory_, JoinMark::kAbandonVolume);
    EXPECT_TRUE(is_rebuild_allowed());
    // The clock has stepped back since the start.
    fs::last_write_time(get_record_path(), fs::file_time_type::clock::now() + std::chrono::hours(1));
    EXPECT_TRUE(is_rebuild_allowed());
  });
}

TEST_F(DirectoryRecordFileTest, JoinBelowTheRecordedVolumeMustAbandonIt) {
  run_in_mount_namespace([&] {
    mount_new_volume(mount_point_);
    open_store()->save_record({});
    EXPECT_NO_THROW(check_join_location(config_path_, config_, 1));
    unmount_directory(mount_point_);
    EXPECT_THROW(check_join_location(config_path_, config_, 1), Error);
    save_join_mark(data_directory_);
    EXPECT_FALSE(is_rebuild_allowed());
    save_join_mark(data_directory_, JoinMark::kAbandonVolume);
    EXPECT_TRUE(is_rebuild_allowed());
  });
}

TEST_F(DirectoryRecordFileTest, SnapshotsAreRepairedOnANewDiskButNotBelowItsMountPoint) {
  const fs::path mount_point = directory_.get_path() / "snapshot-volume";
  fs::create_directory(mount_point);
  config_.nodes[0].snapshot_directory = mount_point / "snapshots";
  const auto check_location = [&](bool has_file) { open_store()->check_snapshot_location(has_file, false); };
  run_in_mount_namespace([&] {
    mount_new_volume(mount_point);
    EXPECT_THROW(check_location(false), Error);
    EXPECT_NO_THROW(check_location(true));
    open_store()->save_record({});
    unmount_directory(mount_point);
    for (const bool has_file : {false, true}) EXPECT_THROW(check_location(has_file), Error);
    EXPECT_THROW(check_join_location(config_path_, config_, 1), Error);
    mount_new_volume(mount_point);
    EXPECT_NO_THROW(check_location(false));
    unmount_directory(mount_point);
    save_join_mark(data_directory_, JoinMark::kAbandonVolume);
    EXPECT_NO_THROW(check_location(false));
  });
}

TEST_F(DirectoryRecordFileTest, MountPointOfVersion03AllowsARebuildUnlessItIsABindMount) {
  const fs::path source = directory_.get_path() / "source";
  fs::create_directory(source);
  run_in_mount_namespace([&] {
    open_store()->save_record({.directory_hash = compute_text_checksum(fs::canonical(mount_point_))});
    fs::resize_file(get_record_path(), sizeof(DirectoryRecord));
    EXPECT_FALSE(is_rebuild_allowed());
    bind_directory(mount_point_, mount_point_);
    EXPECT_FALSE(is_rebuild_allowed());
    bind_directory(source, mount_point_);
    EXPECT_FALSE(is_rebuild_allowed());
    mount_new_volume(mount_point_);
    EXPECT_TRUE(is_rebuild_allowed());
  });
}

TEST_F(DirectoryRecordFileTest, MissingBindMountIsNotRebuiltOnAFilesystemWithTheSamePath) {
  const fs::path other_volume = directory_.get_path() / "other";
  fs::create_directory(other_volume);
  config_.nodes[0].data_directory = mount_point_ / "flatlog/replica-1";
  run_in_mount_namespace([&] {
    for (const fs::path& volume : {mount_point_, other_volume}) {
      mount_new_volume(volume);
      fs::create_directory(volume / "flatlog");
    }
    bind_directory(other_volume / "flatlog", mount_point_ / "flatlog");
    open_store()->save_record({});
    unmount_directory(mount_point_ / "flatlog");
    EXPECT_FALSE(is_rebuild_allowed());
    bind_directory(mount_point_ / "flatlog", mount_point_ / "flatlog");
    EXPECT_FALSE(is_rebuild_allowed());
  });
}

TEST_F(DirectoryRecordFileTest, DeletedDirectoryIsRebuiltWithOrWithoutABindMountOntoItself) {
  open_store()->save_record({});
  fs::remove(data_directory_);
  run_in_mount_namespace([&] {
    bind_directory(mount_point_, mount_point_);
    EXPECT_TRUE(is_rebuild_allowed());
  });
}

TEST_F(DirectoryRecordFileTest, OnlyTheDefaultLayoutOnOneHostIsRebuiltWithoutARecord) {
  config_.nodes[0].data_directory = directory_.get_path() / "replica-1";
  EXPECT_FALSE(is_rebuild_allowed());
  config_.nodes[1].address = config_.nodes[0].address;
  EXPECT_TRUE(is_rebuild_allowed());
  config_.nodes[0].data_directory = data_directory_;
  EXPECT_FALSE(is_rebuild_allowed());
}

TEST_F(DirectoryRecordFileTest, RecordOfVersion03IsReadAndProvesNoLocation) {
  open_store()->save_record({.write_generation = 7});
  fs::resize_file(get_record_path(), sizeof(DirectoryRecord));
  EXPECT_EQ(open_store()->load_record().value_or(DirectoryRecord{}).write_generation, 7);
  EXPECT_FALSE(is_rebuild_allowed());
  open_store()->save_record({});
  EXPECT_TRUE(is_rebuild_allowed());
}

class RebuildRecordFilesTest : public testing::Test {
 protected:
  static constexpr uid_t kOtherUserId = 65534;

  RebuildRecordFilesTest() { std::filesystem::permissions(directory_.get_path(), std::filesystem::perms{01777}); }

  [[nodiscard]] RebuildRecordFiles open_files() const { return {directory_.get_path(), config_, node_}; }
  [[nodiscard]] std::uint64_t load_salt_hash() const {
    return open_files().load_record().value_or(RebuildRecord{}).salt_hash;
  }

  template <typename Work>
  static void run_as_other_user(Work work) {
    ASSERT_EQ(seteuid(kOtherUserId), 0);
    EXPECT_NO_THROW(work());
    ASSERT_EQ(seteuid(0), 0);
  }

  TestDirectory directory_{"/dev/shm"};
  Config config_;
  NodeConfig node_;
};

TEST_F(RebuildRecordFilesTest, LastRebuildCountsForEveryDataDirectoryOfOneMarkerDirectory) {
  node_.data_directory = "/first";
  open_files().save_record(1);
  node_.data_directory = "/second";
  open_files().save_record(2);
  node_.data_directory = "/first";
  EXPECT_EQ(load_salt_hash(), 2);
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(directory_.get_path())), 1);
  config_.marker_directory = "/run/copy";
  EXPECT_EQ(load_salt_hash(), 0);
}

TEST_F(RebuildRecordFilesTest, RecordOfRootCountsUntilALaterRebuild) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root";
  open_files().save_record(1);
  run_as_other_user([&] {
    EXPECT_EQ(load_salt_hash(), 1);
    open_files().save_record(2);
    EXPECT_EQ(load_salt_hash(), 2);
  });
}

TEST_F(RebuildRecordFilesTest, RecordOfAnotherUserCountsOnlyIfThatUserOwnsTheDataDirectory) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root";
  node_.data_directory = directory_.get_path() / "data";
  run_as_other_user([&] { open_files().save_record(1); });
  EXPECT_EQ(load_salt_hash(), 0);
  run_as_other_user([&] { std::filesystem::create_directory(node_.data_directory); });
  EXPECT_EQ(load_salt_hash(), 1);
}

}  // namespace
}  // namespace flatlog
