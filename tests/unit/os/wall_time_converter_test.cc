#include "os/wall_time_converter.h"

#include <gtest/gtest.h>

namespace flatlog {
namespace {

TEST(WallTimeConverterTest, JumpOfTheWallClockLeavesResultsBetweenTheTrueTimeAndNow) {
  constexpr Nanoseconds kOffsetNs = 1'000'000;
  for (const Nanoseconds jump_ns : {-50'000, 50'000}) {
    WallTimeConverter converter;
    converter.convert_to_monotonic(0, kOffsetNs, 10);
    EXPECT_EQ(converter.convert_to_monotonic(kOffsetNs + 100, kOffsetNs, 150), 100);
    EXPECT_EQ(converter.convert_to_monotonic(kOffsetNs + 200, kOffsetNs + jump_ns, 250), 250);
    const Nanoseconds second_time_ns = converter.convert_to_monotonic(kOffsetNs + 210, kOffsetNs + jump_ns, 260);
    EXPECT_GE(second_time_ns, 210);
    EXPECT_LE(second_time_ns, 260);
    EXPECT_EQ(converter.convert_to_monotonic(kOffsetNs + jump_ns + 300, kOffsetNs + jump_ns, 350), 300);
  }
}

// The kernel's timestamps lack a shift that a preloaded library adds to the clock of the process.
TEST(WallTimeConverterTest, TimeOfAnotherClockIsNotAsOldAsTheProcess) {
  constexpr Nanoseconds kShiftNs = 1'000'000;
  WallTimeConverter converter;
  converter.convert_to_monotonic(0, kShiftNs, 10);
  EXPECT_EQ(converter.convert_to_monotonic(9'000, kShiftNs, 9'001), 9'001);
}

}  // namespace
}  // namespace flatlog
