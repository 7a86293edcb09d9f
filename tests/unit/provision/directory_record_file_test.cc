#include "provision/directory_record_file.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "support/io_test_support.h"

namespace flatlog {
namespace {

TEST(DirectoryRecordFileTest, RebuildWithoutAVolumeNeedsAPersistentOrEarlierRecord) {
  const TestDirectory directory("/dev/shm");
  Config config;
  NodeConfig& node = config.nodes.emplace_back();
  node.id = 1;
  node.data_directory = "/flatlog-missing-volume/data";
  const auto store = open_directory_record_file(directory.get_path() / "cluster.toml", config, 1, directory.get_path());
  EXPECT_THAT([&] { store->save_rebuilt_salt_hash(5); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("no mounted volume")));
  store->save_record({});
  store->save_rebuilt_salt_hash(6);
  EXPECT_EQ(store->load_rebuild_record().value_or(RebuildRecord{}).salt_hash, 6);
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
