// For each rule of the recovery quorum, a history that loses commands without it.
#include <gmock/gmock.h>

#include "client/recovery_advice.h"
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

class RecoveryRuleScenario : public Scenario {
 protected:
  void start_voters(std::size_t voter_count, std::size_t spare_count = 0, const NodeOptions& node = {}) {
    start_cluster({.replica_count = voter_count,
                   .spare_count = spare_count,
                   .node = node,
                   .network = {.drops_frames_on_blocked_link = true}});
  }

  DiskImage copy_disk(ReplicaId id) { return get_node(id).get_disk().copy_image(); }

  HostImage move_with_disk(ReplicaId id) {
    crash_nodes({id});
    HostImage host = get_node(id).move_to_new_host(copy_disk(id));
    start_nodes({id});
    return host;
  }

  void add_voters(const ReplicaIds& ids) {
    for (const ReplicaId id : ids) {
      start_nodes({id});
      ASSERT_TRUE(send_member_request(1, RequestType::kAddLearner, id).is_ok());
      wait_until("the learner is promoted",
                 [&] { return send_member_request(1, RequestType::kPromoteLearner, id).is_ok(); });
    }
  }

  void format_again(const ReplicaIds& ids) {
    power_off_nodes(ids);
    for (const ReplicaId id : ids) get_node(id).format_disk();
    start_nodes(ids);
  }

  void recover_with(const ReplicaIds& ids) {
    heal_network();
    start_nodes(ids);
    wait_for_leader();
    converge_cluster();
  }

  // Starts replicas 1 and 2 on `images`, while the voters in `paused_ids` pause for half of the recovery timeout.
  void recover_with_two_old_disks(const std::array<DiskImage, 2>& images, const ReplicaIds& paused_ids) {
    crash_nodes({1, 2, 3, 4, 5});
    start_nodes({3, 4, 5});
    for (const ReplicaId id : {1, 2}) reboot_with_disk(id, images[id - 1]);
    advance_time(20 * kMillisecond);
    for (const ReplicaId id : paused_ids)
      get_node(id).pause_process(get_cluster().get_config().recovery_timeout_ns / 2);
    recover_with({});
  }
};

TEST_F(RecoveryRuleScenario, UncommittedRemovalAllowsNoBareMajority) {
  start_voters(3);
  const DiskImage image = copy_disk(2);
  set_partition({1});
  EXPECT_FALSE(send_member_request(1, RequestType::kRemoveMember, 3).is_ok());
  ASSERT_EQ(get_status(1).membership.count_voters(), 2);
  wait_for_leader(1);
  commit_commands(3);
  crash_nodes({3});
  heal_network();
  reboot_with_disk(2, image);
  expect_no_service();
  recover_with({3});
}

TEST_F(RecoveryRuleScenario, RemovedVoterAndAnOldDiskElectNobody) {
  start_voters(2, 2);
  const DiskImage image = copy_disk(1);
  ASSERT_TRUE(send_member_request(1, RequestType::kRemoveMember, 2).is_ok());
  add_voters({3, 4});
  commit_commands(3);
  crash_nodes({3, 4});
  reboot_with_disk(1, image);
  expect_no_service();
  recover_with({3, 4});
}

TEST_F(RecoveryRuleScenario, PermissionDoesNotOverrideALaterLogOutsideTheVoters) {
  start_voters(1, 2);
  const DiskImage image = copy_disk(1);
  add_voters({2, 3});
  converge_cluster();
  crash_nodes({2});
  reboot_with_disk(1, image);
  expect_no_service();
  EXPECT_EQ(get_status(1).wait_reason, WaitReason::kLaterLog);
  allow_bare_majority({1});
  EXPECT_EQ(wait_for_leader(), 3);
  recover_with({2});
}

TEST_F(RecoveryRuleScenario, FoundersThatAreFormattedOrRestoredAgainAreDamaged) {
  for (const bool is_restored : {false, true}) {
    start_voters(5, 0, {.is_restored = is_restored});
    crash_nodes({4, 5});
    commit_commands(3);
    crash_nodes({3});
    format_again({1, 2});
    start_nodes({4, 5});
    expect_no_service();
    EXPECT_EQ(get_status(1).recovery_state, RecoveryState::kDamaged);
    recover_with({3});
  }
}

TEST_F(RecoveryRuleScenario, ThreeFoundersStartAfterARebootThatFollowsTheFormat) {
  SimulatedCluster cluster({.replica_count = 3});
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.lose_power();
    node.start_process();
  }
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged(1); }));
}

TEST_F(RecoveryRuleScenario, PermissionDoesNotCoverALaterBoot) {
  start_voters(3);
  const DiskImage image = copy_disk(2);
  set_partition({3});
  commit_commands(3);
  allow_bare_majority({1, 2, 3});
  crash_nodes({1});
  heal_network();
  reboot_with_disk(2, image);
  expect_no_service();
  recover_with({1});
}

TEST_F(RecoveryRuleScenario, MovedReplicaCompletesNoBareMajority) {
  start_voters(3);
  crash_nodes({3});
  move_with_disk(2);
  expect_no_service();
  allow_bare_majority({1, 2});
  expect_no_service();
  EXPECT_EQ(get_status(1).wait_reason, WaitReason::kMovedReplica);
  const BareMajorityRequest request{.duration_ns = 2 * kSecond};
  for (const ReplicaId id : {1, 2})
    ASSERT_TRUE(send_request(id, RequestType::kAllowMovedReplicas, view_bytes(request)).is_ok());
  wait_for_leader();
  commit_commands(1);
}

TEST_F(RecoveryRuleScenario, AdviceNamesNoAbsentVoterAsMoved) {
  start_voters(5);
  crash_nodes({1, 2, 3, 4, 5});
  start_nodes({1, 3});
  move_with_disk(2);
  expect_no_service();
  EXPECT_THAT(advise_on_recovery(get_cluster().create_admin_client().get_statuses(kSecond)),
              testing::EndsWith("Replicas on another host or directory: 2"));
}

TEST_F(RecoveryRuleScenario, RefusedMoveCompletesWithTheAbsentVoterAndSurvivesAReturn) {
  start_voters(3);
  crash_nodes({3});
  const HostImage host = move_with_disk(2);
  expect_no_service();
  allow_bare_majority({1, 2});
  expect_no_service();
  recover_with({3});
  crash_nodes({3});
  wait_for_leader();
  commit_commands(3);
  crash_nodes({1, 2});
  get_node(2).return_to_host(host);
  start_nodes({2, 3});
  expect_no_service();
  recover_with({1});
}

TEST_F(RecoveryRuleScenario, TwoMovedReplicasNeedThreeOthers) {
  start_voters(5);
  crash_nodes({3, 4, 5});
  const std::array hosts{move_with_disk(4), move_with_disk(5)};
  expect_no_service();
  recover_with({3});

  // Replica 3 holds the records of both moves, so the previous hosts form no majority with it.
  crash_nodes({3});
  wait_for_leader();
  commit_commands(3);
  crash_nodes({1, 2, 4, 5});
  for (const ReplicaId id : {4, 5}) get_node(id).return_to_host(hosts[id - 4]);
  start_nodes({3, 4, 5});
  expect_no_service();
  recover_with({1, 2});
}

TEST_F(RecoveryRuleScenario, AllVotersMoveTogetherAndAMinorityReturns) {
  start_voters(5);
  std::vector<HostImage> hosts;
  for (ReplicaId id = 1; id <= 5; ++id) hosts.push_back(move_with_disk(id));
  recover_with({});
  crash_nodes({3});
  wait_for_leader();
  commit_commands(3);
  crash_nodes({4, 5});
  for (const ReplicaId id : {1, 2}) get_node(id).return_to_host(hosts[id - 1]);
  start_nodes({1, 2, 3});
  expect_no_service();
  recover_with({4, 5});
}

TEST_F(RecoveryRuleScenario, ReplacedHostThatBootsAgainCompletesNoBareMajority) {
  start_voters(3);
  const HostImage host = get_node(3).move_to_new_host({});
  recover_with({3});
  power_off_nodes({2});
  commit_commands(3);
  crash_nodes({1});
  get_node(3).return_to_host(host);
  power_off_nodes({3});
  start_nodes({2, 3});
  expect_no_service();
  EXPECT_EQ(get_status(2).wait_reason, WaitReason::kReturnedReplica);
  allow_bare_majority({2, 3});
  expect_no_service();
  recover_with({1});
}

TEST_F(RecoveryRuleScenario, OldDisksThatOnlyTheFollowersReachElectNobody) {
  start_voters(3, 4);
  const std::array images{copy_disk(1), copy_disk(2)};
  crash_nodes({3});
  add_voters({4, 5, 6, 7});
  wait_until("replica 4 leads", [&] {
    send_member_request(1, RequestType::kTransferLeadership, 4);
    return get_cluster().find_leader() == 4;
  });
  commit_commands(3);
  for (const ReplicaId id : {1, 2, 3}) {
    get_network().block_link(4, id);
    get_network().block_link(id, 4);
    get_node(id).omit_config_tables({4, 5, 6, 7});
  }
  for (const ReplicaId id : {1, 2}) reboot_with_disk(id, images[id - 1]);
  start_nodes({3});
  advance_time(10 * get_cluster().get_config().recovery_timeout_ns);
  for (const ReplicaId id : {1, 2, 3}) EXPECT_EQ(get_status(id).election_count, 0) << "replica " << id;
  recover_with({});
}

TEST_F(RecoveryRuleScenario, OldDisksFromBeforeTheGrowthWaitForTheNewVoters) {
  start_voters(3, 2);
  const std::array images{copy_disk(1), copy_disk(2)};
  crash_nodes({3});
  add_voters({4, 5});
  commit_commands(3);
  recover_with_two_old_disks(images, {4, 5});
}

// Replicas 3 and 4 last hear replica 5 while it is damaged. Replicas 1 and 2 then lose commits that only it keeps.
class OnceDamagedVoterScenario : public RecoveryRuleScenario {
 protected:
  // Returns the duration of the pause.
  Nanoseconds roll_back_and_pause_voter() {
    start_voters(5);
    power_off_nodes({1, 2, 3, 4, 5});
    get_node(5).replace_disk({});
    start_nodes({3, 4, 5});
    expect_no_service();
    start_nodes({1, 2});
    elect_leader(1);
    converge_cluster();
    const std::array images{copy_disk(1), copy_disk(2)};
    set_drop_rule([](const PeerFrame& frame) { return frame.destination == 3 || frame.destination == 4; });
    commit_commands(3);
    for (const ReplicaId id : {1, 2}) reboot_with_disk(id, images[id - 1]);
    const Nanoseconds pause_ns = get_cluster().get_config().recovery_timeout_ns * 3 / 4;
    get_node(5).pause_process(pause_ns);
    return pause_ns;
  }
};

TEST_F(OnceDamagedVoterScenario, VoterThatWasOnceDamagedIsWaitedFor) {
  const Nanoseconds pause_ns = roll_back_and_pause_voter();
  // Replicas 1 and 2 know that replica 5 is no longer damaged, so one of the other two must campaign.
  set_drop_rule(
      [](const PeerFrame& frame) { return frame.source <= 2 && frame.type == PeerMessageType::kPreVoteRequest; });
  advance_time(pause_ns);
  recover_with({});
}

TEST_F(OnceDamagedVoterScenario, EveryCandidateWaitsForIt) {
  roll_back_and_pause_voter();
  recover_with({});
}

TEST_F(RecoveryRuleScenario, FormerLeaderWithAStalledDiskIsWaitedFor) {
  start_voters(5);
  const std::array images{copy_disk(2), copy_disk(3)};
  power_off_nodes({4, 5});
  commit_commands(3);
  stall_disks({1}, 5 * kSecond);
  get_client().submit_command();
  advance_time(10 * kMillisecond);
  power_off_nodes({2, 3});
  advance_time(kSecond);
  start_nodes({4, 5});
  for (const ReplicaId id : {2, 3}) reboot_with_disk(id, images[id - 2]);
  expect_no_service();
  EXPECT_EQ(get_status(4).wait_reason, WaitReason::kLaterLog);
  recover_with({});
}

TEST_F(RecoveryRuleScenario, CompletedMoveDoesNotCountAfterARebootOfAnIdleCluster) {
  start_voters(3);
  move_with_disk(2);
  advance_time(kSecond);
  power_off_nodes({1, 2, 3});
  start_nodes({1, 2});
  expect_no_service();
  EXPECT_EQ(get_status(1).wait_reason, WaitReason::kBareMajority);
}

TEST_F(RecoveryRuleScenario, RestartingVoterDoesNotBlockFourOthers) {
  start_voters(5);
  power_off_nodes({1, 2, 3, 4, 5});
  start_nodes({1, 2, 3, 4});
  const Nanoseconds timeout_ns = get_cluster().get_config().recovery_timeout_ns;
  for (int restart_count = 0; restart_count < 10; ++restart_count) {
    start_nodes({5});
    advance_time(timeout_ns * 3 / 4);
    crash_nodes({5});
    advance_time(timeout_ns / 2);
  }
  EXPECT_NE(get_cluster().find_leader(), 0);
  recover_with({5});
}

TEST_F(RecoveryRuleScenario, LeaderWithAStalledDiskDoesNotBlockTheRejoinOfTwoVoters) {
  start_voters(5);
  power_off_nodes({4, 5});
  commit_commands(1);
  advance_time(kSecond);
  stall_disks({1}, 1000 * kSecond);
  start_nodes({4, 5});
  advance_time(kSecond);
  wait_for_leader(1);
  commit_commands(1);
}

TEST_F(RecoveryRuleScenario, PartlyConnectedVoterWithALaterLogIsLeftOut) {
  start_voters(5);
  power_off_nodes({2, 3, 4, 5});
  get_client().submit_command();
  expect_no_service();
  set_drop_rule([](const PeerFrame& frame) {
    return std::min(frame.source, frame.destination) == 1 && std::max(frame.source, frame.destination) >= 4;
  });
  start_nodes({2, 3, 4, 5});
  wait_until("replica 2 has started", [&] { return get_status(2).id != 0; });
  ASSERT_GT(get_status(1).last_index, get_status(2).last_index);
  wait_for_leader(1);
}

TEST_F(RecoveryRuleScenario, RestoredClusterRecordsMovesWhileAFounderIsAbsent) {
  SimulatedCluster cluster({.node = {.is_restored = true}});
  cluster.get_node(5).crash_process();
  EXPECT_FALSE(cluster.wait_until([&] { return cluster.find_leader() != 0; }, 3 * kSecond));
  EXPECT_EQ(cluster.get_node(1).get_status().wait_reason, WaitReason::kFirstElection);
  const BareMajorityRequest request{.duration_ns = 2 * kSecond};
  cluster.create_admin_client().send_to_nodes(ReplicaIds{1, 2, 3, 4}, RequestType::kAllowBareMajority,
                                              view_bytes(request), kSecond);
  EXPECT_TRUE(cluster.wait_until([&] {
    const ReplicaId leader_id = cluster.find_leader();
    return leader_id != 0 && std::ranges::count(cluster.get_node(leader_id).get_status().peers,
                                                PeerStatus::kRecordsFlag, &PeerStatus::flags) == 4;
  }));
}

TEST_F(RecoveryRuleScenario, DeposedLeaderDoesNotConfirmAChangeThatWasReversed) {
  start_voters(5);
  get_node(1).pause_process(kSecond);
  set_partition({1});
  const ReplicaId leader_id = wait_for_leader(1);
  const ReplicaId removed_id = leader_id == 5 ? 4 : 5;
  wait_until("a voter is removed",
             [&] { return send_member_request(leader_id, RequestType::kRemoveMember, removed_id).is_ok(); });
  get_node(1).pause_process(0);
  EXPECT_EQ(send_member_request(1, RequestType::kPromoteLearner, removed_id).header.status, Status::kOutcomeUnknown);
}

}  // namespace
}  // namespace flatlog
