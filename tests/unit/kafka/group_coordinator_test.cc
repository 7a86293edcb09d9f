#include "kafka/group_coordinator.h"

#include <gtest/gtest.h>

namespace flatlog::kafka {
namespace {

using enum ErrorCode;

class GroupCoordinatorTest : public testing::Test {
 protected:
  static JoinRequest make_request(NamedBytes protocols = {{"range", "topics"}}) {
    return {"client", "host", 10 * kSecond, 60 * kSecond, "consumer", std::move(protocols)};
  }

  // Forms a stable group of first_ and second_, whose leader is first_.
  void SetUp() override {
    ASSERT_EQ(coordinator_.start_join(first_, make_request()), kNone);
    ASSERT_EQ(coordinator_.poll_join(first_).value().generation, 1);
    ASSERT_EQ(coordinator_.start_join(second_, make_request()), kNone);
    ASSERT_FALSE(coordinator_.poll_join(second_));
    ASSERT_EQ(coordinator_.start_join(first_, make_request()), kNone);
    ASSERT_EQ(coordinator_.poll_join(first_).value().members.size(), 2U);
    first_.generation = second_.generation = coordinator_.poll_join(second_).value().generation;
    ASSERT_EQ(coordinator_.start_sync(second_, {{second_.member_id, "everything"}}), kNone);
    ASSERT_FALSE(coordinator_.poll_sync(second_));
    ASSERT_EQ(coordinator_.check_commit(second_), kRebalanceInProgress);
    ASSERT_EQ(coordinator_.start_sync(first_, {{first_.member_id, "a"}, {second_.member_id, "b"}}), kNone);
    ASSERT_EQ(coordinator_.poll_sync(second_).value().assignment, "b");
  }

  GroupCoordinator coordinator_;
  MemberName first_{"group"};
  MemberName second_{"group"};
};

TEST_F(GroupCoordinatorTest, SilentMemberLosesItsPartitionsAndCannotCommit) {
  coordinator_.set_time(9 * kSecond);
  EXPECT_EQ(coordinator_.handle_heartbeat(second_), kNone);
  coordinator_.set_time(10 * kSecond);
  EXPECT_EQ(coordinator_.handle_heartbeat(second_), kRebalanceInProgress);
  EXPECT_EQ(coordinator_.check_commit(first_), kUnknownMemberId);
  EXPECT_EQ(coordinator_.check_commit(second_), kNone);
  ASSERT_EQ(coordinator_.start_join(second_, make_request()), kNone);
  EXPECT_EQ(coordinator_.poll_join(second_).value().leader_id, second_.member_id);
  EXPECT_EQ(coordinator_.check_commit(second_), kIllegalGeneration);
}

TEST_F(GroupCoordinatorTest, MemberThatSendsOnlyHeartbeatsIsRemovedAtTheRebalanceTimeout) {
  ASSERT_EQ(coordinator_.start_join(second_, make_request()), kNone);
  for (Nanoseconds time_ns = 0; time_ns < 60 * kSecond; time_ns += kSecond) {
    coordinator_.set_time(time_ns);
    ASSERT_EQ(coordinator_.handle_heartbeat(first_), kRebalanceInProgress);
    ASSERT_FALSE(coordinator_.poll_join(second_));
  }
  coordinator_.set_time(60 * kSecond);
  EXPECT_EQ(coordinator_.poll_join(second_).value().members.size(), 1U);
  EXPECT_EQ(coordinator_.handle_heartbeat(first_), kUnknownMemberId);
}

TEST_F(GroupCoordinatorTest, LeaderThatLeavesEndsTheWaitForItsAssignment) {
  for (MemberName* name : {&first_, &second_}) ASSERT_EQ(coordinator_.start_join(*name, make_request()), kNone);
  second_.generation = coordinator_.poll_join(second_).value().generation;
  ASSERT_FALSE(coordinator_.poll_sync(second_));
  EXPECT_EQ(coordinator_.remove_member(first_), kNone);
  EXPECT_EQ(coordinator_.poll_sync(second_).value().error, kRebalanceInProgress);
}

TEST_F(GroupCoordinatorTest, CommitFromOutsideNeedsAnEmptyGroup) {
  EXPECT_EQ(coordinator_.check_commit({"group"}), kUnknownMemberId);
  coordinator_.set_time(10 * kSecond);
  EXPECT_EQ(coordinator_.check_commit({"group"}), kNone);
  EXPECT_EQ(coordinator_.check_commit(first_), kUnknownMemberId);
}

TEST_F(GroupCoordinatorTest, InvalidJoinLeavesTheGroupStable) {
  MemberName name{"group"};
  EXPECT_EQ(coordinator_.start_join(name, make_request({{"sticky", ""}})), kInconsistentGroupProtocol);
  EXPECT_EQ(coordinator_.start_join(name, make_request({{"range", std::string(kMaxMemberBytes, 'x')}})),
            kInvalidRequest);
  EXPECT_EQ(coordinator_.start_join(name, {}), kInvalidSessionTimeout);
  EXPECT_EQ(coordinator_.handle_heartbeat(first_), kNone);
  for (std::size_t count = 2; count <= kMaxGroupMemberCount; ++count) {
    name.member_id.clear();
    ASSERT_EQ(coordinator_.start_join(name, make_request()),
              count < kMaxGroupMemberCount ? kNone : kGroupMaxSizeReached);
  }
}

}  // namespace
}  // namespace flatlog::kafka
