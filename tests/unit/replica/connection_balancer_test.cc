#include "replica/connection_balancer.h"

#include <gtest/gtest.h>

#include <array>
#include <deque>

namespace flatlog {
namespace {

class FakeConnection final : public Connection {
 public:
  TransferResult read_bytes(MutableBytes /*buffer*/) override { return {}; }
  TransferResult write_bytes(Bytes /*bytes*/) override { return {}; }
  [[nodiscard]] const ConnectionInfo& get_info() const override { return info_; }
  void release_connection() override { ++release_count; }

  int release_count = 0;

 private:
  ConnectionInfo info_;
};

class ConnectionBalancerTest : public ::testing::Test {
 protected:
  static constexpr std::size_t kMaxConnections = 400;

  ConnectionBalancerTest() {
    for (std::size_t index = 0; index < shares_.size(); ++index) {
      balancers_.emplace_back(shares_, index, kMaxConnections).set_connection_count(kMaxConnections / 2);
    }
  }

  // Polls each agent for 100 ms, with work in the given percentage of its polls.
  void run_agents(const std::array<int, 3>& busy_percentages) {
    for (int count = 0; count < 10'000; ++count) {
      now_ns_ += 10 * kMicrosecond;
      for (std::size_t index = 0; index < shares_.size(); ++index) {
        balancers_[index].record_poll(now_ns_, count % 100 < busy_percentages[index] ? 1 : 0);
      }
    }
  }

  FakeConnection connection_;
  std::array<AgentShare, 3> shares_;
  std::deque<ConnectionBalancer> balancers_;
  Nanoseconds now_ns_ = kSecond;
};

TEST_F(ConnectionBalancerTest, BusyAgentMovesOneConnectionAtATimeToTheLeastBusyOne) {
  run_agents({80, 60, 40});
  EXPECT_FALSE(balancers_[2].reserve_move());
  ASSERT_TRUE(balancers_[0].reserve_move());
  balancers_[0].move_connection(ConnectionPointer(&connection_));
  EXPECT_FALSE(balancers_[0].reserve_move());
  EXPECT_EQ(balancers_[1].take_connection(), nullptr);
  EXPECT_EQ(balancers_[2].take_connection().get(), &connection_);
  EXPECT_TRUE(balancers_[0].reserve_move());
}

TEST_F(ConnectionBalancerTest, EvenOrLightLoadMovesNothing) {
  run_agents({62, 60, 58});
  EXPECT_FALSE(balancers_[0].reserve_move());
  run_agents({25, 0, 0});
  EXPECT_FALSE(balancers_[0].reserve_move());
}

TEST_F(ConnectionBalancerTest, AgentWithManyConnectionsGetsNoMore) {
  balancers_[2].set_connection_count((kMaxConnections / 2) + (kMaxConnections / 4));
  run_agents({80, 60, 40});
  ASSERT_TRUE(balancers_[0].reserve_move());
  balancers_[0].move_connection(ConnectionPointer(&connection_));
  EXPECT_EQ(balancers_[1].take_connection().get(), &connection_);
}

TEST_F(ConnectionBalancerTest, FullAgentGetsNoConnection) {
  for (ConnectionBalancer& balancer : balancers_) balancer.set_connection_count(kMaxConnections);
  run_agents({80, 60, 40});
  EXPECT_FALSE(balancers_[0].reserve_move());
}

TEST_F(ConnectionBalancerTest, PlannedMovesStopWhenTheTargetBecomesFull) {
  run_agents({80, 60, 40});
  balancers_[2].set_connection_count(kMaxConnections);
  EXPECT_FALSE(balancers_[0].reserve_move());
}

TEST_F(ConnectionBalancerTest, ConnectionInTransitIsReleasedAtShutdown) {
  run_agents({80, 60, 40});
  ASSERT_TRUE(balancers_[0].reserve_move());
  balancers_[0].move_connection(ConnectionPointer(&connection_));
  balancers_.clear();
  EXPECT_EQ(connection_.release_count, 1);
}

}  // namespace
}  // namespace flatlog
