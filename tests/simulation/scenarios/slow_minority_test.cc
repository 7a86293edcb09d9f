// A slow or rejected minority delays no commit, and deposes no healthy leader.
#include <map>
#include <set>

#include "simulation/scenarios/scenario.h"
#include "support/known_issue.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kReturnDelayNs = kSecond;
constexpr Nanoseconds kCommandIntervalNs = 4 * kMillisecond;
// A change of route takes up to 4 heartbeat intervals, and a command is seen to complete after the next interval.
constexpr Nanoseconds kMaxRerouteDelayNs = 20 * kMillisecond + 2 * kCommandIntervalNs;

enum class Fault : std::uint8_t { kSlowDisk, kSlowInboundLink, kSlowOutboundLink, kSlowLeaderLink, kRejectedLink };

class SlowMinorityScenario : public Scenario {
 protected:
  static ClusterOptions get_options(std::size_t replica_count, ReplicationMode mode = ReplicationMode::kDirect) {
    ClusterOptions options{.replica_count = replica_count};
    Config& config = options.config;
    config.replication_mode = mode;
    config.heartbeat_interval_ns = Config().heartbeat_interval_ns;
    config.disk_stall_timeout_ns = Config().disk_stall_timeout_ns;
    config.recovery_timeout_ns = Config().recovery_timeout_ns;
    config.leader_return_delay_ns = kReturnDelayNs;
    config.ring_size_bytes = 2 * kMebibyte;
    config.queue_size_bytes = 256 * kKibibyte;
    config.segment_size_bytes = 512 * kKibibyte;
    config.max_write_bytes = 64 * kKibibyte;
    return options;
  }

  void start_without_load(const ClusterOptions& options) {
    submit_times_ns_.clear();
    start_cluster(options);
  }

  ReplicaId get_successor_id() { return static_cast<ReplicaId>(get_node(1).get_details().handover.successor_id); }

  // Returns the longest time for which a command was seen unanswered. 0 if each completed within one interval.
  Nanoseconds offer_load(Nanoseconds duration_ns) {
    Nanoseconds max_wait_ns = 0;
    for (const Nanoseconds end_ns = get_now_ns() + duration_ns; get_now_ns() < end_ns;) {
      submit_times_ns_[get_client().submit_command(command_size_bytes_)] = get_now_ns();
      advance_time(kCommandIntervalNs);
      std::erase_if(submit_times_ns_,
                    [&](const auto& item) { return get_history().get_outcome(item.first) == Status::kOk; });
      for (const auto& [id, submit_ns] : submit_times_ns_)
        max_wait_ns = std::max(max_wait_ns, get_now_ns() - submit_ns);
    }
    return max_wait_ns;
  }

  // Replica 1 leads.
  void inject_fault(Fault fault, ReplicaId id, Nanoseconds delay_ns) {
    switch (fault) {
      case Fault::kSlowDisk:
        return get_node(id).get_disk().set_extra_latency(delay_ns);
      case Fault::kSlowInboundLink:
        for (ReplicaId source_id = 1; source_id <= get_cluster().get_config().nodes.size(); ++source_id)
          get_network().set_link_delay(source_id, id, delay_ns);
        return;
      case Fault::kSlowOutboundLink:
        return get_network().set_host_delay(id, delay_ns);
      case Fault::kSlowLeaderLink:
        return get_network().set_link_delay(1, id, delay_ns);
      case Fault::kRejectedLink:
        return get_network().reject_link(1, id);
    }
  }

  // Raises the delay in steps that leave no gap between responses.
  void inject_fault_gradually(Fault fault, const ReplicaIds& ids, Nanoseconds delay_ns) {
    for (Nanoseconds step_ns = 0; step_ns < delay_ns; offer_load(2 * kCommandIntervalNs)) {
      step_ns += kMillisecond;
      for (const ReplicaId id : ids) inject_fault(fault, id, step_ns);
    }
  }

  void expect_no_delay_or_election(Nanoseconds duration_ns, Nanoseconds max_wait_ns = 0) {
    EXPECT_LE(offer_load(duration_ns), max_wait_ns);
    EXPECT_EQ(get_cluster().find_leader(), 1);
    EXPECT_EQ(get_history().get_leader_count(), 1);
  }

  // Returns the followers that get their entries from the leader.
  ReplicaIds find_direct_followers() {
    std::set<ReplicaId> ids;
    set_drop_rule([&](const PeerFrame& frame) {
      if (frame.type == PeerMessageType::kAppendRequest && frame.bytes.size() > sizeof(AppendRequest))
        ids.insert(frame.destination);
      return false;
    });
    offer_load(5 * kCommandIntervalNs);
    set_drop_rule(nullptr);
    return {ids.begin(), ids.end()};
  }

  std::size_t command_size_bytes_ = 64;
  std::map<CommandId, Nanoseconds> submit_times_ns_;
};

TEST_F(SlowMinorityScenario, RelaysBehindSlowLinksAreReplaced) {
  for (const std::size_t replica_count : {3, 5}) {
    for (const int delay_ms : {15, 200}) {
      SCOPED_TRACE(fmt::format("replica_count={} delay_ms={}", replica_count, delay_ms));
      start_without_load(get_options(replica_count, ReplicationMode::kRelayed));
      offer_load(100 * kMillisecond);
      inject_fault_gradually(Fault::kSlowLeaderLink, find_direct_followers(), delay_ms * kMillisecond);
      offer_load(200 * kMillisecond);
      expect_no_delay_or_election(2 * kSecond);
    }
  }
}

// The recipients' lowest delays are those through their relays, so a rise of all delays starts their trials.
TEST_F(SlowMinorityScenario, TrialOfARecipientBehindASlowLinkDelaysNoCommit) {
  constexpr Nanoseconds kDiskDelayNs = 6 * kMillisecond;
  for (const ReplicaIds& slow_ids : {ReplicaIds{2}, ReplicaIds{2, 3}}) {
    const std::size_t replica_count = (2 * slow_ids.size()) + 1;
    SCOPED_TRACE(replica_count);
    start_without_load(get_options(replica_count, ReplicationMode::kRelayed));
    inject_fault_gradually(Fault::kSlowLeaderLink, slow_ids, 80 * kMillisecond);
    for (int count = 0; count < 3; ++count) {
      offer_load(2 * kSecond);
      for (ReplicaId id = 1; id <= replica_count; ++id) inject_fault(Fault::kSlowDisk, id, kDiskDelayNs);
      // A command may wait for the write in flight and for its own.
      expect_no_delay_or_election(500 * kMillisecond, 2 * kDiskDelayNs);
      for (ReplicaId id = 1; id <= replica_count; ++id) inject_fault(Fault::kSlowDisk, id, 0);
    }
  }
}

TEST_F(SlowMinorityScenario, LeadershipReturnsToAPreferredVoterOnlyWhileItIsFast) {
  for (const auto& [fault, delay_ms] :
       {std::pair{Fault::kSlowDisk, 60}, {Fault::kSlowDisk, 400}, {Fault::kSlowOutboundLink, 150}}) {
    SCOPED_TRACE(fmt::format("fault={} delay_ms={}", static_cast<int>(fault), delay_ms));
    ClusterOptions options = get_options(3);
    options.leader_priorities = {1, 1, 9};
    options.config.leader_return_delay_ns = Config().leader_return_delay_ns;
    start_without_load(options);
    inject_fault(fault, 3, delay_ms * kMillisecond);
    expect_no_delay_or_election(12 * kSecond);
    inject_fault(fault, 3, 0);
    offer_load(12 * kSecond);
    EXPECT_EQ(get_cluster().find_leader(), 3);
  }
}

// The bytes in flight exceed the lag up to which a voter counts as caught up.
TEST_F(SlowMinorityScenario, DistantVoterGetsLeadershipUnderLoad) {
  for (const bool is_preferred : {false, true}) {
    ClusterOptions options = get_options(3);
    options.config.election_timeout_ns = 300 * kMillisecond;
    options.config.segment_size_bytes = 4 * kMebibyte;
    options.leader_priorities = {1, 1, is_preferred ? 9U : 1U};
    start_without_load(options);
    inject_fault(Fault::kSlowOutboundLink, 3, 70 * kMillisecond);
    command_size_bytes_ = 4000;
    offer_load(11 * kSecond);  // Until the leader has forgotten the previous round trip.
    if (!is_preferred) {
      EXPECT_EQ(send_member_request(1, RequestType::kTransferLeadership, 3).header.reason, Reason::kNone);
    }
    offer_load(2 * kReturnDelayNs);
    EXPECT_EQ(get_cluster().find_leader(), 3) << "is_preferred=" << is_preferred;
  }
}

TEST_F(SlowMinorityScenario, KnownIssueLeadershipDoesNotReturnOverARoundTripOf280Ms) {
  ClusterOptions options = get_options(3);
  options.config.election_timeout_ns = 600 * kMillisecond;
  options.leader_priorities = {1, 1, 9};
  start_without_load(options);
  inject_fault(Fault::kSlowOutboundLink, 3, 280 * kMillisecond);
  offer_load(5 * kReturnDelayNs);
  check_known_issue(get_cluster().find_leader() == 3, "the age of a voter's apply sample includes its round trip");
}

TEST_F(SlowMinorityScenario, ShortPeriodsOfSlowWritesDoNotPreventTheReturn) {
  ClusterOptions options = get_options(3);
  options.leader_priorities = {1, 1, 9};
  start_without_load(options);
  // The return is due during the second period, and must wait for its end.
  for (int count = 0; count < 2; ++count) {
    offer_load(150 * kMillisecond);
    inject_fault(Fault::kSlowDisk, 3, 60 * kMillisecond);
    expect_no_delay_or_election(400 * kMillisecond);
    inject_fault(Fault::kSlowDisk, 3, 0);
  }
  offer_load(350 * kMillisecond);
  EXPECT_EQ(get_cluster().find_leader(), 3);
}

TEST_F(SlowMinorityScenario, LeadershipReturnsIfAMajorityIsAsSlowOrTheClusterIsIdle) {
  for (const bool is_idle : {false, true}) {
    ClusterOptions options = get_options(3);
    options.leader_priorities = {1, 1, 9};
    start_without_load(options);
    for (const ReplicaId id : is_idle ? ReplicaIds{3} : ReplicaIds{1, 2, 3})
      inject_fault(Fault::kSlowDisk, id, 30 * kMillisecond);
    offer_load(kReturnDelayNs / 2);
    if (is_idle) {
      inject_fault(Fault::kSlowDisk, 3, 0);
      advance_time(3 * kReturnDelayNs);
    } else {
      offer_load(2 * kReturnDelayNs);
    }
    EXPECT_EQ(get_cluster().find_leader(), 3) << "is_idle=" << is_idle;
  }
}

TEST_F(SlowMinorityScenario, SuccessorHasAFastDiskWhateverItsPriority) {
  ClusterOptions options = get_options(5);
  options.leader_priorities = {9, 9, 1, 1, 1};
  options.config.handover_timeout_ns = 4 * kMillisecond;
  start_without_load(options);
  inject_fault(Fault::kSlowDisk, 2, 200 * kMillisecond);
  offer_load(kSecond);
  EXPECT_GT(get_successor_id(), 2);
  get_node(1).request_shutdown();
  EXPECT_LE(offer_load(500 * kMillisecond), 2 * kCommandIntervalNs);
  EXPECT_GT(get_cluster().find_leader(), 2);
}

// The leader soon names another successor, so the outcome depends on the phase of its timer.
TEST_F(SlowMinorityScenario, RejectedSuccessorDoesNotTakeOver) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    ClusterOptions options = get_options(seed % 2 == 0 ? 3 : 5);
    options.seed = seed;
    options.config.handover_timeout_ns = 4 * kMillisecond;
    start_without_load(options);
    wait_until("the leader names a successor", [&] { return get_successor_id() != 0; });
    advance_time((100 + static_cast<Nanoseconds>(seed)) * kMillisecond);
    ASSERT_NE(get_successor_id(), 0);
    inject_fault(Fault::kRejectedLink, get_successor_id(), 0);
    expect_no_delay_or_election(200 * kMillisecond);
  }
}

TEST_F(SlowMinorityScenario, TargetIgnoresTheRequestOfAnAbandonedTransfer) {
  for (const bool is_paused : {true, false}) {
    SCOPED_TRACE(is_paused);
    start_without_load(get_options(3));
    if (is_paused) {
      get_node(2).pause_process(kSecond);
    } else {
      inject_fault(Fault::kSlowLeaderLink, 2, kSecond);
    }
    ASSERT_TRUE(send_member_request(1, RequestType::kTransferLeadership, 2).is_ok());
    advance_time(300 * kMillisecond);
    expect_no_delay_or_election(2 * kSecond);
  }
}

TEST_F(SlowMinorityScenario, IdleLeaderTransfersToAVoterWhoseRoundTripExceedsTheElectionTimeout) {
  start_without_load(get_options(3));
  inject_fault_gradually(Fault::kSlowOutboundLink, {2}, 120 * kMillisecond);
  // The minimum of the round trips covers up to 10 s.
  offer_load(11 * kSecond);
  advance_time(kSecond);
  ASSERT_TRUE(send_member_request(1, RequestType::kTransferLeadership, 2).is_ok());
  advance_time(kSecond);
  EXPECT_EQ(get_cluster().find_leader(), 2);
}

TEST_F(SlowMinorityScenario, TransferSucceedsAfterADelayedReport) {
  start_without_load(get_options(3));
  set_drop_rule([](const PeerFrame& frame) { return frame.type == PeerMessageType::kSettingsReport; });
  advance_time(kSecond);
  const auto report = std::ranges::find(get_dropped_frames(), 2, &PeerFrame::source);
  ASSERT_NE(report, get_dropped_frames().end());
  heal_network();
  deliver_frames({*report});
  advance_time(kMillisecond);
  ASSERT_TRUE(send_member_request(1, RequestType::kTransferLeadership, 2).is_ok());
  advance_time(15 * kMillisecond);
  EXPECT_EQ(get_cluster().find_leader(), 2);
}

TEST_F(SlowMinorityScenario, RelayKeepsItsConnectionWhileItWorks) {
  const ClusterOptions options = get_options(3, ReplicationMode::kRelayed);
  start_without_load(options);
  offer_load(100 * kMillisecond);
  const std::size_t dial_count = get_network().get_peer_connection_count();
  offer_load(3 * options.config.recovery_timeout_ns);
  ASSERT_EQ(find_direct_followers().size(), 1);
  EXPECT_EQ(get_network().get_peer_connection_count(), dial_count);
}

// The loss moves the entries to the connections, and datagrams still carry the heartbeats.
TEST_F(SlowMinorityScenario, LeaderWhoseConnectionsStallIsReplacedSoon) {
  for (const std::size_t replica_count : {3, 5}) {
    ClusterOptions options = get_options(replica_count);
    options.node.peer_agent_count = 2;
    start_without_load(options);
    get_network().get_conditions().has_peer_datagrams = true;
    for (ReplicaId id = 1; id <= replica_count; ++id) get_network().reset_connections(id);
    offer_load(300 * kMillisecond);
    ASSERT_EQ(get_cluster().find_leader(), 1);
    for (ReplicaId id = 2; id <= replica_count; ++id) inject_fault(Fault::kSlowLeaderLink, id, 100 * kSecond);
    get_network().set_datagram_filter([this](HostId source, HostId destination, Bytes /*datagram*/) {
      return source != 1 || destination > 5 || !get_cluster().get_scheduler().draw_chance(0.15);
    });
    // Commands are refused meanwhile, so this measures the gaps between the applied ones.
    for (int count = 0; count < 10; ++count) {
      const std::size_t applied_count = get_history().get_applied_commands().size();
      offer_load(300 * kMillisecond);
      EXPECT_GT(get_history().get_applied_commands().size(), applied_count) << "replica_count=" << replica_count;
    }
    EXPECT_EQ(get_history().get_leader_count(), 2);
  }
}

// Each seed draws a configuration, a minority, and a fault for each of its members.
TEST_F(SlowMinorityScenario, RandomFaultsOfAMinority) {
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const auto draw = [&](int min, int max) { return draw_uniform(random, min, max); };
    const int minority_size = draw(1, 2);
    const ReplicationMode mode =
        std::array{ReplicationMode::kDirect, ReplicationMode::kAuto, ReplicationMode::kRelayed}[draw(0, 2)];
    ClusterOptions options = get_options((2 * minority_size) + 1, mode);
    options.seed = seed;
    options.config.leader_return_delay_ns = 0;
    options.config.handover_timeout_ns = draw(0, 1) * 4 * kMillisecond;
    start_without_load(options);
    offer_load(draw(100, 1500) * kMillisecond);
    const int first_id = draw(2, minority_size + 2);
    for (ReplicaId id = first_id; std::cmp_less(id, first_id + minority_size); ++id) {
      const auto fault = static_cast<Fault>(draw(0, static_cast<int>(Fault::kRejectedLink)));
      const Nanoseconds delay_ns = (10 << draw(0, 6)) * kMillisecond;
      if (draw(0, 1) == 0) inject_fault_gradually(fault, {id}, std::min(delay_ns, 80 * kMillisecond));
      inject_fault(fault, id, delay_ns);
    }
    // Only a change of route may delay a command.
    const bool has_relays = mode == ReplicationMode::kRelayed;
    expect_no_delay_or_election(1500 * kMillisecond, has_relays ? kMaxRerouteDelayNs : 0);
    expect_no_delay_or_election(1500 * kMillisecond);
  }
}

}  // namespace
}  // namespace flatlog
