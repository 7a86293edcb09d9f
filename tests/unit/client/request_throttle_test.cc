#include "client/request_throttle.h"

#include <gtest/gtest.h>

#include <array>
#include <vector>

namespace flatlog {
namespace {

class RequestThrottleTest : public testing::Test {
 protected:
  static constexpr Nanoseconds kIntervalNs = 10 * kMillisecond;

  void SetUp() override { throttle_.record_reply(encode_request_interval(kIntervalNs), now_ns_); }

  // Submits one command per millisecond, each after a query with `has_queries`.
  void submit_for(Nanoseconds duration_ns, bool has_queries = false) {
    for (const Nanoseconds end_ns = now_ns_ + duration_ns; now_ns_ < end_ns; now_ns_ += kMillisecond) {
      if (has_queries && throttle_.try_admit_request(session_, 1, true, now_ns_)) ++query_count_;
      if (throttle_.try_admit_request(session_, 1, false, now_ns_)) ++command_count_;
    }
  }

  int count_burst() {
    int count = 0;
    while (count < 100 && throttle_.try_admit_request(session_, 1, false, now_ns_)) ++count;
    return count;
  }

  Nanoseconds now_ns_ = kSecond;
  RequestThrottle throttle_;
  RequestThrottle::SessionState session_;
  int command_count_ = 0;
  int query_count_ = 0;
};

TEST_F(RequestThrottleTest, IntervalHoldsWhileTheLeaderAnswersNothing) {
  submit_for(10 * kSecond);
  EXPECT_NEAR(command_count_, 1000, 3);
}

TEST_F(RequestThrottleTest, CommandsTakeTheWholeShareBeforeQueries) {
  submit_for(kSecond, true);
  EXPECT_NEAR(command_count_, 100, 2);
  EXPECT_LE(query_count_, 1);
}

TEST_F(RequestThrottleTest, IdleSessionHasASmallBurstAndAnIdleLoopForgetsTheInterval) {
  EXPECT_EQ(count_burst(), 3);
  now_ns_ += 90 * kMillisecond;
  EXPECT_EQ(count_burst(), 3);
  now_ns_ += 100 * kMillisecond;
  EXPECT_EQ(count_burst(), 100);
}

TEST_F(RequestThrottleTest, SessionThatSubmitsRarelyKeepsItsBurstWhenTheLoopLearnsTheIntervalAgain) {
  for (int round = 0; round < 10; ++round) {
    now_ns_ += 150 * kMillisecond + round;
    EXPECT_TRUE(throttle_.try_admit_request(session_, 1, false, now_ns_));
    throttle_.record_reply(encode_request_interval(kIntervalNs), now_ns_ += 100 * kMicrosecond);
    EXPECT_TRUE(throttle_.try_admit_request(session_, 1, false, now_ns_)) << round;
  }
}

// That would answer a growing queue with a request from every session.
TEST_F(RequestThrottleTest, LongerIntervalGrantsNoBurst) {
  submit_for(kSecond);
  count_burst();
  throttle_.record_reply(encode_request_interval(5 * kIntervalNs), now_ns_);
  EXPECT_EQ(count_burst(), 0);
}

TEST_F(RequestThrottleTest, SessionsWithOnePhaseSpreadTheirRequestsOverTheInterval) {
  std::vector<RequestThrottle::SessionState> sessions(1000, {.pacer = {}, .overload_number = 1});
  for (RequestThrottle::SessionState& session : sessions) session.pacer.set_next_time(now_ns_);
  std::array<int, 30> counts{};  // By millisecond.
  for (int& count : counts) {
    for (RequestThrottle::SessionState& session : sessions) {
      count += throttle_.try_admit_request(session, 1, false, now_ns_ += kMicrosecond) ? 1 : 0;
    }
  }
  EXPECT_LT(std::ranges::max(std::span(counts).subspan(1)), 150);
}

TEST_F(RequestThrottleTest, SessionThatWasIdleFor200MsIsNotRefusedAtTheLongestInterval) {
  for (int round = 0; round < 100; ++round) {
    throttle_.record_reply(encode_request_interval(kMaxRequestIntervalNs), now_ns_);
    count_burst();
    now_ns_ += (200 * kMillisecond) + round;
    throttle_.record_reply(encode_request_interval(kMaxRequestIntervalNs), now_ns_ - 1);
    EXPECT_TRUE(throttle_.try_admit_request(session_, 1, round % 2 == 0, now_ns_)) << round;
  }
}

TEST(RequestIntervalTest, CodeIsExactToATenthOfAPercentAndAnyCodeIsValid) {
  EXPECT_EQ(encode_request_interval(0), 0);
  for (Nanoseconds interval_ns = 1; interval_ns <= kMaxRequestIntervalNs; interval_ns += interval_ns / 7 + 1) {
    const Nanoseconds decoded_ns = decode_request_interval(encode_request_interval(interval_ns));
    EXPECT_LE(decoded_ns, interval_ns);
    EXPECT_GE(decoded_ns, interval_ns - interval_ns / 1000);
  }
  EXPECT_EQ(decode_request_interval(0x67A1), 1953 << 12);  // The example of docs/reference/protocol.md.
  EXPECT_EQ(decode_request_interval(UINT16_MAX), kMaxRequestIntervalNs);
}

}  // namespace
}  // namespace flatlog
