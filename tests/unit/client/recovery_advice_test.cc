#include "client/recovery_advice.h"

#include <gmock/gmock.h>

#include <array>

namespace flatlog {
namespace {

using testing::HasSubstr;
using testing::Not;

NodeStatus create_node(WaitReason reason, Index commit_index) {
  return {.reachability = Reachability::kAnswered, .status = {.wait_reason = reason, .commit_index = commit_index}};
}

// Returns the advice if one replica reports a bare majority at commit index 10.
std::string advise_beside(WaitReason reason, Index commit_index) {
  return advise_on_recovery(std::array{create_node(WaitReason::kBareMajority, 10), create_node(reason, commit_index)});
}

TEST(RecoveryAdviceTest, ReplicaWithLaterCommitsDecides) {
  EXPECT_THAT(advise_beside(WaitReason::kNoMajority, 20), Not(HasSubstr("allow-bare-majority")));
  EXPECT_THAT(advise_beside(WaitReason::kFirstElection, 0), Not(HasSubstr("flatlog format")));
}

TEST(RecoveryAdviceTest, NoPermissionIsAdvisedBesideAReturnedReplicaOrAnElection) {
  EXPECT_THAT(advise_beside(WaitReason::kReturnedReplica, 10), Not(HasSubstr("allow-bare-majority")));
  EXPECT_THAT(advise_beside(WaitReason::kElection, 10), Not(HasSubstr("allow-bare-majority")));
}

TEST(RecoveryAdviceTest, ReplicaThatOnlyWaitsForOthersDoesNotDecide) {
  EXPECT_THAT(advise_beside(WaitReason::kAwaitingRepair, 10), HasSubstr("`flatlog admin allow-bare-majority`"));
  EXPECT_THAT(advise_beside(WaitReason::kLaterLog, 10), HasSubstr("`flatlog admin allow-bare-majority`"));
}

TEST(RecoveryAdviceTest, StalledDiskIsNamedAsACauseOfAMissingMajority) {
  std::array nodes{create_node(WaitReason::kNoMajority, 10), create_node(WaitReason::kElection, 9)};
  nodes[1].status.id = 2;
  nodes[1].status.peers[0] = {.id = 2, .flags = PeerStatus::kDiskStalledFlag};
  EXPECT_THAT(advise_on_recovery(nodes), HasSubstr("able to write"));
  EXPECT_THAT(advise_on_recovery(nodes), HasSubstr("Replicas with a stalled disk: 2"));
}

TEST(RecoveryAdviceTest, DivergedSurvivorDoesNotHideALostMajority) {
  Membership membership;
  for (const ReplicaId id : {1, 2, 3, 4, 5}) membership.add_member({.id = id, .is_voter = 1});
  std::vector<NodeStatus> nodes;
  const auto add_node = [&](WaitReason reason, ResultState result_state) {
    NodeStatus& node = nodes.emplace_back(create_node(reason, 10));
    node.status.id = static_cast<ReplicaId>(nodes.size());
    node.status.membership = membership;
    node.details.emplace().result_state = result_state;
  };
  add_node(WaitReason::kElection, ResultState::kDiverged);
  add_node(WaitReason::kElection, ResultState::kOutvoted);
  EXPECT_EQ(advise_on_recovery(nodes), get_explanation(WaitReason::kNoMajority));
  add_node(WaitReason::kElection, ResultState::kDiverged);
  EXPECT_EQ(advise_on_recovery(nodes), get_explanation(WaitReason::kElection));
  add_node(WaitReason::kNoMajority, ResultState::kConsistent);
  EXPECT_EQ(advise_on_recovery(nodes), get_explanation(WaitReason::kNoMajority));
}

TEST(RecoveryAdviceTest, DamagedVotersAreNamedIfNoMajorityIsLeft) {
  std::array nodes{create_node(WaitReason::kNoMajority, 10), create_node(WaitReason::kAwaitingRepair, 0)};
  nodes[0].status.membership.add_member({.id = 3, .is_voter = 1});
  nodes[1].status.id = 3;
  EXPECT_THAT(advise_on_recovery(nodes), Not(HasSubstr("volumes")));
  nodes[1].status.recovery_state = RecoveryState::kDamaged;
  EXPECT_THAT(advise_on_recovery(nodes), HasSubstr("Damaged voters: 3; check that their volumes are mounted"));
}

TEST(RecoveryAdviceTest, ObserverIsNoEvidenceOfALeader) {
  std::array nodes{NodeStatus{.reachability = Reachability::kUnreachable}, create_node(WaitReason::kNone, 10)};
  nodes[1].status.role = Role::kObserver;
  EXPECT_THAT(advise_on_recovery(nodes), HasSubstr("no replica answers"));
}

TEST(RecoveryAdviceTest, RemovedReplicaDecidesOnlyIfTheOthersStillListIt) {
  std::array nodes{create_node(WaitReason::kBareMajority, 10), create_node(WaitReason::kRemoved, 20)};
  nodes[1].status.id = 3;
  EXPECT_THAT(advise_on_recovery(nodes), HasSubstr("allow-bare-majority"));
  nodes[0].status.membership.add_member({.id = 3, .is_voter = 1});
  EXPECT_THAT(advise_on_recovery(nodes), HasSubstr("was removed"));
}

TEST(RecoveryAdviceTest, RemovedReplicasWithoutAVoterAreKept) {
  std::array nodes{create_node(WaitReason::kRemoved, 10)};
  nodes[0].status.id = 1;
  for (const ReplicaId id : {4, 5}) nodes[0].status.membership.add_member({.id = id, .is_voter = 1});
  EXPECT_THAT(advise_on_recovery(nodes), HasSubstr("the voters 4, 5 do not answer"));
  EXPECT_THAT(advise_on_recovery(nodes), HasSubstr("Keep the files of each removed replica"));
}

}  // namespace
}  // namespace flatlog
