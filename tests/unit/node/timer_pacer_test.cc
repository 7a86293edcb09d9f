#include "node/sequencer/timer_pacer.h"

#include <gtest/gtest.h>

#include <deque>

namespace flatlog {
namespace {

struct Load {
  Nanoseconds command_interval_ns = 0;
  Nanoseconds commit_latency_ns = 0;
  Nanoseconds cycle_ns = kMicrosecond;
};

struct Drain {
  Nanoseconds duration_ns = 0;
  Index no_op_count = 0;
  std::size_t max_burst_count = 0;  // After the first millisecond.
};

// Runs a leader until it has applied `required_count` entries.
Drain simulate_drain(const Load& load, Index required_count) {
  TimerPacer pacer;
  Drain drain;
  std::deque<Nanoseconds> append_times_ns;  // Of the unapplied entries.
  Index applied_index = 0;
  Nanoseconds next_command_ns = load.command_interval_ns;
  for (Nanoseconds& now_ns = drain.duration_ns; applied_index < required_count; now_ns += load.cycle_ns) {
    for (; next_command_ns <= now_ns; next_command_ns += load.command_interval_ns) append_times_ns.push_back(now_ns);
    const std::size_t count = pacer.take_no_op_count(now_ns, applied_index + append_times_ns.size(), applied_index);
    append_times_ns.insert(append_times_ns.end(), count, now_ns);
    drain.no_op_count += count;
    if (now_ns > kMillisecond) drain.max_burst_count = std::max(drain.max_burst_count, count);
    for (; !append_times_ns.empty() && append_times_ns.front() + load.commit_latency_ns <= now_ns; ++applied_index) {
      append_times_ns.pop_front();
    }
  }
  return drain;
}

TEST(TimerPacerTest, DrainsAtFullSpeedUnderEveryLoad) {
  for (const Nanoseconds rate : {1, 400, 30'000, 300'000, 2'000'000}) {
    for (const Load load :
         {Load{0, 50 * kMicrosecond}, Load{0, kMillisecond}, Load{0, kMillisecond, 250 * kMicrosecond}}) {
      const Drain drain = simulate_drain({kSecond / rate, load.commit_latency_ns, load.cycle_ns}, 50'000);
      EXPECT_LT(drain.duration_ns, 115 * kMillisecond) << "rate=" << rate << " latency_ns=" << load.commit_latency_ns;
    }
  }
}

TEST(TimerPacerTest, SpacesNoOpsEvenlyAndCountsCommands) {
  const Drain drain = simulate_drain({kSecond / 300'000, 50 * kMicrosecond}, 50'000);
  EXPECT_EQ(drain.max_burst_count, 1);
  EXPECT_NEAR(drain.no_op_count, 20'000, 200);
  EXPECT_LE(simulate_drain({kMicrosecond, 50 * kMicrosecond}, 50'000).no_op_count, TimerPacer::kMinWindowCount);
}

TEST(TimerPacerTest, LittleWorkCausesFewNoOpsOnASlowDisk) {
  for (const Index required_count : {1, 10, 1000}) {
    EXPECT_LE(simulate_drain({kSecond, 10 * kMillisecond}, required_count).no_op_count,
              (2 * required_count) + TimerPacer::kMinWindowCount);
  }
}

}  // namespace
}  // namespace flatlog
