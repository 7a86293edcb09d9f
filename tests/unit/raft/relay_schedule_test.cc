#include "raft/relay_schedule.h"

#include <gtest/gtest.h>

#include <utility>

namespace flatlog {
namespace {

class RelayScheduleTest : public testing::Test {
 protected:
  static constexpr Nanoseconds kStepNs = 5 * kMillisecond;

  void record_step(bool is_link_saturated) {
    schedule_.record_sample({now_ns_ += kStepNs, is_link_saturated, bytes_per_step_, round_trip_ns_});
  }

  Nanoseconds measure_remaining_duration_ns() {
    const Nanoseconds start_ns = now_ns_;
    while (schedule_.is_relaying() && now_ns_ < start_ns + 1000 * kSecond) record_step(false);
    return now_ns_ - start_ns;
  }

  // Saturates the link after `delay_ns`, and returns for how long followers then relay.
  Nanoseconds measure_duration_ns(Nanoseconds delay_ns = 0) {
    now_ns_ += delay_ns;
    record_step(true);
    return measure_remaining_duration_ns();
  }

  RelaySchedule schedule_;
  Nanoseconds now_ns_ = kSecond;
  std::size_t bytes_per_step_ = 1000;
  Nanoseconds round_trip_ns_ = 0;
};

TEST_F(RelayScheduleTest, SeparateQueuesCauseOnlyTheMinimumDuration) {
  for (int count = 0; count < 5; ++count) EXPECT_EQ(measure_duration_ns(60 * kMillisecond), 100 * kMillisecond);
}

TEST_F(RelayScheduleTest, FailedTrialsLengthenTheDurationUntilOneSucceeds) {
  for (const int expected_ms : {100, 1'000, 10'000, 100'000, 100'000})
    EXPECT_EQ(measure_duration_ns(), expected_ms * kMillisecond);
  EXPECT_EQ(measure_duration_ns(kSecond), 100 * kMillisecond);
}

TEST_F(RelayScheduleTest, TrialLastsLongerWithDistantFollowers) {
  round_trip_ns_ = 60 * kMillisecond;
  measure_duration_ns();
  EXPECT_EQ(measure_duration_ns(400 * kMillisecond), kSecond);
}

TEST_F(RelayScheduleTest, LoadThatFallsBelowHalfEndsTheRelaying) {
  for (int count = 0; count < 3; ++count) measure_duration_ns();
  record_step(true);
  for (const std::size_t size_bytes : {1000, 510}) {
    bytes_per_step_ = size_bytes;
    for (int count = 0; count < 200; ++count) record_step(false);
    ASSERT_TRUE(schedule_.is_relaying()) << "size_bytes=" << size_bytes;
  }
  bytes_per_step_ = 490;
  EXPECT_EQ(measure_remaining_duration_ns(), kSecond);
}

TEST_F(RelayScheduleTest, LoadThatFallsBelowHalfEndsAShortPeriodSooner) {
  measure_duration_ns();
  record_step(true);
  ASSERT_EQ(schedule_.get_duration_ns(), kSecond);
  for (int count = 0; count < 40; ++count) record_step(false);
  bytes_per_step_ = 490;
  EXPECT_EQ(measure_remaining_duration_ns(), 100 * kMillisecond);
}

TEST_F(RelayScheduleTest, StallAndItsBacklogDoNotEndALongPeriod) {
  constexpr std::size_t kStalledStepCount = 40;
  for (int count = 0; count < 3; ++count) measure_duration_ns();
  record_step(true);
  // The stalls fall on different offsets within the windows.
  for (int stall_index = 0; stall_index < 20; ++stall_index) {
    for (int count = 0; count < 371; ++count) record_step(false);
    const std::size_t size_bytes = std::exchange(bytes_per_step_, 0);
    for (std::size_t count = 0; count < kStalledStepCount; ++count) record_step(false);
    bytes_per_step_ = (kStalledStepCount + 1) * size_bytes;
    record_step(false);
    bytes_per_step_ = size_bytes;
    ASSERT_TRUE(schedule_.is_relaying()) << "stall_index=" << stall_index;
  }
}

TEST_F(RelayScheduleTest, LinkThatStaysSaturatedGetsNoTrial) {
  for (; bytes_per_step_ > 0; --bytes_per_step_) {
    record_step(true);
    ASSERT_TRUE(schedule_.is_relaying());
  }
}

}  // namespace
}  // namespace flatlog
