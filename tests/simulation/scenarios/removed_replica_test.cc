// Replicas that have missed or forgotten their removal.
#include <list>

#include "simulation/scenarios/scenario.h"
#include "stream/stream_connection.h"
#include "support/known_issue.h"

namespace flatlog {
namespace {

class RemovedReplicaScenario : public Scenario {
 protected:
  // Starts replicas 1 to `voter_count`, and saves the disks of 1 and 2. The founders in `absent_ids` are down while
  // the others up to kLastId are added and `removed_ids` are removed, of which the last is 1.
  void replace_founders(ReplicaId voter_count = 3, const ReplicaIds& absent_ids = {3},
                        const ReplicaIds& removed_ids = {3, 2, 1}) {
    start_cluster({.replica_count = voter_count,
                   .spare_count = kLastId - voter_count,
                   .node = {.keeps_membership_records = keeps_membership_records_},
                   .network = {.drops_frames_on_blocked_link = true}});
    images_ = {get_node(1).get_disk().copy_image(), get_node(2).get_disk().copy_image()};
    crash_nodes(absent_ids);
    get_history().set_min_quorum_size((std::min<std::size_t>(voter_count, kLastId - removed_ids.size()) / 2) + 1);
    for (ReplicaId id = voter_count + 1; id <= kLastId; ++id) {
      start_nodes({id});
      ASSERT_TRUE(send_member_request(1, RequestType::kAddLearner, id).is_ok());
      wait_until("the learner is promoted",
                 [&] { return send_member_request(1, RequestType::kPromoteLearner, id).is_ok(); });
    }
    for (const ReplicaId id : removed_ids) ASSERT_TRUE(remove_member(id).is_ok());
    wait_for_leader(1);
    commit_commands(3);
  }

  // Like `flatlog admin`, it waits until the previous change has finished.
  NodeReply remove_member(ReplicaId id) {
    NodeReply reply;
    wait_until("the previous change is recorded", [&] {
      reply = send_member_request(1, RequestType::kRemoveMember, id);
      return reply.header.reason != Reason::kChangeInProgress;
    });
    return reply;
  }

  // Starts the founders, two of them on old disks, where they reach no member. Returns the elections that they win.
  std::uint64_t count_elections_of_isolated_founders() {
    set_partition({1, 2, 3});
    start_old_disks();
    start_nodes({3});
    advance_time(10 * get_cluster().get_config().recovery_timeout_ns);
    return get_status(1).election_count + get_status(2).election_count + get_status(3).election_count;
  }

  void restart_without_tables(const ReplicaIds& ids, const ReplicaIds& omitted_ids) {
    crash_nodes(ids);
    for (const ReplicaId id : ids) get_node(id).omit_config_tables(omitted_ids);
    start_nodes(ids);
  }

  // After this, no log has the entries of the membership changes.
  void recycle_logs() { commit_commands(150, 2000); }

  void start_old_disks() {
    for (const ReplicaId id : {1, 2}) reboot_with_disk(id, images_[id - 1]);
  }

  // Expects that none of `removed_ids` is elected, and that the members still serve.
  void expect_single_leader(const ReplicaIds& removed_ids = {1, 2, 3}) {
    advance_time(10 * get_cluster().get_config().recovery_timeout_ns);
    for (const ReplicaId id : removed_ids) {
      EXPECT_EQ(get_status(id).election_count, 0) << "replica " << id;
      EXPECT_EQ(get_status(id).wait_reason, WaitReason::kRemoved) << "replica " << id;
    }
    converge_cluster();
  }

  // Sends a removal report with the id of `sender_id`, which is not running, and waits for the response.
  void report_removal(ReplicaId sender_id, ReplicaId recipient_id) {
    SimulatedEndpoint endpoint(get_network(), {.host_id = sender_id, .replica_id = sender_id});
    StreamConnection connection(endpoint, get_node(sender_id).get_clock(),
                                {.id = recipient_id, .address = get_address(recipient_id), .avoids_leader = false},
                                {.type = StreamFrameType::kReportRemoval, .idle_timeout_ns = kSecond});
    EXPECT_TRUE(connection.read_frame(kSecond));
    advance_time(kSecond);
  }

  Address get_address(ReplicaId id) { return get_cluster().get_config().get_node(id).address; }

  bool keeps_membership_records_ = false;

 private:
  static constexpr ReplicaId kLastId = 8;

  std::array<DiskImage, 2> images_;
};

TEST_F(RemovedReplicaScenario, OldDisksElectNoLeaderAfterARebootOfAllHosts) {
  replace_founders();
  power_off_nodes({1, 2, 3, 4, 5, 6, 7, 8});
  start_old_disks();
  start_nodes({3, 4, 5, 6, 7, 8});
  expect_single_leader();
}

TEST_F(RemovedReplicaScenario, OldDisksThatReachNoMemberElectNoLeader) {
  keeps_membership_records_ = true;
  replace_founders();
  EXPECT_EQ(count_elections_of_isolated_founders(), 0);
  EXPECT_EQ(get_status(1).wait_reason, WaitReason::kLaterLog);
  heal_network();
  expect_single_leader();
}

TEST_F(RemovedReplicaScenario, KnownIssueOldDisksWithOldStateDirectoriesCommitConflictingEntries) {
  replace_founders();
  bool is_correct = false;
  try {
    is_correct = count_elections_of_isolated_founders() == 0;
  } catch (const Violation& violation) {
    RecordProperty("violation", violation.what());
  }
  check_known_issue(is_correct, "removed replicas elect a second leader");
}

// See journal/membership-records.md.
TEST_F(RemovedReplicaScenario, KnownIssueReadOnlyStateDirectoriesBlockTheSecondChange) {
  start_cluster({.replica_count = 5, .node = {.keeps_membership_records = true}});
  get_history().set_min_quorum_size(2);
  for (const ReplicaId id : {1, 2, 3}) get_node(id).make_state_directory_read_only();
  ASSERT_TRUE(remove_member(5).is_ok());
  advance_time(10 * kSecond);
  const NodeReply reply = send_member_request(1, RequestType::kRemoveMember, 4);
  ASSERT_TRUE(reply.is_ok() || reply.header.reason == Reason::kChangeInProgress);
  check_known_issue(reply.is_ok(), "the first change is never recorded");
}

TEST_F(RemovedReplicaScenario, MemberWithADiskFromBeforeAChangeHelpsToRecover) {
  start_cluster({.replica_count = 4, .node = {.keeps_membership_records = true}});
  get_history().set_min_quorum_size(2);
  const DiskImage image = get_node(2).get_disk().copy_image();
  ASSERT_TRUE(remove_member(4).is_ok());
  commit_commands(3);
  advance_time(kSecond);
  power_off_nodes({1, 2, 3, 4});
  reboot_with_disk(2, image);
  start_nodes({1, 3, 4});
  converge_cluster();
}

TEST_F(RemovedReplicaScenario, ReplicasAskTheMembersOfTheirConfiguration) {
  replace_founders();
  recycle_logs();
  restart_without_tables({4, 5, 6, 7, 8}, {1, 2, 3});
  start_old_disks();
  start_nodes({3});
  expect_single_leader();
}

TEST_F(RemovedReplicaScenario, MembersReportToTheReplicasOfTheirConfiguration) {
  replace_founders();
  recycle_logs();
  restart_without_tables({4, 5, 6, 7, 8}, {});
  restart_without_tables({1, 2, 3}, {4, 5, 6, 7, 8});
  // The members' dials stay unanswered meanwhile.
  power_off_nodes({1, 2, 3});
  advance_time(kSecond);
  start_old_disks();
  start_nodes({3});
  expect_single_leader();
}

TEST_F(RemovedReplicaScenario, MembersReportToTheAddressesInTheirLogs) {
  replace_founders();
  restart_without_tables({4, 5, 6, 7, 8}, {1, 2, 3});
  restart_without_tables({1, 2, 3}, {4, 5, 6, 7, 8});
  start_old_disks();
  expect_single_leader();
}

TEST_F(RemovedReplicaScenario, ReplicasAskAMemberThatIgnoresTheirPreVotes) {
  replace_founders(5, {3, 4}, {4, 3, 2, 1});
  recycle_logs();
  restart_without_tables({5, 6, 7, 8}, {1, 2, 3, 4});
  restart_without_tables({1, 2, 3, 4}, {6, 7, 8});
  start_old_disks();
  expect_single_leader({1, 2, 3, 4});
}

TEST_F(RemovedReplicaScenario, OneReplicaThatKnowsOfItsRemovalBlocksTheOthers) {
  replace_founders(5, {3, 4}, {5, 4, 3, 2, 1});
  wait_until("replica 5 knows of its removal", [&] { return get_status(5).wait_reason == WaitReason::kRemoved; });
  set_partition({6, 7, 8});
  start_old_disks();
  start_nodes({3, 4});
  advance_time(10 * get_cluster().get_config().recovery_timeout_ns);
  heal_network();
  expect_single_leader({1, 2, 3, 4, 5});
}

TEST_F(RemovedReplicaScenario, ReplicasAskTheLeader) {
  replace_founders();
  recycle_logs();
  restart_without_tables({4, 5, 6, 7, 8}, {1, 2, 3});
  ReplicaIds follower_ids = {4, 5, 6, 7, 8};
  std::erase(follower_ids, wait_for_leader());
  restart_without_tables({1, 2, 3}, follower_ids);
  start_old_disks();
  expect_single_leader();
}

TEST_F(RemovedReplicaScenario, MembersReportSoonAfterAnotherProcessHasLeftTheAddress) {
  replace_founders();
  crash_nodes({1, 2});
  {
    std::list<SimulatedEndpoint> endpoints;
    for (const ReplicaId id : {1, 2, 3}) {
      endpoints
          .emplace_back(get_network(), EndpointOptions{.host_id = id, .replica_id = 99, .address = get_address(id)})
          .start_listening();
    }
    advance_time(kSecond);
  }
  restart_without_tables({1, 2, 3}, {4, 5, 6, 7, 8});
  start_old_disks();
  expect_single_leader();
}

TEST_F(RemovedReplicaScenario, OneSpareCannotStopAReplicaThatHasALeader) {
  start_cluster({.replica_count = 3, .spare_count = 2});
  for (const ReplicaId id : {1, 2, 3, 1, 2, 3}) {
    report_removal(4, id);
    EXPECT_EQ(get_status(id).leader_id, 1);
  }
  converge_cluster();
}

TEST_F(RemovedReplicaScenario, LeaderAcceptsTheReportsOfTwoUnknownReplicas) {
  start_cluster({.replica_count = 3, .spare_count = 2});
  get_history().allow_false_removals();
  for (const ReplicaId id : {4, 5}) report_removal(id, 1);
  EXPECT_EQ(get_status(1).wait_reason, WaitReason::kRemoved);
}

TEST_F(RemovedReplicaScenario, OnlyASpareThatCanNeverJoinCountsAsRemoved) {
  start_cluster({.replica_count = 3, .spare_count = 3});
  start_nodes({4, 5, 6});
  ASSERT_TRUE(send_member_request(1, RequestType::kAddLearner, 5).is_ok());
  advance_time(4 * get_cluster().get_config().recovery_timeout_ns);
  EXPECT_EQ(get_status(4).wait_reason, WaitReason::kRemoved);
  EXPECT_FALSE(send_member_request(1, RequestType::kAddLearner, 4).is_ok());
  ASSERT_TRUE(send_member_request(1, RequestType::kAddLearner, 6).is_ok());
  converge_cluster();
}

TEST_F(RemovedReplicaScenario, UncommittedRemovalIsNotReported) {
  start_cluster();
  set_partition({1, 5});
  EXPECT_FALSE(send_member_request(1, RequestType::kRemoveMember, 5).is_ok());
  ASSERT_FALSE(get_status(1).membership.has_voter(5));
  advance_time(4 * get_cluster().get_config().recovery_timeout_ns);
  heal_network();
  converge_cluster();
  EXPECT_TRUE(get_status(1).membership.has_voter(5));
  EXPECT_NE(get_status(5).leader_id, 0);
}

}  // namespace
}  // namespace flatlog
