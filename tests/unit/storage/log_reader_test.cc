#include <gtest/gtest.h>

#include "support/storage_harness.h"

namespace flatlog {
namespace {

class LogReaderTest : public testing::Test, public StorageHarness {
 protected:
  LogReaderTest() { start_verified(); }

  void corrupt_batch(Index index) { disk.flip_bit(find_batch(index).file_name, find_batch(index).offset + 200); }
  ReadStatus read_status(Index index) {
    return storage->create_log_reader(ReadMode::kSynchronous)->read_entries(index, index).status;
  }
};

TEST_F(LogReaderTest, SkipsCancelledEntriesFromEveryStartIndex) {
  append_entries(40, 600);
  drain_writer();
  for (const Index last_index : {30, 35, 12, 13, 20}) {
    truncate_log(last_index);
    append_entries(10, 600);
    drain_writer();
  }
  for (Index index = 1; index <= 30; ++index) ASSERT_EQ(read_ids(index, 30), get_appended_ids(index, 30));
}

TEST_F(LogReaderTest, SequentialReaderNoticesALaterTruncation) {
  append_entries(10);
  drain_writer();
  const auto reader = storage->create_log_reader(ReadMode::kSynchronous);
  ASSERT_EQ(reader->read_entries(1, 4).last_index, 4);
  truncate_log(4);
  commit_batches(1);
  Bytes entries = reader->read_entries(5, 5).entries;
  EXPECT_EQ(take_entry(entries)->get_id(), appended_ids[5]);
}

TEST_F(LogReaderTest, ContinuesInsideAndAfterABatchWhenItsCacheWasReleased) {
  for (int count = 0; count < 4; ++count) {
    append_entries(5, 600);
    drain_writer();
  }
  const auto reader = storage->create_log_reader(ReadMode::kSynchronous);
  for (Index index = 1; index <= 20; ++index) {
    const std::uint64_t read_bytes = disk.get_read_bytes();
    Bytes entries = reader->read_entries(index, index).entries;
    reader->release_cache();
    ASSERT_EQ(take_entry(entries).value().get_id(), appended_ids[index]);
    EXPECT_GT(disk.get_read_bytes(), read_bytes);
  }
}

TEST_F(LogReaderTest, ReaderAtTheTailReadsEachBlockOnce) {
  const auto reader = storage->create_log_reader(ReadMode::kReadAhead);
  const std::uint64_t read_bytes = disk.get_read_bytes();
  for (Index index = 1; index <= 90; ++index) {
    commit_batches(1, 700);
    ASSERT_EQ(reader->read_entries(index, index).last_index, index);
  }
  EXPECT_LE(disk.get_read_bytes() - read_bytes, get_statistics().written_bytes.get() + options.transfer_size_bytes);
}

TEST_F(LogReaderTest, OnlyReadAheadModeReadsBeyondOneTransfer) {
  commit_batches(200);
  const auto count_read_bytes = [&](ReadMode mode) {
    const auto reader = storage->create_log_reader(mode);
    const std::uint64_t read_bytes = disk.get_read_bytes();
    for (Index index = 1; index <= 100; ++index) {
      Bytes entries = reader->read_entries(index, index).entries;
      EXPECT_EQ(take_entry(entries).value().get_id(), appended_ids[index]);
    }
    return disk.get_read_bytes() - read_bytes;
  };
  EXPECT_GT(count_read_bytes(ReadMode::kReadAhead), count_read_bytes(ReadMode::kSynchronous));
}

TEST_F(LogReaderTest, ReadAheadNeverCachesBytesAboveTheDurableTail) {
  commit_batches(100);
  const auto reader = storage->create_log_reader(ReadMode::kReadAhead);
  for (Index index = 1; index <= 200; ++index) {
    if (index > 100) commit_batches(1);
    Bytes entries = reader->read_entries(index, index).entries;
    ASSERT_EQ(take_entry(entries).value().get_id(), appended_ids[index]);
  }
}

TEST(LogReaderSeekTest, ReadsASmallPartOfTheLog) {
  StorageOptions options = kSmallStorageOptions;
  options.segment_size_bytes = kMebibyte;
  StorageHarness harness(options);
  harness.start_verified();
  harness.commit_batches(7000);
  const std::uint64_t read_bytes = harness.disk.get_read_bytes();
  EXPECT_EQ(harness.read_ids(4321, 4321), harness.get_appended_ids(4321, 4321));
  EXPECT_LT(harness.disk.get_read_bytes() - read_bytes, 16 * options.transfer_size_bytes);
}

TEST_F(LogReaderTest, SegmentRecycledDuringAStreamIsNotRetained) {
  commit_batches(200);
  const auto reader = storage->create_log_reader(ReadMode::kSynchronous);
  ASSERT_EQ(reader->read_entries(1, 3).last_index, 3);
  save_snapshot(appended_ids[200]);
  commit_batches(40);
  EXPECT_EQ(reader->read_entries(4, 200).status, ReadStatus::kNotRetained);
}

TEST_F(LogReaderTest, CorruptBatchIsNeverServed) {
  commit_batches(100);
  corrupt_batch(20);
  EXPECT_EQ(read_ids(1, 100), get_appended_ids(1, 19));
  EXPECT_EQ(read_status(20), ReadStatus::kCorrupt);
  EXPECT_EQ(read_ids(21, 100), get_appended_ids(21, 100));
}

TEST_F(LogReaderTest, CorruptSegmentThatTheSnapshotCoversIsNoLongerRetained) {
  commit_batches(100);
  save_snapshot(appended_ids[90]);
  corrupt_batch(20);
  EXPECT_EQ(read_status(20), ReadStatus::kNotRetained);
  EXPECT_EQ(get_statistics().first_retained_index, 57);
}

TEST_F(LogReaderTest, EntriesFromBeforeAnInstallAreNotServed) {
  append_entries(30);
  drain_writer();
  install_snapshot({20, 2, 1234});
  commit_batches(3);
  for (int start_count = 0; start_count < 2; ++start_count) {
    EXPECT_EQ(read_status(20), ReadStatus::kNotRetained);
    EXPECT_EQ(read_ids(21, 23), get_appended_ids(21, 23));
    EXPECT_EQ(start_process(), RecoveryState::kVerified);
  }
}

}  // namespace
}  // namespace flatlog
