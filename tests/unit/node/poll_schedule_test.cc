#include "node/sequencer/poll_schedule.h"

#include <gtest/gtest.h>

#include "config/config.h"
#include "support/simulated_clock.h"

namespace flatlog {
namespace {

class PollScheduleTest : public testing::Test {
 protected:
  static constexpr Nanoseconds kMaxPauseNs = 8 * kMicrosecond;

  PollScheduleTest() { clock_.set_monotonic_offset(kSecond); }

  // Records a poll that has just ended, and returns the time until the next one may start.
  Nanoseconds measure_pause_ns(PollSchedule& schedule, Nanoseconds poll_duration_ns, bool is_idle = true) {
    const Nanoseconds end_ns = clock_.get_monotonic_ns();
    schedule.record_poll(end_ns - poll_duration_ns, is_idle, clock_);
    Nanoseconds pause_ns = 0;
    while (pause_ns < kMillisecond && schedule.is_paused(end_ns + pause_ns)) ++pause_ns;
    return pause_ns;
  }

  Scheduler scheduler_{1};
  SimulatedClock clock_{scheduler_};
};

TEST_F(PollScheduleTest, DefaultHasNoPause) {
  PollSchedule schedule(Config().sequencer_pause_ns);
  EXPECT_EQ(measure_pause_ns(schedule, 2 * kMicrosecond), 0);
}

TEST_F(PollScheduleTest, PauseIsProportionalToThePollUpToItsMaximum) {
  PollSchedule schedule(kMaxPauseNs);
  EXPECT_EQ(measure_pause_ns(schedule, 2 * kMicrosecond), 5 * kMicrosecond);
  EXPECT_EQ(measure_pause_ns(schedule, 2 * kMillisecond), kMaxPauseNs);
}

TEST_F(PollScheduleTest, RemainingWorkEndsThePause) {
  PollSchedule schedule(kMaxPauseNs);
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
