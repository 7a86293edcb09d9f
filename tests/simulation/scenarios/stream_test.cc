// Whether replicas tell consumers the truth about their logs, and what a node does that must fetch.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/scenario.h"
#include "storage/identity/side_records.h"
#include "stream/entry_stream.h"
#include "support/known_issue.h"

namespace flatlog {
namespace {

using ::testing::HasSubstr;

class StreamScenario : public Scenario {
 protected:
  static constexpr HostId kConsumerHostId = 9000;

  // One id pins the stream.
  EntryStream open_stream(const ReplicaIds& ids, Index first_index,
                          Nanoseconds unavailable_timeout_ns = EntryStreamOptions().unavailable_timeout_ns) {
    if (!endpoint_) {
      clock_ = std::make_unique<SimulatedClock>(get_cluster().get_scheduler());
      endpoint_ = std::make_unique<SimulatedEndpoint>(get_network(), EndpointOptions{.host_id = kConsumerHostId});
    }
    const Config& config = get_cluster().get_config();
    SourceList sources;
    for (const ReplicaId id : ids) sources.push_back({id, config.get_node(id).address, 0, ids.size() > 1});
    return {config,
            *endpoint_,
            *clock_,
            {.sources = sources,
             .first_index = first_index,
             .unavailable_timeout_ns = unavailable_timeout_ns,
             .role = ReaderRole::kSubscriber}};
  }

  // Returns whether the stream reaches the commit index of replica 1 within `timeout_ns`.
  bool read_to_end(EntryStream& stream, Nanoseconds timeout_ns) {
    advance_time(50 * kMillisecond);
    const Index commit_index = get_status(1).commit_index;
    const Nanoseconds deadline_ns = get_now_ns() + timeout_ns;
    while (stream.get_next_index() <= commit_index && get_now_ns() < deadline_ns) stream.read_entries(kMillisecond);
    return stream.get_next_index() > commit_index;
  }

  template <typename Exception>
  static bool does_read_throw(EntryStream& stream) {
    try {
      stream.read_entries(8 * kSecond);
      return false;
    } catch (const Exception&) {
      return true;
    }
  }

  // Leaves replica 1 and the observers powered off with ten commands that replicas 2 and 3 have lost.
  // They fail `split_vote_count` elections, whose terms the new history skips.
  void lose_commands(
      std::size_t observer_count, const std::function<void()>& before_commands = [] {}, Term split_vote_count = 0) {
    start_cluster({.replica_count = 3, .observer_count = observer_count});
    converge_cluster();
    const std::array images{get_node(2).get_disk().copy_image(), get_node(3).get_disk().copy_image()};
    const Term new_term = get_status(2).term + split_vote_count + 1;
    before_commands();
    commit_commands(10);
    converge_cluster();
    for (ReplicaId id = 1; id <= 3 + observer_count; ++id) power_off_nodes({id});
    get_history().exceed_fault_bound();
    get_history().clear_leaders();
    reboot_with_disk(2, images[0]);
    reboot_with_disk(3, images[1]);
    // Only replica 2 can campaign, so that there is no other split vote.
    set_drop_rule([new_term](const PeerFrame& frame) {
      return frame.source == 3 &&
             (frame.type == PeerMessageType::kPreVoteRequest ||
              (frame.type == PeerMessageType::kVoteResponse && load_struct<PeerHeader>(frame.bytes).term < new_term));
    });
    advance_time(kSecond);
    allow_bare_majority({2, 3});
    EXPECT_EQ(get_status(wait_for_leader()).term, new_term);
    set_drop_rule({});
  }

  // These are no commands, which the History would compare with the lost ones.
  void commit_checkpoints(std::size_t count) {
    for (std::size_t number = 0; number < count; ++number) {
      send_request(wait_for_leader(), RequestType::kCheckpoint, view_bytes(CheckpointRequest{}));
    }
  }

  void wrap_logs_and_restart() {
    while (std::min(get_status(2).first_retained_index, get_status(3).first_retained_index) < 100) {
      commit_checkpoints(100);
    }
    crash_nodes({2, 3});
    start_nodes({2, 3});
    wait_for_leader();
  }

  void expect_conflict_exit(ReplicaId id) {
    start_nodes({id});
    get_node(id).allow_error_exit();
    wait_until("the node exits", [&] { return !get_node(id).is_running(); });
    EXPECT_THAT(get_node(id).get_last_error(), HasSubstr("the cluster's log conflicts with this"));
  }

  // More than a follower may lack and still be sent entries.
  void commit_beyond_fetch_distance() { commit_commands(get_cluster().get_config().ring_size_bytes / 8 / 512, 512); }

 private:
  std::unique_ptr<SimulatedClock> clock_;
  std::unique_ptr<SimulatedEndpoint> endpoint_;
};

TEST_F(StreamScenario, ObserverThatRestartsAloneServesAllItsEntries) {
  start_cluster({.replica_count = 3, .observer_count = 1});
  commit_commands(10);
  converge_cluster();
  advance_time(kSecond);
  const Index last_index = get_status(4).durable_index;
  power_off_nodes({1, 2, 3});
  for (int start_count = 0; start_count < 3; ++start_count) {
    power_off_nodes({4});
    start_nodes({4});
    EntryStream stream = open_stream({4}, last_index);
    EXPECT_FALSE(stream.read_entries(5 * kSecond).entries.empty());
  }
  start_nodes({1, 2, 3});
}

TEST_F(StreamScenario, ZeroedReplacementOfACorruptSnapshotIsSavedAgain) {
  start_cluster({.replica_count = 1});
  commit_commands(20);
  advance_time(10 * kSecond);  // No entry may follow the checkpoint.
  const CheckpointRequest request{.saves_snapshot = 1};
  ASSERT_TRUE(get_cluster()
                  .create_admin_client()
                  .send_to_node(1, RequestType::kCheckpoint, view_bytes(request), kSecond)
                  .is_ok());
  advance_time(10 * kSecond);
  const std::uint64_t snapshot_count = get_status(1).snapshot_count;
  ASSERT_EQ(get_status(1).snapshot_index, get_status(1).last_index);
  SimulatedDisk& disk = get_node(1).get_disk();
  std::vector<std::byte> content = disk.copy_image().at("snapshot-0");
  const auto is_nonzero = [](std::byte byte) { return byte != std::byte{0}; };
  *std::find_if(content.rbegin(), content.rend(), is_nonzero) ^= std::byte{1};
  disk.overwrite_file("snapshot-0", content);
  bool has_overwritten = false;
  disk.set_operation_hook([&] {
    if (has_overwritten || disk.copy_image()["snapshot-1"].size() < content.size()) return;
    has_overwritten = true;
    disk.overwrite_file("snapshot-1", std::vector<std::byte>(content.size()));
    disk.add_file_event({FileEvent::Type::kExternalWrite, "snapshot-1"});
    get_node(1).get_clock().sleep_for(2 * kSecond);  // The log writer receives the event meanwhile.
  });
  EntryStream stream = open_stream({1}, 1, /*unavailable_timeout_ns=*/0);
  const auto read_snapshot = [](Term /*term*/, const SnapshotInfo& info, SnapshotInput& input) {
    std::vector<std::byte> bytes(info.size_bytes);
    input.read_bytes(bytes);
  };
  EXPECT_THROW(stream.download_snapshot(read_snapshot), ClusterUnavailable);
  advance_time(10 * kSecond);
  disk.set_operation_hook({});
  EXPECT_TRUE(has_overwritten);
  EXPECT_EQ(get_status(1).snapshot_count, snapshot_count + 1);
}

// Versions before 0.3 write no observer record.
TEST_F(StreamScenario, UpgradedObserverWithoutASourceServesTheEntriesOfItsLastRun) {
  start_cluster({.replica_count = 3, .observer_count = 1});
  commit_commands(20);
  converge_cluster();
  advance_time(kSecond);
  const Index last_index = get_status(4).last_index;
  crash_nodes({1, 2, 3, 4});
  get_node(4).get_disk().delete_file(ObserverRecord::kFileName);
  start_nodes({4});
  advance_time(kSecond);
  EXPECT_EQ(get_status(4).commit_index, last_index);
  start_nodes({1, 2, 3});
}

// See journal/bugs/events/slow-link-event-server-stays-ready.md.
TEST_F(StreamScenario, KnownIssueSourceAgeOfAnObserverOmitsTheQueueOfItsLink) {
  start_cluster({.replica_count = 3, .observer_count = 1});
  converge_cluster();
  const auto set_delay = [&](Nanoseconds delay_ns) {
    for (const ReplicaId id : {1, 2, 3}) get_network().set_link_delay(id, 4, delay_ns);
  };
  for (Nanoseconds delay_ns = 0; delay_ns <= 3 * kSecond; delay_ns += 20 * kMillisecond) {
    set_delay(delay_ns);
    advance_time(50 * kMillisecond);
  }
  commit_commands(1);
  const Index commit_index = get_history().get_applied_commands().back().index;
  advance_time(2 * kSecond);
  ASSERT_LT(get_status(4).commit_index, commit_index);
  const Nanoseconds source_age_ns = get_node(4).get_details().source_age_ns;
  set_delay(0);
  check_known_issue(source_age_ns >= 2 * kSecond, "source_age_ns is below the 2 s for which a commit is missing");
}

// The last run of the earlier version wrote no batch. See journal/bugs/streams/upgraded-observer-hides-last-entries.md.
TEST_F(StreamScenario, KnownIssueUpgradedObserverWithoutASourceWithholdsItsLastEntries) {
  start_cluster({.replica_count = 3, .observer_count = 1});
  commit_commands(20);
  converge_cluster();
  advance_time(kSecond);
  crash_nodes({1, 2, 3, 4});
  start_nodes({4});
  advance_time(kSecond);
  crash_nodes({4});
  get_node(4).get_disk().delete_file(ObserverRecord::kFileName);
  start_nodes({4});
  advance_time(kSecond);
  const bool is_log_committed = get_status(4).commit_index == get_status(4).last_index;
  start_nodes({1, 2, 3});
  check_known_issue(is_log_committed, "the observer's commit_index is below its last_index");
}

TEST_F(StreamScenario, RemovedLeaderThatRestartsAsAnObserverDoesNotCommitItsTail) {
  start_cluster({.replica_count = 3});
  // After the rebuild and the snapshot, no membership in the directory has id 1.
  reboot_with_disk(1, {});
  converge_cluster();
  ASSERT_TRUE(send_member_request(wait_for_leader(), RequestType::kTransferLeadership, 1).is_ok());
  converge_cluster();
  const Index previous_index = get_status(1).last_index;
  stall_disks({2, 3}, 20 * kMillisecond);
  send_member_request(1, RequestType::kRemoveMember, 1, 4 * kMillisecond);
  send_request(1, RequestType::kCheckpoint, view_bytes(CheckpointRequest{.saves_snapshot = 1}), 4 * kMillisecond);
  set_drop_rule([](const PeerFrame& frame) { return frame.source == 1; });
  send_request(1, RequestType::kCheckpoint, view_bytes(CheckpointRequest{}), 4 * kMillisecond);
  wait_until("the snapshot is saved", [&] { return get_status(1).snapshot_index > previous_index; });
  const Index snapshot_index = get_status(1).snapshot_index;
  ASSERT_FALSE(get_status(1).membership.has_voter(1));
  ASSERT_GT(get_status(1).durable_index, snapshot_index);

  crash_nodes({2, 3});
  get_cluster().get_config().nodes.front().is_observer = true;
  for (int start_count = 0; start_count < 3; ++start_count) {
    crash_nodes({1});
    start_nodes({1});
    advance_time(kSecond);
    ASSERT_EQ(get_status(1).commit_index, snapshot_index);
  }
  start_nodes({2, 3});
  converge_cluster();
}

TEST_F(StreamScenario, ReplicaWithLostEntriesStopsInsteadOfFetching) {
  lose_commands(0);
  commit_checkpoints(get_cluster().get_config().ring_size_bytes / 8 / sizeof(EntryHeader));
  ASSERT_EQ(get_status(2).first_retained_index, 1);
  expect_conflict_exit(1);
}

TEST_F(StreamScenario, ReplicaWithLostEntriesStopsInsteadOfInstallingASnapshot) {
  lose_commands(0);
  while (std::min(get_status(2).first_retained_index, get_status(3).first_retained_index) < 100)
    commit_checkpoints(100);
  expect_conflict_exit(1);
}

TEST_F(StreamScenario, ReplicaWithLostEntriesStopsAfterTheOthersWrappedAndRestarted) {
  lose_commands(0);
  wrap_logs_and_restart();
  expect_conflict_exit(1);
}

TEST_F(StreamScenario, NodeWithLostEntriesStopsIfBothHistoriesHaveItsTerm) {
  Term lost_term = 0;
  lose_commands(1, [&] {
    ASSERT_TRUE(send_member_request(1, RequestType::kTransferLeadership, 2).is_ok());
    lost_term = get_status(wait_for_leader(1)).term;
  });
  ASSERT_EQ(get_status(wait_for_leader()).term, lost_term);
  wrap_logs_and_restart();
  expect_conflict_exit(1);
  expect_conflict_exit(4);
}

TEST_F(StreamScenario, NodeWithLostEntriesStopsIfASplitVoteSkippedATerm) {
  for (const bool has_lost_term : {false, true}) {
    for (const bool wraps_logs : {false, true}) {
      SCOPED_TRACE(fmt::format("has_lost_term={} wraps_logs={}", has_lost_term, wraps_logs));
      const auto start_lost_term = [&] {
        if (!has_lost_term) return;
        ASSERT_TRUE(send_member_request(1, RequestType::kTransferLeadership, 2).is_ok());
        wait_for_leader(1);
      };
      lose_commands(1, start_lost_term, /*split_vote_count=*/1);
      if (wraps_logs) wrap_logs_and_restart();
      expect_conflict_exit(1);
      expect_conflict_exit(4);
    }
  }
}

TEST_F(StreamScenario, InstalledSnapshotIdentifiesTheHistoryBeforeIt) {
  start_cluster({.replica_count = 3, .observer_count = 1});
  crash_nodes({4});
  const Term first_term = get_status(1).term;
  ASSERT_TRUE(send_member_request(1, RequestType::kTransferLeadership, 2).is_ok());
  commit_checkpoints(5);
  const EntryId other_id{get_status(2).commit_index, first_term, 1};
  wrap_logs_and_restart();
  while (get_status(1).first_retained_index < 100) commit_checkpoints(100);
  for (int start_count = 0; start_count < 2; ++start_count) {
    start_nodes({4});
    converge_cluster();
    ASSERT_GT(get_status(4).first_retained_index, other_id.index + 1);
    EntryStream stream = open_stream({4}, 1);
    stream.seek_after_entry(other_id);
    EXPECT_THROW(stream.read_entries(8 * kSecond), LogConflict);
    EXPECT_THROW(stream.download_snapshot([](Term, const SnapshotInfo&, SnapshotInput&) {}), LogConflict);
    crash_nodes({4});
  }
}

TEST_F(StreamScenario, IsolatedObserverServesNoLostEntryThatTheReplicasHaveRecycled) {
  lose_commands(1);
  const Index first_index = get_history().get_applied_commands().front().index;
  wrap_logs_and_restart();
  set_partition({4});
  start_nodes({4});
  advance_time(200 * kMillisecond);
  ASSERT_GE(get_status(4).commit_index, first_index);
  EntryStream stream = open_stream({4, 2, 3}, first_index);
  EXPECT_THROW(stream.read_entries(20 * kSecond), Error);
  EXPECT_EQ(stream.get_next_index(), first_index);
}

TEST_F(StreamScenario, ObserverWithALongerHistoryStops) {
  lose_commands(1);
  expect_conflict_exit(4);
}

TEST_F(StreamScenario, ObserverWithAnotherHistoryFeedsNoConsumerAndStops) {
  lose_commands(1);
  const Index first_index = get_status(2).commit_index + 1;
  commit_checkpoints(30);
  set_partition({4});
  start_nodes({4});
  advance_time(200 * kMillisecond);
  ASSERT_GE(get_status(4).commit_index, first_index);
  EntryStream stream = open_stream({4, 2, 3}, first_index);
  EXPECT_FALSE(stream.read_entries(kSecond).entries.empty());
  EXPECT_NE(stream.get_source_id(), 4);
  crash_nodes({4});
  heal_network();
  expect_conflict_exit(4);
}

TEST_F(StreamScenario, DelayedFollowerDoesNotMakeACommittedPositionBeyondTheLog) {
  start_cluster({.replica_count = 3});
  converge_cluster();
  // Replica 3 hears only a repetition of an old heartbeat.
  set_drop_rule([](const PeerFrame& frame) { return frame.source == 1 && frame.destination == 3; });
  advance_time(20 * kMillisecond);
  const std::vector<PeerFrame> old_frames = get_dropped_frames();
  const Fiber repeater(get_cluster().get_scheduler(), [&] {
    for (;;) {
      deliver_frames(old_frames);
      advance_time(10 * kMillisecond);
    }
  });
  commit_commands(3);
  advance_time(50 * kMillisecond);
  EntryStream stream = open_stream({3}, get_status(1).commit_index + 1);
  EXPECT_NO_THROW(stream.read_entries(3 * kSecond));
  EXPECT_EQ(get_status(3).leader_id, 1);
}

TEST_F(StreamScenario, LeaderProvesThatAPositionIsBeyondTheLog) {
  start_cluster({.replica_count = 3, .observer_count = 1});
  for (const ReplicaIds& ids : {ReplicaIds{4, 1, 2, 3}, ReplicaIds{1}, ReplicaIds{3}, ReplicaIds{4}}) {
    EntryStream stream = open_stream(ids, 1000);
    EXPECT_THROW(stream.read_entries(2 * kSecond), IndexBeyondLog);
  }
}

TEST_F(StreamScenario, ConsumerLeavesAFollowerWhoseLogHasStopped) {
  start_cluster({.replica_count = 3});
  EntryStream stream = open_stream({3, 2}, 1);
  stall_disks({3}, 100 * kSecond);
  while (get_status(3).commit_index + 1 >= get_status(1).commit_index) {
    commit_commands(1, 512);
    ASSERT_TRUE(read_to_end(stream, kSecond));
  }
  EXPECT_EQ(stream.get_source_id(), 2);
}

// One socket buffer for each timer expiry would be 400 kB/s, and the load is 1 MB/s.
TEST_F(StreamScenario, FollowerCatchesUpUnderLoadWithSmallSocketBuffersAndLateTimers) {
  ClusterOptions options{.replica_count = 3};
  options.config.segment_size_bytes = kMebibyte;
  options.node.max_timer_slack_ns = 10 * kMillisecond;
  options.network.buffer_size_bytes = 2 * kKibibyte;
  options.network.max_delay_ns = 50 * kMicrosecond;
  start_cluster(options);
  const auto run_load = [&](int duration_ms) {
    for (int elapsed_ms = 0; elapsed_ms < duration_ms; elapsed_ms += 2) {
      get_client().submit_command(2000);
      advance_time(2 * kMillisecond);
    }
  };
  crash_nodes({3});
  run_load(500);
  start_nodes({3});
  run_load(1000);
  ASSERT_GT(get_status(1).commit_index, 700);
  EXPECT_LT(get_status(1).commit_index - get_status(3).commit_index, 20);
}

TEST_F(StreamScenario, FollowerThatCannotDialTheLeaderGetsASnapshotAndEntries) {
  start_cluster({.replica_count = 3});
  crash_nodes({3});
  while (get_status(1).first_retained_index < 100) commit_commands(10, 512);
  get_cluster().get_config().nodes[0].address = make_address("absent", 1);
  get_cluster().get_config().nodes[1].address = make_address("absent", 2);
  start_nodes({3});
  converge_cluster();
  EXPECT_GT(get_status(3).first_retained_index, 1);
}

TEST_F(StreamScenario, FollowerFetchesFromALeaderWhoseAdditionItMissed) {
  start_cluster({.replica_count = 3, .spare_count = 1});
  crash_nodes({3});
  start_nodes({4});
  ASSERT_TRUE(send_member_request(1, RequestType::kAddLearner, 4).is_ok());
  wait_until("replica 4 is verified", [&] { return get_status(4).recovery_state == RecoveryState::kVerified; });
  ASSERT_TRUE(send_member_request(1, RequestType::kPromoteLearner, 4).is_ok());
  commit_beyond_fetch_distance();
  ASSERT_TRUE(send_member_request(1, RequestType::kTransferLeadership, 4).is_ok());
  wait_for_leader(1);
  for (const HostId id : {1, 2}) get_network().block_link(id, 3);
  std::vector<NodeConfig>& nodes = get_cluster().get_config().nodes;
  const NodeConfig added_node = nodes.back();
  nodes.pop_back();
  start_nodes({3});
  nodes.push_back(added_node);
  converge_cluster();
  EXPECT_TRUE(get_status(3).membership.has_voter(4));
}

TEST_F(StreamScenario, KnownIssueIsolatedObserverWithAnotherHistoryFeedsAConsumer) {
  lose_commands(1);
  const Index first_index = get_status(2).commit_index + 1;
  commit_checkpoints(30);
  power_off_nodes({2, 3});
  start_nodes({4});
  advance_time(200 * kMillisecond);
  ASSERT_GE(get_status(4).commit_index, first_index);
  EntryStream stream = open_stream({4, 2, 3}, first_index);
  check_known_issue(stream.read_entries(5 * kSecond).entries.empty(), "the consumer gets entries of the lost history");
}

TEST_F(StreamScenario, KnownIssueStoredPositionOfARolledBackLogIsAccepted) {
  lose_commands(0);
  const Index stored_index = get_history().get_applied_commands().back().index;
  while (get_status(2).commit_index <= stored_index) commit_checkpoints(10);
  EntryStream stream = open_stream({2, 3}, stored_index + 1);
  check_known_issue(does_read_throw<LogConflict>(stream), "the consumer continues in another history");
}

class RetentionScenario : public StreamScenario {
 protected:
  // Only replica 3, which is stopped, retains index 1.
  RetentionScenario() {
    start_cluster({.replica_count = 3});
    commit_commands(3);
    converge_cluster();
    EXPECT_EQ(get_status(3).first_retained_index, 1);
    crash_nodes({3});
    while (std::min(get_status(1).first_retained_index, get_status(2).first_retained_index) < 100) {
      commit_commands(10, 512);
    }
  }

  // The partition keeps it from replacing its log with a snapshot.
  void expect_entries_from_replica_3(EntryStream& stream) {
    set_partition({3});
    start_nodes({3});
    EXPECT_FALSE(stream.read_entries(2 * kSecond).entries.empty());
  }
};

TEST_F(RetentionScenario, ReplicaThatRestartsIsAwaited) {
  EntryStream stream = open_stream({1, 2, 3}, 1);
  EXPECT_NO_THROW(stream.read_entries(4 * kSecond));
  expect_entries_from_replica_3(stream);
}

// See journal/bugs/streams/false-not-retained.md.
TEST_F(RetentionScenario, KnownIssueEntryOfAStoppedReplicaIsReportedAsNotRetained) {
  EntryStream stream = open_stream({1, 2, 3}, 1);
  check_known_issue(!does_read_throw<IndexNotRetained>(stream), "IndexNotRetained, although replica 3 has index 1");
}

TEST_F(RetentionScenario, NoGapIsReportedWhileAMajorityIsDown) {
  crash_nodes({1});
  advance_time(kSecond);
  EntryStream stream = open_stream({1, 2, 3}, 1);
  for (int count = 0; count < 3; ++count) EXPECT_THROW(stream.read_entries(20 * kSecond), ClusterUnavailable);
  expect_entries_from_replica_3(stream);
}

TEST_F(RetentionScenario, ErrorNamesTheReplicaThatStaysDownAndIsNotDelayedAgain) {
  EntryStream stream = open_stream({1, 2, 3}, 1);
  for (const Nanoseconds timeout_ns : {6 * kSecond, 100 * kMillisecond}) {
    try {
      stream.read_entries(timeout_ns);
      ADD_FAILURE() << "expected IndexNotRetained";
    } catch (const IndexNotRetained& error) {
      EXPECT_THAT(error.get_unanswered_node_ids(), testing::ElementsAre(3));
      EXPECT_THAT(error.what(), testing::Not(HasSubstr("no longer retained")));
    }
    stream.seek_to_index(2);
  }
  expect_entries_from_replica_3(stream);
}

TEST_F(RetentionScenario, RemovedReplicaIsNotAwaited) {
  ASSERT_TRUE(send_member_request(1, RequestType::kRemoveMember, 3).is_ok());
  advance_time(kSecond);
  EntryStream stream = open_stream({1, 2, 3}, 1);
  EXPECT_THAT([&] { stream.read_entries(kSecond); },
              testing::ThrowsMessage<IndexNotRetained>(HasSubstr("no longer retained")));
}

TEST_F(StreamScenario, StreamsOfOneObserverLeaveSlotsForAnother) {
  start_cluster({.replica_count = 1, .observer_count = 2});
  crash_nodes({2, 3});
  const Config& config = get_cluster().get_config();
  SimulatedClock clock(get_cluster().get_scheduler());
  SimulatedEndpoint endpoint(get_network(), {.host_id = kConsumerHostId, .replica_id = 2});
  std::list<EntryStream> streams;
  while (streams.size() < 8 * kMaxMembers) {
    streams.emplace_back(config, endpoint, clock, EntryStreamOptions{.sources = {{1, config.get_node(1).address}}})
        .read_entries(10 * kMillisecond);
  }
  commit_commands(1);
  const Index commit_index = get_status(1).commit_index;
  start_nodes({3});
  for (int count = 0; count < 100; ++count, advance_time(20 * kMillisecond)) {
    for (EntryStream& stream : streams) stream.read_entries(0);
  }
  EXPECT_GE(get_status(3).commit_index, commit_index);
}

}  // namespace
}  // namespace flatlog
