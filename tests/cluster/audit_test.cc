#include <fstream>
#include <map>
#include <random>
#include <ranges>

#include "archive/archive_file.h"
#include "cluster/deposit_load.h"
#include "cluster/test_cluster.h"

namespace flatlog::cluster_test {
namespace {

using Lines = std::vector<Json>;

constexpr const char* kLargeLog = "segment_size_mib=16";

Lines run_for_lines(const TestCluster& cluster, const Arguments& arguments) {
  const CommandResult result = cluster.run_command(arguments);
  EXPECT_EQ(result.exit_status, 0) << result.error;
  return parse_json_lines(result.output);
}

Lines tail_results(const TestCluster& cluster, Index first_index, Index last_index, Arguments arguments = {}) {
  arguments.insert(arguments.begin(),
                   {"tail", "--results", "--from", std::to_string(first_index), "--to", std::to_string(last_index)});
  return run_for_lines(cluster, arguments);
}

Index append_marker(const TestCluster& cluster) { return cluster.deposit_amount(999, 0).at("index"); }

Json request_hold(const TestCluster& cluster, int hold_id, int amount, int timeout_ms) {
  return cluster
      .run_command({"ledger", "hold", "--account", "1", "--hold-id", std::to_string(hold_id), "--amount",
                    std::to_string(amount), "--hold-timeout-ms", std::to_string(timeout_ms), "--timeout-ms", "60000"})
      .parse_json();
}

// Returns the result of each of `command_count` random commands by its index, as the client received it.
std::map<Index, ledger::Result> send_random_commands(const TestCluster& cluster, int command_count) {
  BlockingClient client(cluster.get_config_path());
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is repeatable.
  std::map<Index, ledger::Result> results;
  for (int count = 0; count < command_count; ++count) {
    const ledger::Request request{.operation = static_cast<ledger::Operation>(1 + random() % 4),
                                  .timeout_ms = random() % 2 == 0 ? 1U : 3'600'000U,
                                  .account_id = 1 + random() % 4,
                                  .hold_id = {.low = static_cast<std::uint64_t>(count) + random() % 8},
                                  .amount = random() % 100};
    const Completion completion = client.execute_command(get_bytes(request), kTimeoutNs);
    results[completion.index] = ledger::decode_result(completion.get_result()).value_or(ledger::Result{});
  }
  return results;
}

TEST(AuditTest, ResultsEqualTheClientsAndExplainTheListing) {
  TestCluster cluster({.overrides = {kLargeLog}});
  cluster.start_cluster();
  const std::map<Index, ledger::Result> expected_results = send_random_commands(cluster, 400);
  const Index last_index = expected_results.rbegin()->first;

  std::map<std::string, std::size_t> outcome_counts;
  std::map<Json, Json> open_holds;
  for (const Json& line : tail_results(cluster, 1, last_index)) {
    if (line.at("operation") == "expiry") {
      ++outcome_counts["expiry"];
      EXPECT_EQ(open_holds.at(line.at("hold_id")), line.at("amount"));
      open_holds.erase(line.at("hold_id"));
      continue;
    }
    const ledger::Result expected = expected_results.at(line.at("index"));
    EXPECT_EQ(line.at("result"), get_name(expected.code));
    EXPECT_EQ(line.at("available"), ledger::Amount{expected.available});
    EXPECT_EQ(line.at("held"), ledger::Amount{expected.held});
    ++outcome_counts[line.at("result") == "ok" ? "approved" : "declined"];
    if (line.at("result") != "ok" || line.at("operation") == "deposit") continue;
    open_holds.erase(line.at("hold_id"));
    if (line.at("operation") == "hold") open_holds[line.at("hold_id")] = line.at("amount");
  }
  EXPECT_EQ(outcome_counts["approved"] + outcome_counts["declined"], expected_results.size());
  EXPECT_GT(outcome_counts["declined"], 0);

  std::map<Json, Json> listed_holds;
  for (const Json& line : run_for_lines(cluster, {"ledger", "list", "--index", std::to_string(last_index)})) {
    if (line.at("type") == "hold") listed_holds[line.at("hold_id")] = line.at("amount");
  }
  EXPECT_EQ(listed_holds, open_holds);
  EXPECT_FALSE(open_holds.empty());
}

TEST(AuditTest, ExpiryIsDeliveredAndListingsShowEachSideOfIt) {
  TestCluster cluster({.overrides = {kLargeLog}});
  cluster.start_cluster();
  cluster.deposit_amount(1, 100);
  request_hold(cluster, 7, 10, 3'600'000);
  const Index hold_index = request_hold(cluster, 8, 30, 1).at("index");
  wait_until("the expiry", [&] { return cluster.read_balance(1) == 90; });

  const Lines lines = tail_results(cluster, hold_index + 1, append_marker(cluster));
  ASSERT_EQ(lines.size(), 2);
  const Json& expiry = lines.front();
  const Json expected = {{"operation", "expiry"}, {"account", 1}, {"hold_id", "8"},
                         {"amount", 30},          {"held", 10},   {"available", 90}};
  for (const auto& [key, value] : expected.items()) EXPECT_EQ(expiry.at(key), value) << key;
  EXPECT_GE(expiry.at("timestamp_ns"), expiry.at("deadline_ns"));
  EXPECT_EQ(expiry.at("last_of_index"), expiry.at("index") != lines.back().at("index"));

  const auto list_at = [&](Index index) {
    return run_for_lines(cluster, {"ledger", "list", "--index", std::to_string(index)});
  };
  const Lines before = list_at(expiry.at("index").get<Index>() - 1);
  EXPECT_EQ(before.front(), Json({{"type", "account"}, {"account", 1}, {"available", 60}, {"held", 40}}));
  EXPECT_EQ(before.back().at("hold_count"), 2);
  EXPECT_EQ(list_at(expiry.at("index")).back().at("held"), 10);
  EXPECT_EQ(run_for_lines(cluster, {"ledger", "list"}).back().at("account_count"), 2);
  EXPECT_THAT(cluster.run_command({"ledger", "list", "--index", "99999999"}), FailsWith("above the commit index"));
  EXPECT_THAT(cluster.run_command({"tail", "--results", "--from", "99999999"}), FailsWith("index_beyond_log"));
}

// The balance after each deposit of 1 shows any gap, duplicate or wrong starting state.
void expect_consecutive_balances(const Lines& lines, std::uint64_t last_balance) {
  ASSERT_FALSE(lines.empty());
  for (const Json& line : lines | std::views::reverse) {
    if (line.at("account") != DepositLoad::kAccountId) continue;
    ASSERT_EQ(line.at("available"), last_balance--);
  }
}

TEST(AuditTest, WrappedLogIsReadFromEitherSnapshotOfANode) {
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  std::uint64_t deposit_count = run_deposits(cluster, 2 * kLogWrapDepositCount);
  cluster.run_request({"admin", "snapshot"});
  const Index saved_index = append_marker(cluster);
  const std::uint64_t later_count = run_deposits(cluster, 10);
  deposit_count += later_count;
  cluster.run_request({"admin", "snapshot"});
  cluster.restart_node(1);
  const Index last_index = append_marker(cluster);

  const Lines lines = tail_results(cluster, saved_index + 1, last_index);
  EXPECT_EQ(lines.size(), later_count + 1);
  expect_consecutive_balances(lines, deposit_count);

  const CommandResult refused = cluster.run_command({"tail", "--results", "--from", "1"});
  ASSERT_EQ(refused.exit_status, 3) << refused;
  const Index available_index = Json::parse(refused.error).at("first_available_index");
  EXPECT_LE(available_index, saved_index);
  expect_consecutive_balances(tail_results(cluster, available_index, last_index), deposit_count);
  EXPECT_EQ(cluster.run_command({"tail", "--results", "--from", std::to_string(available_index - 1)}).exit_status, 3);
}

// An audit reads an archive in batches of at least 128 KiB.
void truncate_last_batch(const std::filesystem::path& path) {
  std::ifstream file(path);
  const std::string content(std::istreambuf_iterator<char>(file), {});
  std::size_t batch_offset = sizeof(ArchiveHeader);
  for (Bytes bytes = std::as_bytes(std::span(content)).subspan(batch_offset); take_entry(bytes) && !bytes.empty();) {
    const std::size_t offset = content.size() - bytes.size();
    if (offset - batch_offset >= 128 * kKibibyte) batch_offset = offset;
  }
  std::filesystem::resize_file(path, batch_offset);
}

TEST(AuditTest, ArchiveSuppliesWhatTheClusterNoLongerRetains) {
  const TemporaryDirectory directory;
  const std::string archive = directory.get_path() / "archive";
  TestCluster cluster;
  cluster.start_cluster();
  std::uint64_t deposit_count = 0;
  Index archived_index = 0;
  while (deposit_count < 2 * kLogWrapDepositCount) {
    deposit_count += run_deposits(cluster, kLogWrapDepositCount / 8);
    archived_index = append_marker(cluster);
    run_for_lines(cluster, {"archive", "--directory", archive, "--to", std::to_string(archived_index)});
  }
  const std::uint64_t archived_count = deposit_count;
  deposit_count += run_deposits(cluster, 10);
  const Index last_index = append_marker(cluster);
  EXPECT_EQ(cluster.run_command({"tail", "--results", "--from", "1"}).exit_status, 3);

  Lines lines = tail_results(cluster, 1, last_index, {"--archive", archive});
  expect_consecutive_balances(lines, deposit_count);
  EXPECT_EQ(lines.front().at("available"), 1);
  std::erase_if(lines, [&](const Json& line) { return line.at("index") > archived_index; });
  EXPECT_TRUE(parse_json_lines(run_flatlog({"read-archive", "--results", "--directory", archive}).output) == lines);
  const Json total = parse_json_lines(run_flatlog({"ledger", "list", "--archive", archive}).output).back();
  EXPECT_EQ(total.at("index"), archived_index);
  EXPECT_EQ(total.at("available"), archived_count);

  const TestCluster other;
  EXPECT_THAT(other.run_command({"ledger", "list", "--archive", archive}), FailsWith("belongs to cluster"));

  // The cluster retains the truncated entries.
  truncate_last_batch(std::filesystem::path(archive) / "00000000000000000001.entries");
  expect_consecutive_balances(tail_results(cluster, 1, last_index, {"--archive", archive}), deposit_count);
}

TEST(AuditTest, CopyGrowsWithTheClustersCapacities) {
  const TemporaryDirectory directory;
  const std::string backup = directory.get_path() / "backup";
  TestCluster cluster({.replica_count = 1, .overrides = {kLargeLog, "max_accounts=1"}});
  cluster.start_cluster();
  cluster.deposit_amount(1, 5);
  EXPECT_THAT(cluster.run_command({"ledger", "deposit", "--account", "2", "--amount", "6"}),
              FailsWith("accounts_full"));
  cluster.set_key("max_accounts", "3");
  cluster.restart_node(1);
  wait_until("the capacity", [&] { return cluster.get_status().at("settings").at("max_accounts") == 3; });
  cluster.deposit_amount(2, 7);
  const Index last_index = cluster.deposit_amount(1, 1).at("index");
  cluster.set_key("max_accounts", "1");

  Json results;
  for (const Json& line : tail_results(cluster, 1, last_index)) results.push_back({line["result"], line["available"]});
  EXPECT_EQ(results, Json::parse(R"([["ok", 5], ["accounts_full", 0], ["ok", 7], ["ok", 6]])"));
  cluster.run_request({"admin", "snapshot"});
  run_for_lines(cluster, {"backup", "--directory", backup});
  EXPECT_EQ(parse_json_lines(run_flatlog({"ledger", "list", "--archive", backup}).output).back().at("available"), 13);
}

TEST(AuditTest, ReaderAtTheRestoredIndexContinuesInTheNewCluster) {
  const TemporaryDirectory directory;
  const std::string backup = directory.get_path() / "backup";
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  const Index restored_index = cluster.deposit_amount(1, 5).at("index");
  run_for_lines(cluster, {"backup", "--directory", backup});
  TestCluster restored({.replica_count = 1});
  run_for_lines(restored, {"restore", "--from", backup, "--to", std::to_string(restored_index)});
  restored.get_nodes().start_nodes();

  const Lines lines = tail_results(restored, restored_index + 1, restored.deposit_amount(1, 2).at("index"));
  ASSERT_EQ(lines.size(), 1);
  EXPECT_EQ(lines.front().at("available"), 7);
}

TEST(AuditTest, UncommittedEntriesOfABackupAreNotListed) {
  const TemporaryDirectory directory;
  const std::string backup = directory.get_path() / "backup";
  TestCluster cluster({.replica_count = 2, .overrides = {"election_timeout_ms=2000"}});
  const ReplicaId leader_id = cluster.start_cluster();
  BlockingClient client(cluster.get_config_path());
  const ledger::Request deposit{.operation = ledger::Operation::kDeposit, .account_id = 1, .amount = 5};
  ASSERT_EQ(client.execute_command(get_bytes(deposit), kTimeoutNs).status, Status::kOk);
  cluster.get_nodes().kill_node(3 - leader_id);
  client.execute_command(get_bytes(deposit), 500 * kMillisecond);
  const Json result =
      run_for_lines(cluster, {"backup", "--directory", backup, "--lost-replicas", std::to_string(3 - leader_id)})
          .back();

  const Json total = parse_json_lines(run_flatlog({"ledger", "list", "--archive", backup}).output).back();
  EXPECT_EQ(total.at("index"), result.at("commit_index"));
  EXPECT_EQ(total.at("available"), 5);
}

TEST(AuditTest, OtherStateMachineIsRefused) {
  const TestCluster cluster({.state_machine = "sequencer"});
  EXPECT_THAT(cluster.run_command({"tail", "--results", "--from", "1"}), FailsWith("need state_machine=\"ledger\""));
  EXPECT_THAT(run_flatlog({"ledger", "list"}), FailsWith("--config"));
}

}  // namespace
}  // namespace flatlog::cluster_test
