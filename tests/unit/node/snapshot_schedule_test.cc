#include "node/snapshot/snapshot_schedule.h"

#include <gtest/gtest.h>

namespace flatlog {
namespace {

constexpr std::uint64_t kCapacityBytes = 8'000'000'000;

class SnapshotScheduleTest : public testing::Test {
 protected:
  void write_log_for_one_second(std::uint64_t size_bytes, bool is_catching_up = false) {
    schedule_.record_log_progress(now_ns_, written_bytes_, false);
    schedule_.record_log_progress(now_ns_ += kSecond, written_bytes_ += size_bytes, is_catching_up);
  }
  [[nodiscard]] double get_threshold_fraction() const {
    return static_cast<double>(schedule_.get_threshold_bytes(kCapacityBytes)) / kCapacityBytes;
  }

  SnapshotSchedule schedule_{5};
  Nanoseconds now_ns_ = kSecond;
  std::uint64_t written_bytes_ = 0;
};

TEST_F(SnapshotScheduleTest, StartsEarlyUntilASaveWasMeasured) {
  EXPECT_DOUBLE_EQ(get_threshold_fraction(), 0.3);
  schedule_.record_save(1000, kMillisecond);
  EXPECT_DOUBLE_EQ(get_threshold_fraction(), 0.75);
}

TEST_F(SnapshotScheduleTest, LargeSnapshotStartsEarlier) {
  schedule_.record_save(kCapacityBytes / 4, kSecond);
  EXPECT_DOUBLE_EQ(get_threshold_fraction(), 0.625);
  schedule_.record_save(kCapacityBytes, kSecond);
  EXPECT_DOUBLE_EQ(get_threshold_fraction(), 0.3);
}

TEST_F(SnapshotScheduleTest, HeadroomCoversTheHighestRateAfterItHasPassed) {
  schedule_.record_save(1000, 6 * kSecond);
  write_log_for_one_second(200'000'000);
  write_log_for_one_second(1000);
  EXPECT_NEAR(get_threshold_fraction(), 0.625, 1e-6);
}

TEST_F(SnapshotScheduleTest, CatchUpIsNoPeak) {
  schedule_.record_save(1000, 6 * kSecond);
  write_log_for_one_second(2'000'000'000, true);
  EXPECT_DOUBLE_EQ(get_threshold_fraction(), 0.75);
}

}  // namespace
}  // namespace flatlog
