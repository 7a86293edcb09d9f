#include "simulation/raw_client.h"
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

using ElectionScenario = Scenario;

TEST_F(ElectionScenario, FollowerCutOffFromTheLeaderDoesNotDeposeIt) {
  start_cluster();
  const Term term = get_status(1).term;
  get_network().block_link(1, 5);
  get_network().block_link(5, 1);
  advance_time(3 * kSecond);
  heal_network();
  converge_cluster();
  EXPECT_EQ(get_status(5).term, term);
  EXPECT_EQ(get_history().get_leader_count(), 1);
}

TEST_F(ElectionScenario, LeaderThatCannotReceiveIsReplaced) {
  start_cluster();
  for (const ReplicaId id : {2, 3, 4, 5}) get_network().block_link(id, 1);
  wait_for_leader(1);
  commit_commands(1);
  EXPECT_FALSE(get_node(1).is_leader());
}

TEST_F(ElectionScenario, EveryLinkPatternWithAConnectedMajorityCommits) {
  constexpr std::array<std::pair<ReplicaId, ReplicaId>, 3> kPairs{{{1, 2}, {1, 3}, {2, 3}}};
  for (unsigned pattern = 0; pattern < 64; ++pattern) {
    start_cluster({.replica_count = 3});
    bool has_connected_pair = false;
    for (unsigned index = 0; index < kPairs.size(); ++index) {
      const auto [first, second] = kPairs[index];
      const unsigned blocked_directions = pattern >> (2 * index) & 3U;
      if ((blocked_directions & 1U) != 0) get_network().block_link(first, second);
      if ((blocked_directions & 2U) != 0) get_network().block_link(second, first);
      has_connected_pair |= blocked_directions == 0;
    }
    const CommandId id = get_client().submit_command();
    advance_time(2 * kSecond);
    EXPECT_EQ(get_history().get_outcome(id) == Status::kOk, has_connected_pair) << "pattern " << pattern;
  }
}

TEST_F(ElectionScenario, LongerLogWithALowerTermWinsAgainstAHigherTerm) {
  start_cluster({.network = {.drops_frames_on_blocked_link = true}});
  set_partition({1, 2});
  set_drop_rule([](const PeerFrame& frame) { return frame.type == PeerMessageType::kVoteResponse; });
  const CommandId id = get_client().submit_command();
  wait_until("the terms diverge", [&] { return get_status(3).term > get_status(1).term + 2; });
  ASSERT_GT(get_status(1).last_index, get_status(3).last_index);
  crash_nodes({4, 5});
  heal_network();
  EXPECT_LE(wait_for_leader(), 2);
  EXPECT_EQ(wait_for_outcome(id), Status::kOk);
}

TEST_F(ElectionScenario, PausesCauseNoElection) {
  start_cluster();
  get_node(1).pause_process(40 * kMillisecond);
  commit_commands(1);
  get_node(2).pause_process(2 * kSecond);
  advance_time(3 * kSecond);
  for (SimulatedNode& node : get_cluster().get_nodes()) node.pause_process(2 * kSecond);
  advance_time(3 * kSecond);
  converge_cluster();
  EXPECT_EQ(get_history().get_leader_count(), 1);
}

TEST_F(ElectionScenario, LeaderCrashOnASlowNetworkSplitsNoVote) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    start_cluster({.seed = seed});
    get_network().get_conditions().min_delay_ns = 10 * kMillisecond;
    get_network().get_conditions().max_delay_ns = 14 * kMillisecond;
    const Term term = get_status(1).term;
    get_client().submit_command();
    advance_time(static_cast<Nanoseconds>(seed) * kMillisecond);
    crash_nodes({1});
    EXPECT_EQ(get_status(wait_for_leader(1)).term, term + 1) << "seed " << seed;
  }
}

TEST_F(ElectionScenario, PreVoteOverlapsWithTheDialThatConfirmsTheLeadersExit) {
  constexpr Nanoseconds kDelayNs = 10 * kMillisecond;
  start_cluster();
  get_network().get_conditions().min_delay_ns = kDelayNs;
  get_network().get_conditions().max_delay_ns = kDelayNs;
  advance_time(kSecond);
  crash_nodes({1});
  // Five messages are serial: the close, the pre-vote, the vote and their responses.
  EXPECT_TRUE(get_cluster().get_scheduler().wait_until([&] { return get_node(2).is_leader(); }, 6 * kDelayNs));
}

TEST_F(ElectionScenario, ResetOfAllOfTheLeadersConnectionsCausesNoElection) {
  start_cluster();
  const Term term = get_status(1).term;
  // The pre-votes succeed long before the followers hear the leader again.
  set_drop_rule([](const PeerFrame& frame) { return frame.source == 1; });
  get_network().reset_connections(1);
  advance_time(50 * kMillisecond);
  // The replica that holds the pre-votes must not use them after its election timeout.
  set_drop_rule([](const PeerFrame& frame) { return frame.source == 1 && frame.destination == 2; });
  advance_time(kSecond);
  heal_network();
  converge_cluster();
  EXPECT_EQ(get_status(2).term, term);
}

TEST_F(ElectionScenario, LeaderThatIsUnreachableAfterAResetIsReplaced) {
  start_cluster();
  get_network().reset_connections(1);
  advance_time(200 * kMicrosecond);
  set_partition({1});
  const Nanoseconds start_ns = get_now_ns();
  wait_for_leader(1);
  EXPECT_LT(get_now_ns() - start_ns, 2 * get_cluster().get_config().election_timeout_ns);
}

TEST_F(ElectionScenario, ResetDoesNotDelayTheDetectionOfASilentLeader) {
  start_cluster();
  advance_time(2 * kSecond);
  get_network().reset_connections(1);
  advance_time(200 * kMicrosecond);
  set_partition({1});
  const Nanoseconds start_ns = get_now_ns();
  wait_for_leader(1);
  EXPECT_LT(get_now_ns() - start_ns, 70 * kMillisecond);
}

TEST_F(ElectionScenario, PreCandidateThatReceivesNoResponseDoesNotSuppressTheOthers) {
  start_cluster();
  set_drop_rule([](const PeerFrame& frame) { return frame.destination == 2; });
  crash_nodes({1});
  EXPECT_GT(wait_for_leader(1), 2);
}

TEST_F(ElectionScenario, SlowWriteOnTheLeaderDelaysNoCommitAndCausesNoElection) {
  start_cluster();
  const Nanoseconds start_ns = get_now_ns();
  stall_disks({1}, 40 * kMillisecond);
  commit_commands(5);
  EXPECT_LT(get_now_ns() - start_ns, 20 * kMillisecond);
  advance_time(kSecond);
  EXPECT_EQ(get_history().get_leader_count(), 1);
}

TEST_F(ElectionScenario, LeaderWithAStalledDiskTransfersAndDoesNotWinAgain) {
  start_cluster();
  stall_disks({1}, 100 * kSecond);
  commit_commands(1);
  const ReplicaId second_leader_id = wait_for_leader(1);
  crash_nodes({second_leader_id});
  EXPECT_NE(wait_for_leader(), 1);
  commit_commands(1);
}

TEST_F(ElectionScenario, TransferUnderLoadElectsTheTargetAndLosesNothing) {
  start_cluster();
  std::vector<CommandId> ids;
  const Fiber load(get_cluster().get_scheduler(), [&] {
    for (; ids.size() < 60; advance_time(200 * kMicrosecond)) ids.push_back(get_client().submit_command());
  });
  advance_time(2 * kMillisecond);
  ASSERT_TRUE(send_member_request(1, RequestType::kTransferLeadership, 4).is_ok());
  advance_time(50 * kMillisecond);
  EXPECT_EQ(get_cluster().find_leader(), 4);
  for (const CommandId id : ids) EXPECT_EQ(get_history().get_outcome(id), Status::kOk);
}

TEST_F(ElectionScenario, TransferringLeaderAnswersALargeCommitBeforeItStepsDown) {
  constexpr Sequence kCommandCount = 250;
  ClusterOptions options{.replica_count = 3};
  options.config.queue_size_bytes = 256 * kKibibyte;
  options.config.segment_size_bytes = 256 * kKibibyte;
  options.config.ring_size_bytes = kMebibyte;
  options.network.min_delay_ns = options.network.max_delay_ns = kMicrosecond;
  options.node.disk.min_latency_ns = options.node.disk.max_latency_ns = 5 * kMicrosecond;
  start_cluster(options);
  RawClient client(get_cluster(), 1);
  const SessionId session_id = client.register_session(kCommandCount);
  set_drop_rule([](const PeerFrame& frame) { return frame.type == PeerMessageType::kAppendResponse; });
  for (Sequence sequence = 1; sequence <= kCommandCount; ++sequence) {
    client.send_command(session_id, sequence, get_history().create_command(64));
  }
  advance_time(5 * kMillisecond);
  ASSERT_TRUE(send_member_request(1, RequestType::kTransferLeadership, 2).is_ok());
  heal_network();
  for (Sequence sequence = 1; sequence <= kCommandCount; ++sequence) {
    ASSERT_EQ(client.receive_reply().header.status, Status::kOk) << "sequence " << sequence;
  }
  EXPECT_EQ(wait_for_leader(1), 2);
}

TEST_F(ElectionScenario, LeaderResumesServiceIfTheTransferRequestIsLost) {
  start_cluster();
  set_drop_rule([](const PeerFrame& frame) { return frame.type == PeerMessageType::kTimeoutNow; });
  const Nanoseconds start_ns = get_now_ns();
  ASSERT_TRUE(send_member_request(1, RequestType::kTransferLeadership, 2).is_ok());
  commit_commands(1);
  EXPECT_FALSE(get_dropped_frames().empty());
  EXPECT_LT(get_now_ns() - start_ns, 2 * get_cluster().get_config().election_timeout_ns);
  EXPECT_EQ(get_history().get_leader_count(), 1);
}

TEST_F(ElectionScenario, TransferToALaggingReplicaIsRefused) {
  start_cluster();
  set_partition({2});
  commit_commands(20, 1000);
  EXPECT_EQ(send_member_request(1, RequestType::kTransferLeadership, 2).header.reason, Reason::kReplicaNotCaughtUp);
}

TEST_F(ElectionScenario, GracefulShutdownHandsOverWithinAnElectionTimeout) {
  start_cluster();
  const Nanoseconds start_ns = get_now_ns();
  get_node(1).request_shutdown();
  wait_for_leader(1);
  EXPECT_LT(get_now_ns() - start_ns, get_cluster().get_config().election_timeout_ns);
  wait_until("the process exits", [&] { return !get_node(1).is_running(); });
}

TEST_F(ElectionScenario, GracefulShutdownStartsTheTransferWhenTheLeaderStopsServing) {
  start_cluster();
  for (int count = 0; count < 8; ++count) {
    const ReplicaId id = wait_for_leader();
    get_node(id).request_shutdown();
    wait_until("the leader stops serving", [&] { return get_status(id).is_serving == 0; });
    const Nanoseconds start_ns = get_now_ns();
    wait_until("the leader steps down", [&] { return !get_node(id).is_leader(); });
    EXPECT_LT(get_now_ns() - start_ns, get_cluster().get_config().heartbeat_interval_ns / 4);
    wait_until("the process exits", [&] { return !get_node(id).is_running(); });
    start_nodes({id});
    converge_cluster();
  }
}

TEST_F(ElectionScenario, SimultaneousCandidatesShareNoVoter) {
  start_cluster({.replica_count = 3});
  advance_time(kSecond);  // The leader's last no-ops reach every log, so that both candidates are up to date.
  const Term term = get_status(1).term + 1;
  // Replicas 1 and 2 hear only replica 3, which neither campaigns nor receives their vote requests yet.
  set_drop_rule([](const PeerFrame& frame) {
    return frame.type != (frame.source == 3 ? PeerMessageType::kPreVoteResponse : PeerMessageType::kPreVoteRequest) ||
           (frame.source != 3 && frame.destination != 3);
  });
  wait_until("both campaign", [&] {
    return get_status(1).role == Role::kCandidate && get_status(2).role == Role::kCandidate &&
           get_status(1).term >= term && get_status(1).term == get_status(2).term;
  });
  set_drop_rule([](const PeerFrame& frame) {
    return frame.type == PeerMessageType::kAppendRequest || (frame.source != 3 && frame.destination != 3);
  });
  advance_time(30 * kMillisecond);
  EXPECT_EQ(get_history().get_leader_count(), 2);
}

TEST_F(ElectionScenario, NoVoteIsSentBeforeItIsDurable) {
  start_cluster({.replica_count = 3});
  // Replica 3 must be the voter, whichever election timeout expires first.
  set_drop_rule([](const PeerFrame& frame) {
    return frame.source == 3 &&
           (frame.type == PeerMessageType::kVoteResponse || frame.type == PeerMessageType::kPreVoteRequest);
  });
  stall_disks({3}, 100 * kSecond);
  set_partition({1});
  wait_until("replica 2 campaigns", [&] { return get_status(2).term > get_status(1).term; });
  advance_time(kSecond);
  require_property(std::ranges::count(get_dropped_frames(), PeerMessageType::kVoteResponse, &PeerFrame::type) == 0,
                   "vote sent before it was durable");
  stall_disks({3}, 0);
  heal_network();
  converge_cluster();
}

}  // namespace
}  // namespace flatlog
