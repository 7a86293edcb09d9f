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

// A poll applies only a part of a backlog, so a leader that is rarely polled stays behind its followers.
TEST_F(MixedBuildScenario, RepliesAreReleasedWhileTheFollowersAreAhead) {
  constexpr Sequence kBatchSize = 30;
  constexpr Sequence kCommandCount = 100 * kBatchSize;
  for (const std::size_t replica_count : {3, 5}) {
    ClusterOptions options{.replica_count = replica_count};
    options.node.is_embedded = true;
    options.node.max_poll_delay_ns = kMicrosecond;
    options.config.ring_size_bytes = options.config.segment_size_bytes = 4 * kMebibyte;
    options.config.queue_size_bytes = options.config.max_in_flight_bytes = kMebibyte;
    options.config.max_window_slots = 8192;
    start_cluster(options);
    RawClient client(get_cluster(), 1);
    const SessionId session_id = client.register_session(kCommandCount);
    Sequence reply_count = 0;
    for (Sequence sequence = 1; sequence <= kCommandCount; ++sequence) {
      client.send_command(session_id, sequence, get_history().create_command(64));
      if (sequence % kBatchSize != 0) continue;
      get_node(1).pause_process(2 * kMillisecond);
      advance_time((2 * kMillisecond) + 1);
      for (; const auto reply = client.try_receive_reply(0); ++reply_count)
        ASSERT_EQ(reply->header.status, Status::kOk);
    }
    ASSERT_GT(get_status(2).applied_index, get_status(1).applied_index);
    EXPECT_GT(reply_count, kCommandCount - (15 * kBatchSize)) << "replica_count=" << replica_count;
  }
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

// The followers acknowledge entries at once, but their reports of results advance only through release_results.
class SlowResultScenario : public MixedBuildScenario {
 protected:
  void SetUp() override {
    ClusterOptions options{.replica_count = 3};
    options.config.disk_stall_timeout_ns = Config().disk_stall_timeout_ns;
    start_cluster(options);
    for (const ReplicaId id : {2, 3}) replace_executable(id);
    client_ = std::make_unique<RawClient>(get_cluster(), 1);
    session_id_ = client_->register_session();
    advance_time(kSecond);
    max_reported_index_ = get_status(1).last_index;
    set_drop_rule([](const PeerFrame& frame) { return frame.type == PeerMessageType::kAppendResponse; });
    relay_ = std::make_unique<Fiber>(get_cluster().get_scheduler(), [this] {
      for (;; advance_time(kMillisecond)) relay_responses();
    });
  }

  void send_commands(Sequence count) {
    for (Sequence sequence = 1; sequence <= count; ++sequence) {
      client_->send_command(session_id_, sequence, get_history().create_command(64));
      advance_time(3 * kMillisecond);
    }
  }

  void release_results(Index entry_count) { max_reported_index_ += entry_count; }
  RawClient& get_raw_client() { return *client_; }

 private:
  void relay_responses() {
    for (PeerFrame& frame : std::exchange(get_dropped_frames(), {})) {
      const ResultProbe applied = load_struct<AppendResponse>(frame.bytes).applied;
      results_[applied.index] = applied;
      const ResultProbe reported = std::prev(results_.upper_bound(max_reported_index_))->second;
      store_struct(MutableBytes(frame.bytes).subspan(offsetof(AppendResponse, applied)), reported);
      deliver_frames({frame});
    }
  }

  std::unique_ptr<RawClient> client_;
  SessionId session_id_ = 0;
  Index max_reported_index_ = 0;
  std::map<Index, ResultProbe> results_{{0, {}}};
  std::unique_ptr<Fiber> relay_;
};

TEST_F(SlowResultScenario, TransferWaitsLongerThanAnElectionTimeout) {
  send_commands(1);
  ASSERT_TRUE(send_member_request(1, RequestType::kTransferLeadership, 2).is_ok());
  ASSERT_FALSE(get_raw_client().try_receive_reply(2 * get_cluster().get_config().election_timeout_ns));
  release_results(100);
  EXPECT_EQ(get_raw_client().receive_reply().header.status, Status::kOk);
  EXPECT_EQ(wait_for_leader(1), 2);
}

TEST_F(SlowResultScenario, StoppingLeaderWaitsWhileResultsAdvance) {
  constexpr Sequence kCommandCount = 20;
  send_commands(kCommandCount);
  get_node(1).request_shutdown();
  for (Sequence count = 0; count < 2 * kCommandCount; ++count) {
    release_results(1);
    advance_time(100 * kMillisecond);
  }
  for (Sequence count = 0; count < kCommandCount; ++count) {
    ASSERT_EQ(get_raw_client().receive_reply().header.status, Status::kOk) << "count=" << count;
  }
  EXPECT_FALSE(get_node(1).is_running());
}

TEST_F(SlowResultScenario, StoppingLeaderExitsIfResultsDoNotAdvance) {
  send_commands(1);
  get_node(1).request_shutdown();
  const Config& config = get_cluster().get_config();
  advance_time(config.disk_stall_timeout_ns + config.election_timeout_ns + 5 * config.heartbeat_interval_ns);
  EXPECT_FALSE(get_node(1).is_running());
}

}  // namespace
}  // namespace flatlog
