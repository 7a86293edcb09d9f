#include "node/frontend/flow_control.h"

#include <gtest/gtest.h>

#include <vector>

namespace flatlog {
namespace {

class FlowControlTest : public ::testing::Test {
 protected:
  static constexpr std::size_t kMaxRequestCount = 64'000;
  static constexpr std::size_t kRequestBytes = 512;
  static constexpr std::size_t kSocketBytes = 32 * kKibibyte;

  // Offers `request_count` requests as a client agent would, and returns how many were accepted.
  std::size_t offer_requests(ConnectionLoad& load, std::size_t request_count) {
    std::size_t accepted_count = 0;
    for (; request_count > 0 && !flow_control_.must_pause(load); --request_count) {
      if (flow_control_.must_refuse(load)) continue;
      flow_control_.add_request(load, kRequestBytes);
      ++accepted_count;
    }
    return accepted_count;
  }

  void offer_on_all_connections(std::size_t round_count) {
    for (; round_count > 0; --round_count) {
      for (ConnectionLoad& load : loads_) offer_requests(load, 1);
    }
  }

  void answer_requests(ConnectionLoad& load) {
    while (load.request_count > 0) flow_control_.remove_request(&load);
  }

  // Reads a connection whose socket is never empty for 100 ms, with immediate replies. Returns the bytes per second.
  double measure_flood_rate(std::uint64_t datagrams_per_period, bool is_log_space_low) {
    constexpr Nanoseconds kDurationNs = 100 * kMillisecond;
    ConnectionLoad& load = loads_[0];
    std::size_t total_bytes = 0;
    std::uint64_t datagram_count = 0;
    for (Nanoseconds now_ns = kSecond; now_ns < kSecond + kDurationNs; now_ns += 10 * kMicrosecond) {
      if (flow_control_.advance_time(now_ns)) {
        flow_control_.record_replica_load(datagram_count += datagrams_per_period, is_log_space_low);
      }
      if (!flow_control_.is_read_due(load)) continue;
      const std::size_t size_bytes = std::min(flow_control_.get_read_size_bytes(load), kSocketBytes);
      offer_requests(load, size_bytes / kRequestBytes);
      flow_control_.record_read(load, size_bytes);
      answer_requests(load);
      total_bytes += size_bytes;
    }
    return static_cast<double>(total_bytes) * kSecond / kDurationNs;
  }

  Config config_;
  FlowControl flow_control_{config_, kMaxRequestCount};
  std::vector<ConnectionLoad> loads_{20};
};

TEST_F(FlowControlTest, DominantConnectionIsPausedAtItsLimitEvenIfTheOthersHaveTheirReplies) {
  offer_on_all_connections(1);
  for (ConnectionLoad& load : loads_) answer_requests(load);
  EXPECT_EQ(offer_requests(loads_[0], 10'000), config_.max_in_flight_bytes / kRequestBytes);
  EXPECT_FALSE(flow_control_.is_overloaded());
  EXPECT_FALSE(flow_control_.may_resume(loads_[0]));
  answer_requests(loads_[0]);
  EXPECT_TRUE(flow_control_.may_resume(loads_[0]));
}

TEST_F(FlowControlTest, OnlyActiveConnectionGetsAllShares) {
  offer_on_all_connections(1);
  for (ConnectionLoad& load : loads_) answer_requests(load);
  flow_control_.advance_time(kSecond);
  flow_control_.advance_time(2 * kSecond);
  EXPECT_EQ(offer_requests(loads_[0], 10'000), 12 * config_.max_in_flight_bytes / kRequestBytes);
}

TEST_F(FlowControlTest, DatagramClientsTakeSharesFromTheOnlyConnection) {
  flow_control_.record_replica_load(3000, false);
  EXPECT_EQ(offer_requests(loads_[0], 10'000), config_.max_in_flight_bytes / kRequestBytes);
}

TEST_F(FlowControlTest, FloodIsReadInQuantaWhileManyClientsAreActive) {
  EXPECT_NEAR(measure_flood_rate(3000, false), 82e6, 1e6);
  EXPECT_EQ(flow_control_.get_read_size_bytes(loads_[0]), 8 * kKibibyte);
  EXPECT_TRUE(flow_control_.is_read_due(loads_[1]));
}

TEST_F(FlowControlTest, FloodLeavesLowLogSpaceToAnyOtherClient) {
  EXPECT_NEAR(measure_flood_rate(1, true), 4.2e6, 2e5);
}

TEST_F(FlowControlTest, OnlyClientIsNotPaced) { EXPECT_DOUBLE_EQ(measure_flood_rate(0, true), kSocketBytes * 1e5); }

TEST_F(FlowControlTest, StallOfAllConnectionsPausesAndRefusesNone) {
  offer_on_all_connections(700);
  for (const ConnectionLoad& load : loads_) EXPECT_EQ(load.request_count, 700);
}

TEST_F(FlowControlTest, ExcessIsRefusedInAnOverloadAndPausedAfterIt) {
  flow_control_.report_overload();
  flow_control_.advance_time(config_.election_timeout_ns - 1);
  EXPECT_EQ(offer_requests(loads_[0], 10'000), 12 * config_.max_in_flight_bytes / kRequestBytes);
  EXPECT_FALSE(flow_control_.must_pause(loads_[0]));
  flow_control_.advance_time(config_.election_timeout_ns);
  EXPECT_FALSE(flow_control_.is_overloaded());
  EXPECT_TRUE(flow_control_.must_pause(loads_[0]));
}

TEST_F(FlowControlTest, EachOfManyEqualFloodsIsLimited) {
  offer_on_all_connections(100);
  std::size_t total_bytes = 0;
  for (Nanoseconds now_ns = 0; now_ns < 100 * kMillisecond; now_ns += 10 * kMicrosecond) {
    if (flow_control_.advance_time(now_ns)) offer_on_all_connections(1);
    if (now_ns == 50 * kMillisecond) flow_control_.report_overload();
    if (!flow_control_.is_read_due(loads_[0])) continue;
    flow_control_.record_read(loads_[0], kSocketBytes);
    total_bytes += kSocketBytes;
  }
  EXPECT_NEAR(static_cast<double>(total_bytes) * 10, 82e6, 1e6);
}

TEST_F(FlowControlTest, LightConnectionHasRoomWhileOthersOverflowTheAgent) {
  for (const bool fills_queue : {false, true}) {
    Arena arena(kMebibyte);
    RecordQueue queue(arena, 64 * kKibibyte);
    FlowControl flow_control(config_, 1000);
    std::vector<ConnectionLoad> loads(2000);
    const auto offer_request = [&](ConnectionLoad& load) {
      const bool is_accepted =
          !flow_control.is_full(load, queue) && !queue.append_record(fills_queue ? kRequestBytes : 8).empty();
      is_accepted ? flow_control.add_request(load, 8) : flow_control.record_overflow(load);
      return is_accepted;
    };
    // In each round, the sequencer answers all requests, and each connection sends more than the agent can hold.
    for (int round = 0; round < 3; ++round) {
      flow_control.advance_time(kSecond + (round * kMillisecond));
      queue.publish_records();
      while (!queue.peek_record().empty()) queue.pop_record();
      queue.release_records();
      for (ConnectionLoad& load : loads) {
        while (load.request_count > 0) flow_control.remove_request(&load);
      }
      for (ConnectionLoad& load : loads) {
        while (offer_request(load)) continue;
      }
    }
    ConnectionLoad idle_load;
    EXPECT_TRUE(offer_request(idle_load)) << "fills_queue=" << fills_queue;
  }
}

}  // namespace
}  // namespace flatlog
