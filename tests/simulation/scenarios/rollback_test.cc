// A node returns to its previous executable after a changed one has saved a snapshot.
#include "simulation/scenarios/payment_scenario.h"

namespace flatlog {
namespace {

// No command's result shows this change. A node that loads its snapshot has a total that is 1 too high.
constexpr PaymentBuild kChanged{.snapshot_error = 1, .executable_id = 2};
constexpr PaymentBuild kCorrect{.executable_id = 3};

class RollbackScenario : public PaymentScenario {
 protected:
  // The total is 800, and no node has a snapshot.
  void start_embedded_cluster(std::size_t replica_count = 3, std::size_t segment_size_factor = 64) {
    ClusterOptions options{.replica_count = replica_count};
    options.node.is_embedded = true;
    options.config.segment_size_bytes *= segment_size_factor;
    start_cluster(kVersion1, options);
    allow_divergence();
    pay_amount(800);
  }

  // Only a download can repair a node afterwards: kVersion1 is not the first executable.
  void start_upgraded_cluster(std::size_t segment_size_factor = 64) {
    start_embedded_cluster(3, segment_size_factor);
    restart_nodes({1, 2, 3}, kCorrect);
    save_snapshots();
  }

  void save_both_slots() {
    save_snapshots();
    save_snapshots();
  }

  std::uint64_t read_total_from(ReplicaId id) {
    EXPECT_TRUE(wait_for_leader() == id || transfer_leadership(id)) << get_cluster().describe_nodes();
    return read_total();
  }

  bool has_warning(ReplicaId id) { return get_node(id).get_details().has_state_of_later_code != 0; }
  Index get_snapshot_index(ReplicaId id) { return get_node(id).get_status().snapshot_index; }
};

TEST_F(RollbackScenario, OnlyReplicaReplaysItsWholeLog) {
  start_embedded_cluster(1);
  restart_node(1, kChanged);
  save_both_slots();
  restart_node(1, kVersion1);
  EXPECT_EQ(read_total(), 800);
}

TEST_F(RollbackScenario, OnlyReplicaRevertsToItsPreviousSnapshot) {
  start_embedded_cluster(1);
  restart_node(1, kCorrect);
  save_snapshots();
  restart_node(1, kChanged);
  pay_amount(100);
  save_snapshots();
  restart_node(1, kCorrect);
  EXPECT_EQ(read_total(), 900);
}

TEST_F(RollbackScenario, ExecutableThatWasItselfRolledBackIsRecognized) {
  start_embedded_cluster(1);
  for (const PaymentBuild& build : {kCorrect, kVersion1, kChanged}) {
    restart_node(1, build);
    save_snapshots();
  }
  restart_node(1, kCorrect);
  EXPECT_EQ(read_total(), 800);
  EXPECT_FALSE(has_warning(1));
}

TEST_F(RollbackScenario, StateRecordOfTheLaterExecutableIsIgnored) {
  start_upgraded_cluster();
  restart_nodes({1, 2, 3}, kChanged);
  get_cluster().advance_time(61 * kSecond);
  pay_amount(100);
  restart_nodes({1, 2, 3}, kCorrect);
  for (const ReplicaId id : {1, 2, 3}) ASSERT_EQ(get_result_state(id), ResultState::kConsistent) << id;
  EXPECT_EQ(read_total(), 900);
}

TEST_F(RollbackScenario, StateCheckAfterARollbackStillFindsADivergence) {
  start_upgraded_cluster();
  restart_nodes({1, 2, 3}, kChanged);
  restart_node(1, kCorrect);
  get_cluster().advance_time(61 * kSecond);
  EXPECT_EQ(get_result_state(1), ResultState::kDiverged);
}

TEST_F(RollbackScenario, DownloadsASnapshotAtTheSameIndex) {
  start_upgraded_cluster();
  restart_node(1, kChanged);
  save_both_slots();
  restart_node(1, kCorrect);
  EXPECT_EQ(read_total_from(1), 800);
}

TEST_F(RollbackScenario, DownloadsAnOlderSnapshotAndKeepsTheLog) {
  start_upgraded_cluster();
  get_node(3).crash_process();
  restart_nodes({1, 2}, kChanged);
  pay_amount(100);
  save_both_slots();
  pay_amount(10);
  get_node(1).crash_process();
  get_node(2).crash_process();
  restart_node(3, kCorrect);
  // Only this node and the stopped one have the last two payments.
  restart_node(1, kCorrect);
  EXPECT_EQ(get_node(1).get_status().recovery_state, RecoveryState::kVerified);
  EXPECT_EQ(read_total_from(1), 910);
}

TEST_F(RollbackScenario, DownloadsTheSourcesPreviousSnapshot) {
  start_upgraded_cluster();
  restart_node(1, kChanged);
  save_both_slots();
  restart_nodes({2, 3}, kChanged);
  save_snapshots();
  restart_node(1, kCorrect);
  EXPECT_EQ(read_total_from(1), 800);
}

TEST_F(RollbackScenario, DownloadsASnapshotBeyondTheLog) {
  start_upgraded_cluster();
  restart_node(1, kChanged);
  save_both_slots();
  get_node(1).crash_process();
  pay_amount(100);
  save_both_slots();
  restart_node(1, kCorrect);
  EXPECT_EQ(get_snapshot_index(1), get_snapshot_index(2));
  restart_node(1, kCorrect);
  EXPECT_EQ(get_node(1).get_status().recovery_state, RecoveryState::kVerified);
  EXPECT_EQ(read_total_from(1), 900);
}

TEST_F(RollbackScenario, RefusesASnapshotBeforeTheRetainedLog) {
  start_upgraded_cluster(/*segment_size_factor=*/4);
  const Index index = get_snapshot_index(3);
  get_node(3).crash_process();
  restart_nodes({1, 2}, {.executable_id = 4});
  while (get_node(1).get_status().first_retained_index <= index + 1) pay_amount(0);
  pay_amount(100);
  save_both_slots();
  get_node(1).crash_process();
  get_node(2).crash_process();
  restart_node(3, kCorrect);
  restart_node(1, kCorrect);
  EXPECT_GT(get_snapshot_index(1), index);
  EXPECT_EQ(read_total_from(1), 900);
}

TEST_F(RollbackScenario, AllNodesServeAfterASimultaneousRollbackWithoutASource) {
  start_upgraded_cluster();
  restart_nodes({1, 2, 3}, {.executable_id = 4});
  pay_amount(100);
  save_both_slots();
  for (const ReplicaId id : {1, 2, 3}) restart_node(id, kCorrect, 0);
  EXPECT_TRUE(get_cluster().wait_until([&] { return get_cluster().find_leader() != 0; }, kSecond));
  EXPECT_EQ(pay_amount(10).total, 910);
  save_both_slots();
  restart_node(1, kCorrect);
  EXPECT_TRUE(has_warning(1));
  restart_node(1, {.executable_id = 5});
  EXPECT_FALSE(has_warning(1));
}

TEST_F(RollbackScenario, SilentSourcesDelayTheStartForABoundedTime) {
  start_upgraded_cluster();
  restart_node(1, {.executable_id = 4});
  save_both_slots();
  get_cluster().partition_nodes({1});
  restart_node(1, kCorrect, 30 * get_cluster().get_config().election_timeout_ns);
  EXPECT_EQ(get_snapshot_index(1), get_snapshot_index(2));
  get_cluster().get_network().unblock_all_links();
  get_cluster().advance_time(kSecond);
  EXPECT_EQ(read_total_from(1), 800);
  EXPECT_TRUE(has_warning(1));
  restart_node(1, kCorrect);
  EXPECT_FALSE(has_warning(1));
}

TEST_F(RollbackScenario, PowerLossAtAnyDiskOperationOfTheRepairLosesNothing) {
  for (std::uint64_t operation_count = 1; operation_count <= 32; ++operation_count) {
    SCOPED_TRACE(operation_count);
    start_upgraded_cluster();
    get_node(3).crash_process();
    restart_nodes({1, 2}, kChanged);
    pay_amount(100);
    save_both_slots();
    get_node(1).crash_process();
    get_node(2).crash_process();
    restart_node(3, kCorrect, 0);
    ASSERT_TRUE(get_cluster().wait_until([&] { return get_node(3).get_status().id != 0; }));  // The only source.
    get_node(1).set_exit_callback([&] {
      get_node(1).lose_power();
      get_node(1).start_process();
    });
    get_node(1).get_disk().crash_at_operation(operation_count);
    restart_node(1, kCorrect, 200 * kMillisecond);
    EXPECT_EQ(get_node(1).get_status().recovery_state, RecoveryState::kUnverified);
    restart_node(2, kCorrect);
    EXPECT_EQ(read_total_from(1), 900);
  }
}

// A header that outlasted its code history would make the slot's snapshot look like one of an earlier executable.
TEST_F(RollbackScenario, PowerLossDuringTheReuseOfASlotHidesNoLaterCode) {
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    ClusterOptions options{.seed = seed, .replica_count = 1};
    options.node.is_embedded = true;
    start_cluster(kVersion1, options);
    allow_divergence();
    pay_amount(800);
    restart_node(1, kChanged);
    save_both_slots();
    SimulatedDisk& disk = get_node(1).get_disk();
    const DiskImage image = disk.copy_image();
    get_node(1).set_exit_callback([&] { disk.lose_power(/*survival_probability=*/0.5); });
    disk.set_operation_hook([&] {
      if (disk.copy_image().at("snapshot-0") != image.at("snapshot-0")) disk.crash_at_operation(1);
    });
    save_snapshots();
    ASSERT_FALSE(get_node(1).is_running());
    disk.set_operation_hook({});
    disk.crash_at_operation(0);
    get_node(1).set_exit_callback({});
    restart_node(1, kVersion1);
    EXPECT_EQ(read_total(), 800) << "seed=" << seed;
  }
}

TEST_F(RollbackScenario, DamagedDirectoryStaysUnchanged) {
  start_embedded_cluster(1);
  restart_node(1, kChanged);
  save_both_slots();
  const Index index = get_snapshot_index(1);
  const DiskImage old_image = get_node(1).get_disk().copy_image();
  pay_amount(100);
  get_node(1).replace_disk(old_image);
  restart_node(1, kVersion1);
  EXPECT_EQ(get_node(1).get_status().recovery_state, RecoveryState::kDamaged);
  EXPECT_EQ(get_snapshot_index(1), index);
}

// Neither executable reproduces the results of the whole log, so only the later one's snapshots allow a start.
TEST_F(RollbackScenario, ReplayThatDivergesKeepsTheSnapshots) {
  constexpr PaymentBuild kLowerLimit{.version_1_limit = 1000, .executable_id = 2};
  const auto restart_all_nodes = [this](const PaymentBuild& build) {
    for (const ReplicaId id : {1, 2, 3}) restart_node(id, build, 0);
  };
  start_embedded_cluster();
  ASSERT_EQ(pay_amount(800).total, 1600);
  save_snapshots();
  restart_all_nodes(kLowerLimit);
  ASSERT_EQ(pay_amount(10).total, 1600);
  save_both_slots();
  restart_all_nodes(kVersion1);
  expect_no_service();
  restart_all_nodes(kLowerLimit);
  EXPECT_EQ(read_total(), 1600);
}

TEST_F(RollbackScenario, ObsoleteExecutableKeepsTheSnapshots) {
  constexpr PaymentBuild kOnlyVersion2{.min_version = 2, .max_version = 2, .executable_id = 3};
  start_embedded_cluster(1);
  restart_node(1, {.max_version = 2, .executable_id = 2});
  save_snapshots();
  restart_node(1, kOnlyVersion2);
  expect_refusal(1, kVersion1, "has version 2");
  restart_node(1, kOnlyVersion2);
  EXPECT_EQ(read_total(), 800);
}

TEST_F(RollbackScenario, UpgradeAfterARollbackFindsNoSnapshotOfTheLaterExecutable) {
  start_embedded_cluster(1);
  restart_node(1, kChanged);
  save_both_slots();
  restart_node(1, kVersion1, 0);
  get_node(1).pause_task("snapshotter", 60 * kSecond);
  EXPECT_EQ(read_total(), 800);
  restart_node(1, kCorrect);
  EXPECT_EQ(read_total(), 800);
}

TEST_F(RollbackScenario, UpgradeKeepsTheSnapshot) {
  start_embedded_cluster(1);
  save_both_slots();
  const Index index = get_snapshot_index(1);
  restart_node(1, kCorrect);
  EXPECT_EQ(get_snapshot_index(1), index);
  EXPECT_EQ(get_node(1).get_status().snapshot_count, 0);
}

TEST_F(RollbackScenario, RebuildTakesASnapshotOfLaterCodeIfThereIsNoOther) {
  start_upgraded_cluster(/*segment_size_factor=*/4);
  restart_nodes({2, 3}, {.executable_id = 4});
  while (get_node(2).get_status().first_retained_index == 1) pay_amount(0);
  save_both_slots();
  get_node(1).replace_disk({});
  restart_node(1, kCorrect, 3 * kSecond);
  EXPECT_EQ(read_total_from(1), 800);
  EXPECT_TRUE(has_warning(1));
}

TEST_F(RollbackScenario, RebuildPrefersASnapshotWithoutLaterCode) {
  for (const ReplicaId changed_id : {2, 3}) {
    for (const ReplicaId leader_id : {2, 3}) {
      start_upgraded_cluster();
      // The leader sends a short log itself, so that no snapshot is needed.
      while (get_node(2).get_status().ring_capacity_bytes >
             8 * sizeof(EntryHeader) * get_node(2).get_status().commit_index)
        pay_amount(0);
      restart_node(changed_id, kChanged);
      save_both_slots();
      ASSERT_EQ(read_total_from(leader_id), 800);
      get_node(1).crash_process();
      get_node(1).replace_disk({});
      restart_node(1, kCorrect, 3 * kSecond);
      EXPECT_EQ(read_total_from(1), 800) << "changed_id=" << changed_id << " leader_id=" << leader_id;
    }
  }
}

}  // namespace
}  // namespace flatlog
