// Slow links and unequal settings, with which a healthy majority must still serve.
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

const ReplicaIds kAllIds = {1, 2, 3, 4, 5};

class SlowLinkScenario : public Scenario, public testing::WithParamInterface<int> {
 protected:
  static ClusterOptions get_options(std::size_t replica_count, std::uint64_t seed) {
    ClusterOptions options{.seed = seed, .replica_count = replica_count};
    options.config.recovery_timeout_ns = 2 * kSecond;
    return options;
  }

  void delay_host(ReplicaId id) { get_network().set_host_delay(id, GetParam() * kMillisecond); }

  void expect_stable_service() {
    // Elections and rejoin rounds take several round trips.
    advance_time(5 * GetParam() * kMillisecond);
    const Term term = get_status(wait_for_leader()).term;
    advance_time(3 * kSecond);
    EXPECT_EQ(get_status(wait_for_leader()).term, term);
  }
};

TEST_P(SlowLinkScenario, ClusterRecoversFromAReboot) {
  for (std::uint64_t seed = 1; seed <= kAllIds.size(); ++seed) {
    start_cluster(get_options(5, seed));
    power_off_nodes(kAllIds);
    delay_host(seed);
    start_nodes(kAllIds);
    expect_stable_service();
  }
}

TEST_P(SlowLinkScenario, ClusterRecoversFromARebootWhileTheSlowReplicaLags) {
  start_cluster(get_options(5, 1));
  crash_nodes({5});
  commit_commands(150, 2000);
  power_off_nodes(kAllIds);
  delay_host(5);
  start_nodes(kAllIds);
  expect_stable_service();
}

TEST_P(SlowLinkScenario, MajorityThatNeedsTheSlowReplicaKeepsItsLeader) {
  start_cluster(get_options(3, 1));
  get_network().set_host_delay(3, std::min(GetParam(), 700) * kMillisecond);
  crash_nodes({1});
  expect_stable_service();
}

INSTANTIATE_TEST_SUITE_P(DelayMs, SlowLinkScenario, testing::Values(60, 150, 700, 1900, 3000),
                         testing::PrintToStringParamName());

using AvailabilityScenario = Scenario;

TEST_F(AvailabilityScenario, ReplicaThatCannotCatchUpDoesNotBlockARecovery) {
  start_cluster();
  crash_nodes({5});
  commit_commands(150, 2000);
  power_off_nodes(kAllIds);
  start_nodes(kAllIds);
  wait_until("replica 5 runs", [&] { return get_status(5).id != 0; });
  get_node(5).pause_task("fetcher", 100 * kSecond);
  wait_for_leader();
  commit_commands(1);
}

ClusterOptions get_default_timing_options(std::uint64_t seed) {
  ClusterOptions options{.seed = seed};
  options.config.heartbeat_interval_ns = Config().heartbeat_interval_ns;
  options.config.election_timeout_ns = Config().election_timeout_ns;
  return options;
}

TEST_F(AvailabilityScenario, SilentLeaderIsReplacedWithin75MsAfterRegularHeartbeats) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    start_cluster(get_default_timing_options(seed));
    advance_time(2 * kSecond);
    const Nanoseconds start_ns = get_now_ns();
    power_off_nodes({1});
    wait_for_leader(1);
    EXPECT_LE(get_now_ns() - start_ns, 75 * kMillisecond) << "seed=" << seed;
  }
}

TEST_F(AvailabilityScenario, ShortTimeoutSurvivesAPauseOrASuddenDelayOf40Ms) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    start_cluster(get_default_timing_options(seed));
    advance_time(2 * kSecond + seed * kMillisecond);
    const Term term = get_status(1).term;
    if (seed % 2 == 0) {
      get_node(1).pause_process(40 * kMillisecond);
    } else {
      for (const ReplicaId id : kAllIds) get_network().set_host_delay(id, 40 * kMillisecond);
    }
    advance_time(kSecond);
    EXPECT_EQ(get_status(wait_for_leader()).term, term) << "seed=" << seed;
  }
}

// A TCP retransmission timeout stalls a connection for 200 ms.
TEST_F(AvailabilityScenario, StalledLinkDeposesTheLeaderOnlyIfTheMajorityNeedsIt) {
  start_cluster(get_default_timing_options(1));
  const auto count_elections_during_stalls = [&] {
    const std::size_t leader_count = get_history().get_leader_count();
    for (int count = 0; count < 5; ++count) {
      const ReplicaId leader_id = wait_for_leader();
      get_network().block_link(leader_id, leader_id == 3 ? 2 : 3);
      advance_time(200 * kMillisecond);
      heal_network();
      advance_time(800 * kMillisecond);
    }
    return get_history().get_leader_count() - leader_count;
  };
  EXPECT_EQ(count_elections_during_stalls(), 0);
  crash_nodes({4, 5});
  EXPECT_EQ(count_elections_during_stalls(), 5);
  commit_commands(1);
}

TEST_F(AvailabilityScenario, EveryPortChangesByRollingRestart) {
  start_cluster({.replica_count = 3});
  for (const ReplicaId id : {3, 2, 1}) {
    const ReplicaId leader_id = wait_for_leader();
    const Term term = get_status(leader_id).term;
    crash_nodes({id});
    get_cluster().get_config().nodes[id - 1].address.port += 1;
    start_nodes({id});
    const Index index = get_status(leader_id).commit_index;
    wait_until("the replica follows",
               [&] { return get_status(id).leader_id != 0 && get_status(id).commit_index >= index; });
    advance_time(kSecond);
    EXPECT_TRUE(id == leader_id || get_status(id).term == term);
  }
}

TEST_F(AvailabilityScenario, LeaderAtANewPortIsNotTakenForExited) {
  start_cluster({.replica_count = 3});
  crash_nodes({3});
  get_cluster().get_config().nodes[2].address.port += 1;
  start_nodes({3});
  wait_until("the transfer starts",
             [&] { return send_member_request(1, RequestType::kTransferLeadership, 3).is_ok(); });
  ASSERT_EQ(wait_for_leader(1), 3);
  const Term term = get_status(3).term;
  advance_time(kSecond);
  EXPECT_EQ(get_status(wait_for_leader()).term, term);
}

TEST_F(AvailabilityScenario, SmallRingsCommitWhatALeaderWithALargeRingAdmitted) {
  ClusterOptions options{.replica_count = 3};
  options.config.segment_size_bytes *= 64;
  start_cluster(options);
  crash_nodes({1});
  get_node(1).set_ring_size_factor(32);
  start_nodes({1});
  converge_cluster();
  ASSERT_TRUE(send_member_request(wait_for_leader(), RequestType::kTransferLeadership, 1).is_ok());
  wait_until("replica 1 leads", [&] { return get_cluster().find_leader() == 1; });

  std::vector<SimulatedClient*> clients;
  while (clients.size() < 8) clients.push_back(&get_cluster().add_client());
  advance_time(100 * kMillisecond);
  crash_nodes({2, 3});
  std::vector<CommandId> ids;
  while (ids.size() < 60) {
    ids.push_back(clients[ids.size() % clients.size()]->submit_command(kMaxCommandBytes));
    advance_time(kMillisecond / 2);
  }
  advance_time(kSecond);
  start_nodes({2, 3});
  elect_leader(1);
  wait_for_leader();
  // Their retries fill the limit on uncommitted entries, so a further command could get kRingFull.
  for (const CommandId id : ids) wait_for_outcome(id);
  converge_cluster();
  crash_nodes({2, 3});
  start_nodes({2, 3});
  wait_for_leader();
  converge_cluster();
}

TEST_F(AvailabilityScenario, ObserverWithASmallRingRestarts) {
  ClusterOptions options{.replica_count = 3, .observer_count = 1};
  options.config.segment_size_bytes *= 64;
  start_cluster(options);
  crash_nodes({1, 2, 3});
  for (const ReplicaId id : {1, 2, 3}) get_node(id).set_ring_size_factor(32);
  start_nodes({1, 2, 3});
  std::vector<SimulatedClient*> clients;
  while (clients.size() < 8) clients.push_back(&get_cluster().add_client());
  advance_time(kSecond);
  stall_disks({1, 2, 3}, 50 * kMillisecond);
  for (std::size_t count = 0; count < 60; ++count) {
    clients[count % clients.size()]->submit_command(kMaxCommandBytes);
    advance_time(kMillisecond / 2);
  }
  advance_time(kSecond);
  crash_nodes({4});
  start_nodes({4});
  converge_cluster();
}

TEST_F(AvailabilityScenario, LearnerThatKeepsUpByFetchingIsPromoted) {
  ClusterOptions options{.replica_count = 3, .spare_count = 1};
  options.config.segment_size_bytes *= 64;
  start_cluster(options);
  start_nodes({4});
  ASSERT_TRUE(send_member_request(1, RequestType::kAddLearner, 4).is_ok());
  converge_cluster();
  get_network().set_host_delay(4, 20 * kMillisecond);
  const Fiber load(get_cluster().get_scheduler(), [&] {
    for (;; advance_time(kMillisecond)) get_client().submit_command(1000);
  });
  advance_time(200 * kMillisecond);
  EXPECT_EQ(send_member_request(1, RequestType::kPromoteLearner, 4).header.reason, Reason::kNone);
}

}  // namespace
}  // namespace flatlog
