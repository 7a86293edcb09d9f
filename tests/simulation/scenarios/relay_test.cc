// Followers forward the leader's entries to those outside the fastest quorum.
#include <map>
#include <set>

#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

class RelayScenario : public Scenario {
 protected:
  using Link = std::pair<ReplicaId, ReplicaId>;

  static ClusterOptions get_options(ReplicationMode mode = ReplicationMode::kRelayed) {
    ClusterOptions options;
    options.config.replication_mode = mode;
    options.config.heartbeat_interval_ns = Config().heartbeat_interval_ns;
    options.config.ring_size_bytes = 8 * kMebibyte;
    options.config.queue_size_bytes = kMebibyte;
    options.config.segment_size_bytes = 4 * kMebibyte;
    options.config.max_write_bytes = 256 * kKibibyte;
    return options;
  }

  void start_observed_cluster(const ClusterOptions& options = get_options()) {
    start_cluster(options);
    set_drop_rule([this](const PeerFrame& frame) {
      const bool has_entries =
          frame.type == PeerMessageType::kRelayedEntries ||
          (frame.type == PeerMessageType::kAppendRequest && frame.bytes.size() > sizeof(AppendRequest));
      if (has_entries) entry_sources_[frame.destination] = frame.source;
      return broken_links_.contains({frame.source, frame.destination});
    });
    offer_load(50 * kMillisecond);
  }

  // Submits a command in each interval. Returns the longest time for which one was seen unanswered.
  Nanoseconds offer_load(Nanoseconds duration_ns, Nanoseconds interval_ns = kMillisecond, std::size_t size_bytes = 64) {
    Nanoseconds max_wait_ns = 0;
    std::map<CommandId, Nanoseconds> submit_times_ns;
    for (const Nanoseconds end_ns = get_now_ns() + duration_ns; get_now_ns() < end_ns;) {
      last_command_id_ = get_client().submit_command(size_bytes);
      submit_times_ns[last_command_id_] = get_now_ns();
      advance_time(interval_ns);
      std::erase_if(submit_times_ns,
                    [&](const auto& item) { return get_history().get_outcome(item.first) == Status::kOk; });
      for (const auto& [id, submit_ns] : submit_times_ns) max_wait_ns = std::max(max_wait_ns, get_now_ns() - submit_ns);
    }
    return max_wait_ns;
  }

  // Returns the followers whose last entries came from the leader.
  ReplicaIds list_direct_followers() const {
    ReplicaIds ids;
    for (const auto& [id, source_id] : entry_sources_) {
      if (source_id == 1) ids.push_back(id);
    }
    return ids;
  }

  void expect_one_leader_and_current_followers() {
    const Index last_index = get_history().get_applied_commands().back().index;
    advance_time(30 * kMillisecond);
    for (const auto& [id, source_id] : entry_sources_) EXPECT_GE(get_status(id).last_index, last_index) << "id=" << id;
    EXPECT_EQ(get_history().get_leader_count(), 1);
    converge_cluster();
  }

  std::map<ReplicaId, ReplicaId> entry_sources_;  // By recipient.
  std::set<Link> broken_links_;
  CommandId last_command_id_{};
};

TEST_F(RelayScenario, FollowerThatRestartsBeforeItsAcknowledgementCatchesUpInAnIdleCluster) {
  start_observed_cluster();
  for (const ReplicaId id : {2, 3, 4, 5}) {
    offer_load(50 * kMillisecond);
    converge_cluster();
    stall_disks({id}, 190 * kMillisecond);
    commit_commands(1);
    advance_time(180 * kMillisecond);
    crash_nodes({id});
    start_nodes({id});
    advance_time(300 * kMillisecond);
    EXPECT_EQ(get_status(id).applied_index, get_status(1).commit_index) << "replica " << id;
  }
}

TEST_F(RelayScenario, FollowerThatRestartsInAnIdleClusterLearnsTheCommitIndex) {
  start_observed_cluster();
  converge_cluster();
  for (const ReplicaId id : {2, 3, 4, 5}) {
    crash_nodes({id});
    start_nodes({id});
    advance_time(300 * kMillisecond);
    EXPECT_EQ(get_status(id).applied_index, get_status(1).commit_index) << "replica " << id;
  }
}

TEST_F(RelayScenario, LeaderSendsOnlyToAQuorumAndEachRelayToOneFollower) {
  for (const std::size_t replica_count : {3, 5, 7}) {
    ClusterOptions options = get_options();
    options.replica_count = replica_count;
    start_observed_cluster(options);
    std::set<ReplicaId> source_ids;
    for (const auto& [id, source_id] : entry_sources_) source_ids.insert(source_id);
    EXPECT_EQ(list_direct_followers().size(), replica_count / 2);
    EXPECT_EQ(source_ids.size(), 1 + replica_count / 2);
    expect_one_leader_and_current_followers();
  }
}

TEST_F(RelayScenario, FaultOfOneRelayDoesNotInterruptCommits) {
  const std::function<void(ReplicaId)> faults[] = {
      [this](ReplicaId id) { get_node(id).pause_process(40 * kMillisecond); },
      [this](ReplicaId id) { stall_disks({id}, 40 * kMillisecond); },
      [this](ReplicaId id) { power_off_nodes({id}); },
  };
  for (const auto& inject_fault : faults) {
    start_observed_cluster();
    const ReplicaId relay_id = list_direct_followers().front();
    inject_fault(relay_id);
    EXPECT_LE(offer_load(200 * kMillisecond), 2 * kMillisecond) << &inject_fault - faults;
    start_nodes({relay_id});
    advance_time(kSecond);
    expect_one_leader_and_current_followers();
  }
}

TEST_F(RelayScenario, JitterOfASlowNetworkChangesNoRoute) {
  start_observed_cluster();
  get_network().set_host_delay(1, 5 * kMillisecond);
  offer_load(500 * kMillisecond);
  const ReplicaIds relay_ids = list_direct_followers();
  ASSERT_EQ(relay_ids.size(), 2);
  const std::map<ReplicaId, ReplicaId> expected_sources = entry_sources_;
  for (const ReplicaIds& paused_ids : {ReplicaIds{relay_ids.front()}, relay_ids, ReplicaIds{2, 3, 4, 5}}) {
    for (const ReplicaId id : paused_ids) get_node(id).pause_process(30 * kMillisecond);
    for (int count = 0; count < 200; ++count) {
      offer_load(kMillisecond);
      ASSERT_EQ(entry_sources_, expected_sources) << "paused_count=" << paused_ids.size();
    }
  }
  expect_one_leader_and_current_followers();
}

TEST_F(RelayScenario, LossOfAllRelaysCostsAFewHeartbeatIntervals) {
  start_observed_cluster();
  for (const ReplicaId id : list_direct_followers()) {
    power_off_nodes({id});
    entry_sources_.erase(id);
  }
  EXPECT_LE(offer_load(300 * kMillisecond), 20 * kMillisecond);
  EXPECT_EQ(get_history().get_leader_count(), 1);
}

TEST_F(RelayScenario, FollowersThatCannotReachEachOtherAreServedDirectly) {
  start_observed_cluster();
  for (ReplicaId source_id = 2; source_id <= 5; ++source_id) {
    for (ReplicaId id = 2; id <= 5; ++id) broken_links_.emplace(source_id, id);
  }
  offer_load(kSecond);
  EXPECT_EQ(list_direct_followers().size(), 4);
  expect_one_leader_and_current_followers();
}

TEST_F(RelayScenario, LostLastFrameIsSentAgain) {
  start_observed_cluster();
  advance_time(10 * kMillisecond);
  for (const auto& [id, source_id] : entry_sources_) {
    if (source_id != 1) broken_links_.emplace(source_id, id);
  }
  commit_commands(1);
  advance_time(kMillisecond);
  broken_links_.clear();
  ASSERT_FALSE(get_dropped_frames().empty());
  expect_one_leader_and_current_followers();
}

TEST_F(RelayScenario, SlowFollowerLeavesTheQuorumAndSitesRelayWithinThemselves) {
  ClusterOptions options = get_options();
  options.sites = {"a", "b", "c", "c", "b"};
  start_observed_cluster(options);
  for (const ReplicaId id : {2, 3}) get_network().set_host_delay(id, 3 * kMillisecond);
  offer_load(500 * kMillisecond);
  EXPECT_EQ(entry_sources_, (std::map<ReplicaId, ReplicaId>{{2, 5}, {3, 4}, {4, 1}, {5, 1}}));
}

// Each command takes three fragments, so 3% of the packets are lost.
TEST_F(RelayScenario, BareMajorityKeepsItsLeaderAndCommitsDespiteLostFragments) {
  for (const ReplicationMode mode : {ReplicationMode::kDirect, ReplicationMode::kRelayed}) {
    ClusterOptions options = get_options(mode);
    options.node.peer_agent_count = 2;
    start_cluster(options);
    get_network().get_conditions().has_peer_datagrams = true;
    for (ReplicaId id = 1; id <= options.replica_count; ++id) get_network().reset_connections(id);
    advance_time(200 * kMillisecond);
    ASSERT_EQ(get_cluster().find_leader(), 1);
    offer_load(50 * kMillisecond);
    get_network().get_conditions().datagram_loss_probability = 0.01;
    power_off_nodes({2, 3});
    EXPECT_LE(offer_load(500 * kMillisecond, 500 * kMicrosecond, 3936), 20 * kMillisecond);
    EXPECT_EQ(get_history().get_leader_count(), 1);
  }
}

TEST_F(RelayScenario, AutomaticModeRelaysOnlyWhileTheLinkIsSaturated) {
  start_observed_cluster(get_options(ReplicationMode::kAuto));
  const auto offer_8_mb_per_s = [&] { offer_load(300 * kMillisecond, 500 * kMicrosecond, 3936); };
  offer_8_mb_per_s();
  get_network().set_host_delay(2, 5 * kMillisecond);
  offer_8_mb_per_s();
  EXPECT_EQ(list_direct_followers().size(), 4);

  get_network().set_host_rate(1, 24'000'000);
  offer_8_mb_per_s();
  EXPECT_EQ(list_direct_followers().size(), 2);
  advance_time(2 * kMillisecond);
  EXPECT_EQ(get_history().get_outcome(last_command_id_), Status::kOk);

  offer_load(11 * kSecond, 20 * kMillisecond);
  EXPECT_EQ(list_direct_followers().size(), 4);
  expect_one_leader_and_current_followers();
}

TEST_F(RelayScenario, AutomaticModeEndsSoonAfterJitterOrABulkLoad) {
  start_observed_cluster(get_options(ReplicationMode::kAuto));
  const auto offer_8_mb_per_s = [&](Nanoseconds duration_ns) { offer_load(duration_ns, 500 * kMicrosecond, 3936); };
  offer_8_mb_per_s(50 * kMillisecond);
  get_network().set_host_rate(1, 24'000'000);
  offer_8_mb_per_s(30 * kMillisecond);
  ASSERT_EQ(list_direct_followers().size(), 2);
  get_network().set_host_rate(1, 1'000'000'000);
  offer_8_mb_per_s(200 * kMillisecond);
  EXPECT_EQ(list_direct_followers().size(), 4);

  get_network().set_host_rate(1, 24'000'000);
  offer_8_mb_per_s(300 * kMillisecond);
  ASSERT_EQ(list_direct_followers().size(), 2);
  offer_load(250 * kMillisecond);
  EXPECT_EQ(list_direct_followers().size(), 4);
  expect_one_leader_and_current_followers();
}

}  // namespace
}  // namespace flatlog
