#include "io/linux_clock.h"

#include <gtest/gtest.h>

#include <future>

#include "base/units.h"

namespace flatlog {
namespace {

TEST(LinuxClockTest, SleepAdvancesTheMonotonicClock) {
  LinuxClock clock;
  const Nanoseconds start_ns = clock.get_monotonic_ns();
  clock.sleep_for(kMillisecond);
  EXPECT_GE(clock.get_monotonic_ns() - start_ns, kMillisecond);
}

TEST(LinuxClockTest, StopInterruptsCurrentAndLaterSleeps) {
  LinuxClock clock;
  auto sleeper = std::async(std::launch::async, [&] { clock.sleep_for(3600 * kSecond); });
  clock.request_stop();
  EXPECT_THROW(sleeper.get(), TaskStopped);
  EXPECT_THROW(clock.sleep_for(0), TaskStopped);
}

}  // namespace
}  // namespace flatlog
