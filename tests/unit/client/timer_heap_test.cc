#include "client/timer_heap.h"

#include <gtest/gtest.h>

#include <array>

#include "base/random.h"

namespace flatlog {
namespace {

struct TestTimer : TimerNode {
  Nanoseconds expected_deadline_ns = kNoDeadline;
};

TEST(TimerHeapTest, NextDeadlineIsTheMinimumAfterRandomOperations) {
  Random random(1);
  std::array<TestTimer, 50> timers;
  TimerHeap<TestTimer> heap;
  heap.reserve_timers(timers.size());
  for (int step = 0; step < 20'000; ++step) {
    TestTimer& timer = timers.at(draw_uniform<std::size_t>(random, 0, timers.size() - 1));
    const auto time_ns = draw_uniform<Nanoseconds>(random, 0, 1000);
    const int operation = draw_uniform(random, 0, 5);
    if (operation == 0) {
      heap.cancel_timer(timer);
      timer.expected_deadline_ns = kNoDeadline;
    } else if (operation > 1) {
      heap.schedule_no_later_than(timer, time_ns);
      timer.expected_deadline_ns = std::min(timer.expected_deadline_ns, time_ns);
    } else if (TestTimer* expired = heap.pop_expired(time_ns)) {
      ASSERT_LE(expired->expected_deadline_ns, time_ns);
      expired->expected_deadline_ns = kNoDeadline;
    }
    ASSERT_EQ(heap.get_next_deadline(),
              std::ranges::min(timers, {}, &TestTimer::expected_deadline_ns).expected_deadline_ns);
  }
}

TEST(TimerHeapTest, DeadlineSaturates) {
  EXPECT_EQ(compute_deadline(5, kNoDeadline), kNoDeadline);
  EXPECT_EQ(compute_deadline(5, -10), 5);
}

}  // namespace
}  // namespace flatlog
