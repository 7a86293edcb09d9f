#include <gtest/gtest.h>

#include <csignal>
#include <fstream>

#include "cluster/test_cluster.h"

namespace flatlog::cluster_test {
namespace {

constexpr std::string_view kPhase = R"(
[[phase]]
duration_s = 3
rate = 1000
arrival = "uniform"
account_zipf = 1.2
mix = { hold = 45, release = 10, settle = 30, read = 15 }
sizes = [[64, 1], [333, 1]]
duplicate_fraction = 0.05
reconnects_per_s = 5
)";

constexpr std::string_view kFaults = R"(
[[fault]]
at_s = 0.2
kind = "kill"
target = "leader"
duration_ms = 100

[[fault]]
at_s = 1.5
kind = "slow_disk"
target = "leader"
duration_ms = 500
delay_us = 5000

[[fault]]
at_s = 1.7
kind = "wipe"
target = "follower"
duration_ms = 100
)";

class BenchTest : public testing::Test {
 protected:
  [[nodiscard]] std::string write_workload(std::string_view faults, double warmup_s = 0.2,
                                           std::string_view keys = "") const {
    const std::filesystem::path path = directory_.get_path() / "workload.toml";
    std::ofstream(path) << keys
                        << "seed = 1\nconnection_count = 8\naccount_count = 500\nsubscriber_count = 2\nwarmup_s = "
                        << warmup_s << kPhase << faults;
    return path;
  }

  [[nodiscard]] Arguments make_arguments(const std::string& workload_path) const {
    return {"bench",         "--workload", workload_path,         "--directory",
            data_directory_, "--set",      "thread_mode=compact", "--json"};
  }

  TemporaryDirectory directory_;
  std::filesystem::path data_directory_ = directory_.get_path() / "data";
};

TEST_F(BenchTest, VerifiesARunWithOverlappingFaultsAndRemovesItsData) {
  const CommandResult result = run_flatlog(make_arguments(write_workload(kFaults)));
  ASSERT_THAT(result, Succeeds());
  const Json report = result.parse_json();
  EXPECT_EQ(report["verified"], true);
  EXPECT_EQ(report["durable"], true);
  EXPECT_EQ(report["request_count"], 3000);
  EXPECT_GE(report["election_count"], 1);
  EXPECT_GT(report["retransmitted_count"], 0);
  EXPECT_GT(report["first_after_reconnect"]["request_count"], 0);
  EXPECT_GT(report["session_open_ms"], 0);
  EXPECT_GT(report["log_written_bytes"], 3000 * 64);
  EXPECT_GT(report["wire_us"]["p50"], report["generator_lag_us"]["p50"]);
  EXPECT_LE(report["wire_us"]["p50"], report["client_us"]["p50"]);
  EXPECT_GT(report["verification"]["checked_read_count"], 0);
  EXPECT_EQ(report["verification"]["compared_node_count"], 5);
  EXPECT_EQ(report["subscribers"]["matching_checksum_count"], 2);
  EXPECT_EQ(report["generator_threads"][0]["allocations"], 0);
  ASSERT_EQ(report["faults"].size(), 3);
  for (const Json& fault : report["faults"]) EXPECT_TRUE(fault["recovery_ms"].is_number()) << fault;
  EXPECT_TRUE(std::filesystem::is_empty(data_directory_));
}

TEST_F(BenchTest, VerifiesCardCommandsUnderFaultsAndOnARunningCluster) {
  const std::filesystem::path path = directory_.get_path() / "workload.toml";
  std::ofstream(path) << R"(
seed = 1
commands = "card"
connection_count = 8
account_count = 500
initial_hold_count = 100
hold_timeout_ms = 1000
warmup_s = 0

[[phase]]
duration_s = 3
rate = 1000
arrival = "uniform"
account_zipf = 0.5
mix = { hold = 9, release = 1, settle = 4, read = 1, increment = 1, partial_release = 1, partial_settle = 1, purchase = 1, refund = 1, reverse = 1, repeat = 1 }
sizes = [[72, 1], [333, 1]]
duplicate_fraction = 0.05
)" << kFaults;
  const auto expect_verified = [](const Arguments& arguments) {
    const CommandResult result = run_flatlog(arguments);
    ASSERT_THAT(result, Succeeds());
    const Json report = result.parse_json();
    EXPECT_EQ(report["verified"], true);
    EXPECT_GT(report["declined_count"], 0);
    EXPECT_GT(report["verification"]["checked_read_count"], 0);
    EXPECT_EQ(report["generator_threads"][0]["allocations"], 0);
  };
  expect_verified(make_arguments(path));
  TestCluster cluster({.overrides = {"max_card_records=200000", "max_accounts=2000"}});
  cluster.start_cluster();
  cluster.deposit_amount(9'000'000'000'000'000'001U, 7);  // The run's first account has an earlier balance.
  expect_verified({"bench", "--workload", path, "--config", cluster.get_config_path(), "--json"});
}

TEST_F(BenchTest, ClosesInitialHoldsWithoutADecline) {
  const std::filesystem::path path = directory_.get_path() / "workload.toml";
  std::ofstream(path) << R"(
seed = 1
connection_count = 8
account_count = 500
initial_hold_count = 3000
hold_timeout_ms = 604800000
warmup_s = 0

[[phase]]
duration_s = 0.3
rate = 1000
arrival = "uniform"
account_zipf = 0
mix = { settle = 1 }
sizes = [[64, 1]]
)";
  Arguments arguments = make_arguments(path);
  arguments.emplace_back("--set=disk_stall_timeout_ms=600000");
  const CommandResult result = run_flatlog(arguments);
  ASSERT_THAT(result, Succeeds());
  const Json report = result.parse_json();
  EXPECT_EQ(report["declined_count"], 0);
  // A disk that becomes slower during the run causes a queue, and so refusals.
  const int busy_count = report["busy_count"];
  EXPECT_LT(busy_count, 300);
  EXPECT_EQ(report["verification"]["checked_command_count"], 500 + 3000 + 300 - busy_count);
}

TEST_F(BenchTest, SitesAddTheirRoundTripAndFailTogether) {
  const std::string path = write_workload(R"(
[[fault]]
at_s = 0.1
kind = "partition"
target = "leader_site"
duration_ms = 300
)",
                                          0.2, "site_count = 3\nsite_round_trip_us = 20000\n");
  Arguments arguments = make_arguments(path);
  arguments.emplace_back("--replicas=6");  // Each site has two.
  const CommandResult result = run_flatlog(arguments);
  ASSERT_EQ(result.exit_status, 0);
  const Json report = result.parse_json();
  ASSERT_EQ(report["faults"].size(), 2);
  EXPECT_EQ(report["faults"][0]["replica_id"].get<ReplicaId>() % 3,
            report["faults"][1]["replica_id"].get<ReplicaId>() % 3);
  EXPECT_GE(report["faults"][0]["client_us"]["p50"], 20'000);
}

TEST_F(BenchTest, ThreadStallDelaysACompactLeaderAndNeedsFaultInjection) {
  Arguments arguments = make_arguments(write_workload(R"(
[[fault]]
at_s = 0
kind = "thread_stall"
target = "leader"
duration_ms = 3000
delay_us = 40000
)"));
  const CommandResult result = run_flatlog(arguments);
  ASSERT_THAT(result, Succeeds());
  EXPECT_GE(result.parse_json()["faults"][0]["client_us"]["max"], 35'000);
  arguments.emplace_back("--set=fault_injection=false");
  EXPECT_THAT(run_flatlog(arguments), FailsWith("needs fault_injection = true"));
}

TEST_F(BenchTest, RemovesItsDataWhenInterruptedOrKilled) {
  for (const int signal_number : {SIGINT, SIGTERM, SIGKILL}) {
    FlatlogProcess process(make_arguments(write_workload("", 600)));
    wait_until("the first data directory", [&] {
      std::error_code error;
      return std::ranges::any_of(std::filesystem::directory_iterator(data_directory_, error),
                                 [](const auto& entry) { return std::filesystem::exists(entry.path() / "replica-1"); });
    });
    process.send_signal(signal_number);
    EXPECT_NE(process.wait_for_result().exit_status, 0);
    if (signal_number == SIGKILL) wait_until("the removal", [&] { return std::filesystem::is_empty(data_directory_); });
    EXPECT_TRUE(std::filesystem::is_empty(data_directory_));
  }
}

TEST_F(BenchTest, VerifiesConcurrentAndRepeatedRunsOnAnExistingCluster) {
  // There is room for the accounts of two runs, so the third must reuse a range.
  TestCluster cluster({.overrides = {"ledger.max_accounts=1100"}});
  cluster.start_cluster();
  cluster.deposit_amount(1, 70);
  const Arguments arguments{"bench", "--workload", write_workload(""), "--config", cluster.get_config_path(), "--json"};
  FlatlogProcess first(arguments);
  FlatlogProcess second(arguments);
  for (const CommandResult& result : {first.wait_for_result(), second.wait_for_result(), run_flatlog(arguments)}) {
    ASSERT_THAT(result, Succeeds());
    EXPECT_EQ(result.parse_json()["verified"], true);
    EXPECT_EQ(result.parse_json()["account_count"], 500);
  }
  EXPECT_EQ(cluster.read_balance(1), 70);
}

TEST_F(BenchTest, FindsALeaderThatItsFileLacks) {
  TestCluster cluster({.overrides = {"ledger.max_accounts=600"}});
  cluster.start_cluster();
  const std::string text = read_file(cluster.get_config_path());
  const std::filesystem::path outdated_path = cluster.get_directory() / "outdated.toml";
  std::ofstream(outdated_path) << text.substr(0, text.rfind("[[replica]]"));
  wait_until("the transfer to replica 3",
             [&] { return cluster.run_command({"admin", "transfer-leadership", "--replica", "3"}).exit_status == 0; });
  const CommandResult result =
      run_flatlog({"bench", "--workload", write_workload(""), "--config", outdated_path, "--json"});
  ASSERT_THAT(result, Succeeds());
  EXPECT_EQ(result.parse_json()["verified"], true);
}

TEST_F(BenchTest, CountsItsLockAccountAlthoughTheLeaderStatusLags) {
  // A replica refreshes its status once per heartbeat interval.
  TestCluster cluster({.overrides = {"ledger.max_accounts=500", "heartbeat_interval_ms=300"}});
  cluster.start_cluster();
  EXPECT_THAT(run_flatlog({"bench", "--workload", write_workload(""), "--config", cluster.get_config_path()}),
              FailsWith("account_count = 500, but the ledger has room for"));
}

TEST_F(BenchTest, RefusesBadArgumentsWithTheCause) {
  EXPECT_THAT(run_flatlog({"bench", "--workload", write_workload("")}), FailsWith("--directory"));
  EXPECT_THAT(run_flatlog(make_arguments(write_workload("speed = 1"))), FailsWith("line 15: unknown key \"speed\""));
}

}  // namespace
}  // namespace flatlog::cluster_test
