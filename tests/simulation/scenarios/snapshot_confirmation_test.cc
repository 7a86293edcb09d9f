// A snapshot waits for a majority's results also when its node cannot store a result record, and that wait ends.
#include "simulation/raw_client.h"
#include "simulation/scenarios/scenario.h"
#include "support/known_issue.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kForever = 1000 * kSecond;
constexpr std::size_t kCommandBytes = 1000;

// The parameter selects a second instance.
class SnapshotConfirmationScenario : public Scenario, public testing::WithParamInterface<bool> {
 protected:
  void start_replicas(std::size_t replica_count) {
    start_cluster({.replica_count = replica_count, .node = {.forces_second_instance = GetParam()}});
    converge_cluster();
  }

  // Replica 3 saves nothing, while the others keep up. Its log then lacks about `unstored_count` commands.
  void overfill_log_of_replica_3(Index unstored_count) {
    get_node(3).pause_task("snapshotter", kForever);
    while (get_status(3).log_free_bytes != 0 ||
           get_status(1).commit_index < get_status(3).durable_index + unstored_count) {
      commit_commands(1, kCommandBytes);
      advance_time(10 * kMillisecond);
    }
  }

  void drop_reports() {
    set_drop_rule([](const PeerFrame& frame) { return frame.type == PeerMessageType::kSettingsReport; });
  }

  void nearly_fill_log_of_replica_1() {
    get_node(1).pause_task("snapshotter", kForever);
    while (get_status(1).log_free_bytes > get_status(1).log_capacity_bytes * 4 / 25) {
      commit_commands(1, kCommandBytes / 4);
      advance_time(10 * kMillisecond);
    }
  }

  // Replica 1 applies a command whose result no other replica reports, and then resumes its snapshotter. A second
  // instance may save an earlier state.
  void expect_publication_only_with_a_majority() {
    const Index previous_snapshot_index = get_status(1).snapshot_index;
    const Index index = get_node(1).get_last_index() + 1;
    commit_commands(1);
    crash_nodes({2, 3});
    get_node(1).pause_task("snapshotter", 0);
    advance_time(5 * kSecond);
    EXPECT_LT(get_status(1).snapshot_index, index);
    start_nodes({2, 3});
    wait_until("a snapshot is published", [&] { return get_status(1).snapshot_index > previous_snapshot_index; });
  }
};

TEST_P(SnapshotConfirmationScenario, NearlyFullLogWaitsForAMajority) {
  start_replicas(3);
  nearly_fill_log_of_replica_1();
  expect_publication_only_with_a_majority();
  converge_cluster();
}

TEST_P(SnapshotConfirmationScenario, TruncatedSnapshotIsReplacedOnlyWithAMajority) {
  start_replicas(3);
  ASSERT_TRUE(send_request(1, RequestType::kCheckpoint, view_bytes(CheckpointRequest{1})).is_ok());
  wait_until("the first snapshot", [&] { return get_status(1).snapshot_index != 0; });
  get_node(1).pause_task("snapshotter", kForever);
  for (const char* name : {"snapshot-0", "snapshot-1"}) get_node(1).get_disk().overwrite_file(name, {});
  expect_publication_only_with_a_majority();
  converge_cluster();
}

TEST_P(SnapshotConfirmationScenario, FollowerWithAFullLogAndRingFindsTheRecordInItsRing) {
  start_replicas(3);
  overfill_log_of_replica_3(200);
  get_node(3).pause_task("snapshotter", 0);
  converge_cluster();
}

TEST_P(SnapshotConfirmationScenario, LeaderKeepsRecordsWithinOneRing) {
  start_replicas(3);
  RawClient client(get_cluster(), 1);
  const SessionId session_id = client.register_session();
  overfill_log_of_replica_3(2);
  drop_reports();
  ReplyHeader reply{.status = Status::kOk};
  for (Sequence sequence = 1; sequence <= 100 && reply.status == Status::kOk; ++sequence) {
    advance_time(10 * kMillisecond);
    reply = client.execute_command(session_id, sequence, get_history().create_command(kCommandBytes), sequence);
  }
  EXPECT_EQ(reply.reason, Reason::kRingFull);
  heal_network();
  advance_time(kSecond);
  commit_commands(40, kCommandBytes);
  get_node(3).pause_task("snapshotter", 0);
  converge_cluster();
}

TEST_P(SnapshotConfirmationScenario, FollowerWithAFullLogInstallsASnapshotIfItsRecordIsNotRetained) {
  start_replicas(3);
  overfill_log_of_replica_3(2);
  drop_reports();
  commit_commands(2);
  set_drop_rule([](const PeerFrame& frame) { return frame.destination == 3; });
  const Index last_index = get_node(3).get_last_index();
  while (get_status(2).first_retained_index < last_index + 100) {
    commit_commands(1, kCommandBytes);
    advance_time(10 * kMillisecond);
  }
  get_node(3).pause_task("snapshotter", 0);
  heal_network();
  converge_cluster();
}

TEST_P(SnapshotConfirmationScenario, FollowerWithAFullLogRecoversIfItsUnwrittenEntriesConflictWithFetchedOnes) {
  start_replicas(5);
  overfill_log_of_replica_3(0);
  commit_commands(1);
  set_partition({1, 3});
  get_client().submit_command();
  advance_time(20 * kMillisecond);
  crash_nodes({1});
  wait_for_leader(1);
  heal_network();
  // Replica 3 begins to fetch while its next entry is still retained.
  const Index conflict_index = get_status(3).commit_index + 1;
  ASSERT_GE(get_status(3).last_index, conflict_index);
  while (get_status(2).snapshot_index < conflict_index) {
    commit_commands(1, kCommandBytes);
    advance_time(10 * kMillisecond);
  }
  get_node(3).pause_task("snapshotter", 0);
  start_nodes({1});
  converge_cluster();
}

// No other node has a snapshot that covers the conflict, and none is saved before replica 3 frees its log.
TEST_P(SnapshotConfirmationScenario, FollowerThatTheMajorityNeedsTruncatesItsUnwrittenEntries) {
  start_replicas(5);
  overfill_log_of_replica_3(2);
  drop_reports();
  commit_commands(3);
  set_partition({1, 3});
  get_client().submit_command();
  advance_time(20 * kMillisecond);
  const Index conflict_index = get_node(3).get_last_index();
  ASSERT_GT(conflict_index, get_node(2).get_last_index());
  ASSERT_GT(conflict_index, get_status(3).durable_index);
  crash_nodes({1});
  set_drop_rule(nullptr);
  const ReplicaId leader_id = wait_for_leader(1);
  commit_commands(1);
  crash_nodes({leader_id == 5 ? ReplicaId{4} : ReplicaId{5}});
  heal_network();
  get_node(3).pause_task("snapshotter", 0);
  wait_until("replica 3 stores the new entries", [&] { return get_status(3).durable_index > conflict_index; });
  advance_time(kSecond);
  commit_commands(1);
}

// No record can commit before replica 3 has published its snapshot.
TEST_P(SnapshotConfirmationScenario, FollowerThatTheMajorityNeedsIsConfirmedWithoutARecord) {
  for (const ReplicaId failed_id : {2, 1}) {
    start_replicas(3);
    overfill_log_of_replica_3(2);
    drop_reports();
    commit_commands(3);
    advance_time(50 * kMillisecond);  // For the last record that the earlier reports allow.
    // Only replica 3 learns that the last command is committed.
    set_drop_rule([](const PeerFrame& frame) {
      return frame.type == PeerMessageType::kSettingsReport ||
             (frame.destination == 2 && frame.bytes.size() <= sizeof(AppendRequest));
    });
    commit_commands(1);
    set_drop_rule([](const PeerFrame& frame) { return frame.destination == 2; });
    advance_time(20 * kMillisecond);
    crash_nodes({failed_id});
    heal_network();
    if (failed_id == 1) elect_leader(2);
    get_node(3).pause_task("snapshotter", 0);
    wait_until("replica 3 frees its log", [&] { return get_status(3).snapshot_index != 0; });
    advance_time(kSecond);
    commit_commands(1);
  }
}

TEST_P(SnapshotConfirmationScenario, VoterWithTheLatestLogIsElectedAlthoughItIsFull) {
  start_replicas(3);
  overfill_log_of_replica_3(2);
  advance_time(2 * get_cluster().get_config().disk_stall_timeout_ns);
  drop_reports();
  commit_commands(3);
  set_drop_rule([](const PeerFrame& frame) { return frame.destination == 2; });
  get_client().submit_command();
  advance_time(20 * kMillisecond);
  crash_nodes({1});
  heal_network();
  ASSERT_GT(get_node(3).get_last_index(), get_node(2).get_last_index());
  advance_time(2 * kSecond);
  get_node(3).pause_task("snapshotter", 0);
  wait_until("replica 3 frees its log", [&] { return get_status(3).snapshot_index != 0; });
  wait_for_leader();
}

TEST_P(SnapshotConfirmationScenario, OnlyVoterConfirmsItsOwnResults) {
  start_replicas(1);
  nearly_fill_log_of_replica_1();
  commit_commands(1);
  get_node(1).get_disk().delete_file("segment-0000");
  get_node(1).pause_task("snapshotter", 0);
  wait_until("a snapshot is published", [&] { return get_status(1).snapshot_index != 0; });
}

INSTANTIATE_TEST_SUITE_P(Sources, SnapshotConfirmationScenario, testing::Bool());

// See journal/bugs/storage/small-ring-misses-the-confirmation.md.
class SmallRingScenario : public SnapshotConfirmationScenario {
 protected:
  void commit_next_command() {
    commit_commands(1, kCommandBytes);
    advance_time(10 * kMillisecond);
  }

  // Node `id` then has a full log and ring, and the record that confirms its snapshot is beyond both. Returns the
  // commit index.
  Index overfill_ring(ReplicaId id) {
    ClusterOptions options{.replica_count = 3, .observer_count = 1};
    options.config.segment_size_bytes *= 8;
    start_cluster(options);
    crash_nodes({1, 2, 3, 4});
    for (const ReplicaId node_id : {1, 2, 3, 4}) get_node(node_id).set_ring_size_factor(32);
    start_nodes({1, 2, 3, 4});
    elect_leader(1);
    converge_cluster();
    get_node(id).pause_task("snapshotter", kForever);
    while (get_status(id).log_free_bytes > 10 * kCommandBytes) commit_next_command();
    crash_nodes({id});
    drop_reports();
    for (int count = 0; count < 100; ++count) commit_next_command();
    heal_network();
    get_node(id).set_ring_size_factor(1);
    start_nodes({id});
    wait_until("the node has recovered", [&] { return get_status(id).last_index != 0; });
    get_node(id).pause_task("snapshotter", kForever);
    advance_time(kSecond);
    get_node(id).pause_task("snapshotter", 0);
    const Index index = get_status(1).commit_index;
    advance_time(10 * kSecond);
    return index;
  }
};

TEST_F(SmallRingScenario, ObserverWithAFullLogInstallsTheNextSnapshotOfAnotherNode) {
  const Index index = overfill_ring(4);
  ASSERT_TRUE(send_request(1, RequestType::kCheckpoint, view_bytes(CheckpointRequest{1})).is_ok());
  converge_cluster();
  EXPECT_GT(get_status(4).applied_index, index);
}

// It fetches only once it is 1/16 of the leader's ring behind.
TEST_F(SmallRingScenario, VoterWithAFullLogInstallsALaterSnapshotOfAnotherNode) {
  const Index index = overfill_ring(3);
  for (int count = 0; count < 1000 && get_status(3).applied_index < index; ++count) commit_next_command();
  converge_cluster();
}

TEST_F(SmallRingScenario, KnownIssueObserverWithAFullLogNeedsTheRecordInItsRing) {
  const Index index = overfill_ring(4);
  const bool is_current = get_status(4).applied_index >= index;
  crash_nodes({4});
  get_node(4).set_ring_size_factor(32);
  start_nodes({4});
  converge_cluster();
  check_known_issue(is_current, "the observer stalls until another node saves a snapshot");
}

}  // namespace
}  // namespace flatlog
