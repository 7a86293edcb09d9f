// Replicas that start without one of their volumes, which then returns.
#include "simulation/scenarios/scenario.h"
#include "simulation/volume.h"

namespace flatlog {
namespace {

const ReplicaIds kAllIds = {1, 2, 3, 4, 5};

class MissingVolumeScenario : public Scenario, public testing::WithParamInterface<Volume> {
 protected:
  // Returns with the log of every node wrapped, so that it needs its snapshot.
  void start_wrapped_cluster(const ClusterOptions& options = {}) {
    start_cluster(options);
    commit_commands(400, 512);
    converge_cluster();
    for (const SimulatedNode& node : get_cluster().get_nodes()) {
      ASSERT_GT(node.get_status().first_retained_index, 1);
    }
  }

  // Restarts `ids` with the volume exchanged for what it replaced last: at first, an empty mount point.
  void restart_on_other_volume(const ReplicaIds& ids) {
    for (const ReplicaId id : ids) hidden_files_[id] = exchange_volume(get_node(id), GetParam(), hidden_files_[id]);
    for (const ReplicaId id : ids) start_images_[id] = get_node(id).get_disk().copy_image();
    start_nodes(ids);
  }

  void expect_unchanged_disks(const ReplicaIds& ids) {
    for (const ReplicaId id : ids) {
      EXPECT_EQ(get_status(id).recovery_state, RecoveryState::kDamaged) << "node " << id;
      EXPECT_TRUE(get_node(id).get_disk().copy_image() == start_images_.at(id)) << "node " << id;
    }
  }

 private:
  std::map<ReplicaId, DiskImage> hidden_files_;
  std::map<ReplicaId, DiskImage> start_images_;
};

TEST_P(MissingVolumeScenario, StartOfAllReplicasLeavesNoTrace) {
  start_wrapped_cluster();
  restart_on_other_volume(kAllIds);
  expect_no_service();
  expect_unchanged_disks(kAllIds);

  // A bare majority serves only if its markers are unchanged too.
  crash_nodes(kAllIds);
  restart_on_other_volume({3, 4, 5});
  commit_commands(1);
  restart_on_other_volume({1, 2});
  converge_cluster();
}

TEST_P(MissingVolumeScenario, StartOfEmbeddedReplicasLeavesNoTrace) {
  start_wrapped_cluster({.node = {.is_embedded = true}});
  restart_on_other_volume(kAllIds);
  expect_no_service();
  expect_unchanged_disks(kAllIds);
  restart_on_other_volume(kAllIds);
  converge_cluster();
}

TEST_P(MissingVolumeScenario, StartOfAllReplicasAfterARebootLeavesNoTrace) {
  start_wrapped_cluster();
  power_off_nodes(kAllIds);
  restart_on_other_volume(kAllIds);
  expect_no_service();
  expect_unchanged_disks(kAllIds);
  restart_on_other_volume(kAllIds);
  converge_cluster();
}

TEST_P(MissingVolumeScenario, VerifiedLeaderWithoutAQuorumStartsNoRepair) {
  start_wrapped_cluster();
  bool has_answered_leader = false;
  set_drop_rule([&](const PeerFrame& frame) {
    has_answered_leader |= frame.type == PeerMessageType::kAppendResponse &&
                           load_struct<PeerHeader>(frame.bytes).recovery_state == RecoveryState::kDamaged;
    return false;
  });
  restart_on_other_volume({3, 4, 5});
  wait_until("a damaged replica hears the leader", [&] { return has_answered_leader; });
  expect_no_service();
  expect_unchanged_disks({3, 4, 5});
  heal_network();
  restart_on_other_volume({3, 4, 5});
  converge_cluster();
}

TEST_P(MissingVolumeScenario, OnlyReplicaServesAgainWithItsVolume) {
  start_wrapped_cluster({.replica_count = 1});
  restart_on_other_volume({1});
  expect_no_service();
  expect_unchanged_disks({1});
  restart_on_other_volume({1});
  converge_cluster();
}

TEST_P(MissingVolumeScenario, ObserversAreRepairedOnlyWhileTheClusterHasALeader) {
  start_wrapped_cluster({.replica_count = 3, .observer_count = 2});
  const Index applied_index = get_status(5).applied_index;
  crash_nodes({1, 2, 3});
  start_nodes({1});
  restart_on_other_volume({4, 5});
  expect_no_service();
  expect_unchanged_disks({4, 5});

  crash_nodes({1});
  restart_on_other_volume({4, 5});
  wait_until("the observer has its own log again", [&] { return get_status(5).last_index >= applied_index; });

  restart_on_other_volume({4, 5});
  start_nodes({1, 2, 3});
  converge_cluster();
}

TEST_P(MissingVolumeScenario, VolumeThatReturnsAfterARepairCountsAsOld) {
  start_wrapped_cluster();
  restart_on_other_volume({3});
  converge_cluster();
  set_partition({4, 5});
  commit_commands(400, 512);

  // Only replicas 1 and 2 and the hidden files hold those commands.
  set_partition({1, 2});
  restart_on_other_volume({3});
  expect_no_service();
  expect_unchanged_disks({3});
  power_off_nodes({3});
  start_nodes({3});
  expect_no_service();
  heal_network();
  converge_cluster();
}

TEST_P(MissingVolumeScenario, ReplicasThatWereAllRepairedElsewhereKeepBothVolumes) {
  start_wrapped_cluster();
  for (const ReplicaId id : kAllIds) {
    restart_on_other_volume({id});
    converge_cluster();
  }
  commit_commands(400, 512);
  converge_cluster();

  restart_on_other_volume(kAllIds);
  expect_no_service();
  expect_unchanged_disks(kAllIds);
  restart_on_other_volume(kAllIds);
  converge_cluster();
}

std::string get_volume_name(const testing::TestParamInfo<Volume>& info) {
  constexpr std::array kNames = {"Data", "Snapshot", "Shared"};
  return kNames.at(static_cast<std::size_t>(info.param));
}

INSTANTIATE_TEST_SUITE_P(Volumes, MissingVolumeScenario,
                         testing::Values(Volume::kData, Volume::kSnapshot, Volume::kShared), get_volume_name);

}  // namespace
}  // namespace flatlog
