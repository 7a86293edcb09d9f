// Replicas that return with an empty or old disk.
#include <gmock/gmock.h>

#include "protocol/process_notice.h"
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

const ReplicaIds kAllIds = {1, 2, 3, 4, 5};

class RejoinScenario : public Scenario {
 protected:
  void SetUp() override {
    start_cluster({.network = {.drops_frames_on_blocked_link = true}});
    for (const ReplicaId id : kAllIds) old_images_[id] = get_node(id).get_disk().copy_image();
  }

  const DiskImage& get_old_image(ReplicaId id) { return old_images_.at(id); }
  RecoveryState get_recovery_state(ReplicaId id) { return get_status(id).recovery_state; }

  void wait_for_state(ReplicaId id, RecoveryState state) {
    wait_until(fmt::format("replica {} is {}", id, get_name(state)),
               [&] { return get_status(id).id == id && get_recovery_state(id) == state; });
  }

  // Leaves the latest commands on replicas 1, 2 and 3 only.
  void commit_on_bare_majority() {
    set_partition({4, 5});
    commit_commands(3);
  }

  // Cuts all power after more commits, and starts `ids`, of which some have old and some empty disks.
  void reboot_cluster(const ReplicaIds& ids, const ReplicaIds& old_ids, const ReplicaIds& empty_ids) {
    commit_on_bare_majority();
    power_off_nodes(kAllIds);
    heal_network();
    for (const ReplicaId id : old_ids) get_node(id).replace_disk(get_old_image(id));
    for (const ReplicaId id : empty_ids) get_node(id).replace_disk({});
    start_nodes(ids);
  }

  void expect_full_recovery() {
    commit_commands(1);
    heal_network();
    start_nodes(kAllIds);
    converge_cluster();
  }

  void expect_wait_for_intact_copy(const DiskImage& image) {
    commit_on_bare_majority();
    set_partition({1, 2});
    reboot_with_disk(3, image);
    expect_no_service();
    set_partition({1});
    expect_full_recovery();
  }

 private:
  std::map<ReplicaId, DiskImage> old_images_;
};

TEST_F(RejoinScenario, OldDiskFormsNoMajorityWithReplicasThatLackTheEntry) {
  expect_wait_for_intact_copy(get_old_image(3));
}

TEST_F(RejoinScenario, EmptyDiskFormsNoMajorityWithReplicasThatLackTheEntry) { expect_wait_for_intact_copy({}); }

TEST_F(RejoinScenario, ProcessRestartsNeedOnlyAMajority) {
  commit_on_bare_majority();
  crash_nodes(kAllIds);
  heal_network();
  start_nodes({3, 4, 5});
  expect_full_recovery();
}

TEST_F(RejoinScenario, DelayedVoteOfAWipedReplicaElectsNobody) {
  const Term term = get_status(1).term;
  // Replica 2 campaigns for the next term, and only replica 3 hears it.
  set_drop_rule([&](const PeerFrame& frame) {
    const bool is_next_term = load_struct<PeerHeader>(frame.bytes).term > term;
    return is_next_term && !(frame.source == 2 && frame.destination == 3);
  });
  ASSERT_TRUE(send_member_request(1, RequestType::kTransferLeadership, 2).is_ok());
  wait_until("replica 3 votes", [&] { return get_status(3).term > term; });
  get_node(2).pause_process(100 * kSecond);
  const std::vector<PeerFrame> delayed_frames = get_dropped_frames();
  set_partition({2});
  reboot_with_disk(3, {});
  wait_for_state(3, RecoveryState::kVerified);
  commit_commands(1);

  heal_network();
  get_node(2).pause_process(0);
  for (int count = 0; count < 50; ++count) {
    deliver_frames(delayed_frames);
    advance_time(kMillisecond);
    EXPECT_FALSE(get_node(2).is_leader());
  }
  converge_cluster();
}

TEST_F(RejoinScenario, RolledBackLeaderCannotReuseTheVotesOfItsTerm) {
  std::vector<PeerFrame> votes;
  set_drop_rule([&](const PeerFrame& frame) {
    if (frame.type == PeerMessageType::kPreVoteResponse || frame.type == PeerMessageType::kVoteResponse) {
      votes.push_back(frame);
    }
    return false;
  });
  crash_nodes({1});
  elect_leader(3);
  commit_commands(1);
  // Replica 3 hears nothing but those votes.
  set_drop_rule([](const PeerFrame& frame) { return frame.destination == 3; });
  reboot_with_disk(3, get_old_image(3));
  for (int count = 0; count < 100; ++count) {
    deliver_frames(votes);
    advance_time(20 * kMillisecond);
    EXPECT_FALSE(get_node(3).is_leader());
  }
  expect_full_recovery();
}

TEST_F(RejoinScenario, DeposedLeaderCommitsNothingWithAnUnverifiedAcknowledgement) {
  get_node(1).pause_process(100 * kSecond);
  set_partition({1, 2});
  wait_for_leader(1);
  commit_commands(1);
  set_partition({1, 2, 3});
  reboot_with_disk(3, get_old_image(3));
  const Index commit_index = get_status(1).commit_index;
  get_node(1).pause_process(0);
  wait_until("replica 3 follows the deposed leader", [&] { return get_status(3).leader_id == 1; });
  advance_time(50 * kMillisecond);
  EXPECT_EQ(get_status(1).commit_index, commit_index);
  EXPECT_EQ(get_recovery_state(3), RecoveryState::kUnverified);
  heal_network();
  converge_cluster();
}

TEST_F(RejoinScenario, DeposedLeaderCompletesNoRoundWithSuccessiveRollbacks) {
  ClusterOptions options{.network = {.drops_frames_on_blocked_link = true}};
  options.config.election_timeout_ns = kSecond;
  options.config.recovery_timeout_ns = 2 * kSecond;
  start_cluster(options);
  set_partition({5});
  advance_time(3 * kSecond);
  const Index commit_index = get_status(1).commit_index;
  const DiskImage second_image = get_node(2).get_disk().copy_image();
  const DiskImage third_image = get_node(3).get_disk().copy_image();
  // Replica 1 runs only until `id`, rebooted on `image`, has acknowledged its last entry.
  const auto acknowledge_after_rollback = [&](ReplicaId id, const DiskImage& image) {
    set_partition({1, id});
    reboot_with_disk(id, image);
    get_node(1).pause_process(0);
    wait_until("the entry is stored", [&] { return get_status(id).durable_index > commit_index; });
    advance_time(5 * kMillisecond);
    get_node(1).pause_process(100 * kSecond);
    set_partition({1});
  };

  // The round's recovery set is 1, 2, 3 and 4.
  acknowledge_after_rollback(4, get_node(4).get_disk().copy_image());
  elect_leader(5);
  commit_commands(1);
  acknowledge_after_rollback(2, second_image);
  wait_for_state(2, RecoveryState::kVerified);
  acknowledge_after_rollback(3, third_image);
  get_node(1).pause_process(0);
  advance_time(50 * kMillisecond);
  EXPECT_EQ(get_status(1).commit_index, commit_index);
  expect_full_recovery();
}

// A full ring postpones the next round, so the round outlasts the wait of its recovery set.
TEST_F(RejoinScenario, DeposedLeaderWithAFullRingCompletesNoRoundWithSuccessiveRollbacks) {
  ClusterOptions options;
  options.config.ring_size_bytes = 32 * kKibibyte;
  options.config.segment_size_bytes = 128 * kKibibyte;
  start_cluster(options);
  std::map<ReplicaId, PeerFrame> last_responses;
  ReplicaIds connected_ids = {1, 2, 3, 4};
  const auto is_connected = [&](ReplicaId id) { return std::ranges::count(connected_ids, id) > 0; };
  set_drop_rule([&](const PeerFrame& frame) {
    // A new connection is not read without its notice, and would lose the repeated responses.
    if (frame.type == PeerMessageType{ProcessNotice::kType}) return false;
    if (is_connected(frame.source) != is_connected(frame.destination)) return true;
    if (frame.destination == 1 && frame.type == PeerMessageType::kAppendResponse) last_responses[frame.source] = frame;
    return false;
  });
  const Nanoseconds wait_ns = 2 * get_cluster().get_config().recovery_timeout_ns;
  advance_time(wait_ns);
  const Index commit_index = get_status(1).commit_index;
  std::map<ReplicaId, DiskImage> images;
  for (const ReplicaId id : {2, 3}) images[id] = get_node(id).get_disk().copy_image();
  // The network repeats the last response of each disconnected replica, so that replica 1 does not step down.
  const Fiber repeater(get_cluster().get_scheduler(), [&] {
    for (;; advance_time(10 * kMillisecond)) {
      for (const auto& [id, frame] : last_responses) {
        if (!is_connected(id)) deliver_frames({frame});
      }
    }
  });

  // Each reboot starts a round. The recovery set of the last one is 1, 2, 3 and 4.
  connected_ids = {1, 4};
  for (Index last_index = 0; last_index < get_status(1).last_index; advance_time(100 * kMillisecond)) {
    last_index = get_status(1).last_index;
    power_off_nodes({4});
    start_nodes({4});
  }
  advance_time(wait_ns);
  for (const ReplicaId id : {2, 3}) {
    const ReplicaId previous_id = connected_ids.back();
    connected_ids = {1};
    get_network().unblock_all_links();
    wait_for_state(previous_id, RecoveryState::kVerified);
    connected_ids = {1, id};
    // The drop rule does not apply to a fetch.
    for (const ReplicaId other_id : {2, 3, 4, 5}) get_network().block_link(id, other_id);
    reboot_with_disk(id, images[id]);
    wait_until("the round is stored", [&] { return get_status(id).durable_index == get_status(1).last_index; });
    advance_time(wait_ns);
  }
  EXPECT_TRUE(get_node(1).is_leader());
  EXPECT_EQ(get_status(1).commit_index, commit_index);
  last_responses.clear();
  expect_full_recovery();
}

// See journal/bugs/consensus/uncommitted-no-ops-fill-log.md.
TEST_F(RejoinScenario, RebuildsWhileAMajorityIsStalledDoNotFillAFollowersLog) {
  ClusterOptions options;
  options.node.disk.block_size_bytes = 4096;
  start_cluster(options);
  // The no-ops must start inside a segment, so that committing the first ones frees no segment.
  do {
    commit_commands(1);
    advance_time(kSecond);
  } while (get_status(4).log_free_bytes % options.config.segment_size_bytes < options.config.segment_size_bytes / 2);
  const ReplicaIds stalled_ids = {1, 2, 3};
  stall_disks(stalled_ids, 20 * kSecond);
  // A round for each rebuild of replica 5 would take one of the 48 blocks in the log of replica 4.
  for (int count = 0; count < 60; ++count, advance_time(200 * kMillisecond)) {
    get_node(5).replace_disk({});
    start_nodes({5});
  }
  set_partition({4, 5});
  crash_nodes(stalled_ids);
  advance_time(10 * kSecond);
  start_nodes(stalled_ids);
  commit_commands(1);
  const Index commit_index = get_history().get_applied_commands().back().index;
  heal_network();
  const auto has_command = [&] {
    return std::min(get_status(4).applied_index, get_status(4).durable_index) >= commit_index;
  };
  wait_until("replica 4 stores the next leader's entries", has_command);
}

// Replicas 1, 2, 4 and 5 are a recovery set, but only after replica 5 has run for the recovery timeout.
TEST_F(RejoinScenario, RebootsBesideAStalledVoterStartNoRoundUntilTheRecoverySetHasWaited) {
  ClusterOptions options;
  options.config.recovery_timeout_ns = 2 * kSecond;
  start_cluster(options);
  stall_disks({3}, 20 * kSecond);
  power_off_nodes({4, 5});
  start_nodes({4, 5});
  advance_time(kSecond);
  const Index last_index = get_status(1).last_index;
  ASSERT_LT(get_status(1).commit_index, last_index);
  for (int count = 0; count < 60; ++count, advance_time(200 * kMillisecond)) {
    power_off_nodes({5});
    start_nodes({5});
  }
  EXPECT_EQ(get_status(1).last_index, last_index);
  advance_time(2 * get_cluster().get_config().recovery_timeout_ns);
  for (const ReplicaId id : {4, 5}) EXPECT_EQ(get_recovery_state(id), RecoveryState::kVerified);
}

TEST_F(RejoinScenario, EmptyReplicaStaysDamagedAcrossARestartWithPartOfTheLog) {
  // The log takes several slow writes, and the last one holds the rejoin index.
  commit_commands(30, 1000);
  get_node(3).get_disk().set_extra_latency(5 * kMillisecond);
  reboot_with_disk(3, {});
  wait_until("replica 3 has entries", [&] { return get_status(3).durable_index > 0; });
  set_partition({3});
  power_off_nodes({3});
  start_nodes({3});
  wait_for_state(3, RecoveryState::kDamaged);
  EXPECT_GT(get_status(3).last_index, 0);
  expect_full_recovery();
}

TEST_F(RejoinScenario, RebuiltReplicaReportsTheAgeOfOldResults) {
  advance_time(10 * kSecond);
  reboot_with_disk(3, {});
  wait_for_state(3, RecoveryState::kVerified);
  advance_time(kSecond);
  std::uint64_t total_count = 0;
  for (const auto& [count, age_ns] : get_node(3).get_details().result_counts) {
    total_count += count;
    EXPECT_TRUE(count == 0 || age_ns > 10 * kSecond) << "age_ns=" << age_ns;
  }
  EXPECT_GT(total_count, 0);
}

TEST_F(RejoinScenario, MarkerDetectsARestoredCopyWhileTheLeaderKnowsAHigherMatch) {
  commit_commands(150, 2000);
  set_partition({3});
  get_node(3).replace_disk(get_old_image(3));
  start_nodes({3});
  wait_for_state(3, RecoveryState::kDamaged);
  expect_full_recovery();
  EXPECT_EQ(get_history().get_leader_count(), 1);
}

TEST_F(RejoinScenario, MarkerDetectsACopyFromBeforeATruncation) {
  set_partition({1});
  for (int count = 0; count < 20; ++count) get_client().submit_command();
  advance_time(20 * kMillisecond);
  get_client().pause_process(3 * kSecond);
  const Index long_index = get_status(1).last_index;
  const ReplicaId leader_id = wait_for_leader(1);
  // Replica 1 learns the new term, and keeps its longer log.
  set_drop_rule(
      [](const PeerFrame& frame) { return frame.destination == 1 && frame.type == PeerMessageType::kAppendRequest; });
  get_network().unblock_all_links();
  wait_until("replica 1 has the new term", [&] { return get_status(1).term == get_status(leader_id).term; });
  const DiskImage image = get_node(1).get_disk().copy_image();
  heal_network();
  wait_until("replica 1 truncates", [&] { return get_status(1).durable_index == get_status(leader_id).last_index; });
  ASSERT_LT(get_status(1).last_index, long_index);
  set_partition({1});
  get_node(1).replace_disk(image);
  start_nodes({1});
  wait_for_state(1, RecoveryState::kDamaged);
  advance_time(3 * kSecond);
  expect_full_recovery();
}

TEST_F(RejoinScenario, WipedFoundersDoNotCreateANewCluster) {
  reboot_cluster({3, 4, 5}, {}, {3, 4, 5});
  advance_time(100 * kMillisecond);
  allow_bare_majority({3, 4, 5});
  expect_no_service();
  EXPECT_EQ(get_recovery_state(3), RecoveryState::kDamaged);
}

TEST(FirstElectionTest, NeedsAllFoundingMembers) {
  SimulatedCluster cluster({});
  cluster.get_node(5).crash_process();
  EXPECT_FALSE(cluster.wait_until([&] { return cluster.find_leader() != 0; }, 3 * kSecond));
  EXPECT_EQ(cluster.get_node(1).get_status().wait_reason, WaitReason::kFirstElection);
  cluster.get_node(5).start_process();
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_converged(1); }));
}

TEST_F(RejoinScenario, FiveReturnWithTwoOldDisks) {
  reboot_cluster(kAllIds, {1, 2}, {});
  expect_full_recovery();
}

TEST_F(RejoinScenario, FiveReturnWithOneEmptyAndOneOldDisk) {
  reboot_cluster(kAllIds, {1}, {2});
  expect_full_recovery();
}

TEST_F(RejoinScenario, FourReturnWithOneOldDisk) {
  reboot_cluster({2, 3, 4, 5}, {2}, {});
  expect_full_recovery();
}

TEST_F(RejoinScenario, RollingRebootWithoutWaitingRecovers) {
  for (const ReplicaId id : kAllIds) {
    get_client().submit_command();
    power_off_nodes({id});
    start_nodes({id});
    advance_time(5 * kMillisecond);
  }
  expect_full_recovery();
}

TEST_F(RejoinScenario, ThreeRebootWhileTwoKeepRunning) {
  power_off_nodes({3, 4, 5});
  start_nodes({3, 4, 5});
  expect_full_recovery();
}

TEST_F(RejoinScenario, BareMajorityNeedsTheOperator) {
  reboot_cluster({3, 4, 5}, {}, {});
  expect_no_service();
  EXPECT_EQ(get_status(3).wait_reason, WaitReason::kBareMajority);
  allow_bare_majority({3, 4, 5});
  expect_full_recovery();
}

TEST_F(RejoinScenario, TwoEmptyDisksAfterAPowerLossNeedTheOperator) {
  reboot_cluster(kAllIds, {}, {1, 2});
  expect_no_service();
  allow_bare_majority(kAllIds);
  expect_full_recovery();
}

TEST_F(RejoinScenario, BareMajorityCommandExpires) {
  reboot_cluster({3, 4, 5}, {}, {});
  set_partition({3});
  advance_time(100 * kMillisecond);
  allow_bare_majority({3, 4, 5});
  advance_time(3 * kSecond);
  heal_network();
  expect_no_service();
}

TEST_F(RejoinScenario, ThreeDamagedReplicasLeaveTheClusterUnavailable) {
  reboot_cluster(kAllIds, {}, {1, 2, 3});
  advance_time(100 * kMillisecond);
  allow_bare_majority(kAllIds);
  expect_no_service();
  EXPECT_EQ(get_status(4).wait_reason, WaitReason::kNoMajority);
}

TEST_F(RejoinScenario, HistoryDetectsAFalseRemovalAndChangedPadding) {
  start_cluster();
  ReplicaStatus status = get_status(2);
  status.wait_reason = WaitReason::kRemoved;
  EXPECT_THROW(get_history().record_status(status), Violation);
  get_history().record_padding({.checksum = 1}, 2);
  EXPECT_THROW(get_history().record_padding({.checksum = 1}, 3), Violation);
}

TEST_F(RejoinScenario, HistoryDetectsALossBeyondTheFaultBound) {
  reboot_cluster({2, 3, 4, 5}, {2, 3}, {});
  EXPECT_THAT([&] { commit_commands(1); },
              testing::ThrowsMessage<Violation>(testing::ContainsRegex("differ|verified without the log")));
}

TEST_F(RejoinScenario, ReplicaThatHoldsLostEntriesStopsAndPreservesThem) {
  // More entries than the rejoin rounds of the others append.
  set_partition({4, 5});
  commit_commands(10);
  reboot_cluster({2, 3, 4, 5}, {2, 3}, {});
  get_client().pause_process(100 * kSecond);
  get_history().exceed_fault_bound();
  wait_for_leader();
  for (int count = 0; count < 2; ++count) {
    set_partition({1});
    start_nodes({1});
    get_node(1).allow_error_exit();
    wait_for_state(1, RecoveryState::kUnverified);
    EXPECT_GT(get_status(1).commit_index, get_status(2).commit_index);
    heal_network();
    wait_until("replica 1 exits", [&] { return !get_node(1).is_running(); });
    EXPECT_THAT(get_node(1).get_last_error(), testing::HasSubstr("conflicts with this replica's committed entry"));
  }
}

}  // namespace
}  // namespace flatlog
