#include "node/sequencer/timer_pacer.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace flatlog {
namespace {

struct Load {
  Nanoseconds command_interval_ns = 0;
  Nanoseconds commit_latency_ns = 0;
  Nanoseconds cycle_ns = kMicrosecond;
  Nanoseconds max_jitter_ns = 0;  // Added to commit_latency_ns, and drawn again at the start of each such period.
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
  Nanoseconds applied_time_ns = 0;
  std::minstd_rand random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  Nanoseconds latency_ns = load.commit_latency_ns;
  Nanoseconds next_command_ns = load.command_interval_ns;
  for (Nanoseconds& now_ns = drain.duration_ns; applied_index < required_count; now_ns += load.cycle_ns) {
    for (; next_command_ns <= now_ns; next_command_ns += load.command_interval_ns) append_times_ns.push_back(now_ns);
    const std::size_t count = pacer.take_no_op_count(
        now_ns, {applied_index + append_times_ns.size(), applied_index, now_ns - applied_time_ns});
    append_times_ns.insert(append_times_ns.end(), count, now_ns);
    drain.no_op_count += count;
    if (now_ns > kMillisecond) drain.max_burst_count = std::max(drain.max_burst_count, count);
    if (load.max_jitter_ns != 0 && now_ns % load.max_jitter_ns == 0) {
      latency_ns = load.commit_latency_ns + (static_cast<Nanoseconds>(random()) % load.max_jitter_ns);
    }
    for (; !append_times_ns.empty() && append_times_ns.front() + latency_ns <= now_ns; ++applied_index) {
      applied_time_ns = append_times_ns.front();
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

TEST(TimerPacerTest, VaryingDelayOfAnIdleNetworkIsNoQueue) {
  for (const Nanoseconds jitter_ns : {2 * kMillisecond, 6 * kMillisecond, 20 * kMillisecond}) {
    const Drain drain = simulate_drain({kSecond, kMillisecond, 50 * kMicrosecond, jitter_ns}, 2'000'000);
    EXPECT_LT(drain.duration_ns, 10 * kSecond) << "jitter_ns=" << jitter_ns;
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

// A disk that writes one batch of at most kBatchCount entries at a time.
class BatchedLogTest : public testing::Test {
 protected:
  static constexpr std::size_t kBatchCount = 1000;
  static constexpr Nanoseconds kCycleNs = 50 * kMicrosecond;

  struct Result {
    double used_fraction = 0;     // Of the disk's capacity.
    double mean_write_count = 0;  // The latency of an entry, in writes.
  };

  Result run_writes(int write_count, Nanoseconds write_latency_ns, int cycles_per_command) {
    const Index first_index = applied_index_;
    Nanoseconds total_latency_ns = 0;
    for (int write = 0; write < write_count; ++write) {
      const std::size_t batch_count = std::min(append_times_ns_.size(), kBatchCount);
      for (const Nanoseconds end_ns = now_ns_ + write_latency_ns; now_ns_ < end_ns; now_ns_ += kCycleNs) {
        if (now_ns_ / kCycleNs % cycles_per_command == 0) append_times_ns_.push_back(now_ns_);
        const std::size_t count = pacer_.take_no_op_count(
            now_ns_, {applied_index_ + append_times_ns_.size(), applied_index_, now_ns_ - applied_time_ns_});
        append_times_ns_.insert(append_times_ns_.end(), count, now_ns_);
      }
      for (std::size_t count = 0; count < batch_count; ++count, ++applied_index_, append_times_ns_.pop_front()) {
        applied_time_ns_ = append_times_ns_.front();
        total_latency_ns += now_ns_ - applied_time_ns_;
      }
    }
    const auto entry_count = static_cast<double>(applied_index_ - first_index);
    return {entry_count / write_count / kBatchCount,
            static_cast<double>(total_latency_ns) / entry_count / static_cast<double>(write_latency_ns)};
  }

 private:
  TimerPacer pacer_;
  std::deque<Nanoseconds> append_times_ns_;  // Of the unapplied entries.
  Index applied_index_ = 0;
  Nanoseconds applied_time_ns_ = 0;
  Nanoseconds now_ns_ = 0;
};

TEST_F(BatchedLogTest, NoOpsUseTheSpareCapacityWithoutAQueue) {
  const Result result = run_writes(200, 20 * kMillisecond, 10);
  EXPECT_GT(result.used_fraction, 0.5);
  EXPECT_LT(result.mean_write_count, 2.5);
}

TEST_F(BatchedLogTest, DrainContinuesOnADiskThatBecomesSlower) {
  run_writes(100, 5 * kMillisecond, 10);
  run_writes(200, 20 * kMillisecond, 10);
  const Result result = run_writes(200, 20 * kMillisecond, 10);
  EXPECT_GT(result.used_fraction, 0.5);
  EXPECT_LT(result.mean_write_count, 2.5);
}

}  // namespace
}  // namespace flatlog
