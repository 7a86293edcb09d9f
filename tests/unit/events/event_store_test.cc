#include <gmock/gmock.h>
#include <malloc.h>
#include <unistd.h>

#include <fstream>
#include <set>

#include "support/test_event_store.h"

namespace {

std::atomic<int> unsynced_write_count = 0;
std::atomic<int> max_unsynced_write_count = 0;
std::atomic<bool> is_volume_full = false;

}  // namespace

// NOLINTBEGIN(*-reserved-identifier,readability-identifier-naming,cert-dcl*): the linker chooses these names.
extern "C" ssize_t __real_pwrite(int descriptor, const void* bytes, std::size_t size_bytes, off_t position);
extern "C" int __real_fdatasync(int descriptor);

extern "C" ssize_t __wrap_pwrite(int descriptor, const void* bytes, std::size_t size_bytes, off_t position) {
  errno = ENOSPC;
  if (is_volume_full) return -1;
  max_unsynced_write_count = std::max(max_unsynced_write_count.load(), ++unsynced_write_count);
  return __real_pwrite(descriptor, bytes, size_bytes, position);
}

extern "C" int __wrap_fdatasync(int descriptor) {
  unsynced_write_count = 0;
  return __real_fdatasync(descriptor);
}
// NOLINTEND(*-reserved-identifier,readability-identifier-naming,cert-dcl*)

namespace flatlog::events {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<fs::path> list_segments(const TestEventStore& test) {
  std::set<fs::path> paths;
  for (const auto& entry : fs::directory_iterator(test.options.directory)) {
    if (EventSegment::is_segment_path(entry.path())) paths.insert(entry.path());
  }
  return {paths.begin(), paths.end()};
}

void overwrite_bytes(const fs::path& path, std::uint64_t position, const std::string& bytes) {
  std::fstream(path, std::ios::in | std::ios::out | std::ios::binary).seekp(static_cast<std::streamoff>(position))
      << bytes;
}

void append_durable_blocks(TestEventStore& test, int block_count) {
  while (block_count-- > 0) {
    test.append_entries(30);
    test.store->flush_blocks();
  }
}

void expire_segment_files(TestEventStore& test) {
  for (const fs::path& path : list_segments(test)) {
    fs::last_write_time(path, fs::file_time_type::clock::now() - std::chrono::hours(2));
  }
  test.store->flush_blocks();
}

void expect_retained_events(const TestEventStore& test, Random& random) {
  const StoreStatus status = test.store->get_status();
  for (PartitionIndex partition = 0; partition < TestEventStore::kPartitionCount; ++partition) {
    const PartitionRange range = test.store->get_range(partition);
    const std::vector<OwnedEvent> events = test.get_expected_events(partition, range.start_offset, status.last.index);
    ASSERT_EQ(test.read_events(partition, range.start_offset), events);
    ASSERT_EQ(range.end_offset, events.empty() ? range.start_offset : events.back().offset + 1);
    if (range.start_offset != 0) {
      ASSERT_EQ(test.read_events(partition, range.start_offset - 1), std::nullopt);
      // A consumer that has read every deleted event has no gap.
      ASSERT_EQ(test.get_expected_events(partition, range.start_offset - 1, status.first.index).size(), 1U);
    }
    const Offset offset = range.start_offset + draw_below(random, range.end_offset - range.start_offset + 2000);
    ASSERT_EQ(test.read_events(partition, offset), test.get_expected_events(partition, offset, status.last.index));

    const Nanoseconds time_ns = test.get_position(draw_below(random, status.last.index + 4)).timestamp_ns;
    const auto expected = std::ranges::lower_bound(events, time_ns, {}, &OwnedEvent::timestamp_ns);
    ASSERT_EQ(test.store->find_event_by_time(partition, time_ns).value_or(Event{}).offset,
              expected == events.end() ? 0 : expected->offset);
  }
}

TEST(EventStoreTest, PowerLossAtAnyWriteKeepsAPrefix) {
  constexpr std::uint64_t kSectorBytes = 512;
  int lost_block_count = 0;
  int torn_segment_count = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    TestEventStore test({.retention_bytes = 200 * kKibibyte});
    append_durable_blocks(test, 1);
    for (int step = 0; step < 30; ++step) {
      const Index durable_index = test.store->get_status().durable_index;
      const fs::path path = list_segments(test).back();
      const std::uint64_t synced_bytes = fs::file_size(path);
      for (std::uint64_t count = draw_below(random, 3); count-- > 0;) test.append_entries(1 + draw_below(random, 20));
      expect_retained_events(test, random);
      test.store->flush_blocks();
      if (draw_below(random, 2) == 0) continue;

      // The last write is either the block, or the empty first block of a new segment.
      const fs::path last_path = list_segments(test).back();
      const std::uint64_t end = fs::file_size(last_path);
      const std::uint64_t start = last_path == path ? synced_bytes : std::min<std::uint64_t>(end - 4096, 4096);
      const Index written_index = test.store->get_status().durable_index;
      test.store.reset();
      for (std::uint64_t position = start; position < end; position += kSectorBytes) {
        if (draw_below(random, 8) == 0) overwrite_bytes(last_path, position, std::string(kSectorBytes, '\0'));
      }
      if (draw_below(random, 2) == 0) fs::resize_file(last_path, start + draw_below(random, end - start + 1));
      test.reopen_store();
      const EntryPosition last = test.store->get_status().last;
      lost_block_count += last.index < written_index ? 1 : 0;
      torn_segment_count += start == 0 ? 1 : 0;
      ASSERT_GE(last.index, durable_index);
      ASSERT_EQ(last, test.get_position(last.index));
      expect_retained_events(test, random);
    }
  }
  EXPECT_GT(lost_block_count, 20);
  EXPECT_GT(torn_segment_count, 5);
}

TEST(EventStoreTest, EachBlockIsSyncedBeforeTheNextIsWritten) {
  TestEventStore test({.retention_bytes = 400 * kKibibyte});
  append_durable_blocks(test, 50);
  EXPECT_EQ(unsynced_write_count, 0);
  EXPECT_EQ(max_unsynced_write_count, 1);
  EXPECT_GT(test.store->get_status().first.index, 0U);
  EXPECT_LE(test.store->get_status().size_bytes, test.options.retention_bytes);
}

TEST(EventStoreTest, AgeRetentionDeletesOnlyOlderEvents) {
  TestEventStore test({.retention_ns = 3600 * kSecond, .retention_bytes = 400 * kKibibyte});
  test.start_time_ns -= 7200 * kSecond;
  append_durable_blocks(test, 10);
  const Index old_index = test.store->get_status().last.index;
  // The files are new, as when log time lags.
  EXPECT_EQ(test.store->get_status().first.index, 0U);
  expire_segment_files(test);
  EXPECT_EQ(list_segments(test).size(), 1U);
  test.start_time_ns += 7200 * kSecond;
  append_durable_blocks(test, 10);
  expire_segment_files(test);
  EXPECT_GT(list_segments(test).size(), 1U);
  EXPECT_THAT(test.store->get_status().first.index, testing::AllOf(testing::Gt(0U), testing::Le(old_index)));
}

TEST(EventStoreTest, DamageAndMissingFilesAreErrors) {
  TestEventStore test({.retention_bytes = 800 * kKibibyte});
  append_durable_blocks(test, 30);
  const std::vector<fs::path> paths = list_segments(test);
  ASSERT_GE(paths.size(), 4U);
  const Offset offset = std::stoull(paths[1].stem()) * kMaxEventsPerEntry;
  test.store.reset();
  overwrite_bytes(paths[0], 4096 + 300, "?");
  fs::remove(paths[2]);
  test.reopen_store();
  EXPECT_THAT([&] { std::ignore = test.read_events(0, 0); }, ThrowsMessage<CorruptEvents>(HasSubstr("damaged in")));
  EXPECT_THAT([&] { std::ignore = test.read_events(0, offset); },
              ThrowsMessage<CorruptEvents>(HasSubstr("is missing")));
}

TEST(EventStoreTest, FileThatDisappearsWhileTheStoreIsOpenIsDamage) {
  TestEventStore test({.retention_bytes = 800 * kKibibyte});
  append_durable_blocks(test, 30);
  const fs::path path = list_segments(test).at(1);
  fs::remove(path);
  const auto reports_missing_file = ThrowsMessage<CorruptEvents>(HasSubstr(path.native() + " is missing"));
  EXPECT_THAT([&] { std::ignore = test.read_events(0, 0); }, reports_missing_file);
  const Nanoseconds time_ns = test.get_position(std::stoull(path.stem()) + 10).timestamp_ns;
  EXPECT_THAT([&] { std::ignore = test.store->find_event_by_time(0, time_ns); }, reports_missing_file);
}

TEST(EventStoreTest, NewStoreHasAGapExactlyBeforeThePeersEndOffsets) {
  TestEventStore peer;
  append_durable_blocks(peer, 2);
  peer.append_entries(30);
  for (Index origin_index = 1; origin_index <= 90; ++origin_index) {
    SCOPED_TRACE(origin_index);
    TestEventStore test;
    test.store->start_stream(test.get_position(origin_index));
    test.append_entries(20);
    ASSERT_EQ(test.store->find_origin_index(), origin_index);
    const std::vector<Offset> end_offsets = peer.store->find_end_offsets(origin_index);
    test.store->lower_start_offsets(origin_index, end_offsets);
    test.store->flush_blocks();
    test.reopen_store();
    ASSERT_EQ(test.store->find_end_offsets(origin_index), end_offsets);
    for (PartitionIndex partition = 0; partition < TestEventStore::kPartitionCount; ++partition) {
      const std::vector<OwnedEvent> earlier_events = test.get_expected_events(partition, 0, origin_index);
      const Offset offset = earlier_events.empty() ? 0 : earlier_events.back().offset + 1;
      ASSERT_EQ(test.read_events(partition, offset), test.get_expected_events(partition, offset, origin_index + 20));
      ASSERT_TRUE(offset == 0 || !test.read_events(partition, offset - 1));
    }
  }
}

TEST(EventStoreTest, PartitionWithoutAnEventSinceTheOriginEndsWhereItEndedOnThePeer) {
  TestEventStore test;
  test.store->start_stream(test.get_position(50));
  const std::vector<Offset> end_offsets{0, 20'000, 30'001};
  test.store->lower_start_offsets(50, end_offsets);
  for (PartitionIndex partition = 0; partition < TestEventStore::kPartitionCount; ++partition) {
    EXPECT_EQ(test.store->get_range(partition).start_offset, end_offsets[partition]);
    EXPECT_EQ(test.store->get_range(partition).end_offset, end_offsets[partition]);
  }
  EXPECT_THAT(test.store->find_end_offsets(25), testing::ElementsAre(0, 20'000, 26'000));
}

TEST(EventStoreTest, DamagedHeaderBeforeTheLastBlockIsNotTruncated) {
  TestEventStore test;
  append_durable_blocks(test, 3);
  const fs::path path = list_segments(test).back();
  const std::uint64_t size_bytes = fs::file_size(path);
  overwrite_bytes(path, 4096 + 10, "?");
  EXPECT_THAT([&] { test.reopen_store(); }, ThrowsMessage<CorruptEvents>(HasSubstr("damaged at byte 4096")));
  EXPECT_EQ(fs::file_size(path), size_bytes);
}

TEST(EventStoreTest, FullVolumeStopsAppending) {
  TestEventStore test;
  append_durable_blocks(test, 1);
  is_volume_full = true;
  EXPECT_THAT([&] { append_durable_blocks(test, 1); }, ThrowsMessage<Error>(HasSubstr("No space left")));
  is_volume_full = false;
  EXPECT_THROW(test.append_entries(1), Error);
  test.reopen_store();
  EXPECT_EQ(test.store->get_status().last.index, 30U);
}

TEST(EventStoreTest, SecondInstanceAndForeignDirectoryAreRefused) {
  TestEventStore test;
  EXPECT_THAT([&] { const EventStore store(test.options); }, ThrowsMessage<Error>(HasSubstr("cannot lock")));
  append_durable_blocks(test, 1);
  fs::remove(test.options.directory / "identity");
  EXPECT_THAT([&] { test.reopen_store(); }, ThrowsMessage<Error>(HasSubstr("use an empty directory")));
}

TEST(EventStoreTest, ConcurrentReaderSeesEveryEventOrAGap) {
  constexpr Index kLastIndex = 30'000;
  TestEventStore test({.retention_bytes = 4 * kMebibyte});
  test.append_entries(10);
  const std::jthread appender([&] {
    while (test.store->get_status().last.index < kLastIndex) {
      test.append_entries(10);
      if (test.store->get_status().last.index % 500 == 0) test.store->flush_blocks();
    }
  });
  for (Offset offset = 0, end_offset = test.get_expected_events(1, 0, kLastIndex).back().offset + 1;
       offset < end_offset;) {
    const std::optional<std::vector<OwnedEvent>> events = test.read_events(1, offset);
    if (!events) {
      ASSERT_LT(offset, test.store->get_range(1).start_offset);
      offset = test.store->get_range(1).start_offset;
    } else if (!events->empty()) {
      ASSERT_EQ(*events, test.get_expected_events(1, offset, events->back().offset / kMaxEventsPerEntry));
      offset = events->back().offset + 1;
    }
  }
}

TEST(EventStoreTest, SmallUnwrittenBlocksShareOneHeader) {
  constexpr Index kEntryCount = 5000;
  const ScopedDirectory directory(create_unique_directory("/dev/shm", "flatlog-events-"));
  EventStore store({.directory = directory.get_path(), .partition_count = 256, .flush_interval_ns = 3600 * kSecond});
  store.start_stream({});
  BlockBuilder builder(store.get_last_header());
  const std::size_t initial_bytes = mallinfo2().uordblks;
  for (Index index = 1; index <= kEntryCount; ++index) {
    builder.start_entry({index});
    if (index % 2 == 0) builder.publish_event({}, view_bytes(index));
    store.append_block(builder.take_block());
  }
  // Each header has 12 KiB.
  EXPECT_LT(mallinfo2().uordblks, initial_bytes + (4 * kMebibyte));
}

TEST(EventStoreTest, MergedBlocksKeepTheirEventsAndLocations) {
  constexpr Index kEntryCount = 4000;
  TestEventStore test;
  test.store->start_stream(test.get_position(0));
  BlockBuilder builder(test.store->get_last_header());
  for (Index index = 1; index <= kEntryCount; ++index) {
    builder.start_entry(test.get_position(index));
    for (const OwnedEvent& event : test.make_events(index))
      builder.publish_event(view_text(event.key), view_text(event.value));
    test.store->append_block(builder.take_block());
    if (index == 100) test.store->flush_blocks();
  }
  for (int pass = 0; pass < 2; ++pass, test.store->flush_blocks()) {
    for (PartitionIndex partition = 0; partition < TestEventStore::kPartitionCount; ++partition) {
      EXPECT_EQ(test.read_events(partition, 0), test.get_expected_events(partition, 0, kEntryCount));
      EXPECT_TRUE(test.store->read_events(partition, 0, [&](const Event& event, const EventLocation& location) {
        EXPECT_TRUE(test.store->read_event(event.offset, location, [](const auto&...) { return true; }));
        return true;
      }));
    }
  }
}

TEST(EventStoreTest, StoredEventsThatExceedOneReadAreIntact) {
  TestEventStore test;
  test.store->start_stream(test.get_position(0));
  BlockBuilder builder(test.store->get_last_header());
  std::vector<OwnedEvent> expected;
  // The second event's header crosses the end of the first read.
  for (const std::size_t size_bytes : {(64 * kKibibyte) - 30, kMaxEventBytesPerEntry, std::size_t{0}, 64 * kKibibyte}) {
    const EntryPosition position = test.get_position(expected.size() + 1);
    expected.push_back({position.index * kMaxEventsPerEntry, position.timestamp_ns, "", std::string(size_bytes, 'a')});
    builder.start_entry(position);
    builder.publish_event({}, view_text(expected.back().value));
  }
  test.store->append_block(builder.take_block());
  test.store->flush_blocks();
  EXPECT_EQ(test.read_events(compute_partition({}, TestEventStore::kPartitionCount), 0), expected);
}

TEST(EventStoreTest, DefaultRetentionLeavesSpaceForTheIndex) {
  TestEventStore test({.retention_bytes = 64 * kKibibyte});
  const fs::path index_directory = test.directory.get_path() / kIndexDirectoryName;
  const std::uint64_t volume_bytes = fs::space(test.directory.get_path()).capacity;
  fs::create_directory(index_directory);
  std::ofstream(index_directory / "1.sst").close();
  const auto find_first_index = [&](std::uint64_t retention_bytes, std::uint64_t index_bytes) {
    fs::resize_file(index_directory / "1.sst", index_bytes);  // It is sparse.
    test.options.retention_bytes = retention_bytes;
    test.reopen_store();
    test.store->flush_blocks();
    return test.store->get_status().first.index;
  };
  test.append_entries(30);
  test.store->flush_blocks();
  EXPECT_EQ(find_first_index(0, volume_bytes / 4 * 3), 0);
  EXPECT_EQ(find_first_index(kMebibyte, volume_bytes / 8 * 7), 0);
  EXPECT_EQ(find_first_index(0, volume_bytes / 8 * 7), 30);
}

TEST(BlockBuilderTest, LimitsOfOneEntryAreErrors) {
  BlockBuilder builder(make_origin_header({}, 1));
  builder.start_entry({1});
  for (std::uint64_t count = 0; count < kMaxEventsPerEntry; ++count) builder.publish_event({}, {});
  EXPECT_THROW(builder.publish_event({}, {}), Error);
  builder.start_entry({2});
  const std::vector<std::byte> bytes(kMaxEventBytesPerEntry);
  builder.publish_event({}, bytes);
  EXPECT_THROW(builder.publish_event({}, Bytes(bytes).first(1)), Error);
  builder.start_entry({3});
  EXPECT_THROW(builder.publish_event(Bytes(bytes).first(kMaxEventKeyBytes + 1), {}), Error);
  EXPECT_NO_THROW(builder.publish_event({}, bytes));  // A refused event counts toward no limit.
}

}  // namespace
}  // namespace flatlog::events
