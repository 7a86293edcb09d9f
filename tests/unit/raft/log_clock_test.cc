// The arithmetic of clock anchors.
#include <gtest/gtest.h>

#include "raft/clock/clock_anchor_math.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kOriginNs = 1'800'000'000 * kSecond;

// Returns an anchor that was issued at log time kOriginNs + `time_ns`, and arrived at `arrival_ns`.
ClockAnchor make_anchor(Nanoseconds time_ns, Nanoseconds arrival_ns, Nanoseconds slowdown_ns = 0,
                        ClockSource source = ClockSource::kLeader) {
  return {source, 1, kOriginNs + time_ns, kOriginNs + time_ns - arrival_ns, slowdown_ns};
}

TEST(LogClockTest, AnchorRunsAtHalfSpeedUntilItsSlowdownEnds) {
  const ClockAnchor anchor = make_anchor(0, kSecond, 3 * kSecond);
  EXPECT_EQ(read_anchor_ns(anchor, 5 * kSecond), kOriginNs + (2 * kSecond));
  EXPECT_EQ(advance_anchor(anchor, 5 * kSecond).slowdown_ns, kSecond);
  EXPECT_EQ(read_anchor_ns(anchor, 11 * kSecond), kOriginNs + (7 * kSecond));
  EXPECT_EQ(read_anchor_ns(advance_anchor(anchor, 5 * kSecond), 11 * kSecond), kOriginNs + (7 * kSecond));
}

TEST(LogClockTest, ReadingAllowsForTheDriftUpToTheReachedTime) {
  const ClockAnchor anchor = make_anchor(0, 0);
  EXPECT_EQ(read_anchor_ns(anchor, 2000 * kSecond, kOriginNs + (1000 * kSecond)), kOriginNs + (1999 * kSecond));
  EXPECT_EQ(read_anchor_ns(anchor, 2000 * kSecond, kOriginNs - kSecond), kOriginNs + (2000 * kSecond));
}

TEST(LogClockTest, EarlierAnchorRemovesTheDelayOfALaterOne) {
  const ClockAnchor earlier = make_anchor(0, 0, 20 * kSecond);
  const ClockAnchor later = make_anchor(kSecond, 10 * kSecond, 19 * kSecond);
  for (const auto& [first, second] : {std::pair(earlier, later), std::pair(later, earlier)}) {
    const ClockAnchor merged = merge_anchors(first, second, 10 * kSecond, kUnboundedOffsetNs);
    EXPECT_EQ(merged.origin_time_ns, later.origin_time_ns);
    EXPECT_EQ(read_anchor_ns(merged, 10 * kSecond), kOriginNs + (5 * kSecond) - kMillisecond);
  }
}

TEST(LogClockTest, LaterAnchorEndsASlowdown) {
  const ClockAnchor later = make_anchor(kSecond, 3 * kSecond);
  const ClockAnchor merged = merge_anchors(make_anchor(0, 0, 20 * kSecond), later, 3 * kSecond, kUnboundedOffsetNs);
  EXPECT_EQ(merged.slowdown_ns, 0);
  EXPECT_GT(merged.offset_ns, later.offset_ns);
}

TEST(LogClockTest, EarlierAnchorOfVersion03DoesNotUndoASlowdownOfItsTerm) {
  const ClockAnchor earlier = make_anchor(0, 0, 0, ClockSource::kLegacyLeader);
  const ClockAnchor running = make_anchor(kSecond, 2 * kSecond, kSecond, ClockSource::kLegacyLeader);
  EXPECT_EQ(merge_anchors(earlier, running, 2 * kSecond, kUnboundedOffsetNs).offset_ns, running.offset_ns);
  const ClockAnchor finished = make_anchor(3 * kSecond, 5 * kSecond, 0, ClockSource::kLegacyLeader);
  EXPECT_EQ(merge_anchors(earlier, finished, 5 * kSecond, kSecond).offset_ns, finished.offset_ns);
}

TEST(LogClockTest, InvalidAnchorIsUnknownOrClamped) {
  EXPECT_FALSE(import_anchor({ClockSource{1}}, 0).is_known());
  EXPECT_FALSE(import_anchor({ClockSource{4}}, 0).is_known());
  const auto import_values = [](unsigned bits) {
    const auto get_value = [bits](unsigned bit) { return (bits & bit) != 0 ? INT64_MAX : INT64_MIN; };
    return import_anchor({ClockSource::kLeader, 1, get_value(1), get_value(2), get_value(4)}, kSecond);
  };
  for (unsigned bits = 0; bits < 64; ++bits) {
    const ClockAnchor merged = merge_anchors(import_values(bits), import_values(bits / 8), kSecond, kUnboundedOffsetNs);
    const Nanoseconds time_ns = read_anchor_ns(merged, kSecond);
    EXPECT_EQ(clamp_time_ns(time_ns), time_ns) << "bits=" << bits;
  }
}

}  // namespace
}  // namespace flatlog
