#include "raft/append_pacer.h"

#include <gtest/gtest.h>

#include <deque>

namespace flatlog {
namespace {

// Appends an entry every `gap_ns` for a second. Returns the number of batches.
int count_batches(AppendPacer& pacer, Nanoseconds start_ns, Nanoseconds gap_ns, Nanoseconds round_trip_ns) {
  std::deque<Nanoseconds> send_times_ns;  // Each is also the last index of its batch.
  int batch_count = 0;
  for (Nanoseconds now_ns = start_ns; now_ns < start_ns + kSecond; now_ns += 5 * kMicrosecond) {
    for (; !send_times_ns.empty() && send_times_ns.front() + round_trip_ns <= now_ns; send_times_ns.pop_front())
      pacer.record_response(send_times_ns.front(), now_ns);
    if (now_ns % gap_ns != 0 || !pacer.is_batch_due(now_ns)) continue;
    pacer.record_batch(now_ns, now_ns, 0);
    send_times_ns.push_back(now_ns);
    ++batch_count;
  }
  return batch_count;
}

TEST(AppendPacerTest, IntervalIsAFractionOfTheRoundTripUpToALimit) {
  for (const auto& [round_trip_us, expected_count] : {std::pair{50, 100'000}, {1600, 20'000}, {20'000, 4'000}}) {
    AppendPacer pacer;
    count_batches(pacer, kSecond, 10 * kMicrosecond, round_trip_us * kMicrosecond);
    EXPECT_NEAR(count_batches(pacer, 2 * kSecond, 10 * kMicrosecond, round_trip_us * kMicrosecond), expected_count,
                0.1 * expected_count);
  }
}

TEST(AppendPacerTest, QueueLengthensTheIntervalUntilItEnds) {
  AppendPacer pacer;
  count_batches(pacer, kSecond, 10 * kMicrosecond, 50 * kMicrosecond);
  EXPECT_LT(count_batches(pacer, 2 * kSecond, 10 * kMicrosecond, 4 * kMillisecond),
            2500);  // 400 precede the first sample.
  EXPECT_GT(count_batches(pacer, 3 * kSecond, 10 * kMicrosecond, 50 * kMicrosecond), 99'000);
}

TEST(AppendPacerTest, SlowWriteOfTheLastBatchIsNoQueue) {
  AppendPacer pacer;
  count_batches(pacer, kSecond, 10 * kMillisecond, 50 * kMicrosecond);
  EXPECT_EQ(count_batches(pacer, 2 * kSecond, 10 * kMillisecond, 5 * kMillisecond), 100);
  EXPECT_EQ(pacer.get_queue_delay_ns(), 0);
}

}  // namespace
}  // namespace flatlog
