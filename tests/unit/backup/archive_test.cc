#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <bit>
#include <csignal>
#include <fstream>

#include "../stream/entry_encoding.h"
#include "archive/archive_reader.h"
#include "backup/archive_writer.h"
#include "support/known_issue.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr std::size_t kEntryBytes = get_entry_size(8);
constexpr std::size_t kEntriesPerFile = 10;

auto throws_error(const char* text) { return ThrowsMessage<Error>(HasSubstr(text)); }

auto throws_damage_error(const char* damage, Index last_index) {
  return ThrowsMessage<Error>(
      HasSubstr(fmt::format("{}, and may have held entry {}; replace it with an intact copy, or stop at index {}",
                            damage, last_index + 1, last_index)));
}

void flip_bit(const fs::path& path, std::size_t offset) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const int value = file.seekg(static_cast<std::streamoff>(offset)).get();
  file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(value ^ 2));
}

// A reader repairs one corrupt byte.
void corrupt_two_header_bytes(const fs::path& path) {
  for (const std::size_t offset : {0, 1}) flip_bit(path, offset);
}

struct ConstantInput final : SnapshotInput {
  void read_bytes(MutableBytes bytes) override { std::ranges::fill(bytes, std::byte{9}); }
};

struct ArchiveTest : ::testing::Test {
  void TearDown() override { fs::remove_all(root); }

  static ArchiveWriter open_writer(const fs::path& path, ClusterId cluster_id = 1) {
    return {path, make_archive_origin(cluster_id, "ledger"), kEntriesPerFile * kEntryBytes};
  }

  // Equal values of `history` give equal entries.
  static void append_entries(ArchiveWriter& writer, Index last_index, std::uint64_t history = 0) {
    while (writer.get_last_id().index < last_index) {
      writer.append_entries(
          encode_entry({.sequence = 1, .type = EntryType::kCommand}, view_bytes(history), writer.get_last_id()));
    }
  }

  static EntryId write_archive(const fs::path& path, Index last_index, std::uint64_t history = 0) {
    ArchiveWriter writer = open_writer(path);
    append_entries(writer, last_index, history);
    writer.sync_entries();
    return writer.get_last_id();
  }

  // The entries are those of history 0.
  static void write_uncommitted_tail(const fs::path& path, Index commit_index, Index last_index) {
    ByteVector entries;
    for (EntryId previous = write_archive(path, commit_index); previous.index < last_index;) {
      const ByteVector entry = encode_entry({.sequence = 1, .type = EntryType::kCommand}, ByteVector(8), previous);
      append_bytes(entries, entry);
      previous = {previous.index + 1, 1, load_struct<EntryHeader>(entry).checksum};
    }
    open_writer(path).store_uncommitted_entries(entries);
  }

  // Continues after a gap that ends with `previous`.
  static void write_entries_after_gap(const fs::path& path, const EntryId& previous, Index last_index) {
    ArchiveWriter writer = open_writer(path);
    writer.skip_to_index(previous.index + 1);
    writer.append_entries(encode_entry({.sequence = 1, .type = EntryType::kCommand}, ByteVector(8), previous));
    append_entries(writer, last_index);
    writer.sync_entries();
  }

  static void write_snapshot(const fs::path& path, const EntryId& last_id) {
    ConstantInput content;
    open_writer(path).append_snapshot({last_id, 100, compute_checksum(ByteVector(100, std::byte{9}))}, content);
  }

  // Returns the last index read.
  static Index read_archive(const std::vector<fs::path>& paths, Index first_index = 1, Index last_index = kMaxIndex) {
    return ArchiveReader(paths).read_entries(first_index, last_index, std::nullopt,
                                             [&](const Entry& entry) { EXPECT_EQ(entry.header.index, first_index++); });
  }

  [[nodiscard]] fs::path get_file_path(Index first_index) const {
    return directory / fmt::format("{:020}.entries", first_index);
  }

  fs::path root = fs::temp_directory_path() / fmt::format("flatlog-archive-test-{}", getpid());
  fs::path directory = root / "archive";
  fs::path other_directory = root / "other";
};

TEST_F(ArchiveTest, ResumesAndReadsAnyRangeAcrossFiles) {
  for (const Index last_index : {5, 10, 35}) write_archive(directory, last_index);
  EXPECT_EQ(list_archive_files(directory, ArchiveFileType::kEntries).size(), 4);
  EXPECT_EQ(fs::status(directory).permissions(), fs::perms::owner_all);
  EXPECT_EQ(read_archive({directory}), 35);
  EXPECT_EQ(read_archive({directory}, 10, 21), 21);
  EXPECT_THAT([&] { read_archive({directory}, 1, 36); }, throws_error("end before index 36"));
}

TEST_F(ArchiveTest, StartOfTheLastTermIsReadFromAnEarlierFile) {
  const EntryId first_id = write_archive(directory, 1);
  write_archive(directory, 35);
  EXPECT_EQ(open_writer(directory).read_last_term_start().id, first_id);
  fs::remove(get_file_path(1));
  EXPECT_EQ(open_writer(directory).read_last_term_start().id, EntryId());
}

TEST_F(ArchiveTest, InterruptedWriteIsIgnoredAndReplaced) {
  for (std::size_t size_bytes = 0; size_bytes < 2 * kEntryBytes; size_bytes += 7) {
    write_archive(directory, 3);
    {
      ArchiveWriter writer = open_writer(directory);
      append_entries(writer, 5);
    }
    fs::resize_file(get_file_path(1), sizeof(ArchiveHeader) + 3 * kEntryBytes + size_bytes);
    EXPECT_EQ(read_archive({directory}), 3 + size_bytes / kEntryBytes);
    write_archive(directory, 12);
    EXPECT_EQ(read_archive({directory}), 12);
    fs::remove_all(directory);
  }
}

TEST_F(ArchiveTest, EveryFlippedBitOfSyncedDataIsDetected) {
  write_archive(directory, 2);
  for (std::size_t offset = 0; offset < fs::file_size(get_file_path(1)); ++offset) {
    flip_bit(get_file_path(1), offset);
    EXPECT_THROW(read_archive({directory}), Error) << offset;
    EXPECT_THROW(open_writer(directory), Error) << offset;
    flip_bit(get_file_path(1), offset);
  }
  EXPECT_EQ(read_archive({directory}), 2);
}

TEST_F(ArchiveTest, TruncationOfSyncedDataIsDetected) {
  write_archive(directory, 5);
  fs::resize_file(get_file_path(1), sizeof(ArchiveHeader) + 4 * kEntryBytes);
  EXPECT_THAT([&] { read_archive({directory}); }, throws_error("corrupt or truncated at entry 5"));
  EXPECT_EQ(read_archive({directory}, 1, 4), 4);
}

TEST_F(ArchiveTest, MissingFileIsGapUnlessAnotherDirectoryHasItsEntries) {
  write_archive(directory, 35);
  write_archive(other_directory, 23);
  fs::remove(get_file_path(11));
  EXPECT_THAT([&] { read_archive({directory}); }, throws_error("entries 11 to 20 are missing"));
  EXPECT_EQ(read_archive({directory}, 21), 35);
  EXPECT_EQ(read_archive({directory, other_directory}), 35);
}

TEST_F(ArchiveTest, FilesOfAnotherHistoryOrClusterAreRefused) {
  write_archive(directory, 5);
  write_archive(other_directory, 20, /*history=*/1);
  EXPECT_THAT([&] { read_archive({directory, other_directory}); }, throws_error("entry 5 in"));
  EXPECT_THAT([&] { open_writer(directory, /*cluster_id=*/2); }, throws_error("a new directory for each cluster"));
}

TEST_F(ArchiveTest, CorruptEntryHidesNoOtherHistory) {
  const EntryId known_id = write_archive(directory, 2);
  write_archive(directory, 9);
  flip_bit(get_file_path(1), sizeof(ArchiveHeader) + (3 * kEntryBytes));
  flip_bit(get_file_path(1), sizeof(ArchiveHeader) + (7 * kEntryBytes));
  write_archive(other_directory, 4);
  for (const Index other_last_index : {7, 8, 20}) {
    write_archive(other_directory, other_last_index, /*history=*/1);
    for (const auto& paths : {std::vector{directory, other_directory}, std::vector{other_directory, directory}}) {
      const ArchiveReader reader(paths);
      EXPECT_THAT([&] { reader.read_entries(3, kMaxIndex, known_id, [](const Entry&) {}); },
                  throws_error("one history"));
      EXPECT_EQ(reader.read_entries(3, 4, known_id, [](const Entry&) {}), 4);
    }
  }
}

TEST_F(ArchiveTest, UnknownVersionIsRefusedByName) {
  write_archive(directory, 1);
  ArchiveFile(directory, {.version = 3, .type = ArchiveFileType::kEntries}).publish_file();
  EXPECT_THAT([&] { read_archive({directory}); }, throws_error("archive format version 3"));
}

TEST_F(ArchiveTest, EntriesAfterGapAreVerifiedAndNeedSnapshot) {
  const EntryId gap_end_id = write_archive(other_directory, 50);
  write_archive(directory, 5);
  write_entries_after_gap(directory, gap_end_id, 55);
  EXPECT_EQ(open_writer(directory).get_missing_snapshot_index(), 50);
  EXPECT_THAT([&] { read_archive({directory}); }, throws_error("entries 6 to 50 are missing"));
  EXPECT_EQ(read_archive({directory}, 51), 55);
  EXPECT_EQ(read_archive({directory, other_directory}), 55);
  write_archive(root / "diverged", 50, /*history=*/1);
  EXPECT_THROW(read_archive({root / "diverged", directory}, 50), Error);
  flip_bit(get_file_path(51), sizeof(ArchiveHeader) + offsetof(EntryHeader, timestamp_ns));
  EXPECT_THAT([&] { read_archive({directory}, 51, 51); }, throws_error("corrupt or truncated at entry 51"));
}

TEST_F(ArchiveTest, UncommittedEntriesCountOnlyWhereTheyContinueTheCommittedOnes) {
  write_uncommitted_tail(directory, 5, 9);
  EXPECT_EQ(read_archive({directory}), 9);
  EXPECT_EQ(read_archive({directory}, 8), 9);
  write_archive(other_directory, 6);
  EXPECT_EQ(read_archive({directory, other_directory}), 9);
  write_archive(other_directory, 7, /*history=*/1);
  EXPECT_EQ(read_archive({directory, other_directory}), 7);
}

TEST_F(ArchiveTest, UncommittedEntriesReplaceNoUnreadableCommittedOnes) {
  const EntryId known_id = write_archive(other_directory, 2);
  write_uncommitted_tail(other_directory, 10, 50);
  const auto flip_entry = [&](Index index) {
    flip_bit(get_file_path(11), sizeof(ArchiveHeader) + ((index - 11) * kEntryBytes));
  };
  const std::vector<std::function<void()>> faults = {[&] { flip_entry(11); },
                                                     [&] { fs::resize_file(get_file_path(11), sizeof(ArchiveHeader)); },
                                                     [&] { fs::resize_file(get_file_path(11), 0); },
                                                     [&] {
                                                       open_writer(directory).record_backup_end(15);
                                                       fs::remove(get_file_path(11));
                                                     }};
  for (const std::function<void()>& inject_fault : faults) {
    fs::remove_all(directory);
    write_archive(directory, 10);
    write_archive(directory, 15, /*history=*/1);
    inject_fault();
    const ArchiveReader reader(std::vector{directory, other_directory});
    const auto visit_entry = [](const Entry& entry) { ASSERT_LE(entry.header.index, 10); };
    for (const Index last_index : {Index{12}, kMaxIndex}) {
      EXPECT_THAT([&] { reader.read_entries(3, last_index, known_id, visit_entry); }, throws_error("stop at index 10"));
    }
    EXPECT_EQ(reader.read_entries(3, 10, known_id, visit_entry), 10);
  }
}

TEST_F(ArchiveTest, UncommittedEntriesDoNotReplaceTheNewestFileOfAnArchive) {
  write_uncommitted_tail(other_directory, 12, 50);
  write_archive(directory, 12);
  write_archive(directory, 15, /*history=*/1);
  fs::remove(get_file_path(11));
  for (const Index last_index : {Index{13}, Index{50}, kMaxIndex}) {
    EXPECT_THAT([&] { read_archive({directory, other_directory}, 1, last_index); }, throws_error("stop at index 12"));
  }
  EXPECT_EQ(read_archive({directory, other_directory}, 1, 12), 12);
}

TEST_F(ArchiveTest, DamagedUncommittedFileAdvisesTheLastCommittedIndex) {
  write_uncommitted_tail(directory, 5, 9);
  for (const std::size_t size_bytes : {sizeof(ArchiveHeader) + (2 * kEntryBytes), std::size_t{0}}) {
    fs::resize_file(list_archive_files(directory, ArchiveFileType::kUncommitted).at(0).path, size_bytes);
    EXPECT_THAT([&] { read_archive({directory}); },
                ThrowsMessage<Error>(testing::EndsWith("copy, or stop at index 5")));
    EXPECT_EQ(read_archive({directory}, 1, 5), 5);
  }
}

TEST_F(ArchiveTest, SecondWriterIsRefused) {
  const ArchiveWriter writer = open_writer(directory);
  EXPECT_THAT([&] { open_writer(directory); }, throws_error("another process"));
}

TEST_F(ArchiveTest, SnapshotStartsNewRangeAndIsVerifiedBeforeUse) {
  const EntryId snapshot_id = write_archive(other_directory, 50);
  write_archive(directory, 5);
  write_snapshot(directory, snapshot_id);
  write_archive(directory, 60);
  EXPECT_THAT([&] { read_archive({directory}); }, throws_error("entries 6 to 50 are missing"));
  EXPECT_EQ(read_archive({directory}, 51), 60);

  const ArchiveReader reader(std::vector{directory});
  ByteVector content(100);
  const auto load_content = [&](SnapshotInput& input) { input.read_bytes(content); };
  EXPECT_EQ(reader.load_snapshot(49, load_content), EntryId{});
  EXPECT_EQ(reader.load_snapshot(50, load_content), snapshot_id);
  EXPECT_EQ(content, ByteVector(100, std::byte{9}));
  flip_bit(list_archive_files(directory, ArchiveFileType::kSnapshot).at(0).path, sizeof(ArchiveHeader) + 99);
  EXPECT_THAT([&] { reader.load_snapshot(50, [](SnapshotInput&) { FAIL(); }); }, throws_error("is corrupt"));
}

// Returns how many bytes this thread has passed to write calls.
std::uint64_t count_written_bytes() {
  std::ifstream file("/proc/thread-self/io");
  std::uint64_t value = 0;
  for (std::string name; file >> name >> value && name != "wchar:";) {
  }
  return value;
}

// After a failed sync, those entries are readable from the page cache, and only a new write makes them durable.
TEST_F(ArchiveTest, UnsyncedEntriesAreWrittenAgainBeforeTheyCountAsSynced) {
  write_archive(directory, 3);
  {
    ArchiveWriter writer = open_writer(directory);
    append_entries(writer, 9);
  }
  const std::uint64_t initial_bytes = count_written_bytes();
  EXPECT_EQ(open_writer(directory).get_synced_index(), 9);
  EXPECT_GE(count_written_bytes() - initial_bytes, (6 * kEntryBytes) + sizeof(ArchiveHeader));
  EXPECT_EQ(read_archive({directory}), 9);
}

TEST_F(ArchiveTest, WriterFailsOnceItsFileIsDeletedReplacedOrTruncated) {
  const std::vector<std::function<void()>> faults = {
      [&] { fs::remove_all(directory); },
      [&] { fs::resize_file(get_file_path(1), sizeof(ArchiveHeader) + kEntryBytes); },
      [&] {
        fs::copy(get_file_path(1), root / "copy");
        fs::rename(root / "copy", get_file_path(1));
      }};
  for (const std::function<void()>& inject_fault : faults) {
    for (const Index last_index : {3, 5}) {
      fs::remove_all(directory);
      write_archive(directory, 3);
      ArchiveWriter writer = open_writer(directory);
      inject_fault();
      const auto continue_archive = [&] {
        append_entries(writer, last_index);
        writer.sync_entries();
      };
      EXPECT_THAT(continue_archive, throws_error("was deleted, moved, replaced or truncated"));
      EXPECT_EQ(writer.get_synced_index(), 3);
    }
  }
}

TEST_F(ArchiveTest, BackupWithoutItsLastFileIsIncomplete) {
  const EntryId committed_id = write_archive(directory, 25);
  {
    ArchiveWriter writer = open_writer(directory);
    writer.store_uncommitted_entries(
        encode_entry({.sequence = 1, .type = EntryType::kCommand}, ByteVector(8), committed_id));
    writer.record_backup_end(26);
  }
  EXPECT_EQ(read_archive({directory}), 26);
  fs::rename(get_file_path(21), root / "moved");
  EXPECT_THAT([&] { read_archive({directory}); }, throws_error("entries 21 to 25 are missing"));
  fs::rename(root / "moved", get_file_path(21));
  fs::remove(list_archive_files(directory, ArchiveFileType::kUncommitted).at(0).path);
  EXPECT_THAT([&] { read_archive({directory}); }, throws_error("entries 26 to 26 are missing"));
  EXPECT_EQ(read_archive({directory}, 1, 25), 25);
  write_archive(other_directory, 30);
  EXPECT_EQ(read_archive({directory, other_directory}), 30);
}

TEST_F(ArchiveTest, CorruptHeaderHidesNoMissingUncommittedFile) {
  const EntryId snapshot_id = write_archive(other_directory, 2);
  write_snapshot(directory, snapshot_id);
  write_uncommitted_tail(directory, 5, 9);
  open_writer(directory).record_backup_end(9);
  const fs::path tail_path = list_archive_files(directory, ArchiveFileType::kUncommitted).at(0).path;
  const auto read_after_snapshot = [&](Index last_index) {
    return ArchiveReader(std::vector{directory}).read_entries(3, last_index, snapshot_id, [](const Entry&) {});
  };
  const auto expect_tail_is_required = [&] {
    EXPECT_EQ(read_after_snapshot(kMaxIndex), 9);
    fs::rename(tail_path, root / "moved");
    EXPECT_THAT([&] { read_after_snapshot(kMaxIndex); }, throws_error("stop at index 5"));
    EXPECT_EQ(read_after_snapshot(5), 5);
    fs::rename(root / "moved", tail_path);
  };
  for (std::size_t offset = 0; offset < sizeof(ArchiveHeader); ++offset) {
    flip_bit(get_file_path(3), offset);
    expect_tail_is_required();
    flip_bit(get_file_path(3), offset);
  }
  std::fstream(get_file_path(3)) << std::string(sizeof(ArchiveHeader), '\0');
  expect_tail_is_required();
}

TEST_F(ArchiveTest, UncommittedCommandOutranksLongerTailOfNoOps) {
  const EntryId committed_id = write_archive(directory, 5);
  write_archive(other_directory, 5);
  open_writer(directory).store_uncommitted_entries(
      encode_entry({.sequence = 1, .type = EntryType::kCommand}, ByteVector(8), committed_id));
  ByteVector no_ops = encode_entry({.type = EntryType::kNoOp}, {}, committed_id);
  append_bytes(no_ops, encode_entry({.type = EntryType::kNoOp}, {}, {6, 1, load_struct<EntryHeader>(no_ops).checksum}));
  open_writer(other_directory).store_uncommitted_entries(no_ops);
  EXPECT_EQ(read_archive({directory, other_directory}), 6);
}

TEST_F(ArchiveTest, ShorterDirectoryOfAnotherHistoryIsRefused) {
  write_archive(directory, 9);
  write_archive(other_directory, 3);
  write_archive(other_directory, 6, /*history=*/1);
  EXPECT_THAT([&] { read_archive({directory, other_directory}); }, throws_error("use the files of one history"));
  EXPECT_EQ(read_archive({directory, other_directory}, 1, 3), 3);
}

TEST_F(ArchiveTest, FirstIndexBeyondTheEndIsRefused) {
  write_archive(directory, 5);
  EXPECT_EQ(read_archive({directory}, 6), 5);
  EXPECT_THAT([&] { read_archive({directory}, 7); }, throws_error("the files end before index 6"));
}

TEST_F(ArchiveTest, DamageBelowAKnownEntryIsSkipped) {
  const auto read_after = [&](const EntryId& id) {
    return ArchiveReader(std::vector{directory}).read_entries(id.index + 1, kMaxIndex, id, [](const Entry&) {});
  };
  const EntryId middle_id = write_archive(directory, 5);
  const EntryId last_id = write_archive(directory, 9);
  flip_bit(get_file_path(1), sizeof(ArchiveHeader) + kEntryBytes);
  EXPECT_EQ(read_after(middle_id), 9);
  EXPECT_EQ(read_after(last_id), 9);
  flip_bit(get_file_path(1), sizeof(ArchiveHeader) + (5 * kEntryBytes));
  EXPECT_THAT([&] { read_after(middle_id); }, throws_error("stop at index 5"));
}

TEST_F(ArchiveTest, DamageBelowAKnownEntryHidesNoUnsyncedEntries) {
  write_archive(directory, 3);
  {
    ArchiveWriter writer = open_writer(directory);
    append_entries(writer, 9);
  }
  flip_bit(get_file_path(1), sizeof(ArchiveHeader) + kEntryBytes);
  const ArchiveReader reader(std::vector{directory});
  for (Index index = 3; index <= 9; ++index) {
    EXPECT_EQ(reader.read_entries(index + 1, kMaxIndex, write_archive(other_directory, index), [](const Entry&) {}), 9);
  }
  EXPECT_EQ(reader.find_last_ids(kMaxIndex).at(0).index, 9);
}

TEST_F(ArchiveTest, ZeroedRangeHidesNoUnsyncedEntries) {
  const EntryId known_id = write_archive(other_directory, 8);
  for (Index intact_index = 1; intact_index <= 6; ++intact_index) {
    SCOPED_TRACE(intact_index);
    fs::remove_all(directory);
    write_archive(directory, 3);
    {
      ArchiveWriter writer = open_writer(directory);
      append_entries(writer, 9);
    }
    const auto offset = static_cast<std::streamoff>(sizeof(ArchiveHeader) + (intact_index * kEntryBytes));
    std::fstream(get_file_path(1)).seekp(offset) << std::string(kEntryBytes + 24, '\0');
    EXPECT_EQ(ArchiveReader(std::vector{directory}).read_entries(9, kMaxIndex, known_id, [](const Entry&) {}), 9);
    EXPECT_THAT([&] { read_archive({directory}); },
                ThrowsMessage<Error>(HasSubstr(fmt::format("stop at index {}", intact_index))));
    if (intact_index < 3) continue;
    // A power loss can leave such a hole, so the archiver writes the unsynced entries again.
    EXPECT_EQ(open_writer(directory).get_last_id().index, intact_index);
    EXPECT_EQ(ArchiveReader(std::vector{directory}).read_entries(9, kMaxIndex, known_id, [](const Entry&) {}), 9);
    write_archive(directory, 9);
    EXPECT_EQ(read_archive({directory}), 9);
  }
}

// Entries 4 to 9 are unsynced, and entry 5 is corrupt.
struct UnsyncedDamageTest : ArchiveTest {
  UnsyncedDamageTest() {
    write_archive(directory, 3);
    {
      ArchiveWriter writer = open_writer(directory);
      append_entries(writer, 9);
    }
    flip_bit(get_file_path(1), sizeof(ArchiveHeader) + (4 * kEntryBytes));
  }
};

TEST_F(UnsyncedDamageTest, LaggingSourceRepairsItAndKeepsTheLaterEntries) {
  // With this size, a rollover is due at each entry.
  ArchiveWriter writer(directory, make_archive_origin(1, "ledger"), kEntryBytes);
  for (Index index = 5; index <= 11; ++index) {
    append_entries(writer, index);
    writer.sync_entries();
    EXPECT_EQ(read_archive({directory}), std::max<Index>(index, 9));
  }
  EXPECT_EQ(list_archive_files(directory, ArchiveFileType::kEntries).size(), 3);
}

TEST_F(UnsyncedDamageTest, GapLeavesAnIntactFile) {
  write_entries_after_gap(directory, write_archive(other_directory, 50), 55);
  EXPECT_THAT([&] { read_archive({directory}); }, throws_error("entries 5 to 50 are missing"));
  EXPECT_EQ(read_archive({directory, other_directory}), 55);
}

TEST_F(UnsyncedDamageTest, GapKeepsACopyOfTheLaterEntries) {
  write_archive(other_directory, 5);
  write_entries_after_gap(directory, write_archive(root / "complete", 50), 55);
  const fs::path copy_directory = directory / fmt::format("{:020}.damaged", 5);
  EXPECT_EQ(read_archive({directory, other_directory, copy_directory}, 1, 9), 9);
}

TEST_F(UnsyncedDamageTest, FailedCopyIsRemoved) {
  ArchiveWriter writer = open_writer(directory);
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  const rlimit limit{sizeof(ArchiveHeader), original_limit.rlim_max};
  const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
  const bool has_failed = testing::Value([&] { writer.skip_to_index(51); }, throws_error("cannot copy"));
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &original_limit), 0);
  std::ignore = std::signal(SIGXFSZ, original_handler);
  EXPECT_TRUE(has_failed);
  EXPECT_TRUE(fs::is_empty(directory / fmt::format("{:020}.damaged", 5)));
}

// Releases before 0.3 wrote no trailer, and recorded no end of a backup.
TEST_F(ArchiveTest, UncommittedFileShowsThatAFullFileIsTheLast) {
  {
    ArchiveWriter writer(directory, make_archive_origin(1, "ledger"), 256 * kMebibyte);
    const ByteVector payload(kMaxCommandBytes);
    const auto encode_next_entry = [&] {
      return encode_entry({.sequence = 1, .type = EntryType::kCommand}, payload, writer.get_last_id());
    };
    while (writer.get_last_id().index * kMaxEntryBytes < 256 * kMebibyte) writer.append_entries(encode_next_entry());
    writer.sync_entries();
    writer.store_uncommitted_entries(encode_next_entry());
  }
  EXPECT_EQ(read_archive({directory}),
            list_archive_files(directory, ArchiveFileType::kUncommitted).at(0).base_index + 1);
}

TEST_F(ArchiveTest, BackupWithoutARecordedEndIsIncompleteIfItsLastFileIsFull) {
  write_snapshot(directory, write_archive(root / "history", 5));
  ArchiveWriter writer(directory, make_archive_origin(1, "ledger"), 256 * kMebibyte);
  const ByteVector payload(kMaxCommandBytes);
  const Index full_index = 5 + (256 * kMebibyte / kMaxEntryBytes) + 1;
  while (writer.get_last_id().index <= full_index) {
    writer.append_entries(encode_entry({.sequence = 1, .type = EntryType::kCommand}, payload, writer.get_last_id()));
  }
  writer.sync_entries();
  EXPECT_EQ(read_archive({directory}, 6), full_index + 1);
  ASSERT_TRUE(fs::remove(get_file_path(full_index + 1)));
  EXPECT_THAT([&] { read_archive({directory}, 6); }, throws_error("is full"));
  EXPECT_EQ(read_archive({directory}, 6, full_index), full_index);
}

TEST_F(ArchiveTest, InterruptedWriteThatMayBeACorruptTrailerNeedsALastIndex) {
  const Index last_index = (kMebibyte / kEntryBytes) + 1;
  {
    ArchiveWriter writer(directory, make_archive_origin(1, "ledger"), 2 * kMebibyte);
    append_entries(writer, last_index);
    writer.sync_entries();
    append_entries(writer, last_index + 1);
  }
  const std::size_t end_offset = sizeof(ArchiveHeader) + (last_index * kEntryBytes);
  for (std::size_t size_bytes = sizeof(kArchiveTrailer); size_bytes > 0; --size_bytes) {
    fs::resize_file(get_file_path(1), end_offset + size_bytes);
    EXPECT_THAT([&] { read_archive({directory}); }, throws_error("is full"));
    EXPECT_EQ(read_archive({directory}, 1, last_index), last_index);
  }
  open_writer(directory);  // Truncates the partial entry.
  EXPECT_EQ(read_archive({directory}), last_index);
  fs::resize_file(get_file_path(1), end_offset + sizeof(kArchiveTrailer));
  EXPECT_THAT([&] { read_archive({directory}); }, throws_error("is full"));
}

TEST_F(ArchiveTest, DamagedTrailerHidesNoMissingFile) {
  const EntryId known_id = write_archive(directory, 1);
  write_archive(other_directory, 1);
  const ByteVector payload(kMaxCommandBytes);
  const Index full_index = (kMebibyte / kMaxEntryBytes) + 2;
  for (const fs::path& path : {directory, other_directory}) {
    ArchiveWriter writer(path, make_archive_origin(1, "ledger"), kMebibyte);
    while (writer.get_last_id().index < full_index + (path == directory ? 2 : 1)) {
      writer.append_entries(encode_entry({.sequence = 1, .type = EntryType::kCommand}, payload, writer.get_last_id()));
    }
    writer.sync_entries();
  }
  ASSERT_TRUE(fs::remove(get_file_path(full_index + 1)));
  const std::size_t size_bytes = fs::file_size(get_file_path(1));
  const auto read_to_end = [&] {
    ArchiveReader(std::vector{directory, other_directory}).read_entries(2, kMaxIndex, known_id, [](const Entry&) {});
  };
  for (std::size_t corrupt_bytes = 1; corrupt_bytes <= sizeof(kArchiveTrailer); ++corrupt_bytes) {
    flip_bit(get_file_path(1), size_bytes - corrupt_bytes);
    EXPECT_THAT(read_to_end, throws_error("is full"));
  }
  for (const std::size_t removed_bytes : {1, 9}) {
    fs::resize_file(get_file_path(1), size_bytes - removed_bytes);
    EXPECT_THAT(read_to_end, throws_error("is full"));
  }
}

// After a downgrade, 0.2.0 may have started the next file.
TEST_F(ArchiveTest, FullLastFileAfterATrailerMayBeIncomplete) {
  write_archive(directory, kEntriesPerFile + 1);
  ArchiveWriter writer(directory, make_archive_origin(1, "ledger"), 256 * kMebibyte);
  const ByteVector payload(kMaxCommandBytes);
  for (std::size_t size_bytes = kEntryBytes; size_bytes < 256 * kMebibyte; size_bytes += kMaxEntryBytes) {
    writer.append_entries(encode_entry({.sequence = 1, .type = EntryType::kCommand}, payload, writer.get_last_id()));
  }
  writer.sync_entries();
  EXPECT_THAT([&] { read_archive({directory}); }, throws_error("is full"));
}

// Releases before 0.3 wrote no trailer, and a backup of a log that had no snapshot looks like an archive.
TEST_F(ArchiveTest, FullLastFileWithoutATrailerIsIncomplete) {
  const ByteVector payload(kMaxCommandBytes);
  for (const auto& [size_bytes, file_count] : {std::pair(kMebibyte, 3U), std::pair(256 * kMebibyte, 2U)}) {
    fs::remove_all(directory);
    ArchiveWriter writer(directory, make_archive_origin(1, "ledger"), size_bytes);
    while (writer.get_last_id().index <= (file_count - 1) * ((size_bytes / kMaxEntryBytes) + 1)) {
      writer.append_entries(encode_entry({.sequence = 1, .type = EntryType::kCommand}, payload, writer.get_last_id()));
    }
    writer.sync_entries();
    const std::vector<ArchiveFileName> names = list_archive_files(directory, ArchiveFileType::kEntries);
    ASSERT_EQ(names.size(), file_count);
    for (const ArchiveFileName& name : names) {
      const ArchiveHeader header = ArchiveFile(name, ArchiveFile::Access::kRead).get_header();
      fs::resize_file(name.path, sizeof(header) + header.synced_size_bytes);
    }
    EXPECT_EQ(read_archive({directory}), writer.get_last_id().index);
    fs::remove(names.back().path);
    EXPECT_THAT([&] { read_archive({directory}); }, throws_error("is full"));
  }
}

TEST_F(ArchiveTest, FullFileOfAnIdleArchiverHasASuccessor) {
  ArchiveWriter writer = open_writer(directory);
  append_entries(writer, kEntriesPerFile);
  writer.start_file_if_full();
  EXPECT_TRUE(fs::exists(get_file_path(kEntriesPerFile + 1)));
  EXPECT_EQ(read_archive({directory}), kEntriesPerFile);
}

// Only a writer that opens a file warns of its damage.
TEST_F(ArchiveTest, StartOpensALogarithmicNumberOfFiles) {
  constexpr Index kFileCount = 16;
  const EntryId first_id = write_archive(directory, 1);
  write_archive(directory, kFileCount * kEntriesPerFile);
  std::size_t opened_count = 0;
  for (Index file_index = 1; file_index + 1 < kFileCount; ++file_index) {
    const fs::path path = get_file_path((file_index * kEntriesPerFile) + 1);
    corrupt_two_header_bytes(path);
    testing::internal::CaptureStderr();
    const TermStart start = open_writer(directory).read_last_term_start();
    if (!testing::internal::GetCapturedStderr().empty()) ++opened_count;
    EXPECT_EQ(start.id, first_id) << "file_index=" << file_index;
    corrupt_two_header_bytes(path);  // Restores them.
  }
  EXPECT_LE(opened_count, std::bit_width(kFileCount));
}

TEST_F(ArchiveTest, StartOfTheLastTermIsFoundAtAndBetweenFileBoundaries) {
  ArchiveWriter writer = open_writer(directory);
  Term term = 0;
  for (const std::size_t entry_count : {9, 1, 1, 19, 45, 3, 32}) {
    ++term;
    EntryId start_id;
    for (std::size_t count = 0; count < entry_count; ++count) {
      ByteVector entry =
          encode_entry({.sequence = 1, .type = EntryType::kCommand}, ByteVector(8), writer.get_last_id());
      auto header = load_struct<EntryHeader>(entry);
      header.term = term;
      header.checksum = compute_entry_checksum(header, writer.get_last_id().checksum);
      store_struct(entry, header);
      writer.append_entries(entry);
      if (count == 0) start_id = writer.get_last_id();
    }
    writer.sync_entries();
    const TermStart start = writer.read_last_term_start();
    EXPECT_EQ(start.id, start_id);
    EXPECT_EQ(start.max_previous_term, term - 1);
  }
}

TEST_F(ArchiveTest, MissingSnapshotIsRememberedWithoutThePendingFile) {
  write_archive(directory, 5);
  write_entries_after_gap(directory, write_archive(other_directory, 50), 65);
  ASSERT_TRUE(fs::remove(list_archive_files(directory, ArchiveFileType::kPendingSnapshot).at(0).path));
  EXPECT_EQ(open_writer(directory).get_missing_snapshot_index(), 50);
  ASSERT_TRUE(fs::remove(list_archive_files(directory, ArchiveFileType::kGap).at(0).path));
  ASSERT_TRUE(fs::remove(get_file_path(1)));
  EXPECT_EQ(open_writer(directory).get_missing_snapshot_index(), 50);
}

TEST_F(ArchiveTest, KilledBackupOfVersion02IsRecognizedByItsName) {
  const fs::path path = root / "backup.incomplete-12";
  write_archive(path, 5);
  EXPECT_THAT([&] { read_archive({path / ""}); }, throws_error("its backup was interrupted"));
  EXPECT_EQ(read_archive({path}, 1, 5), 5);
}

TEST_F(UnsyncedDamageTest, HistoryThatDivergesInsideItLeavesACopy) {
  // Entry 5 is no longer identifiable.
  for (std::size_t offset = 0; offset < kEntryBytes; ++offset) {
    flip_bit(get_file_path(1), sizeof(ArchiveHeader) + (4 * kEntryBytes) + offset);
  }
  {
    ArchiveWriter writer = open_writer(directory);
    EXPECT_THAT([&] { append_entries(writer, 9, 1); }, throws_error("is that file before its repair"));
  }
  write_archive(other_directory, 5);
  EXPECT_EQ(read_archive({other_directory, directory / fmt::format("{:020}.damaged", 5)}, 1, 9), 9);
}

TEST_F(UnsyncedDamageTest, CompleteRepairLeavesNoCopy) {
  write_archive(directory, 9);
  EXPECT_FALSE(fs::exists(directory / fmt::format("{:020}.damaged", 5)));
}

TEST_F(ArchiveTest, UnpublishedSnapshotIsRemoved) {
  class FailingInput final : public SnapshotInput {
    void read_bytes(MutableBytes /*bytes*/) override { throw_error("injected failure"); }
  } content;
  const EntryId last_id = write_archive(directory, 4);
  const fs::path temporary_path = ArchiveFile(directory, ArchiveHeader{.type = ArchiveFileType::kSnapshot}).get_path();
  ASSERT_TRUE(fs::exists(temporary_path));
  ArchiveWriter writer = open_writer(directory);
  EXPECT_FALSE(fs::exists(temporary_path));
  EXPECT_THAT([&] { writer.store_snapshot({last_id, 100, 0}, content); }, throws_error("injected failure"));
  EXPECT_FALSE(fs::exists(temporary_path));
}

// A payload can hold the header of an empty entry with a possible index, whose last zeros are beyond the payload.
TEST_F(ArchiveTest, HeaderInThePayloadOfATornEntryIsNoConflict) {
  constexpr std::size_t kPrefixBytes = 64;
  for (const std::size_t header_bytes : {sizeof(EntryHeader), offsetof(EntryHeader, mark_distance)}) {
    for (std::size_t hole_bytes = 8; hole_bytes <= sizeof(EntryHeader) + kPrefixBytes + 8; hole_bytes += 8) {
      SCOPED_TRACE(fmt::format("header_bytes={} hole_bytes={}", header_bytes, hole_bytes));
      fs::remove_all(directory);
      const EntryId previous = write_archive(directory, 3);
      ByteVector payload(kPrefixBytes, std::byte{1});
      append_bytes(payload, Bytes(encode_entry({}, {}, previous)).first(header_bytes));
      const ByteVector entry = encode_entry({.sequence = 1, .type = EntryType::kCommand}, payload, previous);
      // A power loss leaves the file extended, with zeros in the blocks that were not written.
      ByteVector torn_entry = entry;
      std::fill_n(torn_entry.begin(), hole_bytes, std::byte{0});
      torn_entry.resize(entry.size() + kEntryBytes);
      std::ofstream(get_file_path(1), std::ios::app)
          .write(reinterpret_cast<const char*>(torn_entry.data()), std::ssize(torn_entry));

      ASSERT_NO_THROW(open_writer(directory).append_entries(entry));
      write_archive(directory, 6);
      EXPECT_EQ(read_archive({directory}), 6);
    }
  }
}

TEST_F(UnsyncedDamageTest, AnotherHistoryOverwritesNoEntry) {
  EXPECT_THAT([&] { write_archive(directory, 8, /*history=*/1); }, throws_error("differs from entry 5"));
  EXPECT_TRUE(open_writer(directory).has_conflict());
  write_archive(directory, 5);
  EXPECT_EQ(read_archive({directory}), 9);
}

TEST_F(UnsyncedDamageTest, CommonPrefixOfAnotherHistoryRepairsIt) {
  ByteVector entries;
  for (EntryId previous = write_archive(other_directory, 4); previous.index < 8;) {
    const ByteVector payload(previous.index < 6 ? 8 : 24);
    const ByteVector entry = encode_entry({.sequence = 1, .type = EntryType::kCommand}, payload, previous);
    append_bytes(entries, entry);
    previous = {previous.index + 1, 1, load_struct<EntryHeader>(entry).checksum};
  }
  EXPECT_THAT([&] { open_writer(directory).append_entries(entries); }, throws_error("differs from entry 7"));
  EXPECT_TRUE(open_writer(directory).has_conflict());
  EXPECT_EQ(read_archive({directory}), 9);
}

TEST_F(UnsyncedDamageTest, OnlyIntactEntryIsKeptAcrossARestart) {
  std::fstream(get_file_path(1)).seekp(sizeof(ArchiveHeader) + (4 * kEntryBytes)) << std::string(4 * kEntryBytes, '\0');
  write_archive(directory, 8, /*history=*/1);
  EXPECT_THAT([&] { write_archive(directory, 9, /*history=*/1); }, throws_error("differs from entry 9"));
}

TEST_F(UnsyncedDamageTest, IntactHeaderIdentifiesAnEntryWithACorruptPayload) {
  flip_bit(get_file_path(1), sizeof(ArchiveHeader) + (9 * kEntryBytes) - 1);
  write_archive(directory, 8);
  EXPECT_THAT([&] { write_archive(directory, 9, /*history=*/1); }, throws_error("differs from entry 9"));
}

TEST_F(UnsyncedDamageTest, FurtherDamageIsNoConflict) {
  fs::copy(directory, other_directory);
  for (std::size_t offset = 7 * kEntryBytes; offset < 9 * kEntryBytes; offset += sizeof(std::uint64_t)) {
    for (const bool is_zeroed : {false, true}) {
      SCOPED_TRACE(fmt::format("offset={} is_zeroed={}", offset, is_zeroed));
      fs::remove_all(directory);
      fs::copy(other_directory, directory);
      if (is_zeroed) {
        const auto start_offset = static_cast<std::streamoff>(sizeof(ArchiveHeader) + offset - kEntryBytes);
        std::fstream(get_file_path(1)).seekp(start_offset) << std::string(kEntryBytes, '\0');
      } else {
        flip_bit(get_file_path(1), sizeof(ArchiveHeader) + offset);
      }
      write_archive(directory, 10);
      EXPECT_EQ(read_archive({directory}), 10);
    }
  }
}

TEST_F(ArchiveTest, CorruptFirstHeaderAfterAGapHidesNoUnsyncedEntries) {
  write_entries_after_gap(directory, write_archive(other_directory, 50), 52);
  {
    ArchiveWriter writer = open_writer(directory);
    append_entries(writer, 59);
  }
  flip_bit(get_file_path(51), sizeof(ArchiveHeader) + offsetof(EntryHeader, timestamp_ns));
  const ArchiveReader reader(std::vector{directory});
  EXPECT_EQ(reader.read_entries(56, kMaxIndex, write_archive(other_directory, 55), [](const Entry&) {}), 59);
}

TEST_F(ArchiveTest, EntryInThePayloadOfAnInterruptedWriteIsNoDamage) {
  const EntryId last_id = write_archive(directory, 3);
  const EntryHeader header{.sequence = 1, .type = EntryType::kCommand};
  ByteVector payload = encode_entry(header, ByteVector(8), last_id);
  payload.resize(2 * kEntryBytes);
  open_writer(directory).append_entries(encode_entry(header, payload, last_id));
  fs::resize_file(get_file_path(1), fs::file_size(get_file_path(1)) - 8);
  EXPECT_EQ(read_archive({directory}), 3);
}

TEST_F(ArchiveTest, RepairedHeaderIdentifiesTheClusterOfASingleFile) {
  write_archive(directory, 5);
  for (std::size_t offset = 0; offset < sizeof(ArchiveHeader); ++offset) {
    flip_bit(get_file_path(1), offset);
    const ArchiveReader reader(std::vector{directory});
    ASSERT_EQ(reader.get_cluster_id(), 1);
    ASSERT_EQ(reader.get_state_machine_name(), "ledger");
    ASSERT_EQ(reader.read_entries(1, kMaxIndex, EntryId{}, [](const Entry&) {}), 5);
    flip_bit(get_file_path(1), offset);
  }
  corrupt_two_header_bytes(get_file_path(1));
  EXPECT_THAT([&] { return ArchiveReader(std::vector{directory}); }, throws_error("has a corrupt header"));
}

TEST_F(ArchiveTest, MissingSnapshotIsRememberedWithoutTheFirstFileAfterTheGap) {
  const EntryId gap_end_id = write_archive(other_directory, 50);
  write_entries_after_gap(directory, gap_end_id, 65);
  fs::remove(get_file_path(51));
  EXPECT_EQ(open_writer(directory).get_missing_snapshot_index(), 50);
  write_snapshot(directory, write_archive(other_directory, 70));
  EXPECT_EQ(open_writer(directory).get_missing_snapshot_index(), 0);
  EXPECT_TRUE(list_archive_files(directory, ArchiveFileType::kPendingSnapshot).empty());
}

TEST_F(ArchiveTest, CorruptFinalFileDoesNotStopTheWriter) {
  write_archive(directory, 25);
  flip_bit(get_file_path(11), offsetof(ArchiveHeader, base_id));
  EXPECT_EQ(write_archive(directory, 30).index, 30);
}

TEST_F(ArchiveTest, DamagedEndOrHeaderBelowTheSnapshotIsSkipped) {
  const EntryId snapshot_id = write_archive(root / "history", 30);
  write_snapshot(other_directory, snapshot_id);
  write_archive(other_directory, 32);
  const auto read_after_snapshot = [&](Index last_index = kMaxIndex) {
    return ArchiveReader(std::vector{directory, other_directory})
        .read_entries(31, last_index, snapshot_id, [](const Entry&) {});
  };
  const auto truncate_file = [&](std::size_t removed_bytes) {
    fs::resize_file(get_file_path(21), fs::file_size(get_file_path(21)) - removed_bytes);
  };
  const std::vector<std::function<void()>> faults = {
      [&] { flip_bit(get_file_path(21), fs::file_size(get_file_path(21)) - 1); },
      [&] { truncate_file((3 * kEntryBytes) + 1); },
      [&] { flip_bit(get_file_path(1), offsetof(ArchiveHeader, base_id)); }};
  for (const std::function<void()>& inject_fault : faults) {
    fs::remove_all(directory);
    write_archive(directory, 30);
    inject_fault();
    EXPECT_EQ(read_after_snapshot(), 32);
  }

  fs::remove_all(directory);
  ArchiveWriter writer(directory, make_archive_origin(1, "ledger"), kMebibyte);
  append_entries(writer, 33);
  writer.sync_entries();
  fs::resize_file(get_file_path(1), sizeof(ArchiveHeader) + (20 * kEntryBytes));
  EXPECT_THAT([&] { read_after_snapshot(); }, throws_error("stop at index 32"));
  EXPECT_EQ(read_after_snapshot(32), 32);
}

TEST_F(ArchiveTest, OneCorruptHeaderByteOfANewestFileIsRepaired) {
  const EntryId snapshot_id = write_archive(root / "history", 25);
  write_snapshot(other_directory, snapshot_id);
  write_archive(other_directory, 27);
  for (const Index archived_index : {24, 25, 29}) {
    write_archive(directory, archived_index);
    for (const fs::path& path : {get_file_path(21), other_directory / get_file_path(26).filename()}) {
      for (std::size_t offset = 0; offset < sizeof(ArchiveHeader); ++offset) {
        flip_bit(path, offset);
        const ArchiveReader reader(std::vector{other_directory, directory});
        ASSERT_EQ(reader.read_entries(26, kMaxIndex, snapshot_id, [](const Entry&) {}),
                  std::max<Index>(archived_index, 27));
        EXPECT_THROW(read_archive({path.parent_path()}, path == get_file_path(21) ? 1 : 26), Error);
        flip_bit(path, offset);
      }
    }
  }
}

TEST_F(ArchiveTest, ChecksumChainReplacesTheCorruptHeaderOfANewestFile) {
  const EntryId snapshot_id = write_archive(root / "history", 25);
  write_snapshot(other_directory, snapshot_id);
  write_archive(other_directory, 27);
  const auto read_after_snapshot = [&](Index last_index) {
    return ArchiveReader(std::vector{other_directory, directory})
        .read_entries(26, last_index, snapshot_id, [](const Entry&) {});
  };
  for (const Index archived_index : {24, 25, 29}) {
    const Index last_index = std::max<Index>(write_archive(directory, archived_index).index, 27);
    for (const fs::path& path : {directory, other_directory}) {
      const ArchiveFileName name = list_archive_files(path, ArchiveFileType::kEntries).back();
      flip_bit(name.path, 0);
      for (std::size_t offset = 1; offset < sizeof(ArchiveHeader); ++offset) {
        flip_bit(name.path, offset);
        ASSERT_EQ(read_after_snapshot(last_index), last_index);
        // Only a reconstructed header gives this error.
        ASSERT_THAT([&] { read_after_snapshot(kMaxIndex); }, throws_error("has a corrupt header"));
        flip_bit(name.path, offset);
      }
      flip_bit(name.path, 0);
    }
  }
}

TEST_F(ArchiveTest, CorruptVersionIsNotTakenForANewerFormat) {
  const EntryId known_id = write_archive(directory, 5);
  write_archive(directory, 25);
  for (const std::size_t offset : {offsetof(ArchiveHeader, version), offsetof(ArchiveHeader, origin)}) {
    flip_bit(get_file_path(11), offset);
  }
  EXPECT_EQ(ArchiveReader(std::vector{directory}).read_entries(6, kMaxIndex, known_id, [](const Entry&) {}), 25);
}

// So accepting the split archive of the next test would accept a loss of entries 56 to 60.
TEST_F(ArchiveTest, SplitArchiveWithoutItsGapFileEqualsTwoIncompleteArchives) {
  const auto read_file = [](const fs::path& path) {
    std::ifstream file(path, std::ios::binary);
    return std::string(std::istreambuf_iterator<char>(file), {});
  };
  const EntryId previous = write_archive(root / "history", 50);
  for (const fs::path& path : {directory, root / "longer"}) write_archive(path, 5);
  write_entries_after_gap(directory, previous, 55);
  write_entries_after_gap(root / "longer", previous, 60);
  write_entries_after_gap(root / "later", previous, 55);
  EXPECT_EQ(read_file(get_file_path(1)), read_file(root / "longer" / get_file_path(1).filename()));
  EXPECT_EQ(read_file(get_file_path(51)), read_file(root / "later" / get_file_path(51).filename()));
  EXPECT_FALSE(read_file(get_file_path(51)).empty());
}

TEST_F(ArchiveTest, KnownIssueArchiveSplitAtAGapNeedsItsGapFile) {
  write_archive(directory, 5);
  write_entries_after_gap(directory, write_archive(root / "history", 50), 55);
  fs::remove(list_archive_files(directory, ArchiveFileType::kGap).at(0).path);
  const fs::path moved_path = other_directory / get_file_path(1).filename();
  fs::create_directory(other_directory);
  fs::rename(get_file_path(1), moved_path);
  const bool is_refused =
      testing::Value([&] { read_archive({other_directory, directory}, 51); }, throws_error("precedes a gap"));
  // The workarounds in docs/operations/backup.md.
  EXPECT_EQ(read_archive({other_directory, directory}, 51, 55), 55);
  EXPECT_EQ(read_archive({directory}, 51), 55);
  fs::rename(moved_path, get_file_path(1));
  EXPECT_EQ(read_archive({directory}, 51), 55);
  check_known_issue(!is_refused, "an intact archive that is split at a gap is refused without its .gap file");
}

TEST_F(ArchiveTest, CorruptHeaderHidesNeitherAnotherHistoryNorALostEnd) {
  const EntryId snapshot_id = write_archive(root / "history", 25);
  write_snapshot(other_directory, snapshot_id);
  const auto read_after_snapshot = [&] {
    ArchiveReader(std::vector{other_directory, directory}).read_entries(26, kMaxIndex, snapshot_id, [](const Entry&) {
    });
  };
  write_archive(directory, 29, /*history=*/1);
  corrupt_two_header_bytes(get_file_path(21));
  EXPECT_THAT(read_after_snapshot, throws_error("one history"));
  fs::resize_file(get_file_path(21), 0);
  EXPECT_THAT(read_after_snapshot, throws_error("has a corrupt header and no content, and may have held entry 26"));
}

TEST_F(ArchiveTest, OnlyACompleteBackupRecordsItsEnd) {
  const auto find_directory = [](const std::vector<fs::path>& paths) {
    return ArchiveReader(paths).find_directory_without_end();
  };
  write_archive(directory, 25);
  write_archive(other_directory, 30);
  // A backup of a release before 0.3 has the same headers.
  EXPECT_EQ(find_directory({directory}), directory);
  open_writer(other_directory).record_backup_end(30);
  EXPECT_EQ(find_directory({other_directory}), std::nullopt);
  EXPECT_EQ(find_directory({other_directory, directory}), directory);
  write_archive(other_directory, 31);
  EXPECT_EQ(find_directory({other_directory}), other_directory);
  write_uncommitted_tail(directory, 25, 27);
  EXPECT_EQ(find_directory({directory}), std::nullopt);
}

TEST_F(ArchiveTest, EndIsTheLastEntryThatAReadVisits) {
  write_archive(directory, 25);
  const ArchiveEnd end = ArchiveReader(std::vector{directory}).read_end();
  EXPECT_EQ(end.index, 25);
  EXPECT_TRUE(end.timestamp_ns.has_value());
  write_uncommitted_tail(other_directory, 22, 27);
  EXPECT_EQ(ArchiveReader(std::vector{directory, other_directory}).read_end().index, 27);
  fs::remove(get_file_path(21));
  EXPECT_THAT([&] { std::ignore = ArchiveReader(std::vector{directory}).read_end(); }, throws_error("from index 21"));
}

TEST_F(ArchiveTest, ArchiveWithoutItsNewestFileIsIncomplete) {
  write_archive(directory, 25);
  fs::create_directory(other_directory);
  fs::rename(get_file_path(21), other_directory / get_file_path(21).filename());
  EXPECT_THAT([&] { read_archive({directory}); }, throws_error("from index 21"));
  EXPECT_EQ(read_archive({directory}, 1, 20), 20);
  EXPECT_EQ(read_archive({directory, other_directory}), 25);

  // A restarted archiver keeps the evidence until it has replaced the file.
  EXPECT_EQ(open_writer(directory).get_synced_index(), 20);
  EXPECT_THAT([&] { read_archive({directory}); }, throws_error("from index 21"));
  write_archive(directory, 21);
  EXPECT_EQ(read_archive({directory}), 21);
}

TEST_F(ArchiveTest, SecondArchiveDoesNotReplaceTheNewestFileOfAnArchive) {
  write_archive(directory, 29);
  fs::remove(get_file_path(21));
  write_archive(other_directory, 22);
  EXPECT_THAT([&] { read_archive({directory, other_directory}); }, throws_error("stop at index 22"));
  EXPECT_EQ(read_archive({directory, other_directory}, 1, 22), 22);
}

TEST_F(ArchiveTest, LaterArchiveDoesNotReplaceTheNewestFileOfAnArchive) {
  write_archive(directory, 29);
  fs::remove(get_file_path(21));
  for (const Index base_index : {20, 22}) {
    fs::remove_all(other_directory);
    write_entries_after_gap(other_directory, write_archive(root / "history", base_index), 25);
    const auto read_after_gap = [&] { read_archive({directory, other_directory}, base_index + 1); };
    EXPECT_THAT(read_after_gap, throws_error("stop at index 25"));
    fs::remove(list_archive_files(other_directory, ArchiveFileType::kGap).at(0).path);
    EXPECT_THAT(read_after_gap, throws_error("stop at index 25"));
  }
}

TEST_F(ArchiveTest, FinalFileBeforeAGapMayBeInAnotherDirectory) {
  write_archive(directory, 5);
  write_entries_after_gap(directory, write_archive(root / "history", 50), 55);
  fs::create_directory(other_directory);
  fs::rename(get_file_path(1), other_directory / get_file_path(1).filename());
  EXPECT_EQ(read_archive({directory, other_directory}, 51), 55);
}

TEST_F(ArchiveTest, ErrorForCopiedFinalFilesNamesTheDirectoryToOmit) {
  write_archive(directory, 15);
  fs::create_directory(other_directory);
  fs::copy(get_file_path(1), other_directory);
  const auto read_both = [&] { read_archive({directory, other_directory}); };
  EXPECT_THAT(read_both, throws_error((directory.string() + " has later entries").c_str()));
  EXPECT_THAT(read_both, throws_error(("omit " + other_directory.string()).c_str()));
}

TEST_F(ArchiveTest, CorruptHeaderHidesNoTruncationAtAnEntryBoundary) {
  const EntryId known_id = write_archive(directory, 2);
  write_archive(directory, 19);
  fs::resize_file(get_file_path(11), sizeof(ArchiveHeader) + (5 * kEntryBytes));
  for (const std::size_t offset : {0, 1}) {
    flip_bit(get_file_path(11), offset);
    const ArchiveReader reader(std::vector{directory});
    EXPECT_THAT([&] { reader.read_entries(3, kMaxIndex, known_id, [](const Entry&) {}); },
                offset == 0 ? throws_damage_error("is corrupt or truncated", 15)
                            : throws_error("has a corrupt header, so its directory may lack the entries from index 16; "
                                           "copy all files, or stop at index 15"));
    EXPECT_EQ(reader.read_entries(3, 15, known_id, [](const Entry&) {}), 15);
  }
}

// Releases before 0.3 wrote no trailer.
TEST_F(ArchiveTest, MissingOrDamagedTrailerDoesNotRecordAnEnd) {
  write_archive(directory, 15);
  ASSERT_TRUE(fs::remove(get_file_path(11)));
  const std::size_t size_bytes = fs::file_size(get_file_path(1));
  for (std::size_t removed_bytes = 1; removed_bytes <= sizeof(kArchiveTrailer); ++removed_bytes) {
    fs::resize_file(get_file_path(1), size_bytes - removed_bytes);
    const ArchiveReader reader(std::vector{directory});
    EXPECT_EQ(reader.find_directory_without_end(), directory);
    EXPECT_EQ(reader.read_end().index, 10);
  }
}

TEST_F(ArchiveTest, BackupDoesNotReplaceTheNewestFileOfAnArchive) {
  write_archive(directory, 29);
  fs::remove(get_file_path(21));
  write_snapshot(other_directory, write_archive(root / "history", 22));
  const auto read_after_snapshot = [&] { return read_archive({directory, other_directory}, 23); };
  EXPECT_THAT(read_after_snapshot, throws_error("from index 21"));
  open_writer(other_directory).record_backup_end(22);
  EXPECT_THAT(read_after_snapshot, throws_error("from index 21"));
}

TEST_F(ArchiveTest, ArchiveWithoutItsFileAfterAGapIsIncomplete) {
  write_archive(directory, 5);
  open_writer(directory).skip_to_index(51);
  EXPECT_THAT([&] { read_archive({directory}); }, throws_error("from index 6"));
}

// Releases before 0.3 wrote no trailer.
TEST_F(ArchiveTest, GapFileShowsThatLaterFilesAreMissing) {
  write_archive(directory, 5);
  open_writer(directory).skip_to_index(51);
  fs::resize_file(get_file_path(1), sizeof(ArchiveHeader) + (5 * kEntryBytes));
  EXPECT_THAT([&] { read_archive({directory}); }, throws_error("from index 6"));
  write_archive(directory, 6);
  EXPECT_EQ(read_archive({directory}), 6);
}

TEST_F(ArchiveTest, RolloverThatWasInterruptedIsCompleted) {
  write_archive(directory, 10);
  const EntryId last_id = open_writer(directory).get_last_id();
  ArchiveFile(directory, {.type = ArchiveFileType::kEntries, .origin = {1}, .base_id = last_id}).publish_file();
  EXPECT_EQ(read_archive({directory}), 10);
  write_archive(directory, 15);
  fs::remove(get_file_path(11));
  EXPECT_THAT([&] { read_archive({directory}); }, throws_error("from index 11"));
}

TEST_F(ArchiveTest, RolloverDuringAReadIsNoMissingFile) {
  write_archive(directory, 10);
  const ArchiveReader reader(std::vector{directory});
  write_archive(directory, 15);
  EXPECT_EQ(reader.read_entries(1, kMaxIndex, std::nullopt, [](const Entry&) {}), 10);
}

TEST_F(ArchiveTest, TrailerIsNoDamageInAFileWithACorruptHeader) {
  const EntryId known_id = write_archive(directory, 5);
  write_archive(directory, 15);
  corrupt_two_header_bytes(get_file_path(1));
  EXPECT_EQ(ArchiveReader(std::vector{directory}).read_entries(6, kMaxIndex, known_id, [](const Entry&) {}), 15);
  write_archive(directory, 35);
  corrupt_two_header_bytes(get_file_path(21));
  fs::remove(get_file_path(31));
  const ArchiveReader reader(std::vector{directory});
  EXPECT_THAT([&] { reader.read_entries(6, kMaxIndex, known_id, [](const Entry&) {}); },
              throws_error("is full or precedes a gap"));
}

TEST_F(ArchiveTest, DirectoryOfAnotherClusterIsRefusedAlsoWithARepairedHeader) {
  write_archive(other_directory, 5);
  ArchiveWriter writer = open_writer(directory, /*cluster_id=*/2);
  append_entries(writer, 5);
  writer.sync_entries();
  const auto open_reader = [&] { return ArchiveReader(std::vector{other_directory, directory}); };
  EXPECT_THAT(open_reader, throws_error("use the files of one cluster"));
  flip_bit(get_file_path(1), 0);
  EXPECT_THAT(open_reader, throws_error("use the files of one cluster"));
}

TEST_F(ArchiveTest, FileShorterThanItsHeaderMattersOnlyBeyondTheOtherFiles) {
  const EntryId snapshot_id = write_archive(directory, 25);
  write_snapshot(other_directory, snapshot_id);
  write_archive(other_directory, 27);
  for (const std::size_t size_bytes : {sizeof(ArchiveHeader) - 1, std::size_t{0}}) {
    fs::resize_file(get_file_path(21), size_bytes);
    const ArchiveReader reader(std::vector{directory, other_directory});
    EXPECT_EQ(reader.read_entries(26, 27, snapshot_id, [](const Entry&) {}), 27);
    EXPECT_THAT([&] { reader.read_entries(26, kMaxIndex, snapshot_id, [](const Entry&) {}); },
                throws_damage_error("has a corrupt header and no content", 27));
  }
}

TEST_F(ArchiveTest, AnotherDirectorySuppliesACorruptEntry) {
  const EntryId snapshot_id = write_archive(directory, 2);
  write_snapshot(other_directory, snapshot_id);
  const auto read_after_snapshot = [&] {
    Index index = snapshot_id.index;
    return ArchiveReader(std::vector{directory, other_directory})
        .read_entries(3, kMaxIndex, snapshot_id, [&](const Entry& entry) { EXPECT_EQ(entry.header.index, ++index); });
  };
  write_archive(directory, 9);
  flip_bit(get_file_path(1), sizeof(ArchiveHeader) + (4 * kEntryBytes));
  write_archive(other_directory, 4);
  EXPECT_THAT(read_after_snapshot, throws_error("stop at index 4"));
  write_archive(other_directory, 5);
  EXPECT_EQ(read_after_snapshot(), 9);

  flip_bit(get_file_path(1), sizeof(ArchiveHeader) + (4 * kEntryBytes));
  write_archive(directory, 15);
  flip_bit(get_file_path(1), sizeof(ArchiveHeader) + (4 * kEntryBytes));
  EXPECT_EQ(read_after_snapshot(), 15);
  EXPECT_THAT([&] { read_archive({directory, other_directory}); }, throws_error("at entry 5"));
}

TEST_F(ArchiveTest, CorruptHeaderHidesNoTruncatedEntryHeader) {
  const EntryId known_id = write_archive(directory, 2);
  write_archive(directory, 9);
  corrupt_two_header_bytes(get_file_path(1));
  fs::resize_file(get_file_path(1), sizeof(ArchiveHeader) + (5 * kEntryBytes) + 1);
  write_archive(other_directory, 2);
  const ArchiveReader reader(std::vector{directory, other_directory});
  EXPECT_THAT([&] { reader.read_entries(3, kMaxIndex, known_id, [](const Entry&) {}); },
              throws_damage_error("is corrupt or truncated", 5));
}

TEST_F(ArchiveTest, TruncatedFileWithACorruptHeaderMayHaveHeldAnyIndex) {
  const EntryId known_id = write_archive(directory, 2);
  write_archive(directory, 9);
  corrupt_two_header_bytes(get_file_path(1));
  write_archive(other_directory, 7);
  for (const std::size_t partial_bytes : {kEntryBytes - 1, std::size_t{1}}) {
    fs::resize_file(get_file_path(1), sizeof(ArchiveHeader) + (4 * kEntryBytes) + partial_bytes);
    const ArchiveReader reader(std::vector{directory, other_directory});
    EXPECT_THAT([&] { reader.read_entries(3, kMaxIndex, known_id, [](const Entry&) {}); },
                throws_damage_error("is corrupt or truncated", 7));
  }
}

TEST_F(ArchiveTest, CorruptLastHeaderDoesNotHideEntriesAfterTheSnapshot) {
  const EntryId snapshot_id = write_archive(root / "history", 30);
  write_snapshot(other_directory, snapshot_id);
  write_archive(other_directory, 32);
  ArchiveWriter writer(directory, make_archive_origin(1, "ledger"), kMebibyte);
  append_entries(writer, 33);
  writer.sync_entries();
  // From entry 29 to the end of the index of entry 33.
  const std::string zeros((4 * kEntryBytes) + offsetof(EntryHeader, term), '\0');
  std::fstream(get_file_path(1)).seekp(sizeof(ArchiveHeader) + (28 * kEntryBytes)) << zeros;
  ArchiveReader reader(std::vector{directory, other_directory});
  EXPECT_THAT([&] { reader.read_entries(31, kMaxIndex, snapshot_id, [](const Entry&) {}); },
              throws_error("stop at index 32"));
}

}  // namespace
}  // namespace flatlog
