#include "cli/load_pacer.h"

#include <gtest/gtest.h>

namespace flatlog {
namespace {

struct LoadPacerTest : testing::Test {
  // Runs for `duration_ns`, with up to 1,000 rows in each 100 us, and returns the row count.
  std::uint64_t send_rows(Index other_entries_per_step, bool is_answered = true, Nanoseconds duration_ns = kSecond) {
    std::uint64_t row_count = 0;
    for (const Nanoseconds end_ns = now_ns + duration_ns; now_ns < end_ns; now_ns += 100 * kMicrosecond) {
      index += other_entries_per_step;
      for (auto count = std::min<std::uint64_t>(pacer.take_allowance(now_ns), 1000); count > 0; --count, ++row_count) {
        if (is_answered) pacer.record_row(++index);
      }
    }
    return row_count;
  }

  LoadPacer pacer{100'000};
  Nanoseconds now_ns = kSecond;
  Index index = 0;
};

TEST_F(LoadPacerTest, LimitsTheRateOnlyWhileOtherClientsAreActive) {
  EXPECT_NEAR(send_rows(30), 100'000, 50);
  EXPECT_LT(send_rows(0), 110'000);
  EXPECT_GT(send_rows(0), 8'900'000);
  EXPECT_LT(send_rows(30), 1'200'000);
  EXPECT_NEAR(send_rows(30), 100'000, 50);
}

TEST_F(LoadPacerTest, PauseBetweenBurstsDoesNotLiftTheLimit) {
  for (int burst = 0; burst < 5; ++burst) {
    index += 2000;
    EXPECT_NEAR(send_rows(0, true, 900 * kMillisecond), 90'000, 50);
  }
}

TEST_F(LoadPacerTest, StalledClusterIsNotTakenForAnIdleOne) {
  send_rows(30);
  EXPECT_NEAR(send_rows(0, false), 100'000, 50);
}

}  // namespace
}  // namespace flatlog
