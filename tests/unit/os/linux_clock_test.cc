#include "os/linux_clock.h"

#include <gtest/gtest.h>

#include <array>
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

TEST(LinuxClockTest, NoNotificationIsLost) {
  constexpr int kRoundCount = 10'000;
  LinuxClock clock;
  std::array<WakeSignal, 2> signals;
  std::atomic<int> turn = 0;
  const auto take_turns = [&](int side) {
    for (int expected = side; expected < kRoundCount; expected += 2) {
      while (turn != expected) clock.sleep_until_notified(signals.at(side), 3600 * kSecond);
      ++turn;
      signals.at(1 - side).notify_waiter();
    }
  };
  auto other = std::async(std::launch::async, take_turns, 1);
  take_turns(0);
  other.get();
  clock.request_stop();
  EXPECT_THROW(clock.sleep_until_notified(signals[0], 0), TaskStopped);
}

}  // namespace
}  // namespace flatlog
