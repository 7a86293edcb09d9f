// Gateways with the real client library offer more than one resource of the cluster can carry.
#include <list>

#include "simulation/raw_datagram_client.h"
#include "simulation/scenarios/scenario.h"
#include "support/known_issue.h"

namespace flatlog {
namespace {

class OverloadScenario : public Scenario {
 protected:
  static constexpr std::size_t kGatewayCount = 64;  // A few would batch their commands on their connections.

  struct LoadResult {
    std::size_t ok_count = 0;
    std::size_t busy_count = 0;
    Nanoseconds p99_ns = 0;  // Of all outcomes but the immediate refusals.
  };

  // No buffer or log fills, so only the delay can cause a refusal.
  static ClusterOptions get_options() {
    ClusterOptions options{.replica_count = 3};
    options.config.max_sessions = 2 * kGatewayCount;
    options.config.max_connections = 4 * kGatewayCount;
    options.config.max_window_slots = 256 * (kGatewayCount + 1);
    options.config.ring_size_bytes = 32 * kMebibyte;
    options.config.queue_size_bytes = kMebibyte;
    options.config.segment_size_bytes = 4 * kMebibyte;
    options.config.write_depth = 1;
    options.config.replication_mode = ReplicationMode::kDirect;  // A relay would double the link's capacity.
    options.network.has_datagram_timestamps = true;
    options.network.max_queued_datagram_count = 4096;
    return options;
  }

  void start_gateways(const ClusterOptions& options, std::size_t gateway_count = kGatewayCount) {
    start_cluster(options);
    while (gateways_.size() < gateway_count) gateways_.push_back(&get_cluster().add_client({.window_size = 256}));
    advance_time(kSecond);
    ASSERT_EQ(offer_load(1'000, 200 * kMillisecond).busy_count, 0);
  }

  // Counts the outcomes that arrive meanwhile.
  LoadResult offer_load(std::int64_t rate, Nanoseconds duration_ns) {
    LoadResult result;
    std::vector<Nanoseconds> latencies_ns;
    for (const Nanoseconds end_ns = get_now_ns() + duration_ns; get_now_ns() < end_ns; advance_time(kSecond / rate)) {
      const auto index = draw_uniform<std::size_t>(get_cluster().get_scheduler().get_random(), 0, gateways_.size() - 1);
      unfinished_.emplace_back(gateways_[index]->submit_command(command_size_bytes_), get_now_ns());
      std::erase_if(unfinished_, [&](const auto& command) {
        const std::optional<Status> outcome = get_history().get_outcome(command.first);
        if (!outcome) return false;
        EXPECT_TRUE(*outcome == Status::kOk || *outcome == Status::kBusy);
        ++(*outcome == Status::kOk ? result.ok_count : result.busy_count);
        if (command.second < get_now_ns()) latencies_ns.push_back(get_now_ns() - command.second);
        return true;
      });
    }
    std::ranges::sort(latencies_ns);
    if (!latencies_ns.empty()) result.p99_ns = latencies_ns[latencies_ns.size() * 99 / 100];
    return result;
  }

  // `capacity` is per second.
  void expect_bounded_overload(std::int64_t capacity, Nanoseconds max_p99_ns) {
    offer_load(capacity / 2, 150 * kMillisecond);
    offer_load(2 * capacity, 400 * kMillisecond);
    const LoadResult result = offer_load(2 * capacity, 250 * kMillisecond);
    EXPECT_LE(result.p99_ns, max_p99_ns);
    EXPECT_GE(4 * result.ok_count, capacity * 9 / 10);
    EXPECT_GT(result.busy_count, 0);

    offer_load(capacity / 3, 100 * kMillisecond);
    EXPECT_EQ(offer_load(capacity / 3, 200 * kMillisecond).busy_count, 0);
    EXPECT_EQ(get_history().get_leader_count(), 1);
    converge_cluster();
  }

  // The client agent's room for 1,700 requests is exhausted before a queue can count as standing.
  void expect_bounded_overflow(std::size_t max_in_flight_bytes) {
    ClusterOptions options = get_options();
    options.node.disk = {.min_latency_ns = kMillisecond, .max_latency_ns = kMillisecond};
    options.config.queue_size_bytes = 128 * kKibibyte;
    options.config.max_in_flight_bytes = max_in_flight_bytes;
    command_size_bytes_ = 64;
    start_gateways(options);
    get_network().set_datagram_filter([](HostId /*source*/, HostId /*destination*/, Bytes /*bytes*/) { return false; });
    offer_load(1'000, kSecond);
    offer_load(45'000, kSecond);
    offer_load(80'000, 400 * kMillisecond);
    const LoadResult result = offer_load(80'000, 300 * kMillisecond);
    EXPECT_LE(result.p99_ns, 8 * kMillisecond);
    EXPECT_GE(result.ok_count, 15'000);

    offer_load(20'000, 300 * kMillisecond);
    EXPECT_EQ(offer_load(20'000, 200 * kMillisecond).busy_count, 0);
  }

  std::vector<SimulatedClient*> gateways_;
  std::size_t command_size_bytes_ = 448;  // An entry of 512 bytes.
  std::list<std::pair<CommandId, Nanoseconds>> unfinished_;
};

TEST_F(OverloadScenario, WaitIsBoundedOnASaturatedLink) {
  start_gateways(get_options());
  get_network().set_host_rate(1, 10'000'000);
  expect_bounded_overload(8'000, 5 * kMillisecond);
}

// The leader pauses the connection, so its own queue stays short.
TEST_F(OverloadScenario, KnownIssueWaitOfOneGatewayIsLong) {
  ClusterOptions options = get_options();
  options.node.disk = {.min_latency_ns = 10 * kMillisecond, .max_latency_ns = 10 * kMillisecond};
  options.config.max_in_flight_bytes = 512;
  start_cluster(options);
  gateways_.push_back(&get_cluster().add_client({.window_size = 256}));
  get_network().set_datagram_filter([](HostId /*source*/, HostId /*destination*/, Bytes /*bytes*/) { return false; });
  ASSERT_EQ(offer_load(100, 2 * kSecond).busy_count, 0);
  offer_load(1'500, 3 * kSecond);
  const LoadResult result = offer_load(1'500, kSecond);
  EXPECT_LE(result.p99_ns, 400 * kMillisecond);
  EXPECT_GE(result.ok_count, 400);
  EXPECT_GT(result.busy_count, 0);
  check_known_issue(result.p99_ns <= 150 * kMillisecond, "a queue in a paused connection stays at 250 ms");
}

// The leader is idle, so only the gateway can see the queue.
TEST_F(OverloadScenario, WaitIsBoundedOnTheSaturatedLinkOfAGateway) {
  start_gateways(get_options(), 1);
  get_network().set_host_rate(gateways_[0]->get_host_id(), 500'000);
  offer_load(2'000, 2 * kSecond);
  const LoadResult result = offer_load(2'000, kSecond);
  EXPECT_LE(result.p99_ns, 70 * kMillisecond);
  EXPECT_GE(result.ok_count, 800);
  offer_load(300, 300 * kMillisecond);
  EXPECT_EQ(offer_load(300, kSecond).busy_count, 0);
}

TEST_F(OverloadScenario, WaitIsBoundedOnSaturatedDisks) {
  ClusterOptions options = get_options();
  options.node.disk = {.min_latency_ns = kMillisecond, .max_latency_ns = kMillisecond};
  command_size_bytes_ = 960;
  start_gateways(options);
  expect_bounded_overload(7'000, 8 * kMillisecond);  // A write has up to 7 entries.
}

TEST_F(OverloadScenario, WaitIsBoundedIfAClientAgentOverflowsFirst) { expect_bounded_overflow(1536); }

// The connections' limits keep the queue shorter than the request interval would, so that the interval ends.
TEST_F(OverloadScenario, WaitIsBoundedIfTheLimitsOfTheConnectionsHideTheOverload) { expect_bounded_overflow(512); }

// The leader polls its agents every 2 ms, and a poll reads at most 64 datagrams of one command each.
TEST_F(OverloadScenario, WaitIsBoundedOnASaturatedThread) {
  ClusterOptions options = get_options();
  options.replica_count = 1;
  options.config.max_write_bytes = 256 * kKibibyte;
  options.config.segment_size_bytes = 16 * kMebibyte;
  command_size_bytes_ = 704;
  start_gateways(options);
  std::function<void()> pause_leader = [&] {
    get_node(1).pause_process(2 * kMillisecond);
    get_cluster().get_scheduler().schedule_after(2 * kMillisecond + 1, pause_leader);
  };
  pause_leader();
  expect_bounded_overload(30'000, 20 * kMillisecond);  // Without load, a command takes up to 5 rounds.
}

// The link's queue starts the overload. Refusals cannot lower the rest of the delay.
TEST_F(OverloadScenario, VaryingNetworkDelayDoesNotLowerTheGoodput) {
  ClusterOptions options = get_options();
  options.network.min_delay_ns = kMillisecond;
  options.network.max_delay_ns = 5 * kMillisecond;
  start_gateways(options);
  get_network().set_host_rate(1, 10'000'000);
  offer_load(16'000, kSecond);
  const LoadResult result = offer_load(16'000, kSecond);
  EXPECT_GE(result.ok_count, 8'800);  // 90% of the link.
  EXPECT_LE(result.p99_ns, 50 * kMillisecond);
}

TEST_F(OverloadScenario, ThrottledSessionSendsItsBacklogInDatagrams) {
  start_gateways(get_options());
  get_network().set_host_rate(1, 10'000'000);
  offer_load(16'000, 400 * kMillisecond);
  gateways_[0]->pause_process(600 * kMillisecond);
  std::size_t accepted_count = 0;
  for (int count = 0; count < 590; ++count, advance_time(kMillisecond))
    accepted_count += get_history().get_outcome(gateways_[0]->submit_command(64)) ? 0 : 1;
  ASSERT_GT(accepted_count, 40);
  const std::uint64_t previous_count = get_history().get_datagram_counts().attempt_count;
  advance_time(20 * kMillisecond);
  EXPECT_GE(get_history().get_datagram_counts().attempt_count - previous_count, accepted_count);
}

TEST_F(OverloadScenario, DatagramsOfALastingBacklogAreRefusedAndNotApplied) {
  constexpr std::uint32_t kCommandCount = 3000;
  ClusterOptions options{.replica_count = 1};
  options.config.queue_size_bytes = kMebibyte;
  options.config.max_window_slots = 8192;
  options.node.client_agent_count = 1;
  options.network.has_datagram_timestamps = true;
  options.network.max_queued_datagram_count = kCommandCount;
  options.network.max_delay_ns = options.network.min_delay_ns;
  start_cluster(options);
  RawDatagramClient client(get_cluster(), 1, 300, 4096);
  std::vector<CommandId> ids;
  for (std::uint32_t number = 1; number <= kCommandCount; ++number) {
    const CommandId id = ids.emplace_back(get_history().create_command(64));
    client.send_request(
        {.number = number, .min_request_number = number, .sequence = number, .payload = get_history().get_payload(id)});
  }
  for (int count = 0; count < 40; ++count) {
    get_node(1).pause_process(5 * kMillisecond);
    advance_time(5 * kMillisecond + 1);
  }
  std::size_t refusal_count = 0;
  for (const ReplyHeader& reply : client.collect_replies(kSecond)) {
    EXPECT_EQ(reply.status, get_history().is_applied(ids.at(reply.sequence - 1)) ? Status::kOk : Status::kBusy);
    if (reply.reason != Reason::kQueueFull) continue;
    ++refusal_count;
    EXPECT_GE(reply.send_delay_ns, 100 * kMillisecond);
  }
  EXPECT_GT(refusal_count, kCommandCount / 3);
}

TEST_F(OverloadScenario, PausesOf40MsAndAFailoverCauseNoRefusal) {
  constexpr std::int64_t kRate = 4'000;
  start_gateways(get_options());
  get_network().set_host_rate(1, 10'000'000);
  const std::function<void()> faults[] = {
      [this] { get_node(1).pause_process(40 * kMillisecond); },
      [this] { stall_disks({1, 2, 3}, 40 * kMillisecond); },
      [this] {
        for (SimulatedClient* gateway : gateways_) gateway->pause_process(40 * kMillisecond);
      },
      [this] { get_node(1).lose_power(); },
  };
  for (const std::function<void()>& inject_fault : faults) {
    inject_fault();
    EXPECT_EQ(offer_load(kRate, 500 * kMillisecond).busy_count, 0) << &inject_fault - faults;
  }
  EXPECT_LE(unfinished_.size(), 20);
}

}  // namespace
}  // namespace flatlog
