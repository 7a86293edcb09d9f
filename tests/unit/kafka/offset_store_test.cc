#include "kafka/offset_store.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "events/event_block.h"
#include "os/linux_clock.h"
#include "os/scoped_directory.h"
#include "os/small_file.h"

namespace flatlog::kafka {
namespace {

class OffsetStoreTest : public testing::Test {
 protected:
  void wait_until_durable() { ASSERT_TRUE(store_.wait_until_durable(store_.get_sequence(), 600 * kSecond)); }

  ScopedDirectory directory_{create_unique_directory("/dev/shm", "flatlog-offsets-")};
  OffsetStore store_{directory_.get_path()};
};

TEST_F(OffsetStoreTest, CommitReplacesThatOfAPeerWhoseClockIsAhead) {
  const std::vector<CommittedOffset> remote{{"group", 0, 500, "", std::numeric_limits<Nanoseconds>::max() / 2}};
  store_.merge_offsets(remote);
  ASSERT_TRUE(store_.commit_offsets({{"group", 0, 7, "note"}}, 1));
  store_.merge_offsets(remote);
  wait_until_durable();
  const CommittedOffset loaded = OffsetStore(directory_.get_path()).list_offsets("group").at(0);
  EXPECT_EQ(loaded.offset, 7);
  EXPECT_EQ(loaded.metadata, "note");
}

TEST_F(OffsetStoreTest, MergeAboveTheLimitIsStoredAndRefusesOnlyNewOffsets) {
  std::vector<CommittedOffset> offsets;
  while (offsets.size() * kMaxOffsetMetadataBytes < 2 * kMaxOffsetStoreBytes) {
    offsets.push_back({std::to_string(offsets.size()), 0, 1, std::string(kMaxOffsetMetadataBytes, 'a')});
  }
  store_.merge_offsets(offsets);
  EXPECT_FALSE(store_.commit_offsets({{"new", 0, 1}}, 1));
  while (!store_.wait_until_durable(store_.get_sequence(), kMillisecond)) ASSERT_FALSE(store_.has_write_failure());
  EXPECT_EQ(OffsetStore(directory_.get_path()).list_offsets().size(), offsets.size());
  EXPECT_TRUE(store_.commit_offsets({{"0", 0, 2}}, 1));
}

TEST_F(OffsetStoreTest, MergeReportsTheOffsetsThatItHasNoSpaceFor) {
  std::vector<CommittedOffset> offsets;
  while (offsets.size() * kMaxOffsetMetadataBytes < kMaxMergedOffsetBytes) {
    offsets.push_back({std::to_string(offsets.size()), 0, 1, std::string(kMaxOffsetMetadataBytes, 'a')});
  }
  EXPECT_FALSE(store_.merge_offsets(offsets));
  EXPECT_LE(store_.get_size_bytes(), kMaxMergedOffsetBytes);
  EXPECT_TRUE(store_.list_offsets(offsets.back().group_id).empty());

  offsets.front().offset = offsets.front().version = 2;
  EXPECT_TRUE(
      store_.merge_offsets({offsets.front(), {"1", 0, kNoOffset, "", 2}, {"2", 0, kNoOffset, "", 2}, offsets.back()}));
  EXPECT_EQ(store_.list_offsets("0").at(0).offset, 2);
  EXPECT_EQ(store_.list_offsets(offsets.back().group_id).size(), 1U);
}

TEST_F(OffsetStoreTest, LogOrdersConcurrentCommitsBeforeTheWallClock) {
  const Nanoseconds future_ns = LinuxClock().get_wall_ns() + (3600 * kSecond);
  const auto merge_offset = [&](std::int64_t offset, Nanoseconds version, Index log_index) {
    store_.merge_offsets({{"group", 0, offset, "", version, log_index}});
    return store_.list_offsets().at(0).offset;
  };
  merge_offset(80, future_ns, 100);
  ASSERT_TRUE(store_.commit_offsets({{"group", 0, 10}}, 100));
  EXPECT_EQ(merge_offset(90, future_ns + kSecond, 100), 10);  // A reset wins at the same index,
  ASSERT_TRUE(store_.commit_offsets({{"group", 0, 20}}, 100));
  EXPECT_EQ(merge_offset(90, future_ns + kSecond, 100), 20);  // and so does the progress after it.
  ASSERT_TRUE(store_.commit_offsets({{"group", 0, 95}}, 101));
  EXPECT_EQ(merge_offset(90, future_ns + kSecond, 100), 95);
  EXPECT_EQ(store_.take_merged_group_ids(), std::set<std::string>{"group"});
  EXPECT_EQ(merge_offset(90, future_ns + kSecond, 100), 95);
  EXPECT_TRUE(store_.take_merged_group_ids().empty());
  EXPECT_EQ(merge_offset(99, 1, 102), 99);
}

TEST_F(OffsetStoreTest, FileOfVersion04IsLoaded) {
  Writer writer;
  writer.write_int32(1);
  writer.write_string("group");
  writer.write_int32(3);
  writer.write_int64(7);
  writer.write_string("note");
  writer.write_int64(1);
  std::string file;
  append_integer(file, static_cast<std::int64_t>(compute_checksum(events::view_text(writer.get_message()), 1)), 8);
  replace_file(directory_.get_path() / "offsets", events::view_text(file.append(writer.get_message())));
  const CommittedOffset loaded = OffsetStore(directory_.get_path()).list_offsets().at(0);
  EXPECT_EQ(std::tie(loaded.group_id, loaded.partition, loaded.offset, loaded.metadata),
            std::tuple("group", 3, 7, "note"));
}

TEST_F(OffsetStoreTest, DeletionsGiveWayToNewOffsets) {
  const auto commit_groups = [&](char prefix, std::int64_t offset) {
    std::vector<CommittedOffset> offsets(30'000, {std::string(255, prefix), 0, offset});
    for (std::int32_t partition = 0; CommittedOffset & item : offsets) item.partition = partition++;
    return store_.commit_offsets(std::move(offsets), 1);
  };
  ASSERT_TRUE(commit_groups('a', 7));
  ASSERT_FALSE(commit_groups('b', 7));
  ASSERT_TRUE(commit_groups('a', kNoOffset));
  EXPECT_EQ(store_.get_size_bytes(), 0U);
  EXPECT_TRUE(commit_groups('b', 7));
  std::uint64_t sequence = 0;
  EXPECT_EQ(store_.wait_for_changes(sequence, 0).size(), 30'000U);
}

TEST_F(OffsetStoreTest, PeerDoesNotBringBackADeletedOffset) {
  ASSERT_TRUE(store_.commit_offsets({{"group", 0, 7}}, 1));
  const std::vector<CommittedOffset> remote = store_.list_offsets();
  ASSERT_TRUE(store_.commit_offsets({{"group", 0, kNoOffset}}, 1));
  wait_until_durable();
  OffsetStore restarted(directory_.get_path());
  restarted.merge_offsets(remote);
  EXPECT_TRUE(restarted.list_offsets().empty());
}

TEST_F(OffsetStoreTest, FullStoreRefusesOnlyGrowth) {
  const std::string metadata(kMaxOffsetMetadataBytes, 'x');
  for (int number = 0; store_.commit_offsets({{std::to_string(number), 0, 1, metadata}}, 1); ++number) {
    ASSERT_LE(store_.get_size_bytes(), kMaxOffsetStoreBytes);
  }
  EXPECT_TRUE(store_.commit_offsets({{"0", 0, 2, metadata}}, 1));
}

// A peer's deletion can arrive while a client deletes the same group.
TEST_F(OffsetStoreTest, FullStoreAcceptsTheDeletionOfAnAbsentOffset) {
  int number = 0;
  for (const std::size_t size_bytes : {kMaxOffsetMetadataBytes, std::size_t{0}}) {
    while (store_.commit_offsets({{std::to_string(number), 0, 1, std::string(size_bytes, 'x')}}, 1)) ++number;
  }
  EXPECT_TRUE(store_.commit_offsets({{std::to_string(number), 0}}, 1));
}

TEST_F(OffsetStoreTest, DamagedFileIsAnError) {
  ASSERT_TRUE(store_.commit_offsets({{"group", 0, 7}}, 1));
  wait_until_durable();
  std::filesystem::resize_file(directory_.get_path() / "offsets", 20);
  EXPECT_THROW(OffsetStore{directory_.get_path()}, Error);
}

}  // namespace
}  // namespace flatlog::kafka
