#include "node/write_priority.h"

#include <gtest/gtest.h>

#include <memory>

namespace flatlog {
namespace {

class WritePriorityTest : public testing::Test {
 protected:
  static constexpr ReplicaId kLeaderId = 1;
  static constexpr ReplicaId kFollowerId = 2;
  static constexpr Index kCommitIndex = 100;

  WritePriorityTest() {
    published_->commit_index = kCommitIndex;
    LeaderNotice notice;
    notice.leader_id = kLeaderId;
    published_->leader_notice.store(notice);
  }

  Config config_;
  std::unique_ptr<PublishedState> published_ = std::make_unique<PublishedState>();
};

TEST_F(WritePriorityTest, UncommittedBatchDoesNotYield) {
  EXPECT_EQ(get_yield_timeout_ns(config_, kLeaderId, *published_, kCommitIndex + 1), 0);
  EXPECT_EQ(get_yield_timeout_ns(config_, kFollowerId, *published_, kCommitIndex + 1), 0);
}

TEST_F(WritePriorityTest, CommittedBatchYieldsForLessThanTheStallTimeout) {
  const Nanoseconds leader_timeout_ns = get_yield_timeout_ns(config_, kLeaderId, *published_, kCommitIndex);
  const Nanoseconds follower_timeout_ns = get_yield_timeout_ns(config_, kFollowerId, *published_, kCommitIndex);
  EXPECT_GT(leader_timeout_ns, 0);
  EXPECT_LT(leader_timeout_ns, follower_timeout_ns);
  EXPECT_LT(follower_timeout_ns, config_.disk_stall_timeout_ns);
}

}  // namespace
}  // namespace flatlog
