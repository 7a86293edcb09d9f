#include "session/before_image_log.h"

#include <gmock/gmock.h>

#include <thread>

#include "base/random.h"

namespace flatlog {
namespace {

using enum ViewPurpose;
using testing::HasSubstr;
using testing::ThrowsMessage;

// Its images span chunks, and its size is no multiple of 8.
using TestRow = std::array<std::uint32_t, 5>;
constexpr std::size_t kRowCount = 3 * kTableBlockRowCount + 100;

class BeforeImageLogTest : public testing::Test {
 protected:
  void create_log(const BeforeImageLimits& limits = {.queue_bytes = 4 * kMebibyte, .heap_bytes = 4 * kMebibyte}) {
    tables.add_value(write_count);
    log.emplace(std::array{&tables}, arena, limits);
  }
  void write_row(std::size_t index) { table.edit_row(index).fill(++write_count); }
  void write_random_rows(std::size_t count) {
    while (count-- > 0) write_row(random() % kRowCount);
  }
  [[nodiscard]] std::vector<TestRow> copy_live_rows() const {
    return {table.get_rows().begin(), table.get_rows().end()};
  }
  std::vector<TestRow> scan_rows(SnapshotView& view, std::size_t first_index = 0) const {
    std::vector<TestRow> rows(kRowCount);
    RowScanner scanner(view, table, first_index);
    for (std::size_t offset = 0; offset < kRowCount; ++offset)
      rows[(first_index + offset) % kRowCount] = scanner.read_row();
    return rows;
  }

  Arena arena{64 * kMebibyte};
  TableSet tables{arena};
  Table<TestRow> table{kRowCount, tables};
  std::uint32_t write_count = 0;
  Random random{1};
  std::optional<BeforeImageLog> log;
};

TEST_F(BeforeImageLogTest, OverlappingViewsKeepTheirOwnRowsAndValues) {
  create_log();
  for (const std::size_t first_index : {0, 1, 4096, 5000, 12'387}) {
    const auto write_between_reads = [&] { write_random_rows(1000); };
    const std::pair first_state(copy_live_rows(), write_count);
    log->open_view(kSnapshot);
    const auto first_view = log->take_view(kSnapshot, write_between_reads);
    write_random_rows(1000);
    const std::pair second_state(copy_live_rows(), write_count);
    log->open_view(kChecksum);
    EXPECT_EQ(std::pair(scan_rows(*first_view, first_index), first_view->read_value(write_count)), first_state);
    const auto second_view = log->take_view(kChecksum, write_between_reads);
    EXPECT_EQ(std::pair(scan_rows(*second_view), second_view->read_value(write_count)), second_state);
  }
  EXPECT_FALSE(log->is_recording());
}

TEST_F(BeforeImageLogTest, LaterViewReplacesAPendingOneButNotOneThatIsBeingRead) {
  create_log();
  const std::vector<TestRow> first_rows = copy_live_rows();
  log->open_view(kChecksum);
  auto view = log->take_view(kChecksum);
  std::vector<TestRow> last_rows;
  for (int round = 0; round < 3; ++round) {
    write_row(7);
    last_rows = copy_live_rows();
    log->open_view(kChecksum);
    write_row(7);
    log->collect_images();
  }
  EXPECT_EQ(scan_rows(*view), first_rows);
  view.reset();
  EXPECT_EQ(scan_rows(*log->take_view(kChecksum)), last_rows);
  EXPECT_EQ(log->take_view(kChecksum), nullptr);
}

TEST_F(BeforeImageLogTest, TableIsRecordedUntilEveryViewHasReleasedAllOfIt) {
  create_log();
  for (int round = 0; round < 2; ++round) {
    const std::vector<TestRow> rows = copy_live_rows();
    log->open_view(kSnapshot);
    log->open_view(kChecksum);
    const auto first_view = log->take_view(kSnapshot);
    const auto second_view = log->take_view(kChecksum);
    first_view->release_table(table);
    for (int count = 0; count < 4; ++count) second_view->release_rows(table, kTableBlockRowCount, kRowCount);
    write_row(7);
    TestRow row{};
    second_view->read_rows(table, 7, std::span(&row, 1));
    EXPECT_EQ(row, rows[7]);
    second_view->release_table(table);
    write_row(7);
    EXPECT_EQ(table.get_storage().recorder, nullptr);
  }
}

TEST_F(BeforeImageLogTest, RepeatedChangesOfAFewRowsDoNotFillTheQueue) {
  create_log({.queue_bytes = 4 * kKibibyte, .heap_bytes = 16 * kKibibyte});
  for (int round = 0; round < 2; ++round) {
    const std::vector<TestRow> rows = copy_live_rows();
    log->open_view(kSnapshot);
    for (std::size_t count = 0; count < 1000; ++count) write_row(count % 20);
    EXPECT_EQ(scan_rows(*log->take_view(kSnapshot)), rows);
  }
}

TEST_F(BeforeImageLogTest, FullQueueOrHeapAbortsTheViewAndTheNextOneWorks) {
  create_log({.queue_bytes = 4 * kKibibyte, .heap_bytes = 16 * kKibibyte});
  for (const bool collects_images : {false, true}) {
    log->open_view(kSnapshot);
    for (std::size_t index = 0; index < 1000; ++index) {
      write_row(index);
      if (collects_images) log->collect_images();
      if (index != 400) continue;
      EXPECT_EQ(log->is_filling(), collects_images);
    }
    EXPECT_THROW(scan_rows(*log->take_view(kSnapshot)), ViewAborted);
    const std::vector<TestRow> rows = copy_live_rows();
    log->open_view(kSnapshot);
    write_random_rows(20);
    EXPECT_EQ(scan_rows(*log->take_view(kSnapshot)), rows);
  }
}

TEST_F(BeforeImageLogTest, ReleasedAndRepeatedRowsTakeNoSpace) {
  create_log({.queue_bytes = 4 * kKibibyte, .heap_bytes = 2 * kKibibyte});
  log->open_view(kSnapshot);
  const auto view = log->take_view(kSnapshot);
  view->release_rows(table, 1, kRowCount);
  for (std::size_t index = kTableBlockRowCount; index < kRowCount; ++index) write_row(index);
  for (std::size_t count = 0; count < 10'000; ++count) {
    write_row(count % 10);
    log->collect_images();
  }
  std::vector<TestRow> rows(kTableBlockRowCount);
  view->read_rows(table, 0, std::span(rows));
  EXPECT_THAT(rows, testing::Each(TestRow{}));
}

TEST_F(BeforeImageLogTest, AbortEndsAViewThatIsBeingRead) {
  create_log();
  log->open_view(kSnapshot);
  const auto view = log->take_view(kSnapshot);
  log->abort_views();
  write_row(0);
  EXPECT_THROW(scan_rows(*view), ViewAborted);
}

TEST_F(BeforeImageLogTest, MisuseOfAViewIsAnError) {
  create_log();
  log->open_view(kSnapshot);
  const auto view = log->take_view(kSnapshot);
  const std::uint64_t other_value = 0;
  EXPECT_THAT([&] { std::ignore = view->read_value(other_value); }, ThrowsMessage<Error>(HasSubstr("add_value")));
  TableSet other_tables(arena);
  const Table<TestRow> other_table(1, other_tables);
  EXPECT_THAT([&] { RowScanner(*view, other_table).read_row(); }, ThrowsMessage<Error>(HasSubstr("get_tables")));
  EXPECT_THAT([&] { RowScanner(*view, table, kRowCount + 1).read_row(); }, ThrowsMessage<Error>(HasSubstr("capacity")));
  scan_rows(*view);
  EXPECT_THAT([&] { scan_rows(*view); }, ThrowsMessage<Error>(HasSubstr("has released")));
}

// Write n goes to a row that depends only on n, so the reader can compute any past state.
TEST_F(BeforeImageLogTest, ViewsAreExactWhileAnotherThreadWrites) {
  create_log();
  const auto get_index = [](std::size_t write_number) { return write_number * 4099 % kRowCount; };
  std::atomic<int> request_count = 0;
  const std::jthread writer([&](const std::stop_token& stop_token) {
    // The writes between two views fit in the queue.
    for (int view_count = 0, remaining_count = 0; !stop_token.stop_requested();) {
      if (view_count < request_count) {
        log->open_view(kSnapshot);
        ++view_count;
        remaining_count = 20'000;
      } else if (remaining_count > 0) {
        write_row(get_index(write_count + 1));
        --remaining_count;
      } else {
        std::this_thread::yield();
      }
    }
  });
  std::vector<TestRow> expected(kRowCount);
  for (std::uint32_t expected_count = 0; ++request_count <= 20;) {
    std::unique_ptr<BeforeImageLog::View> view;
    while (!(view = log->take_view(kSnapshot))) std::this_thread::yield();
    const std::vector<TestRow> rows = scan_rows(*view);
    while (expected_count < view->read_value(write_count)) {
      ++expected_count;
      expected[get_index(expected_count)].fill(expected_count);
    }
    ASSERT_EQ(rows, expected);
  }
}

}  // namespace
}  // namespace flatlog
