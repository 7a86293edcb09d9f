// The flight recorder: each fault must be named, with its time and length, by what `flatlog stalls` collects.
#include <gmock/gmock.h>

#include "operations/stall_collection.h"
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

using testing::ElementsAreArray;

constexpr Nanoseconds kFaultNs = 40 * kMillisecond;
constexpr Nanoseconds kRequestIntervalNs = kMillisecond;

class StallScenario : public Scenario, public testing::WithParamInterface<std::uint64_t> {
 protected:
  void start_load(ClusterOptions options = {}) {
    options.seed = GetParam();
    options.network.has_datagram_timestamps = true;
    options.config.ring_size_bytes = kMebibyte;
    options.config.segment_size_bytes = kMebibyte;
    options.config.max_window_slots = 4096;
    start_cluster(options);
    load_client_ = &get_cluster().add_client({.session_count = 4, .window_size = 256});
    run_load(2200 * kMillisecond);
    start_wall_ns_ = get_node(1).get_clock().get_wall_ns();
  }

  void run_load(Nanoseconds duration_ns) {
    for (const Nanoseconds end_ns = get_now_ns() + duration_ns; get_now_ns() < end_ns;) {
      command_ids_.push_back(load_client_->submit_command());
      advance_time(kRequestIntervalNs);
    }
  }

  // Since the end of start_load.
  std::vector<Stall> collect_new_stalls() {
    AdminClient client = get_cluster().create_admin_client();
    std::vector<Stall> stalls;
    for (const auto& [leader_id, stall] : collect_stalls(client, 100 * kMillisecond).stalls) {
      if (stall.wall_time_ns + stall.duration_ns > start_wall_ns_) stalls.push_back(stall);
    }
    return stalls;
  }

  // Expects that the longest stall started with the fault, and lasted as long.
  Stall expect_stall(StallCause cause, const ReplicaIds& ids, Nanoseconds duration_ns = kFaultNs,
                     Nanoseconds tolerance_ns = 4 * kMillisecond) {
    run_load(400 * kMillisecond);
    const std::vector<Stall> stalls = collect_new_stalls();
    require_property(!stalls.empty(), "no stall is recorded, expected cause={}", get_name(cause));
    const Stall stall = std::ranges::max(stalls, {}, &Stall::duration_ns);
    EXPECT_STREQ(get_name(stall.cause), get_name(cause));
    EXPECT_THAT(stall.get_replica_ids(), ElementsAreArray(ids));
    EXPECT_LE(std::abs(stall.duration_ns - duration_ns), tolerance_ns) << stall.duration_ns;
    EXPECT_LE(std::abs(stall.wall_time_ns - start_wall_ns_), 4 * kMillisecond);
    return stall;
  }

  void expect_no_stall() {
    run_load(400 * kMillisecond);
    for (const Stall& stall : collect_new_stalls())
      ADD_FAILURE() << "unexpected stall: cause=" << get_name(stall.cause) << " duration_ns=" << stall.duration_ns;
  }

  void block_links(const ReplicaIds& ids) {
    set_partition(ids);
    run_load(kFaultNs);
    heal_network();
  }

  SimulatedClient* load_client_ = nullptr;
  std::vector<CommandId> command_ids_;
  Nanoseconds start_wall_ns_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, StallScenario, testing::Values(1, 2));

TEST_P(StallScenario, PausedLeader) {
  start_load();
  const Index index = get_history().get_applied_commands().back().index;
  get_node(1).pause_process(kFaultNs);
  const Stall stall = expect_stall(StallCause::kLeaderPause, {1});
  EXPECT_GE(stall.command_count, 30);
  EXPECT_LE(stall.command_count, 45);
  EXPECT_LE(stall.first_index, index + 3);
  EXPECT_GE(stall.last_index, stall.first_index + stall.command_count - 1);
  EXPECT_EQ(collect_new_stalls().size(), 1);
}

TEST_P(StallScenario, PausedSequencer) {
  start_load();
  get_node(1).pause_sequencer(kFaultNs);
  expect_stall(StallCause::kLeaderPause, {1});
}

TEST_P(StallScenario, FrozenLeaderWithoutArrivalTimes) {
  start_load();
  get_network().get_conditions().has_datagram_timestamps = false;
  get_node(1).pause_process(kFaultNs);
  expect_stall(StallCause::kLeaderPause, {1});
}

TEST_P(StallScenario, PausedWorkers) {
  start_load();
  get_node(1).pause_agents(&ReplicaAgents::datagram_workers, kFaultNs);
  expect_stall(StallCause::kLeaderQueue, {1});
}

TEST_P(StallScenario, PausedPeerAgentsOfTheLeader) {
  start_load();
  get_node(1).pause_agents(&ReplicaAgents::peer_agents, kFaultNs);
  expect_stall(StallCause::kLeaderPause, {1});
}

TEST_P(StallScenario, PausedFollowers) {
  start_load();
  for (const ReplicaId id : {2, 4, 5}) get_node(id).pause_process(kFaultNs);
  expect_stall(StallCause::kFollowerPause, {2, 4, 5});
}

TEST_P(StallScenario, PausedFollowerWhileTwoAreDown) {
  start_load();
  crash_nodes({2, 3});
  get_node(4).pause_process(kFaultNs);
  expect_stall(StallCause::kFollowerPause, {4});
}

TEST_P(StallScenario, FollowersThatResumeAtDifferentTimes) {
  start_load();
  get_node(2).pause_process(kFaultNs);
  get_node(3).pause_process(2 * kFaultNs);
  get_node(4).pause_process(kSecond);
  expect_stall(StallCause::kFollowerPause, {2, 3});
}

TEST_P(StallScenario, QuorumThatReturnsInTheSameTermIsNoLeaderChange) {
  start_load();
  for (const ReplicaId id : {2, 4, 5}) get_node(id).pause_process(2 * kFaultNs);
  expect_stall(StallCause::kFollowerPause, {2, 4, 5}, 2 * kFaultNs);
  for (const Stall& stall : collect_new_stalls()) EXPECT_STRNE(get_name(stall.cause), "leader_change");
}

TEST_P(StallScenario, SlowDisks) {
  start_load();
  stall_disks({1, 3}, kFaultNs);
  stall_disks({5}, 4 * kFaultNs);
  expect_stall(StallCause::kDisk, {1, 3, 5});
}

TEST_P(StallScenario, LatePeerMessages) {
  start_load();
  block_links({1});
  expect_stall(StallCause::kPeerNetwork, {});
}

TEST_P(StallScenario, DelayedMinorityIsNotBlamedForTheNetwork) {
  start_load();
  stall_disks({2}, kFaultNs);
  get_node(3).pause_process(kFaultNs);
  block_links({1});
  expect_stall(StallCause::kPeerNetwork, {});
}

TEST_P(StallScenario, VotersThatDoNotReportLeaveTheCauseUnknown) {
  start_load();
  set_drop_rule([](const PeerFrame& frame) { return frame.type == PeerMessageType::kDelayResponse; });
  for (const ReplicaId id : {2, 4, 5}) get_node(id).pause_process(kFaultNs);
  expect_stall(StallCause::kUnknown, {});
}

TEST_P(StallScenario, LateClientRequests) {
  start_load();
  const Nanoseconds start_time_ns = get_now_ns();
  command_ids_.clear();
  get_network().block_link(load_client_->get_host_id(), 1);
  run_load(kFaultNs);
  heal_network();
  // The stall ends with the first retransmission after the fault.
  const std::vector<CommandId> ids = command_ids_;
  while (std::ranges::none_of(ids, [&](CommandId id) { return get_history().is_applied(id); })) {
    ASSERT_LE(get_now_ns() - start_time_ns, kFaultNs + (36 * kMillisecond));
    run_load(kRequestIntervalNs);
  }
  expect_stall(StallCause::kClientNetwork, {}, get_now_ns() - start_time_ns);
  // The later requests of each session wait for the retransmission of the lost ones.
  for (const Stall& stall : collect_new_stalls()) EXPECT_STREQ(get_name(stall.cause), "client_network");
}

TEST_P(StallScenario, LeaderThatIsCutOff) {
  start_load();
  set_partition({1});
  expect_stall(StallCause::kLeaderChange, {1}, 70 * kMillisecond, 25 * kMillisecond);
}

TEST_P(StallScenario, FaultsThatTheQuorumHidesAreNoStall) {
  start_load();
  stall_disks({2}, kFaultNs);
  get_node(3).pause_process(kFaultNs);
  expect_no_stall();
}

TEST_P(StallScenario, LoadThatPausesIsNoStall) {
  start_load();
  advance_time(kFaultNs);
  expect_no_stall();
}

TEST_P(StallScenario, DisksThatAreAlwaysSlowAreNoStall) {
  start_load({.node = {.disk = {.min_latency_ns = 4 * kMillisecond, .max_latency_ns = 5 * kMillisecond}}});
  expect_no_stall();
}

TEST_P(StallScenario, ThresholdOfZeroRecordsNothing) {
  ClusterOptions options;
  options.config.stall_threshold_ns = 0;
  start_load(options);
  get_node(1).pause_process(kFaultNs);
  expect_no_stall();
}

}  // namespace
}  // namespace flatlog
