#include "stream/chained_stream.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "os/scoped_directory.h"
#include "stream/command_reader.h"
#include "stream/time_search.h"
#include "stream_cluster.h"

namespace flatlog {
namespace {

using ::testing::HasSubstr;
using ::testing::Property;
using ::testing::Throws;
using ::testing::ThrowsMessage;

// The nodes have entries 1 to 3000, and entry N has the timestamp N * 10.
struct ChainedStreamTest : ::testing::Test, StreamCluster {
  ChainedStreamTest() { commit_entries(3000, 10); }

  std::filesystem::path archive_entries(Index first_index, Index last_index) {
    ArchiveFile file(directory.get_path(), {.type = ArchiveFileType::kEntries,
                                            .origin = make_archive_origin(config.cluster_id, "test"),
                                            .base_id = ids.at(first_index - 1)});
    for (Index index = first_index; index <= last_index; ++index) file.append_bytes(nodes[1]->storage.log.at(index));
    file.publish_file();
    return file.get_path();
  }

  void recycle_entries(Index last_index) {
    for (const auto& [id, node] : nodes) node->storage.compact_log(ids.at(last_index), ByteVector(1));
  }

  ArchiveStream& open_archive() { return archive.emplace(std::vector{directory.get_path()}); }

  CommandReader open_reader(ReadPosition position = {}, StartPoint start = {}) {
    EntryStream live = open_stream({2, 3, 1}, {.first_index = position.next_index,
                                               .previous_checksum = position.previous_checksum,
                                               .role = ReaderRole::kSubscriber});
    return {std::make_unique<ChainedStream>(std::move(live), &open_archive()), config, nullptr, start};
  }

  // Expects the committed commands from `first_index` on, until the reader has passed `last_index`.
  void expect_commands(CommandReader& reader, Index first_index, Index last_index) {
    for (Index index = first_index; index <= last_index;) {
      const std::span<const CommittedCommand> commands = reader.read_commands(20 * kSecond);
      ASSERT_FALSE(commands.empty()) << index;
      for (const CommittedCommand& command : commands) {
        ASSERT_EQ((EntryId{command.context.index, command.term, command.checksum}), ids.at(index++));
      }
      ASSERT_EQ(reader.get_position(), (ReadPosition{index, ids.at(index - 1).checksum}));
    }
  }

  EntryId find_time(Nanoseconds time_ns) {
    EntryStream live = open_stream({2, 3, 1}, {.role = ReaderRole::kSubscriber});
    return find_last_entry_before(time_ns, archive ? &*archive : nullptr, &live);
  }

  static auto reports_gap(Index first_available_index) {
    return Throws<IndexNotRetained>(Property(&IndexNotRetained::get_first_available_index, first_available_index));
  }

  ScopedDirectory directory{create_unique_directory(::testing::TempDir(), "chained-stream")};
  std::optional<ArchiveStream> archive;
};

TEST_F(ChainedStreamTest, ReturnsToTheArchiveWhenTheLogWrapsAgain) {
  archive_entries(1, 1500);
  recycle_entries(1200);
  CommandReader reader = open_reader();
  expect_commands(reader, 1, 3000);
  commit_entries(3000, 10);
  archive_entries(1501, 5000);
  recycle_entries(5000);
  expect_commands(reader, 3001, 6000);
}

TEST_F(ChainedStreamTest, ArchiveIsReadWithoutWaitingForAStoppedNode) {
  archive_entries(1, 1500);
  recycle_entries(1500);
  nodes.erase(3);
  CommandReader reader = open_reader({701, ids[700].checksum});
  const Nanoseconds start_time_ns = clock.get_monotonic_ns();
  expect_commands(reader, 701, 3000);
  EXPECT_LT(clock.get_monotonic_ns() - start_time_ns, kSecond);
}

TEST_F(ChainedStreamTest, ArchiveIsReadWhileTheClusterIsDown) {
  archive_entries(1, 1500);
  nodes.clear();
  CommandReader reader = open_reader();
  expect_commands(reader, 1, 1500);
  EXPECT_THROW(reader.read_commands(20 * kSecond), ClusterUnavailable);
}

TEST_F(ChainedStreamTest, EachGapNamesTheNextAvailableIndex) {
  archive_entries(101, 500);
  archive_entries(801, 1500);
  recycle_entries(1501);
  CommandReader reader = open_reader();
  for (const auto& [first_index, last_index] : {std::pair<Index, Index>{101, 500}, {801, 1500}, {1502, 3000}}) {
    ASSERT_THAT([&] { reader.read_commands(20 * kSecond); }, reports_gap(first_index));
    reader.seek_to_index(first_index);
    expect_commands(reader, first_index, last_index);
  }
}

TEST_F(ChainedStreamTest, EarliestSkipsOnlyBeforeItsFirstEntry) {
  archive_entries(101, 500);
  recycle_entries(1000);
  CommandReader reader = open_reader({}, {StartMode::kEarliest});
  expect_commands(reader, 101, 500);
  EXPECT_THAT([&] { reader.read_commands(20 * kSecond); }, reports_gap(1001));
  CommandReader resumed_reader = open_reader({51, ids[50].checksum}, {StartMode::kEarliest});
  EXPECT_THAT([&] { resumed_reader.read_commands(20 * kSecond); }, reports_gap(101));
}

TEST_F(ChainedStreamTest, PositionOfAnotherHistoryConflictsWithTheArchive) {
  archive_entries(1, 500);
  archive_entries(501, 1500);
  recycle_entries(1500);
  for (const Index index : {300, 500}) {
    EXPECT_THROW(open_reader({index + 1, ids[index].checksum ^ 1}).read_commands(20 * kSecond), LogConflict);
  }
  EXPECT_THROW(ChainedStream(open_archive(), {1501, ids[1500].checksum ^ 1}, kMaxIndex).read_entries(0), LogConflict);
  EXPECT_THAT([&] { ChainedStream(open_archive(), {1502}, kMaxIndex).read_entries(0); },
              ThrowsMessage<Error>(HasSubstr("the files end before index 1501")));
}

TEST_F(ChainedStreamTest, ArchiveOfAnotherHistoryConflictsWithTheNodes) {
  const ByteVector entry = encode_entry({.session_id = 2, .sequence = 1, .type = EntryType::kCommand}, {}, ids[1499]);
  nodes[1]->storage.log[1500] = entry;
  archive_entries(1, 1500);
  recycle_entries(1500);
  CommandReader reader = open_reader();
  while (reader.get_next_index() <= 1500) ASSERT_FALSE(reader.read_commands(20 * kSecond).empty());
  EXPECT_THROW(reader.read_commands(20 * kSecond), LogConflict);
  EXPECT_EQ(reader.get_next_index(), 1501);
}

TEST_F(ChainedStreamTest, DamagedArchiveFailsOnlyWhereNoNodeHasTheEntry) {
  const std::filesystem::path path = archive_entries(1, 2000);
  std::fstream(path).seekp(static_cast<std::streamoff>(std::filesystem::file_size(path) / 2)) << std::string(500, 'x');
  recycle_entries(800);
  CommandReader reader = open_reader();
  expect_commands(reader, 1, 3000);
  recycle_entries(1800);
  reader.seek_to_index(1);
  const auto read_all = [&] {
    while (!reader.read_commands(20 * kSecond).empty()) {
    }
  };
  EXPECT_THAT(read_all, ThrowsMessage<Error>(HasSubstr("is corrupt")));
  EXPECT_LT(reader.get_next_index(), 1800);
}

TEST_F(ChainedStreamTest, ArchiveAloneFinishesAtItsEnd) {
  archive_entries(1, 1500);
  CommandReader reader(std::make_unique<ChainedStream>(open_archive(), ReadPosition(), kMaxIndex), config, nullptr);
  expect_commands(reader, 1, 1500);
  EXPECT_TRUE(reader.read_commands(kSecond).empty());
  EXPECT_TRUE(reader.is_finished());
}

TEST_F(ChainedStreamTest, TimeIsFoundInTheLiveLog) {
  for (const Index index : {1, 2, 777, 2999, 3000}) {
    EXPECT_EQ(find_time(static_cast<Nanoseconds>(index) * 10), ids[index - 1]);
    EXPECT_EQ(find_time((static_cast<Nanoseconds>(index) * 10) + 1), ids[index]);
  }
  commit_entries(1, 10);
  commit_entries(500, 0);
  EXPECT_EQ(find_time(30'010), ids[3000]) << "the first of equal timestamps";
}

TEST_F(ChainedStreamTest, TimeIsFoundOnBothSidesOfTheBoundary) {
  for (Index index = 1; index < 1500; index += 300) archive_entries(index, index + 299);
  recycle_entries(1500);
  open_archive();
  for (const Index index : {1, 2, 300, 301, 302, 1000, 1500, 1501, 1502, 3000}) {
    EXPECT_EQ(find_time(static_cast<Nanoseconds>(index) * 10), ids[index - 1]) << index;
  }
}

TEST_F(ChainedStreamTest, TimeThatMayBeInAGapIsRefused) {
  recycle_entries(2000);
  EXPECT_THAT([&] { find_time(20'010); }, reports_gap(2001));
  EXPECT_EQ(find_time(20'011), ids[2001]);
  archive_entries(101, 500);
  archive_entries(801, 1500);
  open_archive();
  EXPECT_THAT([&] { find_time(5); }, reports_gap(101));
  EXPECT_THAT([&] { find_time(5001); }, reports_gap(801));
  EXPECT_THAT([&] { find_time(15'001); }, reports_gap(2001));
  EXPECT_EQ(find_time(8011), ids[801]);
}

TEST_F(ChainedStreamTest, TimeSearchWaitsForTheOnlyNodeThatRetainsIt) {
  for (const ReplicaId id : {1, 2}) nodes[id]->storage.compact_log(ids[2000], ByteVector(1));
  nodes[3]->storage.read_latency_ns = kSecond;
  scheduler.schedule_after(2 * kSecond, [&] { nodes[3]->storage.read_latency_ns = 0; });
  EXPECT_EQ(find_time(7770), ids[776]);
}

TEST_F(ChainedStreamTest, FutureTimeOmitsTheCommandsBeforeIt) {
  archive_entries(1, 10);
  ASSERT_EQ(find_time(31'000), ids[3000]);
  CommandReader reader = open_reader({3001, ids[3000].checksum}, {StartMode::kTime, 31'000});
  commit_entries(200, 10);
  expect_commands(reader, 3100, 3200);
}

}  // namespace
}  // namespace flatlog
