#include "simulation/raw_client.h"
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

constexpr NetworkConditions kLossyPartitions{.drops_frames_on_blocked_link = true};
constexpr Nanoseconds kForever = 1000 * kSecond;

// Returns `frame`, an append, without its entries above `last_index`.
PeerFrame truncate_append(PeerFrame frame, Index last_index) {
  Bytes entries = Bytes(frame.bytes).subspan(sizeof(AppendRequest));
  std::size_t size_bytes = sizeof(AppendRequest);
  while (const std::optional<Entry> entry = take_entry(entries)) {
    if (entry->header.index <= last_index) size_bytes += get_entry_size(entry->payload.size());
  }
  frame.bytes.resize(size_bytes);
  store_struct(frame.bytes, make_frame_header(frame.type, size_bytes));
  return frame;
}

class ReplicationScenario : public Scenario {
 protected:
  // Leaves a command, which no client retries, in the logs of `ids` only. Replica 1 is among them.
  CommandId append_uncommitted_command(const ReplicaIds& ids) {
    SimulatedClient& client = get_cluster().add_client();
    wait_for_outcome(client.submit_command());
    converge_cluster();
    set_partition(ids);
    const CommandId id = client.submit_command();
    advance_time(30 * kMillisecond);
    client.pause_process(kForever);
    return id;
  }

  void cut_appends_after(Index last_index) {
    set_drop_rule([this, last_index](const PeerFrame& frame) {
      if (frame.type != PeerMessageType::kAppendRequest) return false;
      deliver_frames({truncate_append(frame, last_index)});
      return true;
    });
  }
};

TEST_F(ReplicationScenario, ReplyWaitsForTheSyncOfAMajority) {
  start_cluster();
  stall_disks({3, 4, 5}, 150 * kMillisecond);
  const CommandId id = get_client().submit_command();
  advance_time(140 * kMillisecond);
  EXPECT_FALSE(get_history().is_applied(id));
  EXPECT_EQ(wait_for_outcome(id), Status::kOk);
}

TEST_F(ReplicationScenario, LeaderDoesNotCountItsOwnUnsyncedEntry) {
  start_cluster();
  stall_disks({1, 4, 5}, 150 * kMillisecond);
  const CommandId id = get_client().submit_command();
  advance_time(140 * kMillisecond);
  EXPECT_FALSE(get_history().is_applied(id));
  const Term term = get_status(1).term;
  power_off_nodes({1});
  start_nodes({1});
  EXPECT_EQ(wait_for_outcome(id), Status::kOk);
  converge_cluster();
  EXPECT_GT(get_status(1).term, term);
}

TEST_F(ReplicationScenario, ReorderedWriteCompletionsSurviveRepeatedPowerLoss) {
  ClusterOptions options{.replica_count = 3};
  options.config.write_depth = 4;
  options.node.disk.max_latency_ns = 5 * kMillisecond;
  start_cluster(options);
  for (int round = 0; round < 10; ++round) {
    std::vector<CommandId> ids;
    for (; ids.size() < 12; advance_time(500 * kMicrosecond)) ids.push_back(get_client().submit_command());
    power_off_nodes({1, 2, 3});
    start_nodes({1, 2, 3});
    for (const CommandId id : ids) EXPECT_EQ(wait_for_outcome(id), Status::kOk);
  }
  converge_cluster();
}

TEST_F(ReplicationScenario, LeaderThatAnsweredAheadOfItsDiskRecoversAfterPowerLoss) {
  start_cluster({.replica_count = 3});
  stall_disks({1}, kForever);
  commit_commands(10, 1000);
  ASSERT_TRUE(send_request(1, RequestType::kCheckpoint, view_bytes(CheckpointRequest{.saves_snapshot = 1})).is_ok());
  advance_time(30 * kMillisecond);
  ASSERT_GT(get_status(1).applied_index, get_status(1).durable_index);
  power_off_nodes({1});
  stall_disks({1}, 0);
  start_nodes({1});
  converge_cluster();
}

TEST_F(ReplicationScenario, EntryIsReplacedWhileItsWriteIsInFlight) {
  start_cluster({.network = kLossyPartitions});
  SimulatedClient& client = get_cluster().add_client();
  wait_for_outcome(client.submit_command());
  converge_cluster();
  set_partition({1, 2});
  stall_disks({2}, kSecond);
  const CommandId id = client.submit_command();
  advance_time(10 * kMillisecond);
  client.pause_process(kForever);
  wait_for_leader(1);
  set_partition({1});
  commit_commands(3);
  EXPECT_LT(get_status(2).durable_index, get_status(2).last_index);
  heal_network();
  converge_cluster();
  power_off_nodes({2});
  start_nodes({2});
  converge_cluster();
  EXPECT_FALSE(get_history().is_applied(id));
}

TEST_F(ReplicationScenario, RepeatedAppendsTruncateNothing) {
  start_cluster({.replica_count = 3});
  std::vector<PeerFrame> frames;
  set_drop_rule([&](const PeerFrame& frame) {
    frames.push_back(frame);
    return false;
  });
  commit_commands(10);
  heal_network();
  converge_cluster();
  const Index last_index = get_status(2).last_index;
  std::ranges::reverse(frames);
  deliver_frames(frames);
  EXPECT_FALSE(get_cluster().wait_until([&] { return get_status(2).last_index < last_index; }, 200 * kMillisecond));
  converge_cluster();
}

TEST_F(ReplicationScenario, HeartbeatDoesNotCommitADivergentSuffix) {
  start_cluster({.network = kLossyPartitions});
  const CommandId id = append_uncommitted_command({1, 2});
  const Index common_index = get_status(3).last_index;
  wait_for_leader(1);
  commit_commands(2);
  cut_appends_after(common_index);
  get_network().unblock_all_links();
  advance_time(80 * kMillisecond);
  EXPECT_EQ(get_status(2).commit_index, common_index);
  heal_network();
  converge_cluster();
  EXPECT_FALSE(get_history().is_applied(id));
}

// Figure 8 of the Raft paper.
TEST_F(ReplicationScenario, EntryOfAnEarlierTermIsNotCommittedByCounting) {
  start_cluster({.replica_count = 3, .network = kLossyPartitions});
  const CommandId id = append_uncommitted_command({1});
  const Index index = get_status(1).last_index;
  set_drop_rule([](const PeerFrame& frame) { return frame.type == PeerMessageType::kAppendRequest; });
  elect_leader(2);
  advance_time(5 * kMillisecond);
  crash_nodes({2});

  get_network().unblock_all_links();
  elect_leader(1);
  cut_appends_after(index);
  wait_until("a majority holds the entry", [&] { return get_status(3).durable_index == index; });
  advance_time(30 * kMillisecond);
  crash_nodes({1});

  heal_network();
  start_nodes({2});
  elect_leader(2);
  start_nodes({1});
  converge_cluster();
  EXPECT_FALSE(get_history().is_applied(id));
}

TEST_F(ReplicationScenario, AcknowledgementsOfAnEarlierTermAreNotCounted) {
  start_cluster({.replica_count = 3, .network = kLossyPartitions});
  set_drop_rule([](const PeerFrame& frame) { return frame.type == PeerMessageType::kAppendResponse; });
  const CommandId id = get_client().submit_command();
  wait_until("the leader steps down", [&] { return !get_node(1).is_leader(); });
  const std::vector<PeerFrame> acknowledgements = get_dropped_frames();
  elect_leader(1);
  deliver_frames(acknowledgements);
  advance_time(50 * kMillisecond);
  EXPECT_FALSE(get_history().is_applied(id));
  heal_network();
  EXPECT_EQ(wait_for_outcome(id), Status::kOk);
}

TEST_F(ReplicationScenario, WriteErrorStopsTheReplicaWithoutAnAcknowledgement) {
  start_cluster({.replica_count = 3});
  crash_nodes({3});
  get_node(2).fail_disk_writes();
  const CommandId id = get_client().submit_command();
  advance_time(kSecond);
  EXPECT_FALSE(get_node(2).is_running());
  EXPECT_FALSE(get_history().is_applied(id));
  start_nodes({2, 3});
  EXPECT_EQ(wait_for_outcome(id), Status::kOk);
}

TEST_F(ReplicationScenario, EachReplicaDownInTurnCausesNoRefusalAndCatchesUp) {
  start_cluster({.observer_count = 2});
  for (const ReplicaId id : {2, 3, 4, 5, 6, 7, 1}) {
    crash_nodes({id});
    commit_commands(40, 2000);
    start_nodes({id});
    converge_cluster();
  }
}

TEST_F(ReplicationScenario, UncommittedEntriesDoNotFillTheLogOfAFastFollower) {
  // Whether the entries would fill the log depends on the schedule, and holds for about 7% of the seeds.
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    ClusterOptions options{.seed = seed, .replica_count = 3, .network = kLossyPartitions};
    options.config.ring_size_bytes = 256 * kKibibyte;
    options.config.disk_stall_timeout_ns = kForever;
    options.node.disk.block_size_bytes = 4096;
    start_cluster(options);
    // Replica 2 writes each entry as its own batch, and no entry commits.
    stall_disks({1, 3}, 80 * kMillisecond);
    for (int count = 0; count < 60; ++count, advance_time(kMillisecond)) get_client().submit_command();
    set_partition({2});
    crash_nodes({3});
    advance_time(30 * kMillisecond);
    crash_nodes({1});
    heal_network();
    start_nodes({1});
    elect_leader(1);
    commit_commands(1);
  }
}

TEST_F(ReplicationScenario, LeaderRefusesCommandsWhileNoMajorityHasLogSpace) {
  start_cluster({.replica_count = 3});
  RawClient client(get_cluster(), 1);
  const SessionId session_id = client.register_session();
  for (const ReplicaId id : {2, 3}) get_node(id).pause_task("snapshotter", kForever);
  ReplyHeader reply{.status = Status::kOk};
  CommandId id = 0;
  for (Sequence sequence = 1; sequence <= 400 && reply.status == Status::kOk; ++sequence) {
    advance_time(20 * kMillisecond);  // The followers report their free space, and the leader's snapshots keep up.
    id = get_history().create_command(1000);
    reply = client.execute_command(session_id, sequence, id, sequence);
  }
  ASSERT_EQ(reply.status, Status::kBusy);
  EXPECT_EQ(reply.reason, Reason::kLogFull);
  EXPECT_GT(get_status(1).log_free_bytes, get_status(1).log_capacity_bytes / 4);
  const Index last_index = get_status(1).last_index;
  advance_time(20 * kMillisecond);
  EXPECT_GE(get_status(1).commit_index, last_index);
  advance_time(get_cluster().get_config().election_timeout_ns);  // The last result record follows within this time.
  EXPECT_EQ(get_status(1).commit_index, get_status(1).last_index);

  // One follower with space makes a majority.
  get_node(2).pause_task("snapshotter", 0);
  wait_until("replica 2 frees its log",
             [&] { return get_status(2).log_free_bytes > get_status(2).log_capacity_bytes / 2; });
  advance_time(20 * kMillisecond);
  commit_commands(1);
  EXPECT_FALSE(get_history().is_applied(id));
  EXPECT_EQ(get_history().get_leader_count(), 1);
}

TEST_F(ReplicationScenario, PausedFollowerHoldsNoRingSpace) {
  start_cluster({.network = {.buffer_size_bytes = 4 * kKibibyte}});
  get_node(2).pause_process(kForever);
  commit_commands(200, 2000);
  EXPECT_EQ(get_history().get_leader_count(), 1);
  get_node(2).pause_process(0);
  converge_cluster();
}

TEST_F(ReplicationScenario, CatchUpFinishesWhileTheLogKeepsWrapping) {
  ClusterOptions options{.replica_count = 3};
  options.config.state_machine_options["snapshot_padding_bytes"] = 40'000;
  start_cluster(options);
  const SimulatedSubscriber& subscriber = get_cluster().add_subscriber();
  crash_nodes({3});
  commit_commands(200, 2000);
  ASSERT_GT(get_status(2).first_retained_index, 10);
  start_nodes({3});
  wait_until("replica 3 catches up under load", [&] {
    commit_commands(1, 2000);
    return get_status(3).applied_index + 2 >= get_status(1).commit_index;
  });
  wait_until("the subscriber catches up", [&] { return subscriber.get_next_index() > get_status(1).commit_index; });
}

TEST_F(ReplicationScenario, StalledSnapshotTransferDoesNotBlockCommits) {
  ClusterOptions options{.replica_count = 3, .network = {.buffer_size_bytes = 4 * kKibibyte}};
  options.config.state_machine_options["snapshot_padding_bytes"] = 40'000;
  start_cluster(options);
  crash_nodes({3});
  commit_commands(200, 2000);
  start_nodes({3});
  const std::uint64_t read_bytes = get_node(2).get_disk().get_read_bytes();
  wait_until("the transfer starts", [&] { return get_node(2).get_disk().get_read_bytes() > read_bytes; });
  get_node(3).pause_process(kForever);
  commit_commands(300, 2000);
  get_node(3).pause_process(0);
  converge_cluster();
}

TEST_F(ReplicationScenario, FollowerWithAFullLogAndUnwrittenEntriesInstallsASnapshot) {
  ClusterOptions options{.replica_count = 3, .network = kLossyPartitions};
  options.config.ring_size_bytes = 256 * kKibibyte;

  options.config.disk_stall_timeout_ns = kForever;
  start_cluster(options);
  // The follower's ring collects more than its log can hold, and then the others recycle their logs.
  stall_disks({3}, kForever);
  commit_commands(110, 2000);
  set_partition({3});
  commit_commands(300, 2000);
  heal_network();
  advance_time(kSecond);
  stall_disks({3}, 0);
  converge_cluster();
  EXPECT_GT(get_status(3).first_retained_index, 200);
}

TEST_F(ReplicationScenario, PowerLossAtEveryStepOfASnapshotInstallLosesNothing) {
  for (std::uint64_t operation_count = 1; operation_count <= 30; ++operation_count) {
    start_cluster({.replica_count = 3});
    crash_nodes({3});
    commit_commands(60, 4000);
    get_node(3).set_exit_callback([&] {
      power_off_nodes({3});
      start_nodes({3});
    });
    get_node(3).get_disk().crash_at_operation(operation_count);
    start_nodes({3});
    converge_cluster();
    EXPECT_GT(get_status(3).snapshot_index, 0);
  }
}

TEST_F(ReplicationScenario, SnapshotIsNotRepeatedBeforeTheLogWriterFreesItsSegments) {
  ClusterOptions options{.replica_count = 3};
  options.config.segment_size_bytes = kMebibyte;
  start_cluster(options);
  const Fiber load(get_cluster().get_scheduler(), [&] {
    for (;; advance_time(200 * kMicrosecond)) get_client().submit_command(1000);
  });
  for (std::uint64_t count = 1; count <= 5; ++count) {
    wait_until("the next snapshot", [&] { return get_status(1).snapshot_count >= count; });
    advance_time(20 * kMillisecond);
    ASSERT_EQ(get_status(1).snapshot_count, count);
  }
}

TEST_F(ReplicationScenario, SlowSnapshotDelaysNoCommit) {
  ClusterOptions options{.replica_count = 3};
  options.config.state_machine_options["snapshot_padding_bytes"] = 400'000;
  options.config.snapshot_bytes_per_s = 200 * kKibibyte;
  start_cluster(options);
  ASSERT_TRUE(send_request(1, RequestType::kCheckpoint, view_bytes(CheckpointRequest{.saves_snapshot = 1})).is_ok());
  wait_until("the leader saves a snapshot", [&] { return get_status(1).is_saving_snapshot != 0; });
  for (int count = 0; count < 10; ++count, advance_time(50 * kMillisecond)) {
    const Nanoseconds start_ns = get_now_ns();
    commit_commands(1);
    EXPECT_LE(get_now_ns() - start_ns, 2 * kMillisecond);
  }
  EXPECT_EQ(get_status(1).is_saving_snapshot, 1);
}

TEST_F(ReplicationScenario, SnapshotsOfOneIndexAreIdenticalAfterAnInstall) {
  start_cluster({.replica_count = 3, .observer_count = 1});
  crash_nodes({3, 4});
  commit_commands(120, 2000);
  start_nodes({3, 4});
  converge_cluster();
  const Index index = send_request(1, RequestType::kCheckpoint, view_bytes(CheckpointRequest{})).header.index;
  for (const ReplicaId id : {1, 2, 3, 4}) {
    wait_until("the checkpoint is reached", [&] { return get_status(id).state_checksum_index == index; });
    EXPECT_EQ(get_status(id).state_checksum, get_status(1).state_checksum);
  }
  EXPECT_NE(get_status(1).state_checksum, 0);
}

TEST_F(ReplicationScenario, ReplicaWithCorruptSnapshotsIsRepairedBeforeItLeads) {
  start_cluster({.replica_count = 3});
  commit_commands(150, 2000);
  crash_nodes({1, 2, 3});
  for (const auto& [name, content] : get_node(3).get_disk().copy_image()) {
    if (name.find("snapshot") == std::string::npos) continue;
    for (std::size_t offset = 100; offset < content.size(); offset += 512)
      get_node(3).get_disk().flip_bit(name, offset);
  }
  start_nodes({2, 3});
  expect_no_service();
  EXPECT_EQ(get_status(3).recovery_state, RecoveryState::kDamaged);
  start_nodes({1});
  converge_cluster();
}

TEST_F(ReplicationScenario, WallClockJumpOnTheLeaderIsSlewed) {
  start_cluster();
  const Nanoseconds start_log_time_ns = get_history().get_log_time_ns();
  get_node(1).get_clock().jump_wall_clock(86'400 * kSecond);
  get_node(2).get_clock().jump_wall_clock(86'400 * kSecond);
  advance_time(kSecond);
  commit_commands(1);
  crash_nodes({1});
  elect_leader(2);
  commit_commands(1);
  EXPECT_LT(get_history().get_log_time_ns() - start_log_time_ns, 2 * kSecond);
}

}  // namespace
}  // namespace flatlog
