// Elections and transfers while packets between replicas are lost.
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kRetransmissionTimeoutNs = 200 * kMillisecond;

class PacketLossScenario : public Scenario {
 protected:
  // Returns once the followers use their shortest silence timeout.
  void start_with_loss(std::uint64_t seed) {
    ClusterOptions options{.seed = seed, .node = {.peer_agent_count = 2}};
    options.config.heartbeat_interval_ns = Config().heartbeat_interval_ns;
    start_cluster(options);
    get_network().get_conditions().has_peer_datagrams = true;
    for (ReplicaId id = 1; id <= options.replica_count; ++id) get_network().reset_connections(id);
    advance_time(2 * kSecond);
    get_network().get_conditions().datagram_loss_probability = 0.05;
  }

  void expect_no_election_during_stalls() {
    const Term term = get_status(1).term;
    for (const Nanoseconds duration_ns : {kRetransmissionTimeoutNs, 3 * kRetransmissionTimeoutNs}) {
      get_network().stall_peer_connections(duration_ns);
      commit_commands(1, 2000);  // Too large for a datagram.
      advance_time(kSecond);
    }
    EXPECT_EQ(get_status(wait_for_leader()).term, term);
  }
};

TEST_F(PacketLossScenario, BareMajorityKeepsItsLeaderThroughRetransmissionTimeouts) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(seed);
    start_with_loss(seed);
    crash_nodes({4, 5});
    expect_no_election_during_stalls();
  }
}

TEST_F(PacketLossScenario, FullSocketBuffersCauseNoElection) {
  start_with_loss(1);
  get_network().get_conditions().buffer_size_bytes = kKibibyte;
  expect_no_election_during_stalls();
}

TEST_F(PacketLossScenario, TransferSucceedsDuringARetransmissionTimeout) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(seed);
    start_with_loss(seed);
    const Term term = get_status(1).term;
    get_network().stall_peer_connections(kRetransmissionTimeoutNs);
    ASSERT_TRUE(send_member_request(1, RequestType::kTransferLeadership, 4).is_ok());
    advance_time(get_cluster().get_config().election_timeout_ns);
    EXPECT_EQ(get_cluster().find_leader(), 4);
    advance_time(kSecond);
    converge_cluster();
    EXPECT_EQ(get_status(4).term, term + 1);
  }
}

}  // namespace
}  // namespace flatlog
