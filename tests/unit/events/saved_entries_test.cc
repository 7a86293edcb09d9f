#include "events/saved_entries.h"

#include <gmock/gmock.h>

#include <fstream>

#include "archive/archive_stream.h"
#include "support/test_event_store.h"
#include "unit/protocol/test_entry.h"

namespace flatlog::events {
namespace {

using testing::ElementsAre;

class SavedEntriesTest : public testing::Test {
 protected:
  // Returns the entries after `previous_index`, whose payloads have lengths that need padding.
  EntryBatch make_batch(Index previous_index, Index last_index) {
    EntryBatch batch{ids_.at(previous_index)};
    ids_.resize(std::max<std::size_t>(ids_.size(), last_index + 1));
    for (Index index = previous_index + 1; index <= last_index; ++index) {
      const TestEntry entry(ids_[index - 1], 1, index * 3);
      batch.append_entry(entry.get_view());
      ids_[index] = entry.get_view().get_id();
    }
    return batch;
  }

  // Each call stands for another process, and starts a file.
  void write_entries(Index previous_index, Index last_index) {
    EntryWriter(get_directory(), 1).write_batches(std::vector{make_batch(previous_index, last_index)});
  }

  void expect_entries(Index previous_index, Index last_index) {
    ArchiveStream stream({get_entry_directory(get_directory())});
    EXPECT_TRUE(std::ranges::equal(stream.read_entries(ids_.at(previous_index), last_index),
                                   make_batch(previous_index, last_index).bytes));
  }

  [[nodiscard]] std::vector<Index> list_base_indexes() const {
    return ArchiveStream({get_entry_directory(get_directory())}).get_reader().get_base_indexes();
  }
  [[nodiscard]] const std::filesystem::path& get_directory() const { return test_.options.directory; }

  TestEventStore test_;
  std::vector<EntryId> ids_{{}};
};

TEST_F(SavedEntriesTest, StartContinuesBelowEntriesWhoseEventsWereLost) {
  write_entries(0, 30);
  write_entries(30, 40);
  std::ofstream(list_archive_files(get_entry_directory(get_directory()), ArchiveFileType::kEntries).at(0).path,
                std::ios::app)
      << std::string(100, 'x');  // An interrupted write.
  write_entries(20, 50);
  EXPECT_THAT(list_base_indexes(), ElementsAre(0, 20));
  for (const Index previous_index : {0, 10, 20, 35}) expect_entries(previous_index, 50);
}

TEST_F(SavedEntriesTest, SnapshotRemovesOnlyTheFilesBeforeIt) {
  for (const Index index : {0, 10, 20}) write_entries(index, index + 10);
  remove_saved_entries(get_directory(), 19);
  EXPECT_THAT(list_base_indexes(), ElementsAre(10, 20));
  expect_entries(19, 30);
  remove_saved_entries(get_directory(), 30);
  EXPECT_THAT(list_base_indexes(), ElementsAre(20));
}

TEST_F(SavedEntriesTest, FailureDeletesTheEntriesAndStopsNoEvents) {
  test_.store->start_stream(test_.get_position(0));
  const auto append_entry = [&](Index index) {
    BlockBuilder builder(test_.store->get_last_header());
    builder.start_entry(test_.get_position(index));
    test_.store->append_block(builder.take_block(), make_batch(index - 1, index));
    test_.store->flush_blocks();
    EXPECT_EQ(test_.store->get_status().durable_index, index);
  };
  append_entry(1);
  expect_entries(0, 1);
  // A sparse file, which counts as more than half of the free space.
  const std::filesystem::path path = get_entry_directory(get_directory()) / "00000000000000000001.entries";
  std::filesystem::resize_file(path, std::filesystem::space(get_directory()).capacity);
  append_entry(2);
  EXPECT_FALSE(std::filesystem::exists(path));
  append_entry(3);
  EXPECT_THAT(list_base_indexes(), ElementsAre(2));
}

}  // namespace
}  // namespace flatlog::events
