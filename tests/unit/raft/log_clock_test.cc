#include "raft/clock/log_clock.h"

#include <gtest/gtest.h>

namespace flatlog {
namespace {

constexpr Nanoseconds kLastTimestampNs = 1'800'000'000 * kSecond;
constexpr Nanoseconds kWallTimeNs = kLastTimestampNs + 100 * kMaxOutageStepNs;
constexpr Nanoseconds kMonotonicNs = 50 * kSecond;

Nanoseconds get_start_time_ns(const ClockAnchor& anchor, Nanoseconds last_timestamp_ns = kLastTimestampNs) {
  LogClock clock;
  clock.set_anchor(anchor);
  clock.start_term(9, last_timestamp_ns, kWallTimeNs, kMonotonicNs);
  return clock.get_log_time_ns(kMonotonicNs);
}

TEST(LogClockTest, WallClocksAreUnboundedOnlyInANewClusterAndAfterALeaderOfVersion01) {
  EXPECT_EQ(get_start_time_ns({}, 0), kWallTimeNs);
  EXPECT_EQ(get_start_time_ns({.source = ClockSource::kWallClocks}), kWallTimeNs);
  EXPECT_EQ(get_start_time_ns({}), kLastTimestampNs + kMaxOutageStepNs);
  EXPECT_EQ(get_start_time_ns({.source = ClockSource::kLeader, .offset_ns = kLastTimestampNs}),
            kLastTimestampNs + kMonotonicNs);
}

TEST(LogClockTest, AnchorBehindTheLastEntryDoesNotLowerLogTime) {
  EXPECT_EQ(get_start_time_ns({.source = ClockSource::kLeader, .offset_ns = kSecond}), kLastTimestampNs);
}

TEST(LogClockTest, MostRecentAnchorWinsOverALargerEstimate) {
  const ClockAnchor recent{.source = ClockSource::kLeader, .term = 2, .origin_time_ns = 20, .offset_ns = 5};
  for (const ClockAnchor& other :
       {ClockAnchor{ClockSource::kLeader, 1, 30, 9}, ClockAnchor{ClockSource::kLeader, 2, 10, 9},
        ClockAnchor{ClockSource::kLeader, 2, 20, 4}, ClockAnchor{ClockSource::kWallClocks}, ClockAnchor{}}) {
    EXPECT_EQ(select_later_anchor(recent, other).offset_ns, 5);
    EXPECT_EQ(select_later_anchor(other, recent).offset_ns, 5);
  }
}

}  // namespace
}  // namespace flatlog
