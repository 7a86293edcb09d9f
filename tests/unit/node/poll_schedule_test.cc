#include "node/sequencer/poll_schedule.h"

#include <gtest/gtest.h>

#include "config/config.h"
#include "support/simulated_clock.h"

namespace flatlog {
namespace {

class PollScheduleTest : public testing::Test {
 protected:
  static constexpr Nanoseconds kMaxPauseNs = 8 * kMicrosecond;
  static constexpr Nanoseconds kStartNs = 100 * kSecond;
  static constexpr int kManyStallCount = 100;

  PollScheduleTest() { clock_.set_monotonic_offset(kStartNs); }

  // Records a poll that has just ended, and returns the time until the next one may start.
  Nanoseconds measure_pause_ns(PollSchedule& schedule, Nanoseconds poll_duration_ns, bool is_idle = true) {
    const Nanoseconds end_ns = clock_.get_monotonic_ns();
    schedule.record_poll(end_ns - poll_duration_ns, is_idle, clock_);
    Nanoseconds pause_ns = 0;
    while (pause_ns < kMillisecond && schedule.is_paused(end_ns + pause_ns)) ++pause_ns;
    return pause_ns;
  }

  // Records `count` stalls, `interval_ns` apart, of which the last is now.
  void record_stalls(PollSchedule& schedule, int count, Nanoseconds interval_ns = 100 * kMillisecond) {
    while (count-- > 0) schedule.record_stall_count(clock_.get_monotonic_ns() - (count * interval_ns), ++stall_count_);
  }

  std::uint64_t stall_count_ = 0;
  Scheduler scheduler_{1};
  SimulatedClock clock_{scheduler_};
};

TEST_F(PollScheduleTest, DefaultHasNoPauseWithoutFrequentStalls) {
  PollSchedule schedule(Config().sequencer_pause_ns);
  EXPECT_EQ(measure_pause_ns(schedule, 2 * kMicrosecond), 0);
  record_stalls(schedule, kManyStallCount, 400 * kMillisecond);
  EXPECT_EQ(measure_pause_ns(schedule, 2 * kMicrosecond), 0);
}

TEST_F(PollScheduleTest, DefaultPausesUntilOneSecondAfterFrequentStalls) {
  PollSchedule schedule(Config().sequencer_pause_ns);
  record_stalls(schedule, kManyStallCount);
  clock_.set_monotonic_offset(kStartNs + (900 * kMillisecond));
  EXPECT_GT(measure_pause_ns(schedule, 2 * kMicrosecond), 0);
  clock_.set_monotonic_offset(kStartNs + (1100 * kMillisecond));
  schedule.record_stall_count(clock_.get_monotonic_ns(), stall_count_);
  EXPECT_EQ(measure_pause_ns(schedule, 2 * kMicrosecond), 0);
}

TEST_F(PollScheduleTest, SimultaneousStallsCauseNoPause) {
  PollSchedule schedule(kMaxPauseNs);
  schedule.record_stall_count(clock_.get_monotonic_ns(), kManyStallCount);
  EXPECT_EQ(measure_pause_ns(schedule, 2 * kMicrosecond), 0);
}

TEST_F(PollScheduleTest, MaximumOfZeroDisablesThePause) {
  PollSchedule schedule(0);
  record_stalls(schedule, kManyStallCount);
  EXPECT_EQ(measure_pause_ns(schedule, 2 * kMicrosecond), 0);
}

TEST_F(PollScheduleTest, PauseIsProportionalToThePollUpToItsMaximum) {
  PollSchedule schedule(kMaxPauseNs);
  record_stalls(schedule, kManyStallCount);
  EXPECT_EQ(measure_pause_ns(schedule, 2 * kMicrosecond), 5 * kMicrosecond);
  EXPECT_EQ(measure_pause_ns(schedule, 2 * kMillisecond), kMaxPauseNs);
}

TEST_F(PollScheduleTest, RemainingWorkEndsThePause) {
  PollSchedule schedule(kMaxPauseNs);
  record_stalls(schedule, kManyStallCount);
  ASSERT_EQ(measure_pause_ns(schedule, kMaxPauseNs), kMaxPauseNs);
  EXPECT_FALSE(schedule.has_remaining_work());
  EXPECT_EQ(measure_pause_ns(schedule, kMaxPauseNs, /*is_idle=*/false), 0);
  EXPECT_TRUE(schedule.has_remaining_work());
}

TEST_F(PollScheduleTest, IdleLeaderIsDueOneIntervalAfterTheStartOfItsPoll) {
  PollSchedule schedule(kMaxPauseNs);
  const Nanoseconds start_ns = clock_.get_monotonic_ns() - kMicrosecond;
  EXPECT_TRUE(schedule.is_due(start_ns));
  schedule.record_poll(start_ns, /*is_idle=*/true, clock_);
  EXPECT_FALSE(schedule.is_due(start_ns + PollSchedule::kIdleIntervalNs - 1));
  EXPECT_TRUE(schedule.is_due(start_ns + PollSchedule::kIdleIntervalNs));
}

}  // namespace
}  // namespace flatlog
