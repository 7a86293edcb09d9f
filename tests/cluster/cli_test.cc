#include <csignal>
#include <fstream>
#include <regex>

#include "cluster/deposit_load.h"
#include "cluster/test_cluster.h"

namespace flatlog::cluster_test {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

constexpr const char* kMaxHoldId = "340282366920938463463374607431768211455";

TEST(CliTest, EveryCommandHasHelpAndJson) {
  const std::vector<Arguments> commands = {{"init"},
                                           {"format"},
                                           {"serve"},
                                           {"cluster"},
                                           {"status"},
                                           {"submit"},
                                           {"tail"},
                                           {"inspect"},
                                           {"ledger", "deposit"},
                                           {"ledger", "get-hold"},
                                           {"admin", "promote"},
                                           {"admin", "issue-certificate"}};
  for (Arguments arguments : commands) {
    arguments.emplace_back("--help");
    const CommandResult result = run_flatlog(arguments);
    EXPECT_THAT(result, Succeeds());
    EXPECT_THAT(result.output, HasSubstr("--json"));
  }
}

TEST(CliTest, HostsDoNotChangeTheReplicaCount) {
  const TemporaryDirectory directory;
  const auto run_init = [&](const char* name, const char* hosts) {
    CommandResult result =
        run_flatlog({"init", "--directory", directory.get_path() / name, "--hosts", hosts, "--json"});
    EXPECT_EQ(result.parse_json().at("replica_count"), 5);
    return result;
  };
  EXPECT_THAT(run_init("two", "a.example,b.example").error, HasSubstr("host a.example has 3 of the 5 voters"));
  EXPECT_EQ(run_init("three", "a.example,b.example,c.example").error, "");
}

TEST(CliTest, InitWritesKeysThatThePreviousReleaseRefusesOnlyIfTheyAreChanged) {
  const TemporaryDirectory directory;
  const auto create_config_text = [&](const std::string& setting) {
    const CommandResult result = run_flatlog({"init", "--directory", directory.get_path() / setting, "--observers", "1",
                                              "--set", "fault_injection=true", "--set", setting, "--json"});
    std::ifstream file(result.parse_json().at("config").get<std::string>());
    return std::string(std::istreambuf_iterator<char>(file), {});
  };
  const std::string default_text = create_config_text("thread_mode=compact");
  for (const std::string key : {"scrub_mib_per_s", "emulated_site_round_trip_us", "leader_return_delay_ms",
                                "id_retention_s", "max_card_records"}) {
    EXPECT_THAT(default_text, HasSubstr("\n# " + key + " = "));
    EXPECT_THAT(create_config_text(key + "=77"), HasSubstr("\n" + key + " = 77\n"));
  }
  for (const std::string key : {"site", "leader_priority", "max_source_age_ms"}) {
    EXPECT_THAT(default_text, testing::Not(HasSubstr("\n" + key + " = ")));
  }
}

TEST(CliTest, InitDoesNotCountSparesAsVoters) {
  const TemporaryDirectory directory;
  const CommandResult result =
      run_flatlog({"init", "--directory", directory.get_path() / "cluster", "--sites", "a,b,c", "--set",
                   "replica.4.founding_member=false", "--set", "replica.5.founding_member=false", "--json"});
  EXPECT_EQ(result.parse_json().at("replica_count"), 3);
  EXPECT_EQ(result.error, "");
}

TEST(CliTest, NumbersMustBeDecimalAndInRange) {
  const TestCluster cluster;
  for (const char* amount : {"-1", "1.5", "1e3", "0x10", "1,000", " 1", "18446744073709551616"}) {
    EXPECT_THAT(cluster.run_command({"ledger", "deposit", "--account", "1", "--amount", amount}), FailsWith("--amount"))
        << amount;
  }
  for (const char* hold_id : {"-1", "1a", "340282366920938463463374607431768211456"}) {
    EXPECT_THAT(cluster.run_command({"ledger", "release", "--hold-id", hold_id}), FailsWith(kMaxHoldId)) << hold_id;
  }
}

TEST(CliTest, LedgerCommandsChangeBalancesAndAppearInTail) {
  TestCluster cluster;
  cluster.start_cluster();
  // A leading zero does not mean octal.
  const Json deposit =
      cluster.run_request({"ledger", "deposit", "--account", "18446744073709551615", "--amount", "0100"});
  EXPECT_EQ(deposit.at("status"), "ok");
  EXPECT_EQ(deposit.at("result"), "ok");
  EXPECT_EQ(deposit.at("available"), 100);

  const Json hold = cluster.run_request(
      {"ledger", "hold", "--account", "18446744073709551615", "--hold-id", kMaxHoldId, "--amount", "30"});
  EXPECT_EQ(hold.at("available"), 70);
  EXPECT_EQ(hold.at("held"), 30);
  EXPECT_EQ(cluster.run_request({"ledger", "get-hold", "--hold-id", kMaxHoldId}).at("amount"), 30);
  EXPECT_EQ(cluster.run_request({"ledger", "settle", "--hold-id", kMaxHoldId, "--amount", "20"}).at("available"), 80);
  EXPECT_EQ(cluster.run_request({"ledger", "get-hold", "--hold-id", kMaxHoldId}).at("hold_state"), "settled");

  const CommandResult release = cluster.run_command({"ledger", "release", "--hold-id", kMaxHoldId});
  EXPECT_THAT(release, FailsWith("hold_settled"));
  EXPECT_EQ(release.parse_json().at("status"), "ok");
  EXPECT_EQ(release.parse_json().at("result"), "hold_settled");

  const CommandResult tail =
      cluster.run_command({"tail", "--from", "1", "--to", release.parse_json().at("index").dump()});
  const std::vector<Json> commands = parse_json_lines(tail.output);
  ASSERT_EQ(commands.size(), 4) << tail;
  EXPECT_EQ(cluster.run_command({"tail", "--from", "0", "--to", deposit.at("index").dump()}).parse_json(), commands[0]);
  EXPECT_EQ(commands[0].at("index"), deposit.at("index"));
  EXPECT_EQ(commands[0].at("sequence"), 1);
  EXPECT_EQ(commands[3].at("operation"), "release");
  EXPECT_THAT(tail.output, HasSubstr(R"("operation":"hold","account":"18446744073709551615","hold_id":")" +
                                     std::string(kMaxHoldId)));
}

TEST(CliTest, TextOutputNamesTheValues) {
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  cluster.deposit_amount(7, 5);
  EXPECT_THAT(run_flatlog({"ledger", "balance", "--account", "7", "--config", cluster.get_config_path()}).output,
              AllOf(StartsWith("status=ok"), HasSubstr("available=5 held=0")));
  EXPECT_THAT(run_flatlog({"status", "--config", cluster.get_config_path()}).output,
              AllOf(HasSubstr("verified"), HasSubstr("Leader: 1")));
}

TEST(CliTest, SubmitSendsOpaqueCommandsToTheSequencer) {
  TestCluster cluster({.replica_count = 1, .state_machine = "sequencer"});
  cluster.start_cluster();
  const Json reply = cluster.run_request({"submit", "--hex", "00fF22"});
  const std::string index = reply.at("index").dump();
  EXPECT_EQ(cluster.run_request({"submit", "--query", "--text", "last"}).at("result_hex"), reply.at("result_hex"));
  EXPECT_EQ(cluster.run_command({"tail", "--from", index, "--to", index}).parse_json().at("payload_hex"), "00ff22");
  EXPECT_THAT(cluster.run_command({"submit", "--hex", "0g"}), FailsWith("hexadecimal"));
  EXPECT_THAT(cluster.run_command({"submit", "--text", std::string(kMaxCommandBytes + 1, 'x')}),
              FailsWith("command_too_large"));
  EXPECT_THAT(cluster.run_command({"ledger", "balance", "--account", "1"}), FailsWith("flatlog submit"));
}

TEST(CliTest, TailFollowsTheLogThroughAnObserver) {
  TestCluster cluster({.init_arguments = {"--observers", "1"}});
  cluster.start_cluster();
  const FlatlogProcess tail({"tail", "--config", cluster.get_config_path(), "--from", "1", "--replica", "4"});
  cluster.deposit_amount(1, 12345);
  tail.wait_for_output(R"("amount":12345)");
  EXPECT_EQ(cluster.get_status().at("observers").at(0).at("role"), "observer");
}

// An idle node sleeps for a quarter of the heartbeat interval, which here exceeds the test's timeouts.
TEST(CliTest, ObserverForwardsEntriesWithoutWaitingForATimer) {
  TestCluster cluster({.replica_count = 1, .init_arguments = {"--observers", "1"}});
  cluster.start_cluster();
  cluster.get_nodes().kill_node(2);
  const std::string config = std::regex_replace(
      read_file(cluster.get_config_path()), std::regex("(heartbeat_interval|(election|recovery)_timeout)_ms = .*"), "");
  std::ofstream(cluster.get_config_path())
      << "heartbeat_interval_ms = 1000000\nelection_timeout_ms = 3000000\nrecovery_timeout_ms = 3000000\n"
      << config;
  cluster.get_nodes().start_node(2);
  wait_until("the observer to listen", [&] {
    return std::regex_search(read_file(cluster.get_nodes().get_log_path(2)), std::regex("an observer in term [1-9]"));
  });
  const FlatlogProcess tail({"tail", "--config", cluster.get_config_path(), "--from", "1", "--replica", "2"});
  for (const int amount : {111, 222, 333}) {
    cluster.deposit_amount(1, amount);
    tail.wait_for_output(fmt::format(R"("amount":{})", amount));
  }
}

TEST(CliTest, ObserverHasNoRecoveryState) {
  TestCluster cluster({.replica_count = 1, .init_arguments = {"--observers", "1"}});
  cluster.start_cluster();
  EXPECT_EQ(cluster.get_node_status(1).at("recovery_state"), "verified");
  EXPECT_EQ(cluster.get_node_status(2).at("recovery_state"), "none");
  const std::string metrics = fetch_http(cluster.get_node(2).metrics_port, "/metrics");
  for (const char* state : {"verified", "unverified", "damaged"}) {
    EXPECT_THAT(metrics, testing::HasSubstr(fmt::format("recovery_state{{state=\"{}\"}} 0\n", state)));
  }
  EXPECT_THAT(read_file(cluster.get_nodes().get_log_path(2)), testing::Not(testing::HasSubstr("starts damaged")));
  cluster.get_nodes().kill_node(2);
  EXPECT_THAT(cluster.run_command({"inspect", "--replica", "2"}), Succeeds());
  EXPECT_THAT(run_flatlog({"inspect", "--directory", cluster.get_node(2).data_directory}), Succeeds());
}

TEST(CliTest, TailOfRecycledIndexNamesTheFirstAvailableOne) {
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  run_deposits(cluster, kLogWrapDepositCount);
  cluster.run_request({"admin", "snapshot"});
  const std::string last_index = cluster.deposit_amount(1, 1).at("index").dump();

  const CommandResult refused = cluster.run_command({"tail", "--from", "1", "--to", last_index});
  EXPECT_EQ(refused.exit_status, 3);
  const Json error = Json::parse(refused.error);
  EXPECT_EQ(error.at("error"), "index_not_retained");
  const auto [first_index, tail] = tail_retained_entries(cluster, last_index);
  EXPECT_THAT(tail, Succeeds());
  EXPECT_GE(first_index, error.at("first_available_index").get<Index>());
  EXPECT_EQ(cluster.run_command({"tail", "--from", std::to_string(first_index - 1), "--to", last_index}).exit_status,
            3);
}

TEST(CliTest, InspectDumpsEntriesAndFindsAMissingSegment) {
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  const Index index = cluster.deposit_amount(1, 5).at("index");
  EXPECT_THAT(cluster.run_command({"inspect", "--replica", "1"}), FailsWith("locked"));
  cluster.get_nodes().stop_nodes();

  const Json report = cluster.run_command({"inspect", "--replica", "1"}).parse_json();
  EXPECT_GE(report.at("last_index"), index);
  EXPECT_EQ(report.at("problems"), Json::array());
  const std::vector<Json> entries =
      parse_json_lines(cluster.run_command({"inspect", "--replica", "1", "--dump"}).output);
  EXPECT_EQ(entries.size(), report.at("entry_count"));
  EXPECT_EQ(entries.at(index - 1).at("amount"), 5);

  const std::filesystem::path directory = cluster.get_node(1).data_directory;
  std::filesystem::remove(directory / report.at("segments").at(0).at("name"));
  EXPECT_THAT(run_flatlog({"inspect", "--directory", directory}), FailsWith("is damaged"));
}

TEST(CliTest, StatusExplainsWhyThereIsNoLeader) {
  TestCluster cluster;
  const CommandResult stopped = cluster.run_command({"status"});
  EXPECT_THAT(stopped, FailsWith("no node answers"));
  EXPECT_EQ(stopped.parse_json().at("replicas").at(0).at("reachable"), false);

  cluster.get_nodes().format_replicas();
  cluster.get_nodes().start_node(1);
  cluster.get_nodes().start_node(2);
  const FlatlogProcess watch({"status", "--config", cluster.get_config_path(), "--watch", "--interval-ms", "50"});
  watch.wait_for_output("the first election needs every founding member");
  EXPECT_EQ(cluster.get_status().at("leader_id"), nullptr);
  EXPECT_THAT(fetch_http(cluster.get_node(1).metrics_port, "/readyz"), StartsWith("HTTP/1.1 503"));
  cluster.get_nodes().start_node(3);
  watch.wait_for_output("Leader: ");
}

TEST(CliTest, HttpEndpointsReportTheLeader) {
  TestCluster cluster;
  const std::uint16_t port = cluster.get_node(cluster.start_cluster()).metrics_port;
  cluster.deposit_amount(1, 1);
  EXPECT_THAT(fetch_http(port, "/livez"), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(fetch_http(port, "/readyz"), StartsWith("HTTP/1.1 200"));
  wait_until("the new account", [&] {
    return fetch_http(port, "/metrics").find("flatlog_table_used{table=\"max_accounts\"} 1\n") != std::string::npos;
  });
  EXPECT_THAT(
      fetch_http(port, "/metrics"),
      AllOf(HasSubstr("flatlog_serving 1\n"), testing::ContainsRegex("flatlog_commit_latency_seconds_count [1-9]"),
            HasSubstr("flatlog_follower_lag_entries{follower="), HasSubstr("flatlog_hot_path_allocations_total 0\n")));
}

TEST(ClusterCommandTest, KeepsRunningWithoutAKilledReplicaAndStopsOnSigint) {
  TestCluster cluster;
  // An earlier run was interrupted while it formatted.
  cluster.get_nodes().format_replicas({2});
  FlatlogProcess supervisor({"cluster", "--directory", cluster.get_directory()});
  supervisor.wait_for_output("ready");
  cluster.deposit_amount(1, 5);
  ASSERT_EQ(kill(cluster.get_node_status(cluster.wait_for_leader()).at("process_id"), SIGKILL), 0);
  supervisor.wait_for_output("exited with status 137");
  EXPECT_EQ(cluster.read_balance(1), 5);

  supervisor.send_signal(SIGINT);
  EXPECT_THAT(supervisor.wait_for_result(), Succeeds());
  EXPECT_THAT(cluster.run_command({"status"}), FailsWith("no node answers"));
}

TEST(ClusterCommandTest, ReplicasEndWithTheSupervisorAndAWipedOneIsNotFormatted) {
  TestCluster cluster({.replica_count = 5});
  {
    const FlatlogProcess supervisor({"cluster", "--directory", cluster.get_directory()});
    supervisor.wait_for_output("ready");
    cluster.deposit_amount(1, 5);
  }
  wait_until("the replicas to exit", [&] { return cluster.run_command({"status"}).exit_status != 0; });
  cluster.get_nodes().wipe_node(1);
  cluster.get_nodes().remove_marker(1);

  FlatlogProcess supervisor({"cluster", "--directory", cluster.get_directory()});
  wait_until("replica 1 to rejoin", [&] { return cluster.get_node_status(1).at("verified") == true; });
  EXPECT_EQ(cluster.read_balance(1), 5);
  supervisor.send_signal(SIGTERM);
  EXPECT_THAT(supervisor.wait_for_result().error, testing::Not(HasSubstr("Formatting")));
}

// The README starts `cluster` in the background, and `status` at once.
TEST(ClusterCommandTest, StatusWaitsForAConfigurationThatDoesNotExistYet) {
  const TestCluster cluster;
  const std::filesystem::path hidden_path = cluster.get_directory() / "hidden.toml";
  std::filesystem::rename(cluster.get_config_path(), hidden_path);
  EXPECT_THAT(cluster.run_command({"status", "--wait-ms", "1"}), FailsWith("cannot read"));

  const Arguments merge_error_into_output = {"/bin/sh", "-c", R"(exec "$@" 2>&1)", "sh"};
  FlatlogProcess status(
      {"status", "--config", cluster.get_config_path(), "--wait-ms", std::to_string(kTimeoutNs / kMillisecond)},
      merge_error_into_output);
  status.wait_for_output("Waiting for");
  std::filesystem::rename(hidden_path, cluster.get_config_path());
  const FlatlogProcess supervisor({"cluster", "--directory", cluster.get_directory()});
  EXPECT_THAT(status.wait_for_result(), Succeeds());
}

TEST(ClusterCommandTest, FailsIfAReplicaCannotStart) {
  const TestCluster cluster;
  const LoopbackSocket occupant;
  ASSERT_TRUE(occupant.listen_on_port(cluster.get_node(2).metrics_port));
  EXPECT_THAT(run_flatlog({"cluster", "--directory", cluster.get_directory()}), FailsWith("node 2 failed to start"));
}

}  // namespace
}  // namespace flatlog::cluster_test
