#include "node/high_rate_detector.h"

#include <gtest/gtest.h>

namespace flatlog {
namespace {

TEST(HighRateDetectorTest, HighRateLastsUntilTwoSlowIntervalsHavePassed) {
  HighRateDetector detector(1'000'000);
  EXPECT_FALSE(detector.record_progress(5 * kMillisecond, 100'000));
  EXPECT_FALSE(detector.record_progress(10 * kMillisecond, 101'500));
  EXPECT_TRUE(detector.record_progress(15 * kMillisecond, 110'000));
  EXPECT_TRUE(detector.record_progress(20 * kMillisecond, 110'000));
  EXPECT_FALSE(detector.record_progress(25 * kMillisecond, 109'000));  // A truncation.
}

}  // namespace
}  // namespace flatlog
