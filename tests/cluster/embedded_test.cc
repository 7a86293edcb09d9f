// Upgrades of an embedded state machine, and wrong wall clocks, on real processes.
#include <fmt/format.h>

#include <csignal>
#include <fstream>
#include <future>
#include <regex>

#include "cluster/test_cluster.h"
#include "events/event_follower.h"
#include "flatlog/backup.h"
#include "flatlog/client.h"
#include "flatlog/subscriber.h"
#include "os/cpu_set.h"
#include "support/counters_state_machine.h"
#include "support/pattern_state_machine.h"
#include "support/payment_state_machine.h"

namespace flatlog::cluster_test {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr PaymentBuild kVersion1;
constexpr PaymentBuild kVersion2{.max_version = 2};
constexpr PaymentBuild kUnversionedChange{.version_1_limit = 1000};
constexpr std::int64_t kHourS = 3600;
constexpr std::array<ReplicaId, 3> kIds{1, 2, 3};

// Three replicas that run embedded_server.
class EmbeddedCluster : public TestCluster {
 public:
  explicit EmbeddedCluster(const std::string& state_machine = "payments", const Arguments& overrides = {})
      : TestCluster({.overrides = overrides, .state_machine = state_machine}),
        servers_({get_config_path(), FLATLOG_EMBEDDED_SERVER}) {}

  LocalCluster& get_servers() { return servers_; }

  void start_server(ReplicaId id, const PaymentBuild& build, std::int64_t wall_clock_error_s = 0) {
    std::ofstream(get_directory() / fmt::format("node-{}.build", id))
        << fmt::format("{} {} {} {} {}", build.min_version, build.max_version, build.version_1_limit,
                       build.apply_delay_ns, wall_clock_error_s);
    servers_.start_node(id);
  }

  void start_servers(const PaymentBuild& build, std::int64_t wall_clock_error_s = 0) {
    for (const ReplicaId id : kIds) start_server(id, build, wall_clock_error_s);
    for (const ReplicaId id : kIds) wait_for_value(id, "/verified", true);
    wait_for_leader();
  }

  void create_cluster(const PaymentBuild& build) {
    get_nodes().format_replicas();
    start_servers(build);
  }

  void restart_server(ReplicaId id, const PaymentBuild& build) {
    servers_.signal_node(id, SIGTERM);
    servers_.wait_for_exit(id, kTimeoutNs);
    start_server(id, build);
  }

  void upgrade_server(ReplicaId id, const PaymentBuild& build) {
    restart_server(id, build);
    wait_for_value(id, "/verified", true);
  }

  // `pointer` selects a value in the node's status.
  void wait_for_value(ReplicaId id, const std::string& pointer, const Json& expected) const {
    wait_until(fmt::format("{}={} on node {}", pointer, expected.dump(), id),
               [&] { return get_node_status(id).flatten()[pointer] == expected; });
  }

  // Returns the first output of `status` that contains `text`.
  std::string wait_for_warning(const std::string& text) const {
    std::string output;
    wait_until(text, [&] {
      output = run_command({"status"}).output;
      return output.find(text) != std::string::npos;
    });
    return output;
  }

  void transfer_leadership(ReplicaId id) const {
    const Arguments arguments{"admin", "transfer-leadership", "--replica", fmt::to_string(id)};
    wait_until("the transfer", [&] { return run_command(arguments).exit_status == 0; });
  }

  // Returns once the log records the result.
  PaymentResult pay_amount(std::uint64_t amount) const {
    const Completion completion = BlockingClient(get_config_path()).execute_command(view_bytes(amount), kTimeoutNs);
    wait_until("the result record",
               [&] { return get_node_status(wait_for_leader()).at("confirmed_result_index") > completion.index; });
    return load_result(completion);
  }

  [[nodiscard]] std::uint64_t read_total() const {
    return load_result(BlockingClient(get_config_path()).execute_query({}, kTimeoutNs)).total;
  }

  void expect_query_refusal(ReplicaId leader_id, ReplicaId awaited_voter_id) const {
    wait_for_value(leader_id, "/awaited_voter_id", awaited_voter_id);
    const Completion completion = BlockingClient(get_config_path()).execute_query({}, kTimeoutNs);
    EXPECT_EQ(completion.status, Status::kBusy);
    EXPECT_EQ(completion.reason, Reason::kLogFull);
  }

  [[nodiscard]] std::string fetch_metrics(ReplicaId id) const {
    return fetch_http(get_node(id).metrics_port, "/metrics");
  }

 private:
  static PaymentResult load_result(const Completion& completion) {
    if (completion.status != Status::kOk) throw_error("status={}, expected ok", get_name(completion.status));
    return load_struct<PaymentResult>(completion.get_result());
  }

  LocalCluster servers_;
};

std::vector<std::byte> make_pattern(std::size_t size_bytes, std::uint64_t counter) {
  std::vector<std::byte> bytes(size_bytes);
  Pattern::fill_pattern(bytes, counter);
  return bytes;
}

// Submits a query for each size at once, and returns the number of those that got kBusy from the leader. Unless
// `session` has waits_in_overload, the library can refuse a part of the burst on a loaded host.
std::size_t query_patterns(
    EventLoop& loop, SessionHandle session, const std::vector<std::size_t>& sizes, std::uint64_t counter,
    const std::function<void()>& after_submit = [] {}) {
  for (const std::size_t size_bytes : sizes) {
    const std::string query = std::to_string(size_bytes);
    const RequestOptions options{.token = size_bytes, .timeout_ns = kTimeoutNs};
    EXPECT_TRUE(loop.submit_query(session, std::as_bytes(std::span(query)), options).is_accepted());
  }
  after_submit();
  std::vector<Completion> completions;  // The results outlive their poll.
  while (completions.size() < sizes.size()) std::ranges::copy(loop.poll(kSecond), std::back_inserter(completions));
  return std::ranges::count_if(completions, [&](const Completion& completion) {
    if (completion.status == Status::kBusy) return true;
    EXPECT_EQ(completion.status, Status::kOk);
    EXPECT_TRUE(std::ranges::equal(completion.get_result(), make_pattern(completion.token, counter)))
        << completion.token;
    return false;
  });
}

TEST(EmbeddedTest, DedicatedServerDoesNotLockLaterMappingsOfItsProgram) {
  TestCluster cluster({.replica_count = 1, .overrides = {"thread_mode=auto"}, .state_machine = "payments"});
  if (get_thread_affinity().size() < 12) GTEST_SKIP() << "the host has too few CPUs for dedicated threads";
  cluster.set_key("thread_mode", R"("dedicated")");
  std::ofstream(cluster.get_directory() / "node-1.build") << "1 1 0 0 0";
  LocalCluster servers({cluster.get_config_path(), FLATLOG_EMBEDDED_SERVER});
  cluster.get_nodes().format_replicas();
  servers.start_node(1);
  cluster.wait_for_leader();
  servers.signal_node(1, SIGTERM);
  EXPECT_EQ(servers.wait_for_exit(1, 120 * kSecond), 0) << servers.read_log_tail(1);
}

TEST(LongQueryTest, ResultsOfEverySizeArriveWholeAlsoAfterAFailover) {
  EmbeddedCluster cluster("pattern", {"queue_size_kib=4096"});
  cluster.create_cluster(kVersion1);
  BlockingClient blocking_client(cluster.get_config_path());
  ASSERT_EQ(blocking_client.execute_command({}, kTimeoutNs).status, Status::kOk);
  const auto execute_query = [&](std::string_view text) {
    return blocking_client.execute_query(std::as_bytes(std::span(text)), kTimeoutNs);
  };
  EXPECT_TRUE(std::ranges::equal(execute_query("4000").get_result(), make_pattern(4000, 1)));
  EXPECT_EQ(execute_query("65537").reason, Reason::kQueryFailed);
  EXPECT_EQ(cluster.run_request({"submit", "--query", "--text", "65536"}).at("result_hex").get<std::string>().size(),
            2 * kMaxQueryResultBytes);

  Client client(cluster.get_config_path());
  const auto loop = client.create_event_loop({.max_requests = 256, .payload_pool_bytes = kMebibyte});
  const SessionHandle session = loop->open_session({.waits_in_overload = true});
  std::vector<std::size_t> sizes;
  for (int count = 0; count < 20; ++count) sizes.insert(sizes.end(), {0, 64, 65, 508, 4000, 65'535, 65'536, 8});
  EXPECT_EQ(query_patterns(*loop, session, sizes, 1), 0);
  const ReplicaId leader_id = cluster.wait_for_leader();
  EXPECT_EQ(query_patterns(*loop, session, sizes, 1, [&] { cluster.get_servers().signal_node(leader_id, SIGKILL); }),
            0);
}

TEST(LongQueryTest, EmptyPoolGivesBusyAndRecovers) {
  EmbeddedCluster cluster("pattern", {"queue_size_kib=128"});
  cluster.create_cluster(kVersion1);
  Client client(cluster.get_config_path());
  const auto loop = client.create_event_loop({.max_requests = 256, .payload_pool_bytes = kMebibyte});
  const SessionHandle session = loop->open_session({.waits_in_overload = true});
  const std::vector<std::size_t> sizes(100, kMaxQueryResultBytes);
  wait_until("a busy reply", [&] { return query_patterns(*loop, session, sizes, 0) > 0; });
  // A client that leaves must not keep buffers.
  for (int count = 0; count < 5; ++count) {
    const auto other_loop = client.create_event_loop({.max_requests = 256, .payload_pool_bytes = kMebibyte});
    const SessionHandle other_session = other_loop->open_session();
    query_patterns(*other_loop, other_session, {100}, 0);
    other_loop->submit_query(other_session, std::as_bytes(std::span(std::string_view("65536"))));
  }
  wait_until("a free buffer", [&] { return query_patterns(*loop, session, {kMaxQueryResultBytes}, 0) == 0; });
}

// Submits `command_count` commands at once, and expects each to succeed. Returns their highest index.
Index execute_burst(const EmbeddedCluster& cluster, std::uint32_t command_count) {
  Client client(cluster.get_config_path());
  const auto loop = client.create_event_loop({.max_requests = command_count, .payload_pool_bytes = kMebibyte});
  const SessionHandle session = loop->open_session({.window_size = command_count});
  const std::uint64_t amount = 1;
  Index last_index = 0;
  for (std::uint32_t submitted_count = 0, completed_count = 0; completed_count < command_count;) {
    while (submitted_count < command_count &&
           loop->submit_command(session, view_bytes(amount), {.timeout_ns = kTimeoutNs}).is_accepted()) {
      ++submitted_count;
    }
    for (const Completion& completion : loop->poll(10 * kMillisecond)) {
      if (completion.status == Status::kBusy) {
        --submitted_count;
        continue;
      }
      EXPECT_EQ(completion.status, Status::kOk);
      ++completed_count;
      last_index = std::max(last_index, completion.index);
    }
  }
  return last_index;
}

TEST(SlowStateMachineTest, BacklogOnTheFollowersCausesNoElection) {
  constexpr std::uint32_t kCommandCount = 1500;
  EmbeddedCluster cluster;
  cluster.get_nodes().format_replicas();
  for (const ReplicaId id : kIds) cluster.start_server(id, {.apply_delay_ns = id == 1 ? 0 : 2 * kMillisecond});
  for (const ReplicaId id : kIds) cluster.wait_for_value(id, "/verified", true);
  cluster.transfer_leadership(1);
  cluster.pay_amount(1);
  const Json term = cluster.get_node_status(1).at("term");

  const Index last_index = execute_burst(cluster, kCommandCount);
  wait_until("the follower's results", [&] { return cluster.get_node_status(2).at("applied_index") >= last_index; });
  EXPECT_EQ(cluster.get_node_status(cluster.wait_for_leader()).at("term"), term);
}

// 32 of these commands take longer than an election timeout.
TEST(SlowStateMachineTest, ShortBacklogOfSlowCommandsCausesNoElection) {
  EmbeddedCluster cluster;
  cluster.get_nodes().format_replicas();
  for (const ReplicaId id : kIds) cluster.start_server(id, {.apply_delay_ns = id == 1 ? 0 : 150 * kMillisecond});
  for (const ReplicaId id : kIds) cluster.wait_for_value(id, "/verified", true);
  cluster.transfer_leadership(1);
  cluster.pay_amount(1);
  const Json term = cluster.get_node_status(1).at("term");
  execute_burst(cluster, 30);
  EXPECT_EQ(cluster.get_node_status(cluster.wait_for_leader()).at("term"), term);
}

TEST(SlowStateMachineTest, BurstOfSlowQueriesCausesNoElection) {
  constexpr std::uint32_t kQueryCount = 60;
  EmbeddedCluster cluster;
  cluster.get_nodes().format_replicas();
  for (const ReplicaId id : kIds) cluster.start_server(id, {.apply_delay_ns = 80 * kMillisecond});
  for (const ReplicaId id : kIds) cluster.wait_for_value(id, "/verified", true);
  Client client(cluster.get_config_path());
  const auto loop = client.create_event_loop();
  const SessionHandle session = loop->open_session({.window_size = kQueryCount});
  ASSERT_TRUE(loop->wait_until_ready(kTimeoutNs));
  const Json term = cluster.get_node_status(cluster.wait_for_leader()).at("term");
  // The burst takes 4.8 s, so on a slow host its last queries exceed the leader's limit of 5 s for a request.
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(5);
  for (std::uint32_t count = 0; count < kQueryCount; ++count) {
    ASSERT_TRUE(loop->submit_query(session, {}, {.timeout_ns = kTimeoutNs, .defers_send = true}).is_accepted());
  }
  for (std::uint32_t count = 0; count < kQueryCount;) {
    for (const Completion& completion : loop->poll(kMillisecond)) {
      const bool is_overdue = completion.status == Status::kBusy && std::chrono::steady_clock::now() >= deadline;
      EXPECT_TRUE(completion.status == Status::kOk || is_overdue) << get_name(completion.status);
      ++count;
    }
  }
  EXPECT_EQ(cluster.get_node_status(cluster.wait_for_leader()).at("term"), term);
}

// If each poll applied 32 commands, the burst would advance the leader's timers by less than disk_stall_timeout_ms.
TEST(SlowStateMachineTest, ApplyTimeAdvancesTheLeadersTimers) {
  EmbeddedCluster cluster("payments", {"disk_stall_timeout_ms=2000", "heartbeat_interval_ms=10"});
  cluster.get_nodes().format_replicas();
  for (const ReplicaId id : kIds) cluster.start_server(id, {.apply_delay_ns = id == 1 ? 12 * kMillisecond : 0});
  for (const ReplicaId id : kIds) cluster.wait_for_value(id, "/verified", true);
  cluster.transfer_leadership(1);
  execute_burst(cluster, 600);
  EXPECT_NE(cluster.wait_for_leader(), 1);
}

// Returns the total of a subscriber's own instance of `build`, after all committed entries.
std::uint64_t replay_log(const EmbeddedCluster& cluster, const PaymentBuild& build) {
  const StateMachineType type = make_payment_type(build);
  const Index last_index = cluster.get_node_status(cluster.wait_for_leader()).at("commit_index");
  Subscriber subscriber(cluster.get_config_path(), {.last_index = last_index, .state_machine_type = &type});
  while (!subscriber.is_finished()) subscriber.read_commands(kSecond);
  std::array<std::byte, kMaxResultBytes> result{};
  const std::size_t size_bytes = subscriber.get_state_machine().execute_query({}, result);
  return load_struct<PaymentResult>(std::span(result).first(size_bytes)).total;
}

void restore_backup(const std::filesystem::path& backup, const EmbeddedCluster& target, const PaymentBuild& build) {
  restore_cluster(target.get_config_path(), {.source_directories = {backup}}, make_payment_type(build));
}

TEST(FailedCommandTest, OversizedResultIsNoRefusal) {
  EmbeddedCluster cluster;
  cluster.create_cluster(kVersion1);
  BlockingClient client(cluster.get_config_path());
  const Completion completion =
      client.execute_command(view_bytes(PaymentStateMachine::kOversizedResultAmount), kTimeoutNs);
  EXPECT_EQ(completion.status, Status::kOutcomeUnknown);
  EXPECT_EQ(completion.reason, Reason::kResultTooLarge);
  EXPECT_EQ(cluster.pay_amount(100).total, 100);
  EXPECT_EQ(replay_log(cluster, kVersion1), 100);
}

TEST(FailedCommandTest, RemedyInTheErrorOfAThrowingCommandRestoresService) {
  EmbeddedCluster cluster;
  cluster.create_cluster(kVersion1);
  ASSERT_EQ(cluster.pay_amount(800).total, 800);
  std::smatch match;
  std::string log;
  {
    Client client(cluster.get_config_path());
    const auto loop = client.create_event_loop({});
    const RequestOptions options{.timeout_ns = kTimeoutNs};
    ASSERT_TRUE(loop->submit_command(loop->open_session({}), view_bytes(PaymentStateMachine::kThrowingAmount), options)
                    .is_accepted());
    wait_until("a replica names the remedy", [&] {
      loop->poll(0);
      return std::ranges::any_of(kIds, [&](ReplicaId id) {
        log = cluster.get_servers().read_log_tail(id);
        return std::regex_search(log, match, std::regex("--session-id ([0-9]+) --sequence ([0-9]+)`"));
      });
    });
  }
  ASSERT_EQ(
      cluster.run_command({"admin", "skip-command", "--session-id", match[1], "--sequence", match[2]}).exit_status, 0);
  for (const ReplicaId id : kIds) cluster.get_servers().kill_node(id);
  cluster.start_servers(kVersion1);
  EXPECT_EQ(cluster.pay_amount(100).total, 900);
  EXPECT_EQ(replay_log(cluster, kVersion1), 900);

  events::EventStore store({.directory = cluster.get_directory() / "events"});
  const StateMachineType type = make_payment_type(kVersion1);
  const std::unique_ptr<EventPublisher> publisher = create_result_publisher(type);
  events::EventFollower follower({cluster.get_config_path()}, 1, *publisher, store);
  const Index last_index = cluster.get_node_status(cluster.wait_for_leader()).at("commit_index");
  wait_until("the events of all entries", [&] {
    follower.follow_log(kMillisecond);
    return store.get_status().last.index >= last_index;
  });
  EXPECT_EQ(store.get_status().appended_event_count, 2U);
}

TEST(EmbeddedStatusTest, ShowsTheNamesOfTheStateMachine) {
  EmbeddedCluster cluster;
  cluster.create_cluster(kVersion1);
  ASSERT_EQ(cluster.pay_amount(1).total, 1);  // The result's first byte is its code.
  cluster.wait_for_value(1, "/results/payments_full/count", 1);
  cluster.wait_for_value(1, "/settings/payment_timeout_ms/configured", 0);
  wait_until("the table", [&] { return cluster.get_status()["tables"].contains("max_payments"); });
}

TEST(EmbeddedUpgradeTest, NewVersionTakesEffectAfterTheLastMemberAndKeepsHistory) {
  EmbeddedCluster cluster;
  cluster.create_cluster(kVersion1);
  for (const std::uint64_t total : {800, 1600, 2400}) ASSERT_EQ(cluster.pay_amount(800).total, total);
  for (const ReplicaId id : {1, 2}) cluster.upgrade_server(id, kVersion2);
  cluster.transfer_leadership(1);
  EXPECT_EQ(cluster.pay_amount(100).total, 2500);
  cluster.upgrade_server(3, kVersion2);
  for (const ReplicaId id : kIds) cluster.wait_for_value(id, "/state_machine/version", 2);
  EXPECT_EQ(cluster.pay_amount(100).total, 2500);
  EXPECT_THAT(cluster.fetch_metrics(3), HasSubstr("\nflatlog_state_machine_version 2\n"));

  cluster.restart_server(3, kVersion1);
  EXPECT_EQ(cluster.get_servers().wait_for_exit(3, kTimeoutNs), 1);
  EXPECT_THAT(cluster.get_servers().read_log_tail(3), HasSubstr("run one that implements version 2"));
  cluster.start_server(3, kVersion2);
  cluster.transfer_leadership(3);
  EXPECT_EQ(cluster.read_total(), 2500);

  EXPECT_EQ(replay_log(cluster, kVersion2), 2500);
  EXPECT_THAT([&] { replay_log(cluster, kVersion1); }, ThrowsMessage<Error>(HasSubstr("has version 2")));
  const std::filesystem::path backup = cluster.get_directory() / "backup";
  create_backup(cluster.get_config_path(), backup);
  EmbeddedCluster restored;
  EXPECT_THAT([&] { restore_backup(backup, restored, kVersion1); }, ThrowsMessage<Error>(HasSubstr("has version 2")));
  restore_backup(backup, restored, kVersion2);
  restored.start_servers(kVersion2);
  EXPECT_EQ(restored.pay_amount(100).total, 2500);
}

TEST(EmbeddedUpgradeTest, EventServerPublishesNoResultThatTheLogContradicts) {
  EmbeddedCluster cluster;
  cluster.create_cluster(kVersion1);
  for (const std::uint64_t total : {800, 1600}) ASSERT_EQ(cluster.pay_amount(800).total, total);
  events::EventStore store({.directory = cluster.get_directory() / "events"});
  const auto follow_log = [&](const PaymentBuild& build) {
    const StateMachineType type = make_payment_type(build);
    const std::unique_ptr<EventPublisher> publisher = create_result_publisher(type);
    events::EventFollower follower({cluster.get_config_path()}, 1, *publisher, store);
    wait_until("a current store", [&] {
      follower.follow_log(kMillisecond);
      return store.is_current();
    });
  };
  EXPECT_THAT([&] { follow_log(kUnversionedChange); }, ThrowsMessage<Error>(HasSubstr("another result")));
  EXPECT_EQ(store.get_status().appended_event_count, 1U);
  follow_log(kVersion1);
  EXPECT_EQ(store.get_status().appended_event_count, 2U);
}

TEST(EmbeddedUpgradeTest, ChangeWithoutANewVersionDoesNotRewriteHistory) {
  EmbeddedCluster cluster;
  cluster.create_cluster(kVersion1);
  for (const std::uint64_t total : {800, 1600, 2400}) ASSERT_EQ(cluster.pay_amount(800).total, total);
  const auto throws_divergence = ThrowsMessage<Error>(HasSubstr("another result than the cluster recorded"));
  EXPECT_THAT([&] { replay_log(cluster, kUnversionedChange); }, throws_divergence);
  const std::filesystem::path backup = cluster.get_directory() / "backup";
  create_backup(cluster.get_config_path(), backup);
  EXPECT_THAT([&] { restore_backup(backup, EmbeddedCluster(), kUnversionedChange); }, throws_divergence);

  for (const ReplicaId id : kIds) {
    if (id == 3) {
      cluster.expect_query_refusal(/*leader_id=*/3, /*awaited_voter_id=*/1);
    } else {
      EXPECT_EQ(cluster.read_total(), 2400);
    }
    cluster.restart_server(id, kUnversionedChange);
    cluster.wait_for_value(id, "/result_state", "diverged");
  }
  const Json status = cluster.get_status();
  EXPECT_EQ(status.at("leader_id"), nullptr);
  EXPECT_THAT(status.at("warnings").get<Arguments>(), Contains(HasSubstr("diverged on nodes 1, 2, 3")));
  EXPECT_THAT(cluster.fetch_metrics(1), HasSubstr("\nflatlog_result_state{state=\"diverged\"} 1\n"));
  EXPECT_THAT(cluster.fetch_metrics(1), HasSubstr("\nflatlog_ready 0\n"));
  EXPECT_THAT(read_file(cluster.get_servers().get_log_path(1)), HasSubstr("replica 1 has diverged"));

  cluster.upgrade_server(2, kVersion1);
  cluster.expect_query_refusal(/*leader_id=*/2, /*awaited_voter_id=*/1);
  cluster.upgrade_server(3, kVersion1);
  cluster.wait_for_value(2, "/awaited_voter_id", nullptr);
  EXPECT_EQ(cluster.read_total(), 2400);
}

TEST(EmbeddedUpgradeTest, LeaderThatDiffersOutsideItsExecutableGivesNoWrongAnswer) {
  EmbeddedCluster cluster;
  cluster.create_cluster(kVersion1);
  cluster.upgrade_server(1, kUnversionedChange);
  cluster.transfer_leadership(1);
  ASSERT_EQ(cluster.pay_amount(800).total, 800);
  // Only replica 1 declines it. The library retries at the next leader.
  const Completion completion =
      BlockingClient(cluster.get_config_path()).execute_command(view_bytes(std::uint64_t{800}), kTimeoutNs);
  if (completion.status == Status::kOk) {
    EXPECT_EQ(load_struct<PaymentResult>(completion.get_result()).total, 1600);
  }
  EXPECT_EQ(cluster.read_total(), 1600);
}

// The partition follows the checkpoint, and precedes the result record unless the host delays it by over 1 s.
TEST(EmbeddedSnapshotTest, CommandOmitsAPartitionedReplicaThatAwaitsItsResultRecord) {
  EmbeddedCluster cluster("payments", {"election_timeout_ms=4000", "recovery_timeout_ms=4000"});
  cluster.create_cluster(kVersion1);
  const ReplicaId follower_id = cluster.wait_for_leader() % kIds.size() + 1;
  BlockingClient client(cluster.get_config_path());
  const Completion completion = client.execute_command(view_bytes(std::uint64_t{1}), kTimeoutNs);
  ASSERT_EQ(completion.status, Status::kOk);
  FlatlogProcess command({"admin", "snapshot", "--timeout-ms=30000", "--config", cluster.get_config_path()});
  wait_until("the first probe and the checkpoint",
             [&] { return cluster.get_node_status(follower_id).at("commit_index") >= completion.index + 2; });
  cluster.run_request({"admin", "inject-fault", "--replica", fmt::to_string(follower_id), "--partition"});
  EXPECT_EQ(command.wait_for_result().exit_status, 0);
}

// The disk delay keeps the command waiting for the follower until it is paused.
TEST(EmbeddedSnapshotTest, ChecksumCommandIncludesAPartitionedReplicaThatAwaitsItsResultRecord) {
  EmbeddedCluster cluster("payments", {"election_timeout_ms=4000", "recovery_timeout_ms=4000"});
  cluster.create_cluster(kVersion1);
  const ReplicaId leader_id = cluster.wait_for_leader();
  const ReplicaId follower_id = leader_id % kIds.size() + 1;
  const auto get_commit_index = [&](ReplicaId id) -> Index { return cluster.get_node_status(id).at("commit_index"); };
  cluster.run_request({"admin", "inject-fault", "--replica", fmt::to_string(follower_id), "--disk-delay-us=500000"});
  BlockingClient client(cluster.get_config_path());
  ASSERT_EQ(client.execute_command(view_bytes(std::uint64_t{1}), kTimeoutNs).status, Status::kOk);
  const FlatlogProcess snapshot_command({"admin", "snapshot", "--config", cluster.get_config_path()});
  wait_until("the first checkpoint", [&] {
    return std::filesystem::file_size(cluster.get_node(leader_id).snapshot_directory / "snapshot-0") > 0;
  });
  const Index commit_index = get_commit_index(leader_id);
  FlatlogProcess command({"admin", "checksum", "--json", "--config", cluster.get_config_path()});
  wait_until("the second checkpoint", [&] { return get_commit_index(leader_id) > commit_index; });
  command.send_signal(SIGSTOP);
  wait_until("the follower's commit index",
             [&] { return cluster.get_node_status(follower_id).at("commit_index") >= get_commit_index(leader_id); });
  cluster.run_request({"admin", "inject-fault", "--replica", fmt::to_string(follower_id), "--partition"});
  cluster.wait_for_value(follower_id, "/leader_id", nullptr);
  command.send_signal(SIGCONT);
  const Json result = command.wait_for_result().parse_json();
  // On a slow host, the partition can precede the second checkpoint.
  EXPECT_EQ(result.at("replicas").size(), result.at("index") <= get_commit_index(follower_id) ? 3 : 2);
}

// Replica 3 diverges, and replica 2 is killed.
void make_leader_wait_for_voter_2(EmbeddedCluster& cluster) {
  cluster.create_cluster(kVersion1);
  cluster.pay_amount(2000);
  cluster.restart_server(3, kUnversionedChange);
  cluster.wait_for_value(3, "/result_state", "diverged");
  cluster.pay_amount(1);
  cluster.get_servers().signal_node(2, SIGKILL);
  cluster.wait_for_warning("waits for voter 2");
}

TEST(EmbeddedSnapshotTest, TablesThatChangeDuringTheSaveSurviveARestartAndARebuild) {
  EmbeddedCluster cluster("counters", {"snapshot_mib_per_s=1"});
  cluster.create_cluster({});
  const auto increment_last_counter = [](BlockingClient& client) {
    const Completion completion = client.execute_command(view_bytes(Counters::kCapacity - 1), kTimeoutNs);
    if (completion.status != Status::kOk) throw_error("status={}, expected ok", get_name(completion.status));
    return load_struct<std::uint64_t>(completion.get_result());
  };
  std::uint64_t count = 0;
  {
    BlockingClient client(cluster.get_config_path());
    ASSERT_EQ(increment_last_counter(client), ++count);
    // The save reads that counter last.
    const auto save = std::async(std::launch::async, [&] { cluster.run_request({"admin", "snapshot"}); }).share();
    while (save.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
      ASSERT_EQ(increment_last_counter(client), ++count);
    save.get();
  }
  for (const ReplicaId id : kIds) cluster.get_servers().kill_node(id);
  cluster.start_servers({});
  cluster.get_servers().kill_node(3);
  cluster.get_nodes().wipe_node(3);
  cluster.start_server(3, {});
  cluster.wait_for_value(3, "/verified", true);
  cluster.run_request({"admin", "checksum"});
  cluster.transfer_leadership(3);
  BlockingClient client(cluster.get_config_path());
  EXPECT_EQ(increment_last_counter(client), count + 1);
}

TEST(EmbeddedSnapshotTest, CommandsNameADivergedReplica) {
  EmbeddedCluster cluster;
  cluster.create_cluster(kVersion1);
  for (const std::uint64_t amount : {800, 900}) cluster.pay_amount(amount);
  cluster.restart_server(3, kUnversionedChange);
  cluster.wait_for_value(3, "/result_state", "diverged");
  cluster.wait_for_leader();
  for (const char* subcommand : {"checksum", "snapshot"}) {
    EXPECT_THAT(cluster.run_command({"admin", subcommand}), FailsWith("node 3 has diverged"));
  }
}

TEST(EmbeddedUpgradeTest, StatusNamesTheVoterThatTheLeaderWaitsFor) {
  EmbeddedCluster cluster;
  make_leader_wait_for_voter_2(cluster);
  cluster.upgrade_server(3, kVersion1);
  cluster.wait_for_value(1, "/awaited_voter_id", nullptr);
  EXPECT_EQ(cluster.read_total(), 2001);
}

TEST(EmbeddedUpgradeTest, StatusReportsThatTheLeaderNeedsADivergedVoter) {
  EmbeddedCluster cluster;
  cluster.create_cluster(kVersion1);
  cluster.pay_amount(2000);
  for (const ReplicaId id : {2, 3}) {
    cluster.restart_server(id, kUnversionedChange);
    cluster.wait_for_value(id, "/result_state", "diverged");
  }
  cluster.wait_for_warning("leader 1 refuses all commands and queries: too many voters have diverged");
  cluster.upgrade_server(2, kVersion1);
  cluster.wait_for_value(1, "/awaited_voter_id", nullptr);
  EXPECT_EQ(cluster.read_total(), 2000);
}

TEST(EmbeddedUpgradeTest, StatusAdvisesNoRestartOfADivergedVoterWithDeletedFiles) {
  EmbeddedCluster cluster;
  make_leader_wait_for_voter_2(cluster);
  cluster.wait_for_warning("restart the diverged ones");
  ASSERT_TRUE(std::filesystem::remove(cluster.get_node(3).data_directory / "metadata"));
  cluster.wait_for_warning("restart no such voter");
  EXPECT_THAT(cluster.wait_for_warning("waits for voter 2"), testing::Not(HasSubstr("restart the diverged ones")));
}

// A hold of 100 for one hour, on an account of 1,000.
class WrongClockTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.create_cluster({});
    cluster_.deposit_amount(1, 1000);
    cluster_.run_request({"ledger", "hold", "--account", "1", "--hold-id", "7", "--amount", "100", "--hold-timeout-ms",
                          fmt::to_string(kHourS * 1000)});
  }

  // A command comes first, so that the ledger has seen the current log time.
  std::uint64_t read_available_amount() {
    cluster_.deposit_amount(2, 1);
    return cluster_.read_balance(1);
  }

  void wait_for_clock_warning(bool is_expected) {
    wait_until("the warning about the clocks", [&] {
      return (cluster_.get_status().at("warnings").dump().find("wall clocks differ") != std::string::npos) ==
             is_expected;
    });
  }

  EmbeddedCluster cluster_{"ledger"};
};

TEST_F(WrongClockTest, RestartOfAllProcessesWithWrongClocksExpiresNoHold) {
  for (const ReplicaId id : kIds) cluster_.get_servers().kill_node(id);
  cluster_.start_servers({}, kHourS * 24 * 365);
  EXPECT_EQ(read_available_amount(), 900);
  wait_for_clock_warning(true);
  EXPECT_THAT(cluster_.fetch_metrics(1), HasSubstr("\nflatlog_wall_clock_offset_seconds 3153"));
  wait_until("the log message", [&] {
    return read_file(cluster_.get_servers().get_log_path(1)).find("s ahead of log time") != std::string::npos;
  });

  for (const ReplicaId id : kIds) cluster_.upgrade_server(id, {});
  wait_for_clock_warning(false);
  EXPECT_EQ(read_available_amount(), 900);
}

TEST_F(WrongClockTest, LongOutageExpiresHoldsOnlyOnAnOperatorsCommand) {
  for (const ReplicaId id : kIds) cluster_.get_servers().kill_node(id);
  for (const ReplicaId id : kIds) cluster_.get_nodes().remove_marker(id);
  cluster_.start_servers({}, 3 * kHourS);
  EXPECT_EQ(read_available_amount(), 900);
  wait_for_clock_warning(true);
  wait_until("the command", [&] { return cluster_.run_command({"admin", "adopt-wall-clocks"}).exit_status == 0; });
  EXPECT_EQ(read_available_amount(), 1000);
  wait_for_clock_warning(false);

  // The clocks were wrong after all.
  for (const ReplicaId id : kIds) cluster_.upgrade_server(id, {});
  wait_until("the slowdown", [&] {
    const CommandResult result = cluster_.run_command({"admin", "adopt-wall-clocks"});
    return result.exit_status == 0 && result.parse_json().at("slowdown_ns") > 2 * kHourS * kSecond;
  });
  EXPECT_EQ(cluster_.run_request({"admin", "adopt-wall-clocks", "--cancel"}).at("slowdown_ns"), 0);
}

TEST(EmbeddedRollbackTest, PreviousExecutableReplacesTheSnapshotsOfAChangedOne) {
  EmbeddedCluster cluster;
  cluster.get_nodes().format_replicas();
  const auto run_on_node_3 = [&](const char* executable, const std::function<void()>& action) {
    LocalCluster servers({cluster.get_config_path(), executable});
    servers.start_node(3);
    cluster.wait_for_value(3, "/verified", true);
    action();
    servers.signal_node(3, SIGTERM);
    servers.wait_for_exit(3, kTimeoutNs);
  };
  cluster.start_server(1, kVersion1);
  cluster.start_server(2, kVersion1);
  std::filesystem::copy_file(cluster.get_directory() / "node-1.build", cluster.get_directory() / "node-3.build");
  // A node's first executable could replay the whole log, and would need no download.
  run_on_node_3(FLATLOG_INITIAL_SERVER, [&] { cluster.pay_amount(700); });
  run_on_node_3(FLATLOG_EMBEDDED_SERVER, [&] { cluster.pay_amount(100); });
  const auto overwrite_snapshots = [&] {
    for (int count = 0; count < 2; ++count) {
      cluster.pay_amount(50);
      ASSERT_EQ(cluster.run_command({"admin", "snapshot"}).exit_status, 0);
    }
  };
  run_on_node_3(FLATLOG_CHANGED_SERVER, overwrite_snapshots);
  run_on_node_3(FLATLOG_EMBEDDED_SERVER, [&] {
    cluster.transfer_leadership(3);
    EXPECT_EQ(cluster.read_total(), 900);
    EXPECT_EQ(cluster.get_node_status(3).at("has_state_of_later_code"), false);
  });
  run_on_node_3(FLATLOG_CHANGED_SERVER, overwrite_snapshots);
  for (const ReplicaId id : {1, 2}) {
    cluster.get_servers().signal_node(id, SIGKILL);
    cluster.get_servers().wait_for_exit(id, kTimeoutNs);
  }
  run_on_node_3(FLATLOG_EMBEDDED_SERVER, [&] { cluster.wait_for_warning("computed by a later executable on node 3"); });
}

}  // namespace
}  // namespace flatlog::cluster_test
