#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kShortTimeoutNs = 20 * kMillisecond;

class MembershipScenario : public Scenario {
 protected:
  void SetUp() override {
    start_cluster({.replica_count = 3, .spare_count = 2, .network = {.drops_frames_on_blocked_link = true}});
  }

  void add_learner(ReplicaId id) {
    start_nodes({id});
    ASSERT_TRUE(send_member_request(1, RequestType::kAddLearner, id).is_ok());
    converge_cluster();
  }
};

TEST_F(MembershipScenario, SecondChangeWaitsForTheCommitOfTheFirst) {
  add_learner(4);
  add_learner(5);
  stall_disks({2, 3, 4}, 100 * kMillisecond);
  EXPECT_FALSE(send_member_request(1, RequestType::kPromoteLearner, 4, kShortTimeoutNs).is_ok());
  EXPECT_EQ(send_member_request(1, RequestType::kPromoteLearner, 5).header.reason, Reason::kChangeInProgress);
}

TEST_F(MembershipScenario, ChangeWhoseMajorityNeedsAStalledDiskIsRefused) {
  for (const ReplicaId stalled_id : {1, 2}) {
    for (const auto& [type, id] : {std::pair<RequestType, ReplicaId>(RequestType::kRemoveMember, 3),
                                   {RequestType::kPromoteLearner, 4},
                                   {RequestType::kAddLearner, 5}}) {
      SetUp();
      add_learner(4);
      crash_nodes({3});
      commit_commands(1);
      stall_disks({stalled_id}, 60 * kSecond);
      get_client().submit_command();
      advance_time(3 * kSecond);
      EXPECT_EQ(send_member_request(1, type, id).header.reason, Reason::kReplicaNotCaughtUp)
          << "stalled_id=" << stalled_id << " id=" << id;
    }
  }
}

TEST_F(MembershipScenario, NewLeaderChangesNothingBeforeAnEntryOfItsTermCommits) {
  crash_nodes({1});
  elect_leader(2);
  stall_disks({3}, 100 * kMillisecond);
  EXPECT_EQ(send_member_request(2, RequestType::kAddLearner, 4).header.status, Status::kNotLeader);
  EXPECT_EQ(get_status(2).membership.member_count, 3);
}

TEST_F(MembershipScenario, TruncatedRemovalByAPartitionedLeaderIsReverted) {
  set_partition({1});
  EXPECT_FALSE(send_member_request(1, RequestType::kRemoveMember, 3).is_ok());
  wait_for_leader(1);
  EXPECT_FALSE(get_status(1).membership.has_voter(3));
  heal_network();
  converge_cluster();
  EXPECT_TRUE(get_status(1).membership.has_voter(3));
}

TEST_F(MembershipScenario, MembershipSurvivesInSnapshots) {
  crash_nodes({3});
  start_nodes({4});
  ASSERT_TRUE(send_member_request(1, RequestType::kAddLearner, 4).is_ok());
  commit_commands(150, 2000);
  start_nodes({3});
  converge_cluster();
  power_off_nodes({1, 2, 3, 4});
  start_nodes({1, 2, 3, 4});
  converge_cluster();
  for (const ReplicaId id : {1, 2, 3, 4}) EXPECT_EQ(get_status(id).membership.member_count, 4);
}

TEST_F(MembershipScenario, LearnerCountsInNoQuorumAndIsPromotedOnlyAfterCatchingUp) {
  ASSERT_TRUE(send_member_request(1, RequestType::kAddLearner, 4).is_ok());
  EXPECT_EQ(send_member_request(1, RequestType::kPromoteLearner, 4).header.reason, Reason::kReplicaNotCaughtUp);
  start_nodes({4});
  converge_cluster();
  crash_nodes({2, 3});
  const CommandId id = get_client().submit_command();
  expect_no_service();
  EXPECT_FALSE(get_history().is_applied(id));
  start_nodes({2, 3});
  converge_cluster();
  EXPECT_TRUE(send_member_request(wait_for_leader(), RequestType::kPromoteLearner, 4).is_ok());
}

TEST_F(MembershipScenario, LearnerWithTheLatestLogResolvesAnUncommittedPromotion) {
  add_learner(4);
  const DiskImage old_image = get_node(2).get_disk().copy_image();
  const Index commit_index = get_status(1).commit_index;
  set_partition({1});
  EXPECT_FALSE(send_member_request(1, RequestType::kPromoteLearner, 4, kShortTimeoutNs).is_ok());
  ASSERT_TRUE(get_status(1).membership.has_voter(4));
  set_drop_rule(
      [](const PeerFrame& frame) { return frame.destination == 3 && frame.type == PeerMessageType::kAppendRequest; });
  elect_leader(2);
  wait_until("the learner stores the no-op", [&] { return get_status(4).durable_index > commit_index; });
  reboot_with_disk(2, old_image);
  // Replica 1 needs the learner's vote, and replicas 2 and 3 need that of replica 1.
  heal_network();
  converge_cluster();
  wait_for_leader(4);
  EXPECT_FALSE(get_status(1).membership.has_voter(4));
}

TEST_F(MembershipScenario, RemovedLeaderHandsOverAndItsIdIsNotReused) {
  ASSERT_TRUE(send_member_request(1, RequestType::kRemoveMember, 1).is_ok());
  const ReplicaId leader_id = wait_for_leader(1);
  EXPECT_EQ(send_member_request(leader_id, RequestType::kAddLearner, 1).header.reason, Reason::kReplicaIdUsed);
  converge_cluster();
}

TEST_F(MembershipScenario, RemovedReplicaThatKeepsCampaigningDisturbsNobody) {
  set_partition({3});
  ASSERT_TRUE(send_member_request(1, RequestType::kRemoveMember, 3).is_ok());
  heal_network();
  advance_time(3 * kSecond);
  converge_cluster();
  EXPECT_EQ(get_history().get_leader_count(), 1);
}

TEST_F(MembershipScenario, CapacityGrowsOnlyAfterEveryMemberHasRestarted) {
  get_cluster().get_config().state_machine_options["capacity"] = 2;
  for (const ReplicaId id : {2, 3, 1}) {
    advance_time(kSecond);
    EXPECT_EQ(get_status(1).settings.state_machine.capacities[0], 1);
    crash_nodes({id});
    start_nodes({id});
    converge_cluster();
  }
  wait_until("the capacity grows", [&] { return get_status(1).settings.state_machine.capacities[0] == 2; });
}

TEST(NewClusterScenario, FirstSettingsWaitForEveryAnsweringMember) {
  ClusterOptions options{.replica_count = 3};
  options.config.state_machine_options["capacity"] = 2;
  SimulatedCluster cluster(options);
  cluster.get_node(3).crash_process();
  cluster.get_config().state_machine_options["capacity"] = 1;
  cluster.get_node(3).start_process();
  // Replica 3 votes and acknowledges entries, but neither campaigns nor reports its smaller capacity.
  cluster.get_network().set_frame_filter([](HostId source, HostId /*destination*/, Bytes frame) {
    const PeerMessageType type{load_struct<FrameHeader>(frame).type};
    return source != 3 || (type != PeerMessageType::kSettingsReport && type != PeerMessageType::kPreVoteRequest);
  });
  cluster.advance_time(2 * kSecond);
  EXPECT_GT(cluster.get_node(3).get_status().commit_index, 0);
  EXPECT_EQ(cluster.find_leader(), 0);

  cluster.get_network().set_frame_filter(nullptr);
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_converged(0); }));
  const ReplicaId leader_id = cluster.find_leader();
  EXPECT_EQ(cluster.get_node(leader_id).get_status().settings.state_machine.capacities[0], 1);
}

}  // namespace
}  // namespace flatlog
