// Replicas whose files are deleted while they run.
#include "simulation/scenarios/scenario.h"
#include "support/known_issue.h"

namespace flatlog {
namespace {

class DeletedFileScenario : public Scenario {
 protected:
  void SetUp() override { start_cluster({.replica_count = 3}); }

  void start_with_learner() {
    start_cluster({.replica_count = 3, .spare_count = 2});
    start_nodes({4});
    ASSERT_TRUE(send_member_request(1, RequestType::kAddLearner, 4).is_ok());
    converge_cluster();
  }

  void delete_files(const ReplicaIds& ids) {
    for (const ReplicaId id : ids) get_node(id).get_disk().delete_file("segment-0000");
    advance_time(2 * kSecond);
  }

  void expect_refused_change(RequestType type, ReplicaId id) {
    const ReplicaId leader_id = wait_for_leader();
    const Membership membership = get_status(leader_id).membership;
    EXPECT_EQ(send_member_request(leader_id, type, id).header.reason, Reason::kReplicaNotCaughtUp);
    EXPECT_EQ(get_status(leader_id).membership, membership);
  }

  // Returns a command that reaches the leader before any replica knows of the deletion.
  CommandId submit_after_deletion(const ReplicaIds& ids) {
    for (const ReplicaId id : ids) get_node(id).get_disk().delete_file("segment-0000");
    return get_client().submit_command();
  }

  void expect_no_acknowledgement(CommandId id) {
    advance_time(kSecond);
    EXPECT_NE(get_history().get_outcome(id), Status::kOk);
  }

  void expect_no_commit(Index index) {
    for (const ReplicaId id : {1, 2, 3}) EXPECT_LT(get_status(id).commit_index, index);
  }

  void start_and_verify_node(ReplicaId id) {
    start_nodes({id});
    wait_until("the rejoin", [&] { return get_status(id).recovery_state == RecoveryState::kVerified; });
  }

  void rebuild_node(ReplicaId id) {
    crash_nodes({id});
    start_and_verify_node(id);
  }

  void force_election() {
    const Term term = get_status(2).term;
    get_node(1).pause_process(kSecond);
    wait_until("an election", [&] { return get_status(2).term > term; });
    advance_time(kSecond);
  }
};

TEST_F(DeletedFileScenario, FollowerWithADeletedFileDoesNotCount) {
  set_partition({3});
  const CommandId id = submit_after_deletion({2});
  expect_no_acknowledgement(id);
  heal_network();
  EXPECT_EQ(wait_for_outcome(id), Status::kOk);
}

TEST_F(DeletedFileScenario, LeaderWithADeletedFileDoesNotCount) {
  set_partition({3});
  const CommandId id = submit_after_deletion({1});
  expect_no_acknowledgement(id);
  heal_network();
  EXPECT_EQ(wait_for_outcome(id), Status::kOk);
  wait_for_leader(1);
}

TEST_F(DeletedFileScenario, NewLeaderCommitsAPendingCommandOnlyOnceAMajorityIsRebuilt) {
  const CommandId id = submit_after_deletion({1, 2, 3});
  expect_no_acknowledgement(id);
  const Index pending_index = get_status(1).last_index;
  force_election();
  for (const ReplicaId rebuilt_id : {2, 3}) {
    expect_no_acknowledgement(id);
    expect_no_commit(pending_index);
    rebuild_node(rebuilt_id);
  }
  EXPECT_EQ(wait_for_outcome(id), Status::kOk);
}

TEST_F(DeletedFileScenario, NewLeaderServesIfNoCommandIsPending) {
  commit_commands(1);
  for (const ReplicaId id : {1, 2, 3}) get_node(id).get_disk().delete_file("segment-0000");
  advance_time(2 * kSecond);
  force_election();
  wait_for_leader(1);
}

// See journal/bugs/consensus/pending-command-blocks-rejoin.md.
TEST_F(DeletedFileScenario, KnownIssueNewLeaderServesNoReadsWhileACommandIsPending) {
  expect_no_acknowledgement(submit_after_deletion({1, 2, 3}));
  force_election();
  advance_time(5 * kSecond);
  ASSERT_TRUE(get_node(2).is_leader() || get_node(3).is_leader());
  const bool is_serving = get_cluster().find_leader() != 0;
  for (const ReplicaId id : {2, 3}) rebuild_node(id);
  wait_for_leader();
  check_known_issue(is_serving, "no replica serves until a majority is rebuilt");
}

TEST_F(DeletedFileScenario, PendingCommandIsAcknowledgedOnlyOnceAMajorityIsRebuilt) {
  const CommandId id = submit_after_deletion({1, 2, 3});
  for (const ReplicaId rebuilt_id : {3, 2}) {
    expect_no_acknowledgement(id);
    crash_nodes({rebuilt_id});
    start_nodes({rebuilt_id});
    wait_until("the rebuild", [&] { return get_status(rebuilt_id).recovery_state == RecoveryState::kVerified; });
  }
  EXPECT_EQ(wait_for_outcome(id), Status::kOk);
}

TEST_F(DeletedFileScenario, PendingCommandDoesNotPreventTheRebuildOfAllReplicas) {
  expect_no_acknowledgement(submit_after_deletion({1, 2, 3}));
  for (const ReplicaId id : {1, 2, 3}) {
    crash_nodes({id});
    start_nodes({id});
    wait_until("the rebuild", [&] { return get_status(id).recovery_state == RecoveryState::kVerified; });
  }
  converge_cluster();
}

TEST_F(DeletedFileScenario, RebuildCommitsNoPendingCommandOnDeletedFiles) {
  expect_no_acknowledgement(submit_after_deletion({1, 2, 3}));
  const Index pending_index = get_status(1).last_index;
  rebuild_node(3);
  advance_time(kSecond);
  expect_no_commit(pending_index);
}

TEST_F(DeletedFileScenario, UncommittedIncarnationRecordsAreBounded) {
  const CommandId id = submit_after_deletion({1, 2});
  for (std::size_t count = 0; count <= kMaxMembers; ++count) {
    expect_no_acknowledgement(id);
    power_off_nodes({3});
    start_nodes({3});
  }
  expect_no_acknowledgement(id);
}

TEST_F(DeletedFileScenario, EveryRebootDuringAPendingCommandIsVerified) {
  const CommandId id = submit_after_deletion({1, 2});
  expect_no_acknowledgement(id);
  for (std::size_t count = 0; count < 3 * kMaxMembers; ++count) {
    power_off_nodes({3});
    start_and_verify_node(3);
  }
  expect_no_acknowledgement(id);
  force_election();
  for (const ReplicaId deleted_id : {1, 2}) rebuild_node(deleted_id);
  converge_cluster();
  crash_nodes({1, 2, 3});
  start_nodes({1, 2, 3});
  converge_cluster();
}

// See journal/bugs/consensus/pending-command-blocks-rejoin.md.
TEST_F(DeletedFileScenario, TenthRebootIsVerifiedWhileAMemberIsStopped) {
  start_with_learner();
  crash_nodes({4});
  advance_time(10 * kSecond);
  expect_no_acknowledgement(submit_after_deletion({1, 2}));
  for (std::size_t count = 0; count < kMaxMembers; ++count) {
    power_off_nodes({3});
    start_and_verify_node(3);
  }
  power_off_nodes({3});
  start_nodes({3});
  EXPECT_TRUE(get_cluster().wait_until([&] { return get_status(3).recovery_state == RecoveryState::kVerified; }));
}

// See journal/bugs/consensus/uncommitted-no-ops-fill-log.md.
TEST_F(DeletedFileScenario, KnownIssueRebootsDuringAPendingCommandFillTheLogs) {
  ClusterOptions options{.replica_count = 3};
  options.node.disk.block_size_bytes = 4096;
  start_cluster(options);
  expect_no_acknowledgement(submit_after_deletion({1, 2}));
  for (int count = 0; count < 60 && get_status(3).log_free_bytes > 0; ++count) {
    power_off_nodes({3});
    start_nodes({3});
    advance_time(kSecond);
  }
  crash_nodes({2});
  start_nodes({2});
  check_known_issue(get_cluster().wait_until([&] { return get_status(2).recovery_state == RecoveryState::kVerified; }),
                    "uncommitted rounds fill the logs, so replica 2 is not rebuilt");
}

TEST_F(DeletedFileScenario, PendingCommandDoesNotPreventTheRejoinOfTheOnlyIntactVoter) {
  const CommandId id = submit_after_deletion({1, 2});
  expect_no_acknowledgement(id);
  const Index pending_index = get_status(1).last_index;
  power_off_nodes({3});
  start_and_verify_node(3);
  expect_no_commit(pending_index);
  rebuild_node(2);
  EXPECT_EQ(wait_for_outcome(id), Status::kOk);
}

TEST_F(DeletedFileScenario, RemovalLeavesAMajorityWithoutDeletedFiles) {
  delete_files({2});
  expect_refused_change(RequestType::kRemoveMember, 3);
  commit_commands(1);
  EXPECT_TRUE(send_member_request(1, RequestType::kRemoveMember, 2).is_ok());
}

TEST_F(DeletedFileScenario, RemovalDoesNotCountALeaderWithADeletedFile) {
  delete_files({1, 2});
  expect_refused_change(RequestType::kRemoveMember, 2);
  rebuild_node(2);
  converge_cluster();
}

TEST_F(DeletedFileScenario, LearnerWithADeletedFileIsNotPromoted) {
  start_with_learner();
  delete_files({2, 4});
  expect_refused_change(RequestType::kPromoteLearner, 4);
  commit_commands(1);
  rebuild_node(4);
  wait_until("the promotion", [&] { return send_member_request(1, RequestType::kPromoteLearner, 4).is_ok(); });
  commit_commands(1);
}

TEST_F(DeletedFileScenario, ChangeCountsNoVoterThatHasJustStopped) {
  for (const bool has_exited : {true, false}) {
    start_cluster({.replica_count = 4, .spare_count = 1});
    delete_files({3});
    has_exited ? crash_nodes({4}) : power_off_nodes({4});
    advance_time((has_exited ? 10 : 70) * kMillisecond);
    expect_refused_change(RequestType::kAddLearner, 5);
    ASSERT_TRUE(send_member_request(1, RequestType::kRemoveMember, 4).is_ok());
    get_history().set_min_quorum_size(2);  // Three voters remain.
    advance_time(10 * kMillisecond);
    commit_commands(1);
  }
}

TEST_F(DeletedFileScenario, NoChangeIsAppendedThatCannotCommit) {
  start_with_learner();
  delete_files({2, 3});
  expect_refused_change(RequestType::kPromoteLearner, 4);
  expect_refused_change(RequestType::kAddLearner, 5);
  rebuild_node(2);
  converge_cluster();
}

}  // namespace
}  // namespace flatlog
