#include "raft/log_clock.h"

#include <gtest/gtest.h>

namespace flatlog {
namespace {

constexpr Nanoseconds kLastTimestampNs = 1'800'000'000 * kSecond;
constexpr Nanoseconds kWallTimeNs = kLastTimestampNs + 100 * kMaxOutageStepNs;
constexpr Nanoseconds kMonotonicNs = 50 * kSecond;
constexpr Nanoseconds kMaxAnchorAgeNs = kSecond;

Nanoseconds get_start_time_ns(const ClockAnchor& anchor, Nanoseconds last_timestamp_ns = kLastTimestampNs) {
  LogClock clock;
  clock.set_anchor(anchor);
  clock.start_term(9, last_timestamp_ns, kWallTimeNs, kMonotonicNs, kMaxAnchorAgeNs);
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

TEST(LogClockTest, WallClocksAddAtMostTheBoundToWhatAnOutdatedAnchorProves) {
  const auto get_step_ns = [](Nanoseconds age_ns) {
    const Nanoseconds offset_ns = kLastTimestampNs + (5 * kMaxOutageStepNs) - kMonotonicNs;
    return get_start_time_ns({ClockSource::kLeader, 1, kLastTimestampNs - age_ns, offset_ns}) - kLastTimestampNs;
  };
  EXPECT_EQ(get_step_ns(kMaxAnchorAgeNs), 5 * kMaxOutageStepNs);
  EXPECT_EQ(get_step_ns(2 * kMaxOutageStepNs), 3 * kMaxOutageStepNs);
  EXPECT_EQ(get_step_ns(5 * kMaxOutageStepNs), kMaxOutageStepNs);
}

TEST(LogClockTest, ElectionInASlowdownDoesNotUndoThePartAfterTheLastNotice) {
  // The last entry is from this instant.
  constexpr Nanoseconds kAgeNs = kMaxAnchorAgeNs / 2;
  LogClock clock;
  clock.set_anchor(
      {ClockSource::kLeader, 1, kLastTimestampNs - kAgeNs, kLastTimestampNs + kAgeNs - kMonotonicNs, kMaxOutageStepNs});
  clock.start_term(2, kLastTimestampNs, kLastTimestampNs - kSecond, kMonotonicNs, kMaxAnchorAgeNs);
  EXPECT_EQ(clock.get_log_time_ns(kMonotonicNs), kLastTimestampNs);
}

TEST(LogClockTest, UpperBoundRanksBelowEveryAnchorOfALeader) {
  const ClockAnchor upper_bound{ClockSource::kUpperBound, 0, 30, 9};
  const ClockAnchor unconfirmed{ClockSource::kLeader, 0, 20, 5};
  EXPECT_EQ(select_later_anchor(upper_bound, unconfirmed).offset_ns, 5);
}

TEST(LogClockTest, UpperBoundWithoutATimeIsNoAnchor) {
  EXPECT_EQ(import_anchor({.source = ClockSource::kUpperBound}, kMonotonicNs).source, ClockSource::kNone);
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
