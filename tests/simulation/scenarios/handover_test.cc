// The fast handover, with five voters.
#include "simulation/scenarios/scenario.h"
#include "support/known_issue.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kTimeoutNs = 4 * kMillisecond;
// The timeout, an election with two writes of up to 300 us per voter, and the client's retry.
constexpr Nanoseconds kMaxDelayNs = kTimeoutNs + 4 * kMillisecond;

class HandoverScenario : public Scenario {
 protected:
  void start_with_handover(ClusterOptions options = {}, Nanoseconds timeout_ns = kTimeoutNs) {
    options.config.handover_timeout_ns = timeout_ns;
    start_cluster(options);
    wait_for_successor();
  }

  ReplicaId get_leader_id() { return get_cluster().find_leader(); }
  HandoverStatus get_handover(ReplicaId id) { return get_node(id).get_details().handover; }
  ReplicaId get_successor_id() { return static_cast<ReplicaId>(get_handover(get_leader_id()).successor_id); }

  // Also lets the client replace its standby connections.
  ReplicaId wait_for_successor() {
    converge_cluster();
    advance_time(100 * kMillisecond);
    wait_until("the leader names a successor", [&] { return get_successor_id() != 0; });
    return get_successor_id();
  }

  Nanoseconds measure_command_latency_ns() {
    const Nanoseconds start_ns = get_now_ns();
    EXPECT_EQ(wait_for_outcome(get_client().submit_command()), Status::kOk);
    return get_now_ns() - start_ns;
  }

  // Expects that the successor wins the next term, in time.
  void expect_handover(const std::function<void(ReplicaId leader_id)>& inject_fault) {
    const ReplicaId successor_id = get_successor_id();
    const Term term = get_status(get_leader_id()).term;
    inject_fault(get_leader_id());
    EXPECT_LE(measure_command_latency_ns(), kMaxDelayNs);
    EXPECT_EQ(get_leader_id(), successor_id);
    EXPECT_EQ(get_status(successor_id).term, term + 1);
  }

  // Pauses each of `ids` for three timeouts, at different times, once per 200 ms.
  void run_noise(const ReplicaIds& ids, int round_count) {
    for (int round = 0; round < round_count; ++round) {
      for (const ReplicaId id : ids) {
        get_node(id).pause_process(3 * kTimeoutNs);
        advance_time(200 * kMillisecond / static_cast<Nanoseconds>(ids.size()));
      }
    }
  }

  void pause_leader(Nanoseconds duration_ns) { get_node(get_leader_id()).pause_process(duration_ns); }
};

TEST_F(HandoverScenario, SuccessorReplacesAFrozenCutOffOrKilledLeader) {
  start_with_handover();
  expect_handover([&](ReplicaId) { pause_leader(40 * kMillisecond); });
  wait_for_successor();
  expect_handover([&](ReplicaId id) { set_partition({id}); });
  heal_network();
  wait_for_successor();
  expect_handover([&](ReplicaId id) { crash_nodes({id}); });
  EXPECT_GE(get_handover(get_leader_id()).handover_count, 1);
}

TEST_F(HandoverScenario, ExitIsNotDelayedByALongTimeout) {
  start_with_handover({}, 25 * kMillisecond);
  expect_handover([&](ReplicaId id) { crash_nodes({id}); });
}

TEST_F(HandoverScenario, SuccessorThatLacksCommittedEntriesTakesThemFromTheVoters) {
  for (const bool drops_before_candidacy : {false, true}) {
    start_with_handover();
    const ReplicaId successor_id = get_successor_id();
    const Term term = get_status(1).term;
    set_drop_rule([&](const PeerFrame& frame) {
      const bool is_early_copy =
          frame.type == PeerMessageType::kMissingEntries && load_struct<PeerHeader>(frame.bytes).term == term;
      return frame.destination == successor_id && (frame.source == 1 || (drops_before_candidacy && is_early_copy));
    });
    for (int count = 0; count < 3; ++count) get_client().submit_command(1500);
    commit_commands(1);
    expect_handover([&](ReplicaId) { pause_leader(kSecond); });
    heal_network();
    converge_cluster();
  }
}

// A plain election would then depose the leader and lose, because the voters' logs grow again.
TEST_F(HandoverScenario, LeaderThatResumesAtAnyMomentOfTheHandoverCostsNoMore) {
  for (Nanoseconds pause_ns = kTimeoutNs / 2; pause_ns < 3 * kTimeoutNs / 2; pause_ns += 100 * kMicrosecond) {
    start_with_handover({.seed = static_cast<std::uint64_t>(pause_ns)});
    const Term term = get_status(1).term;
    // The leader then has time to send entries between the candidacy and its vote requests.
    get_node(get_successor_id()).get_disk().set_extra_latency(kMillisecond);
    pause_leader(pause_ns);
    for (const Nanoseconds end_ns = get_now_ns() + pause_ns; get_now_ns() < end_ns; advance_time(500 * kMicrosecond))
      get_client().submit_command();
    for (int count = 0; count < 4; ++count)
      EXPECT_LE(measure_command_latency_ns(), kMaxDelayNs) << "pause_ns=" << pause_ns;
    EXPECT_LE(get_status(get_leader_id()).term, term + 1) << "pause_ns=" << pause_ns;
  }
}

// See journal/fast-handover.md.
TEST_F(HandoverScenario, KnownIssueNeedlessHandoverCostsMoreThanAShortStall) {
  const auto measure_stall_ns = [&](Nanoseconds timeout_ns) {
    ClusterOptions options;
    options.config.handover_timeout_ns = timeout_ns;
    start_cluster(options);
    advance_time(kSecond);
    for (ReplicaId id = 1; id <= 5; ++id) get_node(id).get_disk().set_extra_latency(kTimeoutNs);
    pause_leader(3 * kTimeoutNs / 2);
    return measure_command_latency_ns();
  };
  const Nanoseconds stall_ns = measure_stall_ns(0);
  const Nanoseconds handover_ns = measure_stall_ns(kTimeoutNs);
  check_known_issue(handover_ns <= stall_ns + (kTimeoutNs / 2),
                    fmt::format("a command takes {} ns instead of {}", handover_ns, stall_ns));
}

TEST_F(HandoverScenario, LeaderThatAMajorityHearsIsNotReplaced) {
  start_with_handover();
  const ReplicaId successor_id = get_successor_id();
  const ReplicaId other_id = successor_id == 5 ? 4 : 5;
  const Term term = get_status(1).term;
  set_drop_rule([&](const PeerFrame& frame) {
    return frame.source == 1 && (frame.destination == successor_id || frame.destination == other_id);
  });
  advance_time(kSecond);
  EXPECT_EQ(get_status(successor_id).term, term);
  EXPECT_EQ(get_successor_id(), 0);
}

TEST_F(HandoverScenario, PauseOfTheFollowersOrOfAllHostsCausesNoHandover) {
  start_with_handover();
  const Term term = get_status(1).term;
  for (const ReplicaId first_id : {2, 1}) {
    // The leader resumes last.
    for (ReplicaId id = first_id; id <= 5; ++id)
      get_node(id).pause_process(5 * kTimeoutNs + (id == 1 ? kTimeoutNs / 4 : 0));
    advance_time(kSecond);
    EXPECT_EQ(get_status(1).term, term);
  }
}

TEST_F(HandoverScenario, StallOfOnlyTheSequencerCausesAHandoverAfterAQuarterOfTheElectionTimeout) {
  start_with_handover();
  get_node(1).pause_sequencer(20 * kMillisecond);
  advance_time(kSecond);
  EXPECT_EQ(get_leader_id(), 1);
  const ReplicaId successor_id = get_successor_id();
  get_node(1).pause_sequencer(kSecond);
  EXPECT_LE(measure_command_latency_ns(), 25 * kMillisecond + kMaxDelayNs);
  EXPECT_EQ(get_leader_id(), successor_id);
}

TEST_F(HandoverScenario, FailedSuccessorIsReplacedByAnother) {
  start_with_handover();
  const ReplicaId failed_id = get_successor_id();
  get_node(failed_id).pause_process(kSecond);
  advance_time(50 * kMillisecond);
  EXPECT_NE(get_successor_id(), failed_id);
  expect_handover([&](ReplicaId id) { set_partition({id}); });
}

TEST_F(HandoverScenario, OrdinaryElectionFollowsIfTheSuccessorFailsWithTheLeader) {
  start_with_handover();
  crash_nodes({get_successor_id(), 1});
  EXPECT_LT(measure_command_latency_ns(), 60 * kMillisecond);
}

TEST_F(HandoverScenario, UnneededHandoversSuspendTheNextOnesUntilTheBudgetRecovers) {
  start_with_handover({}, 20 * kMillisecond);
  for (int count = 0; count < 2; ++count) {
    const ReplicaId successor_id = wait_for_successor();
    pause_leader(30 * kMillisecond);
    advance_time(200 * kMillisecond);
    EXPECT_EQ(get_leader_id(), successor_id);
  }
  const ReplicaId leader_id = get_leader_id();
  EXPECT_EQ(get_successor_id(), 0);
  pause_leader(30 * kMillisecond);
  advance_time(200 * kMillisecond);
  EXPECT_EQ(get_leader_id(), leader_id);
  // The next leader inherits the suspension.
  crash_nodes({leader_id});
  wait_for_leader(leader_id);
  advance_time(45 * kSecond);
  EXPECT_EQ(get_successor_id(), 0);
  advance_time(6 * kSecond);
  EXPECT_NE(get_successor_id(), 0);
}

TEST_F(HandoverScenario, NeededHandoversAreSuspendedOnlyAfterThirteen) {
  start_with_handover();
  int count = 0;
  for (; count < 20 && get_successor_id() != 0; ++count) {
    expect_handover([&](ReplicaId) { pause_leader(40 * kMillisecond); });
    advance_time(200 * kMillisecond);
  }
  EXPECT_EQ(count, 13);
  EXPECT_GT(get_handover(get_leader_id()).suspension_ns, 0);
}

TEST_F(HandoverScenario, NoisyHostsHaveNoHandoverUntilTheyAreQuietAgain) {
  start_with_handover();
  const Term term = get_status(1).term;
  run_noise({2, 3, 4, 5}, 3);
  // Long enough for the budget to allow several handovers.
  run_noise({1, 2, 3, 4, 5}, 100);
  EXPECT_EQ(get_status(1).term, term);
  EXPECT_EQ(get_successor_id(), 0);
  advance_time(11 * kSecond);
  expect_handover([&](ReplicaId) { pause_leader(40 * kMillisecond); });
}

TEST_F(HandoverScenario, OnlyQuietHostSucceedsANoisyLeader) {
  start_with_handover();
  run_noise({2, 3, 5}, 3);
  EXPECT_EQ(get_successor_id(), 4);
  run_noise({1, 2, 3, 5}, 20);
  EXPECT_EQ(get_leader_id(), 4);
}

TEST_F(HandoverScenario, SuccessorIsInAnotherSiteIfTheClusterSurvivesTheLossOfTheLeaders) {
  start_with_handover({.sites = {"a", "a", "b", "b", "c"}, .leader_priorities = {9, 9, 1, 2, 1}});
  EXPECT_EQ(get_successor_id(), 4);
  expect_handover([&](ReplicaId) { set_partition({1, 2}); });

  start_with_handover({.sites = {"a", "a", "a", "b", "b"}, .leader_priorities = {9, 8, 9, 1, 1}});
  EXPECT_EQ(get_successor_id(), 3);
}

TEST_F(HandoverScenario, OnlyTheLeadersFileDecides) {
  start_with_handover();
  get_cluster().get_config().handover_timeout_ns = 0;
  for (const ReplicaId id : {2, 3, 4, 5}) {
    crash_nodes({id});
    start_nodes({id});
    converge_cluster();
  }
  const ReplicaId successor_id = wait_for_successor();
  pause_leader(40 * kMillisecond);
  advance_time(200 * kMillisecond);
  EXPECT_EQ(get_leader_id(), successor_id);
  EXPECT_EQ(get_successor_id(), 0);
  pause_leader(40 * kMillisecond);
  advance_time(200 * kMillisecond);
  EXPECT_EQ(get_leader_id(), successor_id);
}

}  // namespace
}  // namespace flatlog
