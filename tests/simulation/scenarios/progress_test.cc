// A leader that cannot commit refuses commands, and steps down if other voters could commit.
#include "simulation/raw_client.h"
#include "simulation/recording_state_machine.h"
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kHangDurationNs = 1000 * kSecond;

class ProgressScenario : public Scenario {
 protected:
  void start_with_default_timeouts(std::size_t replica_count,
                                   std::size_t catch_up_bytes_per_s = Config().catch_up_bytes_per_s,
                                   bool has_long_backlog = false) {
    ClusterOptions options{.replica_count = replica_count};
    if (has_long_backlog) {
      options.config.write_depth = 1;
      options.config.ring_size_bytes = kMebibyte;
    }
    options.config.catch_up_bytes_per_s = catch_up_bytes_per_s;
    options.config.heartbeat_interval_ns = Config().heartbeat_interval_ns;
    options.config.disk_stall_timeout_ns = Config().disk_stall_timeout_ns;
    options.config.recovery_timeout_ns = Config().recovery_timeout_ns;
    options.config.segment_size_bytes *= 16;
    start_cluster(options);
  }

  // Returns when replica 2 has several seconds of fetching left.
  void start_with_fetching_follower(std::size_t replica_count, std::size_t catch_up_bytes_per_s = 8 * kKibibyte) {
    start_with_default_timeouts(replica_count, catch_up_bytes_per_s);
    crash_nodes({2});
    for (int count = 0; count < 50; ++count) {
      commit_commands(1, 1000);
      advance_time(400 * kMillisecond);
    }
    start_nodes({2});
    advance_time(kSecond);
    require_property(is_fetching(2), "replica 2 does not fetch");
  }

  // Returns when the disk of `id` needs several seconds for the committed entries, although no write is stalled.
  void start_with_write_backlog(ReplicaId id) {
    start_with_default_timeouts(3, Config().catch_up_bytes_per_s, /*has_long_backlog=*/true);
    delay_writes({id}, 450 * kMillisecond);
    for (int count = 0; count < 25; ++count) {
      commit_commands(4, 1000);
      advance_time(60 * kMillisecond);
    }
  }

  bool is_fetching(ReplicaId id) { return get_status(1).peers[id - 1].is_catching_up != 0; }

  Status get_query_status(ReplicaId id) {
    RawClient client(get_cluster(), id);
    client.send_request(RequestType::kQuery, {});
    return client.receive_reply().header.status;
  }

  void block_leader_links(const ReplicaIds& ids) {
    for (const ReplicaId id : ids) {
      get_network().block_link(1, id);
      get_network().block_link(id, 1);
    }
  }

  void delay_writes(const ReplicaIds& ids, Nanoseconds latency_ns) {
    for (const ReplicaId id : ids) get_node(id).get_disk().set_extra_latency(latency_ns);
  }

  Nanoseconds measure_commit_latency_ns() {
    const Nanoseconds start_ns = get_now_ns();
    commit_commands(1);
    return get_now_ns() - start_ns;
  }

  std::size_t count_elections_under_load(Nanoseconds duration_ns) {
    const std::size_t leader_count = get_history().get_leader_count();
    for (const Nanoseconds end_ns = get_now_ns() + duration_ns; get_now_ns() < end_ns;) {
      get_client().submit_command();
      advance_time(230 * kMillisecond);
    }
    return get_history().get_leader_count() - leader_count;
  }

  // Returns replica 1's reply to a command that is sent after `inject_fault`. Requires it within 5 ms.
  ReplyHeader get_immediate_reply(const std::function<void()>& inject_fault) {
    RawClient client(get_cluster(), 1);
    const SessionId session_id = client.register_session();
    inject_fault();
    const Nanoseconds start_ns = get_now_ns();
    const ReplyHeader reply = client.execute_command(session_id, 1, get_history().create_command(64));
    EXPECT_LT(get_now_ns() - start_ns, 5 * kMillisecond);
    return reply;
  }
};

bool has_entries(const PeerFrame& frame) {
  return frame.type == PeerMessageType::kAppendRequest && frame.bytes.size() > sizeof(AppendRequest);
}

TEST_F(ProgressScenario, LeaderWithAStalledDiskAndADeadLinkIsReplaced) {
  start_with_default_timeouts(3);
  block_leader_links({3});
  stall_disks({1}, kHangDurationNs);
  EXPECT_LT(measure_commit_latency_ns(), kSecond);
}

TEST_F(ProgressScenario, LeaderWithAStalledDiskThatCannotHearAFollowerIsReplaced) {
  start_with_default_timeouts(3);
  get_network().block_link(3, 1);
  stall_disks({1}, kHangDurationNs);
  EXPECT_LT(measure_commit_latency_ns(), kSecond);
}

TEST_F(ProgressScenario, LeaderThatNeedsAStalledFollowerIsReplaced) {
  start_with_default_timeouts(5);
  block_leader_links({4, 5});
  stall_disks({3}, kHangDurationNs);
  EXPECT_LT(measure_commit_latency_ns(), kSecond);
}

TEST_F(ProgressScenario, LeaderThatDeliversOnlyHeartbeatsIsReplaced) {
  for (const std::size_t replica_count : {3, 5}) {
    start_with_default_timeouts(replica_count);
    set_drop_rule([](const PeerFrame& frame) { return frame.source == 1 && has_entries(frame); });
    EXPECT_LT(measure_commit_latency_ns(), kSecond);
    EXPECT_EQ(count_elections_under_load(5 * kSecond), 0);
  }
}

TEST_F(ProgressScenario, LeaderWithAStalledDiskAndALossyLinkIsReplaced) {
  start_with_default_timeouts(3);
  set_drop_rule(
      [](const PeerFrame& frame) { return frame.source == 1 && frame.destination == 3 && has_entries(frame); });
  stall_disks({1}, kHangDurationNs);
  EXPECT_LT(measure_commit_latency_ns(), 1500 * kMillisecond);
}

TEST_F(ProgressScenario, UniformlySlowDisksCauseNoElection) {
  for (const int latency_ms : {40, 450, 700, 3000}) {
    for (const ReplicaIds& silent_ids : {ReplicaIds{}, ReplicaIds{3}}) {
      start_with_default_timeouts(3);
      power_off_nodes(silent_ids);
      delay_writes({1, 2, 3}, latency_ms * kMillisecond);
      EXPECT_EQ(count_elections_under_load(20 * kSecond), 0) << "latency_ms=" << latency_ms;
    }
  }
}

TEST_F(ProgressScenario, UniformlySlowDisksCauseNoRefusal) {
  start_with_default_timeouts(3);
  delay_writes({1, 2, 3}, 1100 * kMillisecond);
  commit_commands(1);
  for (int pause_ms = 0; pause_ms < 1500; pause_ms += 150) {
    advance_time(pause_ms * kMillisecond);
    EXPECT_EQ(wait_for_outcome(get_client().submit_command()), Status::kOk) << "pause_ms=" << pause_ms;
  }
}

TEST_F(ProgressScenario, ShortStallsAndSteadilySlowWritesCauseNoRefusalUnderLoad) {
  for (const int latency_ms : {0, 150, 450}) {
    start_with_default_timeouts(3);
    delay_writes({1, 2, 3}, latency_ms * kMillisecond);
    commit_commands(1);
    std::vector<CommandId> ids;
    for (int count = 0; count < 100; ++count, advance_time(25 * kMillisecond)) {
      if (count % 20 == 0) stall_disks({1, 2, 3}, 150 * kMillisecond);
      if (count % 20 == 10) get_node(1).pause_process(40 * kMillisecond);
      ids.push_back(get_client().submit_command());
    }
    for (const CommandId id : ids) EXPECT_EQ(wait_for_outcome(id), Status::kOk) << "latency_ms=" << latency_ms;
  }
}

TEST_F(ProgressScenario, SimilarlySlowDisksCauseNoTransfer) {
  start_with_default_timeouts(3);
  delay_writes({1}, 650 * kMillisecond);
  delay_writes({2, 3}, 600 * kMillisecond);
  std::size_t refusal_count = 0;
  for (int count = 0; count < 400; ++count, advance_time(50 * kMillisecond)) {
    if (count % 4 == 0) get_client().submit_command();
    refusal_count += get_status(1).is_serving == 0 ? 1 : 0;
  }
  EXPECT_EQ(refusal_count, 0);
}

TEST_F(ProgressScenario, MajorityThatNeedsASlowDiskHoldsAtMostOneElection) {
  for (const ReplicaId slow_id : {1, 2}) {
    start_with_default_timeouts(3);
    power_off_nodes({3});
    delay_writes({slow_id}, 3 * kSecond);
    EXPECT_LE(count_elections_under_load(40 * kSecond), 1);
    EXPECT_NE(get_cluster().find_leader(), 0);
  }
}

TEST_F(ProgressScenario, VoteThatOutlastsTheElectionTimeoutElects) {
  for (const ReplicaIds& slow_ids : {ReplicaIds{3}, ReplicaIds{2, 3}}) {
    start_with_default_timeouts(3);
    advance_time(kSecond);
    const Term term = get_status(1).term;
    delay_writes(slow_ids, 3 * kSecond);
    crash_nodes({1});
    advance_time(10 * kSecond);
    EXPECT_EQ(get_status(wait_for_leader(1)).term, term + 1);
  }
}

TEST_F(ProgressScenario, TransferUnderLoadWaitsForSlowWrites) {
  for (const int latency_ms : {40, 120}) {
    start_with_default_timeouts(5);
    delay_writes({1, 2, 3, 4, 5}, latency_ms * kMillisecond);
    const Fiber load(get_cluster().get_scheduler(), [&] {
      for (;; advance_time(latency_ms * kMillisecond / 6)) get_client().submit_command();
    });
    for (ReplicaId id = 1; id < 5; ++id) {
      advance_time(kSecond);
      const Term term = get_status(id).term;
      ASSERT_TRUE(send_member_request(id, RequestType::kTransferLeadership, id + 1).is_ok());
      ASSERT_EQ(wait_for_leader(id), id + 1);
      EXPECT_EQ(get_status(id + 1).term, term + 1);
    }
  }
}

TEST_F(ProgressScenario, StalledMajorityCausesBusyUntilItWritesAgain) {
  start_with_default_timeouts(3);
  const ReplyHeader reply = get_immediate_reply([&] {
    stall_disks({2, 3}, 2 * kSecond);
    get_client().submit_command();
    advance_time(215 * kMillisecond);
  });
  EXPECT_EQ(reply.status, Status::kBusy);
  advance_time(1815 * kMillisecond);
  commit_commands(1);
  EXPECT_EQ(get_history().get_leader_count(), 1);
}

TEST_F(ProgressScenario, LeaderRefusesCommandsOnceItsFollowersHaveExited) {
  start_with_default_timeouts(3);
  const ReplyHeader reply = get_immediate_reply([&] {
    crash_nodes({2, 3});
    advance_time(10 * kMillisecond);
  });
  EXPECT_EQ(reply.status, Status::kNotLeader);
}

TEST_F(ProgressScenario, LeaderRefusesCommandsAfter60MsOfSilenceAndResumesWithoutAnElection) {
  start_with_default_timeouts(3);
  const ReplyHeader reply = get_immediate_reply([&] {
    for (const ReplicaId id : {2, 3}) get_node(id).pause_process(80 * kMillisecond);
    advance_time(62 * kMillisecond);
  });
  EXPECT_EQ(reply.status, Status::kNotLeader);
  commit_commands(1);
  EXPECT_EQ(get_history().get_leader_count(), 1);
}

TEST_F(ProgressScenario, PauseOf40MsCausesNoRefusal) {
  start_with_default_timeouts(3);
  for (const ReplicaIds& ids : {ReplicaIds{1}, ReplicaIds{2, 3}}) {
    for (const ReplicaId id : ids) get_node(id).pause_process(40 * kMillisecond);
    EXPECT_FALSE(get_cluster().wait_until([&] { return get_status(1).is_serving == 0; }, kSecond));
  }
}

TEST_F(ProgressScenario, LeaderThatDeliversOnlyHeartbeatsIsReplacedSoon) {
  start_with_default_timeouts(3);
  set_drop_rule([](const PeerFrame& frame) { return frame.source == 1 && has_entries(frame); });
  EXPECT_LT(measure_commit_latency_ns(), 300 * kMillisecond);
}

TEST_F(ProgressScenario, SecondStepDownIsFastIfTheSuccessorCommittedInTime) {
  start_with_default_timeouts(3);
  const auto drop_rule = [](const PeerFrame& frame) { return frame.source == 1 && has_entries(frame); };
  set_drop_rule(drop_rule);
  ASSERT_LT(measure_commit_latency_ns(), kSecond);
  heal_network();
  converge_cluster();
  const ReplicaId leader_id = wait_for_leader(1);
  ASSERT_TRUE(send_member_request(leader_id, RequestType::kTransferLeadership, 1).is_ok());
  ASSERT_EQ(wait_for_leader(leader_id), 1);
  converge_cluster();
  set_drop_rule(drop_rule);
  EXPECT_LT(measure_commit_latency_ns(), kSecond);
}

TEST_F(ProgressScenario, StepDownsBackOffIfNoLeaderDeliversEntries) {
  start_with_default_timeouts(3);
  set_drop_rule(has_entries);
  count_elections_under_load(15 * kSecond);
  EXPECT_LE(count_elections_under_load(20 * kSecond), 3);
}

TEST_F(ProgressScenario, BareMajorityWithAStalledDiskServesReads) {
  for (const ReplicaId stalled_id : {1, 2}) {
    start_with_default_timeouts(3);
    power_off_nodes({3});
    stall_disks({stalled_id}, kHangDurationNs);
    get_client().submit_command();
    advance_time(15 * kSecond);
    EXPECT_EQ(get_query_status(1), Status::kOk) << "stalled_id=" << stalled_id;
  }
}

TEST_F(ProgressScenario, VoterThatCannotReceiveCausesNoStepDown) {
  start_with_default_timeouts(3);
  for (const ReplicaId id : {1, 2}) get_network().block_link(id, 3);
  get_network().block_link(3, 1);
  advance_time(300 * kMillisecond);
  stall_disks({1}, kHangDurationNs);
  get_client().submit_command();
  advance_time(5 * kSecond);
  EXPECT_EQ(get_query_status(1), Status::kOk);
}

TEST_F(ProgressScenario, QueryThatNeedsANewEntryIsRefusedInAStall) {
  ClusterOptions options{.replica_count = 3};
  options.config.state_machine_options["timer_interval_ns"] = 50 * kMillisecond;
  start_cluster(options);
  stall_disks({2, 3}, kHangDurationNs);
  advance_time(55 * kMillisecond);
  EXPECT_EQ(get_query_status(1), Status::kBusy);
}

TEST_F(ProgressScenario, QueryAfterTheDeadlineOfAnUncommittedCommandNeedsALaterEntry) {
  for (const bool has_stall : {false, true}) {
    start_cluster({.replica_count = 3});
    RawClient client(get_cluster(), 1, 310);
    const SessionId session_id = client.register_session();
    const TimerQuery query{get_history().get_applied_commands().size() + 1,
                           get_history().get_log_time_ns() + (5 * kMillisecond)};
    for (const ReplicaId id : {2, 3}) get_network().set_host_delay(id, 15 * kMillisecond);
    client.send_command(session_id, 1, get_history().create_command(64));
    // The followers have then written the command, but no result record that follows the deadline.
    advance_time(2 * kMillisecond);
    if (has_stall) stall_disks({2, 3}, kHangDurationNs);
    advance_time(8 * kMillisecond);
    client.send_request(RequestType::kQuery, {}, view_bytes(query));
    ASSERT_EQ(client.receive_reply().header.sequence, 1);
    ASSERT_LT(get_history().get_log_time_ns(), query.deadline_ns);
    EXPECT_EQ(client.receive_reply().header.status, has_stall ? Status::kBusy : Status::kOk);
    EXPECT_EQ(get_history().get_log_time_ns() < query.deadline_ns, has_stall);
    EXPECT_EQ(get_query_status(1), Status::kOk);
  }
}

TEST_F(ProgressScenario, TimersLeaveTheElectionReserveOfFollowersFree) {
  ClusterOptions options{.replica_count = 3};
  options.config.state_machine_options["timer_interval_ns"] = 50 * kMillisecond;
  options.config.session_timeout_ns = 5 * kSecond;
  start_cluster(options);
  for (const ReplicaId id : {2, 3}) get_node(id).get_disk().set_snapshot_volume_full(true);
  RawClient client(get_cluster(), 1, 310);
  const SessionId session_id = client.register_session();
  Reason reason = Reason::kNone;
  for (Sequence sequence = 1; sequence <= 400 && reason == Reason::kNone; ++sequence) {
    reason = client.execute_command(session_id, sequence, get_history().create_command(1000), sequence).reason;
    advance_time(20 * kMillisecond);  // The reserve of this log is smaller than a heartbeat interval at the full rate.
  }
  ASSERT_EQ(reason, Reason::kLogFull);
  advance_time(100 * kMillisecond);
  const Index last_index = get_status(1).last_index;
  advance_time(62 * kSecond);  // Exceeds the session timeout and the interval of an idle leader's no-ops.
  ASSERT_EQ(get_status(1).last_index, last_index);
  crash_nodes({1});
  start_nodes({1});
  wait_for_leader();
}

TEST_F(ProgressScenario, LeaderWithADeletedFileAndADeadLinkIsReplaced) {
  for (const bool is_one_way : {false, true}) {
    start_with_default_timeouts(3);
    get_network().block_link(3, 1);
    if (!is_one_way) get_network().block_link(1, 3);
    get_node(1).get_disk().delete_file("segment-0000");
    get_client().submit_command();
    advance_time(kSecond);
    EXPECT_LT(measure_commit_latency_ns(), 10 * kMillisecond) << "is_one_way=" << is_one_way;
    EXPECT_EQ(count_elections_under_load(5 * kSecond), 0);
  }
}

TEST_F(ProgressScenario, LeaderThatNeedsAFollowerWithADeletedFileIsReplaced) {
  start_with_default_timeouts(5);
  block_leader_links({4, 5});
  get_node(3).get_disk().delete_file("segment-0000");
  get_client().submit_command();
  advance_time(kSecond);
  EXPECT_LT(measure_commit_latency_ns(), 10 * kMillisecond);
}

TEST_F(ProgressScenario, LeaderThatNeedsAFollowerWithAFullLogIsReplaced) {
  start_cluster();
  block_leader_links({4, 5});
  get_node(3).pause_task("snapshotter", kHangDurationNs);
  for (int count = 0; count < 400; ++count) {
    get_client().submit_command(1000);
    advance_time(5 * kMillisecond);
  }
  wait_for_leader(1);
  commit_commands(1);
}

TEST_F(ProgressScenario, LeaderWithALateSnapshotTransfersWithoutARefusal) {
  start_with_default_timeouts(3);
  get_node(1).pause_task("snapshotter", kHangDurationNs);
  std::vector<CommandId> ids;
  for (; get_history().get_leader_count() == 1 && ids.size() < 10'000; advance_time(kMillisecond)) {
    ids.push_back(get_client().submit_command(1000));
  }
  EXPECT_NE(wait_for_leader(), 1);
  for (const CommandId id : ids) ASSERT_EQ(wait_for_outcome(id), Status::kOk) << "command_id=" << id;
}

TEST_F(ProgressScenario, DeletedFileAndAnExitCauseBusyAtOnce) {
  start_with_default_timeouts(3);
  const ReplyHeader reply = get_immediate_reply([&] {
    get_node(2).get_disk().delete_file("segment-0000");
    commit_commands(1);
    advance_time(2 * kSecond);
    crash_nodes({3});
    advance_time(10 * kMillisecond);
  });
  EXPECT_EQ(reply.status, Status::kBusy);
}

TEST_F(ProgressScenario, DeletedFileAndAStalledDiskCauseBusy) {
  start_with_default_timeouts(3);
  const ReplyHeader reply = get_immediate_reply([&] {
    get_node(2).get_disk().delete_file("segment-0000");
    stall_disks({3}, kHangDurationNs);
    get_client().submit_command();
    advance_time(215 * kMillisecond);
  });
  EXPECT_EQ(reply.status, Status::kBusy);
}

TEST_F(ProgressScenario, BareMajorityWithADeletedFileServesReads) {
  start_with_default_timeouts(3);
  power_off_nodes({3});
  get_node(1).get_disk().delete_file("segment-0000");
  get_client().submit_command();
  advance_time(15 * kSecond);
  EXPECT_EQ(get_query_status(1), Status::kOk);
}

TEST_F(ProgressScenario, LeaderThatNeedsAFetchingFollowerIsReplaced) {
  start_with_fetching_follower(5);
  block_leader_links({4, 5});
  EXPECT_LT(measure_commit_latency_ns(), kSecond);
  EXPECT_EQ(count_elections_under_load(10 * kSecond), 0);
}

TEST_F(ProgressScenario, MajorityThatNeedsAFetchingFollowerCausesBusy) {
  start_with_fetching_follower(3);
  const ReplyHeader reply = get_immediate_reply([&] {
    power_off_nodes({3});
    advance_time(115 * kMillisecond);
  });
  EXPECT_EQ(reply.status, Status::kBusy);
  EXPECT_EQ(get_query_status(1), Status::kOk);
  wait_until("the fetch ends", [&] { return !is_fetching(2); });
  advance_time(20 * kMillisecond);
  commit_commands(1);
}

TEST_F(ProgressScenario, NewCatchUpCausesBusyAfterOneElectionTimeout) {
  start_with_default_timeouts(3, 8 * kKibibyte);
  const ReplyHeader reply = get_immediate_reply([&] {
    crash_nodes({2});
    commit_commands(200, 1000);
    advance_time(kSecond);
    start_nodes({2});
    advance_time(45 * kMillisecond);
    crash_nodes({3});
    advance_time(115 * kMillisecond);
    ASSERT_TRUE(is_fetching(2));
  });
  EXPECT_EQ(reply.status, Status::kBusy);
}

TEST_F(ProgressScenario, WriteBacklogOfANeededVoterCausesBusy) {
  start_with_write_backlog(2);
  const ReplyHeader reply = get_immediate_reply([&] {
    crash_nodes({3});
    advance_time(115 * kMillisecond);
  });
  EXPECT_EQ(reply.status, Status::kBusy);
  wait_until("the backlog is written", [&] { return get_status(2).durable_index == get_status(1).last_index; });
  advance_time(20 * kMillisecond);
  commit_commands(1);
}

TEST_F(ProgressScenario, LeaderWithAWriteBacklogTransfers) {
  start_with_write_backlog(1);
  EXPECT_NE(wait_for_leader(), 1);
}

TEST_F(ProgressScenario, UndeliveredEntriesCauseBusy) {
  start_with_default_timeouts(3);
  const ReplyHeader reply = get_immediate_reply([&] {
    set_drop_rule(has_entries);
    get_client().submit_command();
    advance_time(215 * kMillisecond);
  });
  EXPECT_EQ(reply.status, Status::kBusy);
}

TEST_F(ProgressScenario, RegistrationAndCloseEndAfterFiveSeconds) {
  for (const RequestType type : {RequestType::kRegisterSession, RequestType::kCloseSession}) {
    start_with_default_timeouts(3);
    RawClient client(get_cluster(), 1);
    const SessionId session_id = client.register_session();
    stall_disks({2, 3}, 8 * kSecond);
    if (type == RequestType::kRegisterSession) {
      client.send_request(type, {}, view_bytes(RegisterRequest{.window_size = 1}));
    } else {
      client.send_request(type, {.session_id = session_id});
    }
    const std::optional<RawClient::Reply> reply = client.try_receive_reply(5100 * kMillisecond);
    ASSERT_TRUE(reply);
    EXPECT_EQ(reply->header.status, Status::kOutcomeUnknown);
    advance_time(4 * kSecond);
    commit_commands(1);
  }
}

TEST_F(ProgressScenario, QueryThatNeedsARebootedVoterIsRefused) {
  start_with_default_timeouts(5, 8 * kKibibyte);
  power_off_nodes({2, 3});
  commit_commands(200, 1000);
  advance_time(kSecond);
  start_nodes({2, 3});
  advance_time(kSecond);
  crash_nodes({5});
  RawClient client(get_cluster(), 1);
  client.send_request(RequestType::kQuery, {});
  const std::optional<RawClient::Reply> reply = client.try_receive_reply(120 * kMillisecond);
  ASSERT_TRUE(reply);
  EXPECT_EQ(reply->header.status, Status::kBusy);
}

TEST_F(ProgressScenario, ShortCatchUpOfANeededVoterCausesNoRefusal) {
  for (const bool is_other_voter_first : {false, true}) {
    start_with_default_timeouts(3, 128 * kKibibyte);
    RawClient client(get_cluster(), 1);
    const SessionId session_id = client.register_session();
    crash_nodes({2});
    commit_commands(40, 1000);
    advance_time(kSecond);
    if (is_other_voter_first) crash_nodes({3});
    start_nodes({2});
    advance_time(45 * kMillisecond);
    if (!is_other_voter_first) crash_nodes({3});
    advance_time(25 * kMillisecond);
    ASSERT_TRUE(is_fetching(2));
    EXPECT_EQ(client.execute_command(session_id, 1, get_history().create_command(64)).status, Status::kOk);
  }
}

TEST_F(ProgressScenario, CommandThatWaitsForACatchUpOrADiskEndsAfterFiveSeconds) {
  for (const bool is_fetch : {true, false}) {
    is_fetch ? start_with_fetching_follower(3, 2 * kKibibyte) : start_with_default_timeouts(3);
    RawClient client(get_cluster(), 1);
    const SessionId session_id = client.register_session();
    const CommandId id = get_history().create_command(64);
    power_off_nodes({3});
    if (!is_fetch) stall_disks({2}, 8 * kSecond);
    client.send_command(session_id, 1, id);
    ASSERT_FALSE(client.try_receive_reply(4900 * kMillisecond)) << "is_fetch=" << is_fetch;
    const std::optional<RawClient::Reply> reply = client.try_receive_reply(200 * kMillisecond);
    ASSERT_TRUE(reply) << "is_fetch=" << is_fetch;
    EXPECT_EQ(reply->header.status, Status::kOutcomeUnknown);

    // The entry stays in the log, so a retry is never refused, and gets the result of the first attempt.
    const Index last_index = get_status(1).last_index;
    ReplyHeader retry{.status = Status::kOutcomeUnknown};
    for (int count = 0; count < 10 && retry.status == Status::kOutcomeUnknown; ++count) {
      client.send_command(session_id, 1, id);
      retry = client.try_receive_reply(6 * kSecond).value().header;
    }
    EXPECT_EQ(retry.status, Status::kOk);
    EXPECT_LE(retry.index, last_index);
    EXPECT_EQ(get_history().get_leader_count(), 1);
  }
}

// The library takes outcome_unknown for a change of the leader. The History checks that nothing is applied twice.
TEST_F(ProgressScenario, LibraryRetriesOverdueCommandsAtTheSameLeader) {
  for (const std::size_t command_count : {3, 50}) {  // In datagrams, and as runs on the connection.
    start_with_default_timeouts(3);
    commit_commands(3);
    advance_time(200 * kMillisecond);
    power_off_nodes({3});
    stall_disks({2}, 12 * kSecond);
    std::vector<CommandId> ids(command_count);
    std::ranges::generate(ids, [&] { return get_client().submit_command(); });
    advance_time(11 * kSecond);
    ASSERT_EQ(get_client().get_unfinished_count(), command_count);
    advance_time(2 * kSecond);
    for (const CommandId id : ids) EXPECT_EQ(get_history().get_outcome(id), Status::kOk) << "command_id=" << id;
    EXPECT_EQ(get_history().get_leader_count(), 1);
  }
}

TEST_F(ProgressScenario, EndOfANeededFetchCausesNoElection) {
  start_with_fetching_follower(3);
  block_leader_links({3});
  const CommandId id = get_client().submit_command();
  // The entry arrives after the leader's next timer.
  get_network().set_host_delay(1, 10 * kMillisecond);
  EXPECT_EQ(wait_for_outcome(id), Status::kOk);
  EXPECT_EQ(get_history().get_leader_count(), 1);
}

TEST_F(ProgressScenario, CommandOfALeaderWithoutAQuorumEndsAfterOneElectionTimeout) {
  for (const bool is_new_leader : {false, true}) {
    start_with_default_timeouts(3);
    if (is_new_leader) {
      get_network().set_host_delay(3, 20 * kMillisecond);
      get_network().set_host_delay(1, 20 * kMillisecond);
      ASSERT_TRUE(send_member_request(1, RequestType::kTransferLeadership, 2).is_ok());
    }
    const ReplicaId leader_id = wait_for_leader(is_new_leader ? 1 : 0);
    RawClient client(get_cluster(), leader_id);
    const SessionId session_id = client.register_session();
    set_partition({leader_id});
    const Nanoseconds start_ns = get_now_ns();
    EXPECT_EQ(client.execute_command(session_id, 1, get_history().create_command(64)).status, Status::kOutcomeUnknown);
    const Config& config = get_cluster().get_config();
    EXPECT_LT(get_now_ns() - start_ns, config.election_timeout_ns + 2 * config.heartbeat_interval_ns);
  }
}

}  // namespace
}  // namespace flatlog
