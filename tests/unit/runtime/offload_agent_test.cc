#include "runtime/offload_agent.h"

#include <gtest/gtest.h>

namespace flatlog {
namespace {

class BusyAgent final : public Agent {
 public:
  std::size_t poll(Nanoseconds /*now_ns*/) override { return 1; }
};

class OffloadAgentTest : public testing::Test {
 protected:
  BusyAgent agent_;
  SharedAgent shared_{&agent_};
  bool is_needed_ = true;
  OffloadAgent offload_{{&shared_}, [this](Nanoseconds /*now_ns*/) { return is_needed_; }};
};

TEST_F(OffloadAgentTest, PollsAndReservesAgentsOnlyWhileNeeded) {
  EXPECT_EQ(offload_.poll(kSecond), 1);
  EXPECT_TRUE(shared_.is_reserved(kSecond));

  is_needed_ = false;
  EXPECT_EQ(offload_.poll(kSecond), 0);
  EXPECT_FALSE(shared_.is_reserved(kSecond));
}

TEST_F(OffloadAgentTest, BlockedThreadLosesItsReservationAndHoldsNoLock) {
  offload_.poll(kSecond);
  EXPECT_FALSE(shared_.is_reserved(kSecond + OffloadAgent::kReservationNs));
  EXPECT_TRUE(shared_.try_lock());
}

TEST_F(OffloadAgentTest, SkipsAnAgentThatAnotherThreadHasLocked) {
  ASSERT_TRUE(shared_.try_lock());
  EXPECT_EQ(offload_.poll(kSecond), 0);
  EXPECT_FALSE(shared_.try_lock());
}

}  // namespace
}  // namespace flatlog
