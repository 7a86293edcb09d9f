#include "os/request_signal.h"

#include <gtest/gtest.h>
#include <poll.h>

namespace flatlog {
namespace {

class RequestSignalTest : public testing::Test {
 protected:
  // Notifies a waiting consumer, and returns whether that caused a wakeup.
  bool notify_during_wait(Nanoseconds now_ns) {
    signal_.finish_wait(now_ns);
    timeout_ns_ = signal_.start_wait(kSecond);
    signal_.notify_consumer();
    return take_wakeup();
  }

  bool take_wakeup() {
    pollfd request{.fd = signal_.get_descriptor(), .events = POLLIN};
    if (poll(&request, 1, 0) == 0) return false;
    signal_.clear_wakeup();
    return true;
  }

  RequestSignal signal_;
  Nanoseconds timeout_ns_ = 0;
};

TEST_F(RequestSignalTest, EachInfrequentRequestWakesTheConsumer) {
  for (Nanoseconds now_ns = 0; now_ns < kSecond; now_ns += 10 * kMillisecond) {
    ASSERT_TRUE(notify_during_wait(now_ns));
    ASSERT_EQ(timeout_ns_, kSecond);
  }
}

TEST_F(RequestSignalTest, ConsumerPollsOnlyWhileRequestsAreFrequent) {
  std::size_t wakeup_count = 0;
  for (Nanoseconds now_ns = 0; now_ns < kSecond; now_ns += kMillisecond) {
    const bool is_woken = notify_during_wait(now_ns);
    ASSERT_EQ(timeout_ns_, is_woken ? kSecond : RequestSignal::kPollIntervalNs);
    wakeup_count += is_woken ? 1 : 0;
  }
  EXPECT_EQ(wakeup_count, RequestSignal::kMaxWakeupsPerPeriod + 1);
  EXPECT_TRUE(notify_during_wait(2 * kSecond));
}

TEST_F(RequestSignalTest, RequestBeforeTheWaitPreventsItWithoutAWakeup) {
  signal_.finish_wait(0);
  signal_.notify_consumer();
  EXPECT_EQ(signal_.start_wait(kSecond), 0);
  EXPECT_FALSE(take_wakeup());
}

}  // namespace
}  // namespace flatlog
