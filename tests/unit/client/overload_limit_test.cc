#include "client/overload_limit.h"

#include <gtest/gtest.h>

namespace flatlog {
namespace {

class OverloadLimitTest : public testing::Test {
 protected:
  void SetUp() override {
    for (int count = 0; count < 3; ++count) limit_.add_request();
  }

  OverloadLimit limit_;
};

TEST_F(OverloadLimitTest, EachCommitAllowsOneRequestUntilTheLimitExpires) {
  limit_.finish_request(Status::kBusy, Reason::kRingFull, 0);
  EXPECT_TRUE(limit_.is_reached());
  limit_.finish_request(Status::kOk, Reason::kNone, 1);
  EXPECT_FALSE(limit_.is_reached());
  limit_.add_request();
  EXPECT_TRUE(limit_.is_reached());
  EXPECT_TRUE(limit_.is_active(OverloadLimit::kDurationNs - 1));
  EXPECT_FALSE(limit_.is_active(OverloadLimit::kDurationNs));
}

TEST_F(OverloadLimitTest, FullSessionTableIsNoOverload) {
  limit_.finish_request(Status::kBusy, Reason::kSessionsFull, 0);
  EXPECT_FALSE(limit_.is_active(0));
}

}  // namespace
}  // namespace flatlog
