#include "kafka/offset_store.h"

#include <gtest/gtest.h>

#include "os/scoped_directory.h"

namespace flatlog::kafka {
namespace {

class OffsetStoreTest : public testing::Test {
 protected:
  ScopedDirectory directory_{create_unique_directory("/dev/shm", "flatlog-offsets-")};
  OffsetStore store_{directory_.get_path()};
};

TEST_F(OffsetStoreTest, CommitReplacesThatOfAPeerWhoseClockIsAhead) {
  const std::vector<CommittedOffset> remote{{"group", 0, 500, "", std::numeric_limits<Nanoseconds>::max() / 2}};
  store_.merge_offsets(remote);
  ASSERT_TRUE(store_.commit_offsets({{"group", 0, 7, "note"}}));
  store_.merge_offsets(remote);
  store_.sync_offsets();
  const CommittedOffset loaded = OffsetStore(directory_.get_path()).list_offsets("group").at(0);
  EXPECT_EQ(loaded.offset, 7);
  EXPECT_EQ(loaded.metadata, "note");
}

TEST_F(OffsetStoreTest, PeerDoesNotBringBackADeletedOffset) {
  ASSERT_TRUE(store_.commit_offsets({{"group", 0, 7}}));
  const std::vector<CommittedOffset> remote = store_.list_offsets();
  ASSERT_TRUE(store_.commit_offsets({{"group", 0, kNoOffset}}));
  store_.sync_offsets();
  OffsetStore restarted(directory_.get_path());
  restarted.merge_offsets(remote);
  EXPECT_TRUE(restarted.list_offsets().empty());
}

TEST_F(OffsetStoreTest, FullStoreRefusesOnlyGrowth) {
  const std::string metadata(kMaxOffsetMetadataBytes, 'x');
  for (int number = 0; store_.commit_offsets({{std::to_string(number), 0, 1, metadata}}); ++number) {
    ASSERT_LE(store_.get_size_bytes(), kMaxOffsetStoreBytes);
  }
  EXPECT_TRUE(store_.commit_offsets({{"0", 0, 2, metadata}}));
}

TEST_F(OffsetStoreTest, DamagedFileIsAnError) {
  ASSERT_TRUE(store_.commit_offsets({{"group", 0, 7}}));
  store_.sync_offsets();
  std::filesystem::resize_file(directory_.get_path() / "offsets", 20);
  EXPECT_THROW(OffsetStore{directory_.get_path()}, Error);
}

}  // namespace
}  // namespace flatlog::kafka
