#include "session/image_store.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/bytes.h"
#include "base/random.h"
#include "base/units.h"

namespace flatlog {
namespace {

// Its images and their row offsets span chunks.
using TestRow = std::array<std::uint8_t, 11>;
constexpr std::size_t kRowCount = 2 * kTableBlockRowCount + 100;

class ImageStoreTest : public testing::Test {
 protected:
  void add_random_image() {
    const std::size_t index = random() % kRowCount;
    TestRow image;
    std::iota(image.begin(), image.end(), static_cast<std::uint8_t>(random()));
    ASSERT_TRUE(store.add_image(index, view_bytes(image)));
    if (expected_rows[index] == TestRow{}) expected_rows[index] = image;
  }

  // Returns the number of images that the store has read.
  std::size_t expect_restored_rows(std::size_t first_index, std::size_t row_count) {
    std::vector<TestRow> rows(row_count);
    const std::size_t read_count = store.restore_rows(first_index, std::as_writable_bytes(std::span(rows)));
    EXPECT_TRUE(std::ranges::equal(rows, std::span(expected_rows).subspan(first_index, row_count)))
        << "first_index=" << first_index << " row_count=" << row_count;
    return read_count;
  }

  Arena arena{kMebibyte};
  ImageChunkPool pool{kMebibyte, 0, arena};
  ImageStore store{{.row_size_bytes = sizeof(TestRow), .capacity = kRowCount}, pool};
  std::vector<TestRow> expected_rows = std::vector<TestRow>(kRowCount);
  Random random{1};
};

TEST_F(ImageStoreTest, ReadsOfSingleRowsBetweenChangesAreLinear) {
  std::size_t read_count = 0;
  for (std::size_t index = 0; index < kRowCount; ++index) {
    for (int count = 0; count < 3; ++count) add_random_image();
    read_count += expect_restored_rows(index, 1);
  }
  EXPECT_LE(read_count, 2 * kRowCount);
}

TEST_F(ImageStoreTest, AnyRangeIsRestoredAlsoAfterItsBlocksWereCleared) {
  for (int round = 0; round < 3; ++round) {
    for (int step = 0; step < 300; ++step) {
      for (int count = 0; count < 40; ++count) add_random_image();
      const std::size_t first_index = random() % kRowCount;
      const std::size_t max_row_count = step % 2 == 0 ? 64 : kRowCount;
      expect_restored_rows(first_index, std::min(1 + random() % max_row_count, kRowCount - first_index));
    }
    store.clear_blocks(0, SnapshotView::count_blocks(kRowCount));
    std::ranges::fill(expected_rows, TestRow{});
    EXPECT_EQ(pool.get_used_bytes(), 0);
  }
}

}  // namespace
}  // namespace flatlog
