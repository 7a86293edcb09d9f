// Backups, archives and subscribers when the cluster has lost its leader, its majority or part of its log.
#include <fmt/format.h>

#include <csignal>

#include "cluster/deposit_load.h"
#include "cluster/survivors.h"
#include "cluster/test_cluster.h"
#include "flatlog/audit.h"
#include "flatlog/subscriber.h"
#include "provision/external_files.h"
#include "storage/identity/side_records.h"
#include "stream/restored_index.h"

namespace flatlog::cluster_test {
namespace {

namespace fs = std::filesystem;

std::string format_other_ids(TestCluster& cluster, const std::vector<ReplicaId>& excluded_ids) {
  std::vector<ReplicaId> ids;
  for (const NodeConfig& node : cluster.get_nodes().get_config().nodes) {
    if (std::ranges::count(excluded_ids, node.id) == 0) ids.push_back(node.id);
  }
  return fmt::format("{}", fmt::join(ids, ","));
}

// Deposits 100, and leaves that command at the end of the log, where `flatlog ledger` would also close its session.
Index deposit_last_command(const TestCluster& cluster, EventLoop& loop) {
  std::array<std::byte, ledger::kMaxRequestBytes> command{};
  ledger::encode_request({.operation = ledger::Operation::kDeposit, .account_id = 1, .amount = 100}, command);
  EXPECT_TRUE(loop.submit_command(loop.open_session({}), command, {.timeout_ns = kTimeoutNs}).is_accepted());
  for (;;) {
    for (const Completion& completion : loop.poll(kSecond)) {
      EXPECT_EQ(completion.status, Status::kOk) << cluster.get_status();
      return completion.index;
    }
  }
}

TEST(DisasterTest, BackupWithoutLeaderHasTheLastAcknowledgedCommand) {
  const TemporaryDirectory directory;
  const std::string backup = directory.get_path() / "backup";
  TestCluster cluster;
  const ReplicaId leader_id = cluster.start_cluster();
  Client client(cluster.get_config_path());
  const std::unique_ptr<EventLoop> loop = client.create_event_loop({});
  const Index index = deposit_last_command(cluster, *loop);
  wait_until("the leader's write", [&] { return cluster.get_node_status(leader_id).at("durable_index") >= index; });
  restart_only(cluster, {leader_id});

  EXPECT_THAT(cluster.run_command({"backup", "--directory", backup}), FailsWith("--lost-replicas"));
  EXPECT_FALSE(fs::exists(backup));
  const CommandResult result =
      cluster.run_command({"backup", "--directory", backup, "--lost-replicas", format_other_ids(cluster, {leader_id})});
  ASSERT_THAT(result, Succeeds());
  EXPECT_GE(result.parse_json().at("last_index"), index);
  EXPECT_LT(result.parse_json().at("commit_index"), result.parse_json().at("last_index"));
  EXPECT_EQ(parse_json_lines(run_flatlog({"read-archive", "--directory", backup}).output).back().at("index"), index);
  TestCluster restored({.replica_count = 1});
  ASSERT_THAT(restored.run_command({"restore", "--from", backup}), Succeeds());
  restored.get_nodes().start_nodes();
  EXPECT_EQ(restored.read_balance(1), 100);
}

TEST(DisasterTest, RecoverBuildsClusterFromTheBestOfTwoSurvivors) {
  const TemporaryDirectory directory;
  const fs::path new_directory = directory.get_path() / "new";
  TestCluster cluster({.replica_count = 5});
  cluster.start_cluster();
  const ReplicaId lagging_id = cluster.find_follower();
  const std::uint64_t early_count = run_deposits(cluster, kLogWrapDepositCount);
  cluster.get_nodes().kill_node(lagging_id);
  const ReplicaId current_id = cluster.find_follower();
  const std::uint64_t deposit_count = early_count + run_deposits(cluster, 2 * kLogWrapDepositCount);
  const PortRange ports = claim_port_range();
  const Arguments arguments = {"recover",
                               "--survivors",
                               fmt::format("{},{}", lagging_id, current_id),
                               "--directory",
                               new_directory,
                               "--replicas",
                               "3",
                               "--base-port",
                               fmt::to_string(ports.base_port),
                               "--lost-replicas",
                               format_other_ids(cluster, {lagging_id, current_id})};
  EXPECT_THAT(cluster.run_command(arguments), FailsWith("has not lost its majority"));

  Client client(cluster.get_config_path());
  const std::unique_ptr<EventLoop> loop = client.create_event_loop({});
  const Index index = deposit_last_command(cluster, *loop);
  wait_until("the survivor's write", [&] { return cluster.get_node_status(current_id).at("durable_index") >= index; });
  restart_only(cluster, {lagging_id});
  EXPECT_THAT(cluster.run_command(arguments), FailsWith(fmt::format("survivor {} does not answer", current_id)));
  EXPECT_FALSE(fs::exists(new_directory));
  const fs::path volume_path = cluster.get_node(current_id).data_directory;
  fs::rename(volume_path, directory.get_path() / "unmounted");
  restart_only(cluster, {lagging_id, current_id});
  EXPECT_THAT(cluster.run_command(arguments), FailsWith("volumes mounted"));
  cluster.get_nodes().kill_node(current_id);
  fs::rename(directory.get_path() / "unmounted", volume_path);
  restart_only(cluster, {lagging_id, current_id});
  ASSERT_THAT(cluster.run_command(arguments), Succeeds());

  const std::string config_path = new_directory / "cluster.toml";
  LocalCluster recovered({config_path, FLATLOG_EXECUTABLE});
  EXPECT_EQ(recovered.get_config().state_machine_options, cluster.get_nodes().get_config().state_machine_options);
  recovered.start_nodes();
  const auto read_balance = [&](ledger::AccountId account_id) {
    return run_flatlog({"ledger", "balance", "--config", config_path, "--account", fmt::to_string(account_id), "--json",
                        "--timeout-ms", fmt::to_string(kTimeoutNs / kMillisecond)})
        .parse_json()
        .at("available");
  };
  EXPECT_EQ(read_balance(DepositLoad::kAccountId), deposit_count);
  EXPECT_EQ(read_balance(1), 100);
  recovered.remove_data();
}

TEST(DisasterTest, BackupAndRecoverFailWhileReplicasWithLaterEntriesLackTheirVolume) {
  const TemporaryDirectory directory;
  const std::string output_directory = directory.get_path() / "output";
  TestCluster cluster;
  cluster.start_cluster();
  cluster.deposit_amount(1, 1);
  cluster.wait_for_convergence();
  cluster.get_nodes().kill_node(3);
  const Index index = cluster.deposit_amount(1, 100).at("index");
  restart_only(cluster, {});
  const auto get_unmounted_path = [&](ReplicaId id) { return directory.get_path() / fmt::to_string(id); };
  for (const ReplicaId id : {1, 2}) fs::rename(cluster.get_node(id).data_directory, get_unmounted_path(id));
  restart_only(cluster, {1, 2, 3});

  for (Arguments arguments : {Arguments{"backup"}, Arguments{"recover", "--survivors", "3", "--base-port", "0"}}) {
    arguments.insert(arguments.end(), {"--directory", output_directory});
    EXPECT_THAT(cluster.run_command(arguments), FailsWith("replicas 1,2 may hold acknowledged commands"));
    arguments.insert(arguments.end(), {"--lost-replicas", "1"});
    EXPECT_THAT(cluster.run_command(arguments), FailsWith("replicas 2 may hold acknowledged commands"));
    EXPECT_FALSE(fs::exists(output_directory));
  }

  restart_only(cluster, {});
  for (const ReplicaId id : {1, 2}) fs::rename(get_unmounted_path(id), cluster.get_node(id).data_directory);
  restart_only(cluster, {1, 2, 3});
  const CommandResult result = cluster.run_command({"backup", "--directory", output_directory});
  ASSERT_THAT(result, Succeeds());
  EXPECT_GE(result.parse_json().at("last_index"), index);
}

// Deposits `amount` in a new cluster, backs that up to `backup`, and returns the deposit's index.
std::string create_deposit_backup(const std::string& backup, std::uint64_t amount) {
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  const std::string index = cluster.deposit_amount(1, amount).at("index").dump();
  EXPECT_THAT(cluster.run_command({"backup", "--directory", backup}), Succeeds());
  return index;
}

void restore_replica(const TestCluster& cluster, ReplicaId id, const std::string& backup, const std::string& index) {
  ASSERT_THAT(cluster.run_command({"restore", "--from", backup, "--to", index, "--replica", fmt::to_string(id)}),
              Succeeds());
}

TEST(DisasterTest, StatusNamesTheReplicaThatWasRestoredToAnotherIndex) {
  const TemporaryDirectory directory;
  const std::string backup = directory.get_path() / "backup";
  const Index index = std::stoull(create_deposit_backup(backup, 100));
  TestCluster cluster({.replica_count = 5});
  for (const ReplicaId id : {1, 2, 3, 4, 5})
    restore_replica(cluster, id, backup, fmt::to_string(id == 3 ? index - 1 : index));
  LocalCluster& nodes = cluster.get_nodes();
  nodes.start_nodes();
  const ClusterId cluster_id = nodes.get_config().cluster_id;
  const auto names_both_states = testing::AllOf(
      testing::HasSubstr("restored to different indexes"),
      testing::HasSubstr(
          fmt::format("index {} on replicas 1, 2, 4, 5", compute_restored_first_index(index + 1, cluster_id))),
      testing::HasSubstr(fmt::format("index {} on replicas 3", compute_restored_first_index(index, cluster_id))));
  wait_until("the explanation",
             [&] { return testing::Value(cluster.get_status().value("explanation", ""), names_both_states); });
  EXPECT_THAT(cluster.run_command({"status", "--wait-ms", "3000"}), FailsWith("restored to different indexes"));

  cluster.run_request({"admin", "allow-bare-majority"});
  EXPECT_EQ(nodes.wait_for_exit(3, kTimeoutNs), 1);
  EXPECT_THAT(read_file(nodes.get_log_path(3)), testing::HasSubstr("were restored from different states; run"));
  EXPECT_EQ(cluster.read_balance(1), 100);
}

TEST(DisasterTest, ReplicaRestoredFromAnotherBackupStopsAndTheClusterContinues) {
  const TemporaryDirectory directory;
  const std::string backup = directory.get_path() / "backup";
  const std::string other_backup = directory.get_path() / "other_backup";
  const std::string index = create_deposit_backup(backup, 100);
  const std::string other_index = create_deposit_backup(other_backup, 7);
  TestCluster cluster({.replica_count = 5});
  LocalCluster& nodes = cluster.get_nodes();
  for (const ReplicaId id : {1, 2, 3, 4}) {
    restore_replica(cluster, id, backup, index);
    nodes.start_node(id);
    wait_until("the wait reason", [&] { return cluster.get_node_status(id).at("wait_reason") == "first_election"; });
  }
  EXPECT_THAT(cluster.run_command({"status", "--wait-ms", "1000"}), FailsWith("needs every founding member"));
  cluster.run_request({"admin", "allow-bare-majority"});
  cluster.deposit_amount(1, 1);
  cluster.wait_for_convergence();

  restore_replica(cluster, 5, other_backup, other_index);
  nodes.start_node(5);
  EXPECT_EQ(nodes.wait_for_exit(5, kTimeoutNs), 1);
  EXPECT_THAT(read_file(nodes.get_log_path(5)), testing::HasSubstr("were restored from different states; run"));
  EXPECT_EQ(cluster.read_balance(1), 101);

  nodes.wipe_node(5);
  nodes.start_node(5);
  cluster.wait_for_convergence();
  EXPECT_EQ(cluster.get_node_status(5).at("verified"), true);
  EXPECT_EQ(cluster.read_balance(1), 101);
}

TEST(DisasterTest, AllowGapSkipsOnlyWhatNoNodeRetains) {
  const TemporaryDirectory directory;
  const std::string archive = directory.get_path() / "archive";
  TestCluster cluster;
  cluster.start_cluster();
  const std::string early_index = cluster.deposit_amount(1, 1).at("index").dump();
  ASSERT_THAT(cluster.run_command({"archive", "--directory", archive, "--to", early_index}), Succeeds());
  const std::uint64_t deposit_count = run_deposits(cluster, 2 * kLogWrapDepositCount);
  const std::string last_index = cluster.run_request({"admin", "snapshot"}).at("index").dump();
  ASSERT_THAT(cluster.run_command({"archive", "--directory", archive, "--allow-gap", "--to", last_index}), Succeeds());

  // The nodes' first index only rises, so whatever they serve now, they retained then.
  const auto [first_index, served] = tail_retained_entries(cluster, last_index);
  EXPECT_GT(first_index, 1);
  EXPECT_GT(parse_json_lines(served.output).size(), 1000);
  const CommandResult archived =
      run_flatlog({"read-archive", "--directory", archive, "--from", std::to_string(first_index)});
  EXPECT_THAT(archived, Succeeds());
  EXPECT_TRUE(archived.output == served.output);

  TestCluster restored({.replica_count = 1});
  ASSERT_THAT(restored.run_command({"restore", "--from", archive, "--to", "latest"}), Succeeds());
  restored.get_nodes().start_nodes();
  EXPECT_EQ(restored.read_balance(DepositLoad::kAccountId), deposit_count);
}

TEST(DisasterTest, ArchiveGapIsReportedAcrossRestartsUntilItsFileIsDeleted) {
  const TemporaryDirectory directory;
  const std::string archive = directory.get_path();
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  const Index early_index = cluster.deposit_amount(1, 1).at("index");
  ASSERT_THAT(cluster.run_command({"archive", "--directory", archive, "--to", std::to_string(early_index)}),
              Succeeds());
  run_deposits(cluster, 2 * kLogWrapDepositCount);
  const std::string last_index = cluster.run_request({"admin", "snapshot"}).at("index").dump();
  ASSERT_THAT(cluster.run_command({"archive", "--directory", archive, "--allow-gap", "--to", last_index}), Succeeds());
  cluster.restart_node(1);

  const Arguments arguments = {"archive", "--config", cluster.get_config_path(), "--directory", archive};
  std::optional<FlatlogProcess> archiver(std::in_place, arguments);
  const auto has_warning = [&] {
    return cluster.get_status().at("warnings").dump().find(fmt::format("gap from index {}.", early_index + 1)) !=
           std::string::npos;
  };
  wait_until("the warning", has_warning);
  wait_until("the saved report", [&] {
    const std::string record = read_file(cluster.get_node(1).data_directory / ArchiveRecord::kFileName);
    return !record.empty() && load_struct<ArchiveRecord>(std::as_bytes(std::span(record))).report.gap_index != 0;
  });
  archiver.reset();
  cluster.restart_node(1);
  wait_until("the warning without an archiver", has_warning);
  archiver.emplace(arguments);
  ASSERT_TRUE(std::filesystem::remove(fmt::format("{}/{:020}.gap", archive, early_index + 1)));
  wait_until("the end of the warning", std::not_fn(has_warning));
}

TEST(DisasterTest, ArchiverKeepsReportingWithoutALeader) {
  const TemporaryDirectory directory;
  TestCluster cluster({.replica_count = 2, .overrides = {"election_timeout_ms=200", "recovery_timeout_ms=2000"}});
  cluster.start_cluster();
  const FlatlogProcess archiver(
      {"archive", "--config", cluster.get_config_path(), "--directory", directory.get_path()});
  wait_until("the first report", [&] { return !cluster.get_status().at("archive").is_null(); });

  cluster.get_nodes().kill_node(2);
  // This takes recovery_timeout_ms, after which the stream has found replica 1 stale.
  wait_until("the loss of the majority",
             [&] { return cluster.get_status()["replicas"][0]["wait_reason"] == "no_majority"; });
  int previous_age_s = 0;
  wait_until("another report", [&] {
    const int age_s = cluster.get_status()["archive"]["report_age_s"];
    return age_s < std::exchange(previous_age_s, age_s);
  });
}

TEST(DisasterTest, ArchiverFailsIfTheClusterWasRolledBack) {
  const TemporaryDirectory directory;
  const std::string archive = directory.get_path() / "archive";
  const std::filesystem::path old_copy = directory.get_path() / "old";
  TestCluster cluster({.replica_count = 1, .overrides = {"election_timeout_ms=200"}});
  cluster.start_cluster();
  cluster.run_request({"admin", "fix-membership"});
  const std::filesystem::path data_directory = cluster.get_node(1).data_directory;
  cluster.get_nodes().kill_node(1);
  std::filesystem::copy(data_directory, old_copy);
  cluster.get_nodes().start_node(1);
  run_deposits(cluster, 100);
  const Index archived_index = cluster.deposit_amount(1, 1).at("index");
  ASSERT_THAT(cluster.run_command({"archive", "--directory", archive, "--to", std::to_string(archived_index)}),
              Succeeds());
  AuditReader audit({.config_path = cluster.get_config_path()});
  while (audit.get_next_index() <= archived_index) audit.read_events(kSecond);

  cluster.reboot_node(1);
  // The replica would detect a copy in another directory.
  using enum std::filesystem::copy_options;
  std::filesystem::copy(old_copy, data_directory, recursive | overwrite_existing);
  // The record of fix-membership may have been saved after the copy, and would then prevent the election.
  std::filesystem::remove(
      ExternalFiles(cluster.get_config_path(), cluster.get_nodes().get_config().cluster_id, 1).membership_record);
  cluster.get_nodes().start_node(1);
  cluster.wait_for_leader();
  const Arguments arguments = {"archive", "--directory", archive, "--allow-gap"};
  EXPECT_THAT(cluster.run_command(arguments), FailsWith("beyond the end of the log"));
  // The reader's thread may already have found this, and would then report it in place of the conflict below.
  EXPECT_THROW(audit.read_events(kTimeoutNs), IndexBeyondLog);
  while (cluster.deposit_amount(1, 1).at("index") <= archived_index) run_deposits(cluster, 100);
  EXPECT_THAT(cluster.run_command(arguments), FailsWith("was rolled back"));
  EXPECT_THAT([&] { audit.read_events(kTimeoutNs); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("was rolled back")));
  run_deposits(cluster, 2 * kLogWrapDepositCount);
  ASSERT_GT(cluster.get_node_status(1).at("first_retained_index"), archived_index + 1);
  EXPECT_THAT(cluster.run_command(arguments), FailsWith("was rolled back"));
  ASSERT_TRUE(std::filesystem::remove(fmt::format("{}/{:020}.conflict", archive, archived_index + 1)));
  cluster.restart_node(1);
  cluster.wait_for_leader();
  EXPECT_THAT(cluster.run_command(arguments), FailsWith("was rolled back"));
}

TEST(DisasterTest, AllowGapWaitsForReplicasThatHaveNotStartedYet) {
  const TemporaryDirectory directory;
  const std::string archive = directory.get_path() / "archive";
  TestCluster cluster;
  cluster.start_cluster();
  const ReplicaId long_log_id = cluster.find_follower();
  cluster.set_key("segment_count", "64");
  cluster.restart_node(long_log_id);
  run_deposits(cluster, 2 * kLogWrapDepositCount);
  const std::string last_index = cluster.deposit_amount(1, 1).at("index").dump();
  cluster.wait_for_convergence();
  ASSERT_EQ(cluster.get_node_status(long_log_id).at("first_retained_index"), 1);
  const ReplicaId short_log_id = (long_log_id % 3) + 1;
  restart_only(cluster, {short_log_id});

  FlatlogProcess archiver(
      {"archive", "--config", cluster.get_config_path(), "--directory", archive, "--allow-gap", "--to", last_index});
  archiver.wait_for_output("Archived");
  cluster.get_nodes().start_node(long_log_id);
  EXPECT_THAT(archiver.wait_for_result(), Succeeds());
  EXPECT_THAT(run_flatlog({"read-archive", "--directory", archive, "--from", "1", "--to", last_index}), Succeeds());
}

TEST(DisasterTest, SubscriberThatReadLostCommandsGetsErrorHoweverFarTheRestoredLogGrows) {
  const TemporaryDirectory directory;
  const std::string backup = directory.get_path() / "backup";
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  const Index restored_index = cluster.deposit_amount(1, 1).at("index");
  ASSERT_THAT(cluster.run_command({"backup", "--directory", backup}), Succeeds());
  const Index lost_index = cluster.deposit_amount(1, 1).at("index");

  TestCluster restored({.replica_count = 1});
  ASSERT_THAT(restored.run_command({"restore", "--from", backup, "--to", fmt::to_string(restored_index)}), Succeeds());
  restored.get_nodes().start_nodes();
  const Index first_command_index = restored.deposit_amount(1, 1).at("index");
  for (const std::uint64_t deposit_count : {1, 200}) {
    run_deposits(restored, deposit_count);
    Subscriber subscriber(restored.get_config_path(), {.first_index = lost_index + 1});
    EXPECT_THROW(subscriber.read_commands(kTimeoutNs), IndexNotRetained);
    EXPECT_THAT(restored.run_command({"tail", "--from", fmt::to_string(lost_index + 1)}), FailsWith("was restored"));
  }
  Subscriber current(restored.get_config_path(), {.first_index = restored_index + 1});
  EXPECT_EQ(current.read_commands(kTimeoutNs).front().context.index, first_command_index);
}

TEST(DisasterTest, TailBeyondTheLogFailsWithTypedError) {
  TestCluster cluster({.replica_count = 1, .overrides = {"election_timeout_ms=200"}});
  cluster.start_cluster();
  const CommandResult result = cluster.run_command({"tail", "--from", "1000000"});
  EXPECT_EQ(result.exit_status, 4);
  EXPECT_EQ(Json::parse(result.error).at("error"), "index_beyond_log");
}

}  // namespace
}  // namespace flatlog::cluster_test
