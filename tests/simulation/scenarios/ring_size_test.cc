// Replica 3 has a much smaller ring than the others.
#include "simulation/scenarios/scenario.h"
#include "storage/identity/metadata_file.h"
#include "storage/identity/side_records.h"
#include "support/known_issue.h"

namespace flatlog {
namespace {

class RingSizeScenario : public Scenario {
 protected:
  void SetUp() override {
    ClusterOptions options{.replica_count = 3};
    options.config.segment_size_bytes *= 64;
    start_cluster(options);
    for (const ReplicaId id : {1, 2}) get_node(id).set_ring_size_factor(32);
  }

  // Submits more than the small ring holds, after `stop_commits`.
  std::vector<CommandId> submit_burst(const std::function<void()>& stop_commits) {
    std::vector<SimulatedClient*> clients;
    while (clients.size() < 8) clients.push_back(&get_cluster().add_client());
    advance_time(kSecond);
    stop_commits();
    std::vector<CommandId> ids;
    for (std::size_t count = 0; count < 60; ++count, advance_time(kMillisecond / 2)) {
      ids.push_back(clients[count % clients.size()]->submit_command(kMaxCommandBytes));
    }
    advance_time(kSecond);
    return ids;
  }

  void restart_without_replica_3() {
    crash_nodes({1, 2, 3});
    start_nodes({1, 2});
    elect_leader(1);
  }

  // The leader then admits more than that ring holds.
  void shrink_ring_of_stopped_replica_3() {
    restart_without_replica_3();
    get_node(3).set_ring_size_factor(32);
    start_nodes({3});
    converge_cluster();
    crash_nodes({3});
    get_node(3).set_ring_size_factor(1);
  }

  // Stops all nodes. Replica 1 then has more uncommitted entries than the small ring holds.
  void convert_leader_to_observer() {
    shrink_ring_of_stopped_replica_3();
    submit_burst([&] { stall_disks({2}, 10 * kSecond); });
    ASSERT_GT(get_status(1).durable_index, get_status(1).commit_index + 30);
    converted_commit_index_ = get_status(1).commit_index;
    crash_nodes({1, 2});
    get_cluster().get_config().nodes.front().is_observer = true;
  }

  void expect_refusal_with_small_ring() {
    get_node(1).set_ring_size_factor(1);
    get_node(1).allow_error_exit("restore the previous ring size");
    start_nodes({1});
    advance_time(kSecond);
    EXPECT_FALSE(get_node(1).is_running());
  }

  void expect_read_only_start_with_small_ring() {
    const DiskImage image = get_node(1).get_disk().copy_image();
    get_node(1).set_ring_size_factor(1);
    start_nodes({1});
    advance_time(kSecond);
    EXPECT_GT(get_status(1).last_index, converted_commit_index_);
    EXPECT_LE(get_status(1).commit_index, converted_commit_index_);
    crash_nodes({1});
    EXPECT_TRUE(get_node(1).get_disk().copy_image() == image);
  }

  void erase_end_of_burst(ReplicaId id) {
    constexpr std::size_t kIntactBytes = 50 * kMaxEntryBytes;
    for (auto& [name, content] : get_node(id).get_disk().copy_image()) {
      if (content.size() != get_cluster().get_config().segment_size_bytes) continue;
      std::ranges::fill(std::span(content).subspan(kIntactBytes), std::byte{0});
      get_node(id).get_disk().overwrite_file(name, content);
    }
  }

  // Stops all nodes. The log of observer 4 ends inside a burst, and its last run, as by 0.2.0, wrote no batch.
  void prepare_upgraded_observer() {
    ClusterOptions options{.replica_count = 3, .observer_count = 1};
    options.config.segment_size_bytes *= 64;
    start_cluster(options);
    for (const ReplicaId id : {1, 2, 3}) get_node(id).set_ring_size_factor(32);
    restart_without_replica_3();
    start_nodes({3});
    converge_cluster();
    submit_burst([&] { stall_disks({1, 2, 3}, 50 * kMillisecond); });
    converge_cluster();
    crash_nodes({1, 2, 3});
    power_off_nodes({4});
    erase_end_of_burst(4);
    start_nodes({4});
    advance_time(kSecond);
    crash_nodes({4});
    for (const char* name : {RingRecord::kFileName, ObserverRecord::kFileName})
      get_node(4).get_disk().delete_file(name);
  }

  void save_metadata_record(const std::function<void(MetadataRecord&)>& modify_record) {
    std::optional<MetadataFile> metadata = MetadataFile::open_file(get_node(1).get_disk());
    if (!metadata) FAIL() << "node 1 has no metadata file";
    MetadataRecord record = metadata->get_record();
    modify_record(record);
    metadata->save_record(record);
  }

  Index converted_commit_index_ = 0;
};

TEST_F(RingSizeScenario, MemberRestartsAfterFetchingABurst) {
  shrink_ring_of_stopped_replica_3();
  submit_burst([&] { stall_disks({1, 2}, 50 * kMillisecond); });
  for (int count = 0; count < 3; ++count) {
    start_nodes({3});
    converge_cluster();
    crash_nodes({3});
  }
}

TEST_F(RingSizeScenario, ShrunkRingDoesNotCommitEntries) {
  shrink_ring_of_stopped_replica_3();
  submit_burst([&] { stall_disks({2}, 10 * kSecond); });
  ASSERT_GT(get_status(1).last_index, get_status(1).commit_index + 30);
  crash_nodes({1});
  get_node(1).set_ring_size_factor(1);
  get_node(1).allow_error_exit("restore the previous ring size");
  start_nodes({1});
  advance_time(kSecond);
  EXPECT_FALSE(get_node(1).is_running());
}

TEST_F(RingSizeScenario, ObserverWithAShrunkRingRefusesTheUncommittedEntriesOfAReplica) {
  convert_leader_to_observer();
  get_node(1).set_ring_size_factor(1);
  for (const bool has_ring_record : {true, false}) {
    get_node(1).allow_error_exit("restore the previous ring size");
    if (!has_ring_record) get_node(1).get_disk().delete_file(RingRecord::kFileName);
    start_nodes({1});
    advance_time(kSecond);
    ASSERT_FALSE(get_node(1).is_running());
  }
}

TEST_F(RingSizeScenario, StartAsAnObserverDoesNotProveTheEntriesOfAReplica) {
  convert_leader_to_observer();
  start_nodes({1});
  advance_time(kSecond);
  crash_nodes({1});
  expect_read_only_start_with_small_ring();
  // Versions before 0.3 write neither file.
  for (const char* name : {RingRecord::kFileName, ObserverRecord::kFileName}) get_node(1).get_disk().delete_file(name);
  expect_read_only_start_with_small_ring();
}

TEST_F(RingSizeScenario, ReplicaDoesNotOmitEntriesAfterAStartAsAnObserver) {
  convert_leader_to_observer();
  start_nodes({1});
  advance_time(kSecond);
  crash_nodes({1});
  get_cluster().get_config().nodes.front().is_observer = false;
  expect_refusal_with_small_ring();
}

TEST_F(RingSizeScenario, UpgradedObserverFetchesUnprovenEntriesThatExceedItsRing) {
  prepare_upgraded_observer();
  start_nodes({1, 2, 3, 4});
  converge_cluster();
  advance_time(kSecond);
  const Index last_index = get_status(1).last_index;
  power_off_nodes({1, 2, 3, 4});
  start_nodes({4});
  advance_time(kSecond);
  EXPECT_EQ(get_status(4).commit_index, last_index);
  start_nodes({1, 2, 3});
}

TEST_F(RingSizeScenario, ObserversRepairWithoutABatchDoesNotProveTheOmittedEntries) {
  prepare_upgraded_observer();
  SimulatedDisk& disk = get_node(4).get_disk();
  const DiskImage image = disk.copy_image();
  start_nodes({4});
  advance_time(kSecond);
  const Index commit_index = get_status(4).commit_index;
  start_nodes({1, 2, 3});
  converge_cluster();
  power_off_nodes({1, 2, 3, 4});
  for (const auto& [name, content] : image) {
    if (!name.starts_with("metadata")) disk.overwrite_file(name, content);
  }
  start_nodes({4});
  advance_time(kSecond);
  EXPECT_EQ(get_status(4).commit_index, commit_index);
  start_nodes({1, 2, 3});
  converge_cluster();
}

TEST_F(RingSizeScenario, ObserverRefusesTheUncommittedEntriesOfAnEarlierVersionThatDidNotVote) {
  convert_leader_to_observer();
  get_node(1).get_disk().delete_file(RingRecord::kFileName);
  save_metadata_record([](MetadataRecord& record) { record.voted_for = 0; });
  expect_refusal_with_small_ring();
}

TEST_F(RingSizeScenario, InterruptedRepairByAnObserverDoesNotProveTheEntriesOfAReplica) {
  convert_leader_to_observer();
  for (int repair_count = 0; repair_count < 2; ++repair_count) {
    save_metadata_record([](MetadataRecord& record) { record.is_damaged = kObserverDamagedFlag; });
    expect_read_only_start_with_small_ring();
  }
}

TEST_F(RingSizeScenario, LossOfACancellingBatchDoesNotCommitTheCancelledEntries) {
  shrink_ring_of_stopped_replica_3();
  const std::vector<CommandId> burst_ids = submit_burst([&] { stall_disks({2}, 2 * kSecond); });
  ASSERT_GT(get_status(1).durable_index, get_status(1).commit_index + 30);
  const Index commit_index = get_status(1).commit_index;
  crash_nodes({1, 2});
  advance_time(kSecond);
  const auto image = get_node(1).get_disk().copy_image();
  start_nodes({2, 3});
  wait_for_leader();
  start_nodes({1});
  // The clients repeat the burst, during which the new leader refuses other commands with ring_full.
  for (const CommandId id : burst_ids) wait_for_outcome(id);
  converge_cluster();
  crash_nodes({1});
  get_node(1).set_ring_size_factor(1);
  start_nodes({1});
  converge_cluster();
  crash_nodes({1});
  for (const auto& [name, content] : image) {
    if (!name.starts_with("metadata")) get_node(1).get_disk().overwrite_file(name, content);
  }
  // The History fails if replica 1 applies a cancelled entry, alone or during its repair.
  crash_nodes({2, 3});
  const DiskImage damaged_image = get_node(1).get_disk().copy_image();
  start_nodes({1});
  advance_time(kSecond);
  EXPECT_EQ(get_status(1).recovery_state, RecoveryState::kDamaged);
  EXPECT_LE(get_status(1).commit_index, commit_index);
  EXPECT_TRUE(get_node(1).get_disk().copy_image() == damaged_image);
  start_nodes({2, 3});
  converge_cluster();
}

TEST_F(RingSizeScenario, LeaderRespectsTheRingOfAMemberThatItNeverHeard) {
  crash_nodes({3, 2});
  start_nodes({2});
  commit_commands(1);
  crash_nodes({1});
  start_nodes({1});
  elect_leader(2);
  submit_burst([&] { stall_disks({1}, 10 * kSecond); });
  crash_nodes({1});
  advance_time(kSecond);
  start_nodes({3});
  wait_for_leader();
  commit_commands(1);
}

// See journal/bugs/membership/ring-of-unheard-member.md.
TEST_F(RingSizeScenario, KnownIssueShrunkRingCompletesNoMajorityAfterABurst) {
  shrink_ring_of_stopped_replica_3();
  submit_burst([&] { stall_disks({2}, 10 * kSecond); });
  const Index index = get_status(1).last_index;
  ASSERT_GT(index, get_status(1).commit_index + 30);
  crash_nodes({2});
  advance_time(kSecond);
  start_nodes({3});
  advance_time(10 * kSecond);
  const bool is_committed = get_status(1).commit_index >= index;
  crash_nodes({3});
  get_node(3).set_ring_size_factor(32);
  start_nodes({3});
  wait_until("the previous ring ends the outage", [&] { return get_status(1).commit_index >= index; });
  check_known_issue(is_committed, "commits stop until replica 3 has its previous ring");
}

TEST_F(RingSizeScenario, SmallRingIsRespectedAfterARestartOfAllOtherMembers) {
  restart_without_replica_3();
  submit_burst([&] { stall_disks({2}, 10 * kSecond); });
  power_off_nodes({2});
  advance_time(kSecond);
  start_nodes({3});
  const CommandId id = get_client().submit_command();
  wait_until("replicas 1 and 3 commit", [&] { return get_history().is_applied(id); });
}

TEST_F(RingSizeScenario, SmallRingIsRespectedAfterRepeatedRestarts) {
  crash_nodes({3});
  for (int count = 0; count < 3; ++count) {
    crash_nodes({1, 2});
    start_nodes({1, 2});
    elect_leader(1);
  }
  submit_burst([&] { stall_disks({2}, 10 * kSecond); });
  EXPECT_LT(get_status(1).last_index, get_status(1).commit_index + 30);
}

TEST_F(RingSizeScenario, FollowerLearnsOfASmallRingFromItsLeader) {
  get_node(3).set_ring_size_factor(32);
  crash_nodes({1, 2, 3});
  start_nodes({1, 2, 3});
  // As the leader, replica 2 finds that all rings are large.
  elect_leader(2);
  converge_cluster();
  advance_time(kSecond);
  ASSERT_TRUE(send_member_request(2, RequestType::kTransferLeadership, 1).is_ok());
  converge_cluster();
  crash_nodes({3});
  get_node(3).set_ring_size_factor(1);
  start_nodes({3});
  converge_cluster();
  advance_time(kSecond);
  crash_nodes({1, 2, 3});
  start_nodes({1, 2});
  elect_leader(2);
  submit_burst([&] { stall_disks({1}, 10 * kSecond); });
  EXPECT_GT(get_status(2).last_index, get_status(2).commit_index);
  EXPECT_LT(get_status(2).last_index, get_status(2).commit_index + 30);
}

TEST_F(RingSizeScenario, EqualRingsKeepTheirLimitAfterARestartOfAllOtherMembers) {
  get_node(3).set_ring_size_factor(32);
  crash_nodes({1, 2, 3});
  start_nodes({1, 2, 3});
  converge_cluster();
  advance_time(kSecond);
  restart_without_replica_3();
  submit_burst([&] { stall_disks({2}, 10 * kSecond); });
  EXPECT_GT(get_status(1).last_index, get_status(1).commit_index + 30);
}

TEST_F(RingSizeScenario, DirectoryWithoutRingRecordsAssumesEqualRings) {
  crash_nodes({1, 2, 3});
  for (const ReplicaId id : {1, 2}) get_node(id).get_disk().delete_file(RingRecord::kFileName);
  start_nodes({1, 2});
  elect_leader(1);
  submit_burst([&] { stall_disks({2}, 10 * kSecond); });
  EXPECT_GT(get_status(1).last_index, get_status(1).commit_index + 30);
}

TEST_F(RingSizeScenario, LaterEntryProvesABurstWithoutARingRecord) {
  shrink_ring_of_stopped_replica_3();
  submit_burst([&] { stall_disks({1, 2}, 50 * kMillisecond); });
  commit_commands(1);
  start_nodes({3});
  converge_cluster();
  crash_nodes({3});
  get_node(3).get_disk().delete_file(RingRecord::kFileName);
  start_nodes({3});
  converge_cluster();
}

// Versions before 0.3 write no ring record.
TEST_F(RingSizeScenario, MemberWithoutARingRecordStartsAfterFetchingABurst) {
  shrink_ring_of_stopped_replica_3();
  submit_burst([&] { stall_disks({1, 2}, 50 * kMillisecond); });
  start_nodes({3});
  converge_cluster();
  crash_nodes({3});
  get_node(3).get_disk().delete_file(RingRecord::kFileName);
  start_nodes({3});
  advance_time(kSecond);
  EXPECT_TRUE(get_node(3).is_running());
}

TEST_F(RingSizeScenario, MemberWithDamageInsideAnEarlierBurstIsRepaired) {
  shrink_ring_of_stopped_replica_3();
  submit_burst([&] { stall_disks({1, 2}, 50 * kMillisecond); });
  for (int count = 0; count < 2; ++count) {
    start_nodes({3});
    converge_cluster();
    crash_nodes({3});
  }
  erase_end_of_burst(3);
  for (int count = 0; count < 2; ++count) {
    start_nodes({3});
    converge_cluster();
    EXPECT_EQ(get_status(3).recovery_state, RecoveryState::kVerified);
    crash_nodes({3});
  }
  start_nodes({3});
}

}  // namespace
}  // namespace flatlog
