// Replicas that return to a host whose marker matches its old disk, and clusters that outgrow a bare majority.
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

class HostMoveScenario : public Scenario {
 protected:
  void SetUp() override { start_cluster({.replica_count = 3, .network = {.drops_frames_on_blocked_link = true}}); }

  HostImage move_replica(ReplicaId id) {
    HostImage host = get_node(id).move_to_new_host({});
    start_nodes({id});
    converge_cluster();
    return host;
  }

  // Commits on replicas 1 and 3 only, and then runs replica 2 with replica 3 on `host`.
  void expect_wait_for_replica_1(const HostImage& host) {
    crash_nodes({2});
    commit_commands(3);
    crash_nodes({1, 3});
    get_node(3).return_to_host(host);
    start_nodes({2, 3});
    expect_no_service();
    allow_bare_majority({2, 3});
    expect_no_service();
    start_nodes({1});
    converge_cluster();
  }
};

TEST_F(HostMoveScenario, PreviousHostFormsNoMajority) { expect_wait_for_replica_1(move_replica(3)); }

TEST_F(HostMoveScenario, PreviousHostStaysSupersededAfterSnapshotsAndManyReboots) {
  const HostImage host = move_replica(3);
  for (int count = 0; count < 20; ++count) {
    power_off_nodes({3});
    start_nodes({3});
    converge_cluster();
  }
  const Index index = get_status(2).commit_index;
  commit_commands(300, 1024);
  converge_cluster();
  ASSERT_GT(get_status(2).first_retained_index, index);
  expect_wait_for_replica_1(host);
}

TEST_F(HostMoveScenario, ReturnedReplicaRejoinsAndCountsAgainAfterARestart) {
  get_node(3).return_to_host(move_replica(3));
  start_nodes({3});
  converge_cluster();
  converge_cluster();
  crash_nodes({1, 2, 3});
  start_nodes({2, 3});
  wait_for_leader();
  commit_commands(1);
}

TEST_F(HostMoveScenario, IncarnationThatNeverCaughtUpSupersedesNothing) {
  crash_nodes({2});
  const HostImage host = get_node(3).move_to_new_host({});
  start_nodes({3});
  expect_no_service();
  get_node(3).return_to_host(host);
  start_nodes({3});
  wait_for_leader();
  commit_commands(1);
}

class GrowthScenario : public Scenario {
 protected:
  void grow_to_three_voters() {
    for (const ReplicaId id : {2, 3}) {
      start_nodes({id});
      ASSERT_TRUE(send_member_request(1, RequestType::kAddLearner, id).is_ok());
      converge_cluster();
      wait_until("the learner is promoted",
                 [&] { return send_member_request(1, RequestType::kPromoteLearner, id).is_ok(); });
    }
    converge_cluster();
  }
};

TEST_F(GrowthScenario, FixedMembershipRecoversFromARebootWithoutAnOperator) {
  for (const ReplicaIds& ids : {ReplicaIds{1}, ReplicaIds{1, 2}}) {
    start_cluster({.replica_count = ids.size()});
    power_off_nodes(ids);
    start_nodes(ids);
    expect_no_service();
    allow_bare_majority(ids);
    converge_cluster();
    ASSERT_TRUE(send_member_request(wait_for_leader(), RequestType::kFixMembership, 1).is_ok());
    power_off_nodes(ids);
    start_nodes(ids);
    wait_for_leader();
    converge_cluster();
  }
}

TEST_F(GrowthScenario, ThreeVotersAcceptNoBareMajority) {
  start_cluster({.replica_count = 1, .spare_count = 2});
  grow_to_three_voters();
  const DiskImage image = get_node(3).get_disk().copy_image();
  crash_nodes({2});
  commit_commands(3);
  power_off_nodes({1, 2});
  reboot_with_disk(3, image);
  start_nodes({2});
  expect_no_service();
  start_nodes({1});
  wait_for_leader();
  converge_cluster();
}

TEST_F(GrowthScenario, DiskFromBeforeTheGrowthElectsNobody) {
  start_cluster({.replica_count = 1, .spare_count = 2});
  const DiskImage image = get_node(1).get_disk().copy_image();
  grow_to_three_voters();
  crash_nodes({2, 3});
  reboot_with_disk(1, image);
  expect_no_service();
  EXPECT_EQ(get_status(1).wait_reason, WaitReason::kBareMajority);
  start_nodes({2, 3});
  wait_for_leader();
  converge_cluster();
}

}  // namespace
}  // namespace flatlog
