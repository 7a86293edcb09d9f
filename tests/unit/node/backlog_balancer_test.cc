#include "node/sequencer/backlog_balancer.h"

#include <gtest/gtest.h>

namespace flatlog {
namespace {

RequestRecord create_record(Nanoseconds wait_start_ns, bool is_datagram = true) {
  return {.requester = {.request_number = is_datagram ? 1U : 0U}, .wait_start_ns = wait_start_ns};
}

// Each cycle takes one request from each due queue, and 10 us for each.
TEST(BacklogBalancerTest, BacklogOfUnevenQueuesHasOneAge) {
  constexpr Nanoseconds kCostNs = 10 * kMicrosecond;
  constexpr std::array<Nanoseconds, 3> kGapsNs = {15 * kMicrosecond, 40 * kMicrosecond, 40 * kMicrosecond};
  std::array<Nanoseconds, 3> first_times_ns{};
  BacklogBalancer balancer;
  for (Nanoseconds now_ns = 0; now_ns < 100 * kMillisecond; balancer.finish_cycle()) {
    for (std::size_t index = 0; index < kGapsNs.size(); ++index) {
      Nanoseconds& time_ns = first_times_ns.at(index);
      if (time_ns <= now_ns && balancer.is_due(create_record(time_ns))) {
        time_ns += kGapsNs.at(index);
        now_ns += kCostNs;
      }
      if (time_ns <= now_ns) balancer.record_backlog(create_record(time_ns));
    }
    ++now_ns;
  }
  const auto [oldest_ns, newest_ns] = std::ranges::minmax(first_times_ns);
  EXPECT_GT(oldest_ns, 80 * kMillisecond);
  EXPECT_LT(newest_ns - oldest_ns, kMillisecond / 2);
}

TEST(BacklogBalancerTest, BacklogDelaysOnlyItsOwnKindAndOnlyForTheNextCycle) {
  BacklogBalancer balancer;
  balancer.record_backlog(create_record(0, false));
  balancer.finish_cycle();
  EXPECT_TRUE(balancer.is_due(create_record(0, false)));
  EXPECT_FALSE(balancer.is_due(create_record(kMillisecond, false)));
  EXPECT_TRUE(balancer.is_due(create_record(kMillisecond)));
  balancer.finish_cycle();
  EXPECT_TRUE(balancer.is_due(create_record(kMillisecond, false)));
}

}  // namespace
}  // namespace flatlog
