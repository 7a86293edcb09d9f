// Replicas with different executables and equal results.
#include <deque>
#include <map>

#include "simulation/raw_client.h"
#include "simulation/scenarios/scenario.h"

namespace flatlog {
namespace {

class MixedBuildScenario : public Scenario {
 protected:
  void replace_executable(ReplicaId id) {
    crash_nodes({id});
    get_node(id).set_executable_id(id);
    start_nodes({id});
    converge_cluster();
  }

  Nanoseconds measure_duration_ns(std::size_t command_count) {
    const Nanoseconds start_ns = get_now_ns();
    commit_commands(command_count);
    return get_now_ns() - start_ns;
  }
};

TEST_F(MixedBuildScenario, ConfirmationCostsOneRoundTrip) {
  ClusterOptions options{.replica_count = 3};
  options.config.segment_size_bytes *= 64;
  start_cluster(options);
  const Nanoseconds uniform_duration_ns = measure_duration_ns(100);
  for (const ReplicaId id : {2, 3}) replace_executable(id);
  EXPECT_LT(measure_duration_ns(100), 2 * uniform_duration_ns);
}

TEST_F(MixedBuildScenario, RepliesAreReleasedUnderConstantLoad) {
  ClusterOptions options{.replica_count = 3};
  options.config.segment_size_bytes *= 64;
  start_cluster(options);
  for (const ReplicaId id : {2, 3}) {
    replace_executable(id);
    get_network().set_host_delay(id, kMillisecond);
  }
  const Fiber load(get_cluster().get_scheduler(), [&] {
    for (;; advance_time(kMillisecond / 2)) get_client().submit_command(64);
  });
  EXPECT_LT(measure_duration_ns(20), 20 * get_cluster().get_config().heartbeat_interval_ns);
}

TEST_F(MixedBuildScenario, RepliesOfAllClientAgentsAreHeld) {
  constexpr std::size_t kAgentCount = 6;
  constexpr Sequence kCommandCount = 100;  // Just below the start of an overload of one agent.
  ClusterOptions options{.replica_count = 3};
  options.node.client_agent_count = kAgentCount;
  options.config.ring_size_bytes = 2 * kMebibyte;
  options.config.segment_size_bytes = 2 * kMebibyte;
  options.config.max_in_flight_bytes = 64 * kKibibyte;
  options.config.max_window_slots = 8192;
  start_cluster(options);
  for (const ReplicaId id : {2, 3}) replace_executable(id);
  std::deque<RawClient> clients;
  std::array<SessionId, kAgentCount> session_ids{};
  for (SessionId& id : session_ids) id = clients.emplace_back(get_cluster(), 1).register_session(kCommandCount);
  for (const ReplicaId id : {2, 3}) get_network().set_host_delay(id, 8 * kMillisecond);
  for (Sequence sequence = 1; sequence <= kCommandCount; ++sequence) {
    for (std::size_t index = 0; index < kAgentCount; ++index) {
      clients[index].send_command(session_ids[index], sequence, get_history().create_command(64));
    }
    advance_time(30 * kMicrosecond);
  }
  std::map<Status, std::size_t> counts;
  for (RawClient& client : clients) {
    for (Sequence count = 0; count < kCommandCount; ++count) ++counts[client.receive_reply().header.status];
  }
  EXPECT_EQ(counts[Status::kOutcomeUnknown], 0);
  EXPECT_EQ(counts[Status::kOk], kAgentCount * kCommandCount);
}

TEST_F(MixedBuildScenario, TransferWaitsForHeldReplies) {
  start_cluster({.replica_count = 5});
  for (const ReplicaId id : {2, 3, 4, 5}) replace_executable(id);
  RawClient client(get_cluster(), 1);
  const SessionId session_id = client.register_session();
  for (const ReplicaId id : {3, 4, 5}) get_network().set_host_delay(id, 3 * kMillisecond);
  client.send_command(session_id, 1, get_history().create_command(64));
  advance_time(kMillisecond);
  ASSERT_TRUE(send_member_request(1, RequestType::kTransferLeadership, 2).is_ok());
  EXPECT_EQ(client.receive_reply().header.status, Status::kOk);
  EXPECT_EQ(wait_for_leader(1), 2);
}

TEST_F(MixedBuildScenario, TransferWaitsForResultsThatTakeLongerThanAnElectionTimeout) {
  ClusterOptions options{.replica_count = 3};
  options.config.disk_stall_timeout_ns = Config().disk_stall_timeout_ns;
  start_cluster(options);
  for (const ReplicaId id : {2, 3}) replace_executable(id);
  RawClient client(get_cluster(), 1);
  const SessionId session_id = client.register_session();
  set_drop_rule([](const PeerFrame& frame) {
    return frame.type == PeerMessageType::kAppendResponse &&
           load_struct<AppendResponse>(frame.bytes).applied.index != 0;
  });
  const Fiber relay(get_cluster().get_scheduler(), [&] {
    for (;; advance_time(kMillisecond)) {
      for (PeerFrame& frame : std::exchange(get_dropped_frames(), {})) {
        store_struct(MutableBytes(frame.bytes).subspan(offsetof(AppendResponse, applied)), ResultProbe());
        deliver_frames({frame});
      }
    }
  });
  client.send_command(session_id, 1, get_history().create_command(64));
  advance_time(kMillisecond);
  ASSERT_TRUE(send_member_request(1, RequestType::kTransferLeadership, 2).is_ok());
  ASSERT_FALSE(client.try_receive_reply(2 * options.config.election_timeout_ns));
  heal_network();
  EXPECT_EQ(client.receive_reply().header.status, Status::kOk);
  EXPECT_EQ(wait_for_leader(1), 2);
}

}  // namespace
}  // namespace flatlog
