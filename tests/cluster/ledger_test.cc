// The ledger's promises about repeats and expiry, on real processes.
#include "flatlog/ledger.h"

#include <gtest/gtest.h>

#include <chrono>
#include <future>
#include <set>
#include <thread>

#include "cluster/test_cluster.h"
#include "flatlog/audit.h"
#include "flatlog/client.h"
#include "support/card_scenarios.h"

namespace flatlog::cluster_test {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

std::string generate_id_text() {
  const std::string line = run_flatlog({"ledger", "generate-id"}).output;
  return line.substr(0, line.find('\n'));
}

ledger::Result execute_command(BlockingClient& client, const ledger::Request& request) {
  const Completion completion = client.execute_command(get_bytes(request), kTimeoutNs);
  const auto result = ledger::decode_result(completion.get_result());
  if (!result) {
    throw Error(std::string("the command has status=") + get_name(completion.status) +
                " reason=" + get_name(completion.reason));
  }
  return *result;
}

TEST(LedgerClusterTest, RepeatsAreDeclinedBeforeAndAfterTheirIdsAreForgotten) {
  TestCluster cluster({.replica_count = 1, .overrides = {"max_remembered_ids=4"}});
  const ReplicaId id = cluster.start_cluster();
  const std::string deposit_id = generate_id_text();
  const std::string hold_id = generate_id_text();
  const std::vector<std::pair<Arguments, std::string>> commands{
      {{"ledger", "deposit", "--account", "6", "--amount", "10000", "--id", deposit_id}, "duplicate_deposit"},
      {{"ledger", "hold", "--account", "6", "--amount", "2500", "--hold-id", hold_id}, "duplicate_hold"},
      {{"ledger", "settle", "--account", "6", "--amount", "2500", "--hold-id", hold_id}, "hold_settled"}};
  for (const auto& [command, code] : commands) cluster.run_request(command);
  for (const auto& [command, code] : commands) EXPECT_THAT(cluster.run_command(command), FailsWith(code));
  EXPECT_THAT(cluster.run_command({"ledger", "release", "--hold-id", hold_id, "--amount", "300"}),
              FailsWith("hold_mismatch"));

  for (int count = 0; count < 4; ++count) cluster.run_request({"ledger", "release", "--hold-id", generate_id_text()});
  const Json last = cluster.deposit_amount(7, 1);
  EXPECT_THAT(cluster.run_command({"tail", "--from", "1", "--to", last.at("index").dump()}).output,
              HasSubstr(R"("account":6,"id":")" + deposit_id));
  cluster.run_request({"admin", "snapshot"});
  cluster.restart_node(id);
  for (const auto& [command, code] : commands) EXPECT_THAT(cluster.run_command(command), FailsWith("id_too_old"));
  EXPECT_EQ(cluster.read_balance(6), 7500);
}

TEST(LedgerClusterTest, DepositWithoutAnIdPrintsOneThatMakesItsRetrySafe) {
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  // The caller sees only a failure and the standard error, although the deposit is applied.
  const CommandResult original = FlatlogProcess({"ledger", "deposit", "--account", "1", "--amount", "5", "--config",
                                                 cluster.get_config_path(), "--timeout-ms", "60000"},
                                                {"/bin/sh", "-c", R"(exec "$0" "$@" >/dev/full)"})
                                     .wait_for_result();
  ASSERT_THAT(original, FailsWith("--id "));
  const std::string first_line = original.error.substr(0, original.error.find('\n'));
  for (const std::string& id :
       {first_line.substr(first_line.rfind(' ') + 1), cluster.deposit_amount(1, 5).at("id").get<std::string>()}) {
    EXPECT_THAT(cluster.run_command({"ledger", "deposit", "--account", "1", "--amount", "5", "--id", id}),
                FailsWith("duplicate_deposit"));
  }
  EXPECT_EQ(cluster.read_balance(1), 10);
}

TEST(LedgerClusterTest, OverdueHoldsDrainWithoutWaitingForCommands) {
  constexpr std::size_t kHoldCount = 20'000;
  TestCluster cluster({.overrides = {"max_holds=20000"}});
  cluster.start_cluster();
  cluster.deposit_amount(1, kHoldCount);
  Client client(cluster.get_config_path());
  const std::unique_ptr<EventLoop> loop =
      client.create_event_loop({.max_requests = 256, .payload_pool_bytes = kMebibyte});
  const SessionHandle session = loop->open_session({.window_size = 256});
  for (std::size_t open_count = 0, unfinished_count = 0; open_count < kHoldCount;) {
    for (; open_count + unfinished_count < kHoldCount; ++unfinished_count) {
      const ledger::Request hold = ledger::make_hold(ledger::generate_id(), 1, 1, 1000);
      if (!loop->submit_command(session, get_bytes(hold), {.timeout_ns = kTimeoutNs}).is_accepted()) break;
    }
    for (const Completion& completion : loop->poll(10 * kMillisecond)) {
      --unfinished_count;
      open_count += completion.status == Status::kOk ? 1 : 0;
    }
  }

  // The commands keep the leader from being idle. By themselves, they would expire kMaxTimersPerEntry holds each.
  const auto last_deadline = std::chrono::steady_clock::now() + 1s;
  BlockingClient blocking_client(cluster.get_config_path());
  std::size_t late_command_count = 0;
  while (execute_command(blocking_client, ledger::make_deposit({}, 1, 0)).held != 0) {
    late_command_count += std::chrono::steady_clock::now() > last_deadline ? 1 : 0;
    ASSERT_LT(late_command_count, kHoldCount / ledger::kMaxTimersPerEntry / 10);
    std::this_thread::sleep_for(2ms);
  }
  EXPECT_EQ(cluster.read_balance(1), kHoldCount);
}

// Runs the scenarios that wait, concurrently, or the others in sequence.
void run_card_scenarios(const TestCluster& cluster, bool selects_waiting) {
  const Json file = ledger::card::load_scenarios();
  const auto run_scenario = [&](const Json& scenario) {
    BlockingClient client(cluster.get_config_path());
    const auto execute_request = [&](Bytes request) {
      const Completion completion = is_command(static_cast<ledger::card::Operation>(request[0]))
                                        ? client.execute_command(request, kTimeoutNs)
                                        : client.execute_query(request, kTimeoutNs);
      return std::vector(completion.get_result().begin(), completion.get_result().end());
    };
    const auto wait_for_step = [](const Json& step) {
      std::this_thread::sleep_for(step.at("scaled_duration_s").get<int>() * 1s);
    };
    ledger::card::ScenarioRun(
        {execute_request, [] { return static_cast<std::uint32_t>(std::time(nullptr)); }, wait_for_step}, scenario)
        .run_scenario(file.at("setup"));
  };
  std::vector<std::future<void>> runs;
  for (const Json& scenario : file.at("scenarios")) {
    const Json& steps = scenario.at("steps");
    if (std::ranges::any_of(steps, [](const Json& step) { return step.at("operation") == "wait"; }) ==
        selects_waiting) {
      runs.push_back(std::async(selects_waiting ? std::launch::async : std::launch::deferred, run_scenario, scenario));
    }
  }
  EXPECT_EQ(runs.size(), selects_waiting ? 6 : 34);
  for (std::future<void>& run : runs) run.get();
}

TEST(LedgerClusterTest, CardScenariosPassAndSurviveASnapshotAndRestart) {
  TestCluster cluster;
  cluster.start_cluster();
  run_card_scenarios(cluster, false);
  const auto list_accounts = [&] {
    std::map<ledger::AccountId, std::pair<ledger::Balance, ledger::Amount>> balances;
    ledger::Balance posted_sum = 0;
    ledger::Amount unmatched_held = 0;
    const auto visit_account = [&](const ledger::AccountRecord& account) {
      balances[account.account_id] = {account.posted, account.held};
      posted_sum += account.posted;
      unmatched_held += account.held;
    };
    list_ledger({.config_path = cluster.get_config_path()}, kMaxIndex, visit_account,
                [&](const ledger::HoldRecord& hold) { unmatched_held -= hold.amount; });
    EXPECT_EQ(posted_sum, 0);
    EXPECT_EQ(unmatched_held, 0);
    return balances;
  };
  const auto balances = list_accounts();
  EXPECT_EQ(balances.size(), 3 * 34);
  cluster.run_request({"admin", "snapshot"});
  for (const ReplicaId id : {1, 2, 3}) cluster.restart_node(id);
  EXPECT_EQ(list_accounts(), balances);
  cluster.run_request({"admin", "checksum"});
}

TEST(LedgerClusterTest, CardScenariosThatWaitPassAndTheAuditHasTheirExpiries) {
  const Json options = ledger::card::load_scenarios().at("scaled_options");
  Arguments overrides;
  for (const auto& [key, value] : options.items()) overrides.push_back(key + "=" + value.dump());
  TestCluster cluster({.overrides = overrides});
  cluster.start_cluster();
  run_card_scenarios(cluster, true);

  AuditReader reader({.config_path = cluster.get_config_path()}, 1, cluster.deposit_amount(1, 1).at("index"));
  std::set<std::tuple<ledger::AccountId, ledger::Amount, ledger::Amount, ledger::Balance>> expiries;
  while (!reader.is_finished()) {
    for (const AuditEvent& event : reader.read_events(kSecond)) {
      const ledger::HoldRecord& hold = event.expiry.hold;
      if (hold.is_card_hold) expiries.emplace(hold.account_id, hold.amount, hold.captured, event.expiry.posted);
    }
  }
  EXPECT_THAT(expiries, testing::ElementsAre(std::tuple(231, 200, 400, 600), std::tuple(241, 300, 0, 1000)));
}

}  // namespace
}  // namespace flatlog::cluster_test
