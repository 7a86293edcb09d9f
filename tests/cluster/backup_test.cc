#include <fmt/format.h>

#include <csignal>
#include <fstream>
#include <regex>

#include "cluster/deposit_load.h"
#include "cluster/test_cluster.h"

namespace flatlog::cluster_test {
namespace {

// The harness's small log can wrap while an archive restarts; this one cannot.
constexpr const char* kLargeLog = "segment_size_mib=16";

Json run_successfully(const TestCluster& cluster, const Arguments& arguments) {
  const CommandResult result = cluster.run_command(arguments);
  EXPECT_THAT(result, Succeeds());
  return parse_json_lines(result.output).back();
}

// Restores `new_cluster` to the index of `checksums`, and expects the same state checksum.
void expect_restored_checksum(TestCluster& new_cluster, Arguments sources, const Json& checksums) {
  sources.insert(sources.begin(), {"restore", "--to", checksums.at("index").dump()});
  const Json restored = run_successfully(new_cluster, sources);
  EXPECT_EQ(restored.at("last_index"), checksums.at("index"));
  EXPECT_EQ(restored.at("state_checksum"), checksums.at("replicas").at(0).at("state_checksum"));
}

TEST(BackupTest, FiveDestroyedReplicasAreRestoredWithTheSameState) {
  const TemporaryDirectory directory;
  const std::string backup = directory.get_path() / "backup";
  const std::string archive = directory.get_path() / "archive";
  TestCluster cluster({.replica_count = 5});
  cluster.start_cluster();
  std::uint64_t deposit_count = run_deposits(cluster, 2 * kLogWrapDepositCount);
  EXPECT_GT(run_successfully(cluster, {"backup", "--directory", backup}).at("snapshot_index"), 0);
  EXPECT_THAT(cluster.run_command({"backup", "--directory", backup}), FailsWith("needs a new directory"));

  deposit_count += run_deposits(cluster, 100);
  const Json checksums = cluster.run_request({"admin", "checksum"});
  EXPECT_THAT(cluster.run_command({"archive", "--directory", archive}), FailsWith("--allow-gap"));
  run_successfully(cluster, {"archive", "--directory", archive, "--allow-gap", "--to", checksums.at("index").dump()});
  cluster.get_nodes().remove_data();
  EXPECT_THAT(cluster.run_command({"restore", "--from", backup}), FailsWith("flatlog init"));

  TestCluster restored({.replica_count = 5});
  expect_restored_checksum(restored, {"--from", backup, "--from", archive}, checksums);
  EXPECT_THAT(restored.run_command({"restore", "--from", backup}), FailsWith("is not empty"));
  restored.get_nodes().start_nodes();
  expect_consistent_state(restored, deposit_count, 5);
  deposit_count += run_deposits(restored, kLogWrapDepositCount);
  expect_consistent_state(restored, deposit_count, 5);
}

TEST(BackupTest, BackupUnderLoadHasEveryEarlierCommand) {
  const TemporaryDirectory directory;
  const std::string backup = directory.get_path() / "backup";
  TestCluster cluster({.overrides = {kLargeLog}});
  cluster.start_cluster();
  DepositLoad load(cluster);
  load.wait_for_acknowledgements(100);
  cluster.deposit_amount(1, 77);
  run_successfully(cluster, {"backup", "--directory", backup});
  load.finish_load();

  TestCluster restored({.replica_count = 1});
  run_successfully(restored, {"restore", "--from", backup});
  restored.get_nodes().start_nodes();
  EXPECT_EQ(restored.read_balance(1), 77);
}

TEST(BackupTest, KilledArchiveResumesAndRestoresToAnEarlierIndex) {
  const TemporaryDirectory directory;
  const std::string archive = directory.get_path() / "archive";
  TestCluster cluster({.overrides = {kLargeLog}});
  cluster.start_cluster();
  const Arguments arguments = {"archive", "--directory", archive, "--file-size-mib", "1"};
  Json checksums;
  for (int round = 0; round < 3; ++round) {
    Arguments background_arguments = arguments;
    background_arguments.insert(background_arguments.end(), {"--config", cluster.get_config_path()});
    FlatlogProcess process(background_arguments);
    process.wait_for_output("Archived");
    checksums = cluster.run_request({"admin", "checksum"});
    run_deposits(cluster, 2000);
    process.send_signal(SIGKILL);
    process.wait_for_result();
  }
  const std::string last_index = cluster.deposit_amount(1, 1).at("index").dump();
  run_successfully(cluster, {"archive", "--directory", archive, "--to", last_index});
  const CommandResult archived = run_flatlog({"read-archive", "--directory", archive, "--to", last_index});
  EXPECT_THAT(archived, Succeeds());
  EXPECT_GT(parse_json_lines(archived.output).size(), 6000);
  EXPECT_TRUE(archived.output == cluster.run_command({"tail", "--from", "1", "--to", last_index}).output);

  TestCluster restored;
  EXPECT_THAT(restored.run_command({"restore", "--from", archive, "--to", "999999999"}), FailsWith("the files end"));
  EXPECT_THAT(restored.run_command({"restore", "--from", archive, "--replica", "1"}), FailsWith("--to"));
  expect_restored_checksum(restored, {"--from", archive}, checksums);
}

TEST(BackupTest, OutdatedCopyOfAnArchiveRestoresOnlyWithAnExplicitEnd) {
  const TemporaryDirectory directory;
  const std::string archive = directory.get_path() / "archive";
  const std::string backup = directory.get_path() / "backup";
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  cluster.deposit_amount(1, 1);
  run_successfully(cluster, {"backup", "--directory", backup});
  const std::string index = cluster.deposit_amount(1, 10).at("index").dump();
  run_successfully(cluster, {"archive", "--directory", archive, "--to", index});
  cluster.deposit_amount(1, 100);

  TestCluster restored({.replica_count = 1});
  const auto is_refused = testing::AllOf(FailsWith(archive + " does not record its end"),
                                         FailsWith("end at index " + index + ", with log time 20"));
  EXPECT_THAT(restored.run_command({"restore", "--from", archive}), is_refused);
  EXPECT_THAT(restored.run_command({"restore", "--from", backup, "--from", archive}), is_refused);
  EXPECT_THAT(restored.run_command({"format", "--replica", "1"}),
              FailsWith("a restore of this cluster has not finished"));
  for (const char* invalid_index : {"last", "0", "0x10", "18446744073709551615"})
    EXPECT_THAT(restored.run_command({"restore", "--from", archive, "--to", invalid_index}), FailsWith("is not valid"));
  EXPECT_THAT(restored.run_command({"restore", "--from", archive, "--to", "latest", "--replica", "1"}),
              FailsWith("needs an index"));
  const CommandResult result = restored.run_command({"restore", "--from", archive, "--to", "latest"});
  ASSERT_THAT(result, Succeeds());
  EXPECT_EQ(result.parse_json().at("last_index").dump(), index);
  restored.get_nodes().start_nodes();
  EXPECT_EQ(restored.read_balance(1), 11);
}

// `format` refuses replicas that have run, so only `init` can give them another history.
TEST(BackupTest, ObserverOfAnEarlierClusterFeedsNoBackup) {
  const TestClusterOptions options{.replica_count = 1, .init_arguments = {"--observers=1"}};
  TestCluster old_cluster(options);
  old_cluster.start_cluster();
  old_cluster.deposit_amount(1, 5000);
  old_cluster.wait_for_convergence();
  old_cluster.get_nodes().stop_nodes();
  old_cluster.get_nodes().wipe_node(1);
  old_cluster.get_nodes().remove_marker(1);
  EXPECT_THAT(old_cluster.run_command({"format", "--replica", "1"}), FailsWith("has already run"));

  TestCluster cluster(options);
  LocalCluster& nodes = cluster.get_nodes();
  nodes.format_replicas({1});
  std::filesystem::rename(old_cluster.get_node(2).data_directory, cluster.get_node(2).data_directory);
  nodes.start_node(1);
  EXPECT_THAT(cluster.run_command({"serve", "--replica", "2"}),
              FailsWith(std::to_string(old_cluster.get_nodes().get_config().cluster_id)));
  nodes.wipe_node(2);
  nodes.start_node(2);
  cluster.deposit_amount(1, 100);
  cluster.wait_for_convergence();
  const std::string backup = cluster.get_directory() / "backup";
  run_successfully(cluster, {"backup", "--directory", backup});
  EXPECT_EQ(run_flatlog({"read-archive", "--directory", backup}).parse_json().at("amount"), 100);
}

TEST(BackupTest, ArchiverWaitsForAStoppedClusterAndFailsIfItIsRejected) {
  const TemporaryDirectory directory;
  TestCluster cluster({.replica_count = 1});
  const FlatlogProcess archiver(
      {"archive", "--config", cluster.get_config_path(), "--directory", directory.get_path() / "first"});
  archiver.wait_for_output("Archived to index 0.");
  cluster.start_cluster();
  const Json index = cluster.deposit_amount(1, 1).at("index");
  wait_until("the archiver's report", [&] { return cluster.get_status()["archive"]["index"] >= index; });

  cluster.set_key("cluster_id", "1");
  EXPECT_THAT(cluster.run_command({"archive", "--directory", directory.get_path() / "second"}), FailsWith("rejected"));
}

TEST(BackupTest, ArchiverReportsToAMovedReplicaWhileAnObserverFeedsIt) {
  const TemporaryDirectory directory;
  TestCluster cluster({.replica_count = 1, .init_arguments = {"--observers", "1"}});
  cluster.start_cluster();
  const FlatlogProcess archiver(
      {"archive", "--config", cluster.get_config_path(), "--directory", directory.get_path()});
  wait_until("the archiver's report", [&] { return !cluster.get_status()["archive"].is_null(); });
  cluster.get_nodes().stop_nodes();
  cluster.set_key("port", fmt::to_string(cluster.get_node(1).address.port + 10));
  cluster.get_nodes().reload_config();
  cluster.get_nodes().start_nodes();
  const Json index = cluster.deposit_amount(1, 1).at("index");
  wait_until("a later report", [&] { return cluster.get_status()["archive"]["index"] >= index; });
}

TEST(BackupTest, ArchiverKeepsTheAddressOfAReplicaThatHasNotMovedYet) {
  const TemporaryDirectory directory;
  const std::filesystem::path config_path = directory.get_path() / "cluster.toml";
  TestCluster cluster;
  cluster.start_cluster();
  std::filesystem::copy(cluster.get_config_path(), config_path);
  const FlatlogProcess archiver({"archive", "--config", config_path, "--directory", directory.get_path() / "archive"});
  wait_until("the archiver's report", [&] { return !cluster.get_status()["archive"].is_null(); });
  std::ofstream(config_path) << std::regex_replace(read_file(cluster.get_config_path()),
                                                   std::regex(R"(host = "127\.0\.0\.1")"), R"(host = "127.0.0.2")");
  cluster.get_nodes().kill_node(cluster.find_follower());
  // The first of these reports can precede the reload.
  for (int count = 0; count < 3; ++count) {
    const Json index = cluster.deposit_amount(1, 1).at("index");
    wait_until("a later report", [&] { return cluster.get_status()["archive"]["index"] >= index; });
  }
}

TEST(BackupTest, ArchiveAfterAGapIsRestorableToItsLastIndexOrFails) {
  const TemporaryDirectory directory;
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  while (cluster.get_node_status(1).at("first_retained_index") <= 1) run_deposits(cluster, kLogWrapDepositCount);
  const Json early_index = cluster.deposit_amount(1, 1).at("index");
  cluster.run_request({"admin", "snapshot"});
  const Json index = cluster.deposit_amount(1, 1).at("index");
  cluster.run_request({"admin", "snapshot"});
  Arguments arguments = {"archive", "--directory", directory.get_path(), "--allow-gap", "--to", early_index.dump()};
  EXPECT_THAT(cluster.run_command(arguments), FailsWith("no node has a snapshot"));
  arguments.back() = index.dump();
  ASSERT_THAT(cluster.run_command(arguments), Succeeds());
  const TestCluster restored({.replica_count = 1});
  EXPECT_THAT(restored.run_command({"restore", "--from", directory.get_path(), "--to", index.dump()}), Succeeds());
}

TEST(BackupTest, VerificationCoversTheSnapshot) {
  const TemporaryDirectory directory;
  const std::string backup = directory.get_path() / "backup";
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  cluster.run_request({"admin", "snapshot"});
  const Index index = run_successfully(cluster, {"backup", "--directory", backup}).at("snapshot_index");
  const Arguments arguments = {"read-archive", "--directory", backup};
  EXPECT_THAT(run_flatlog(arguments), Succeeds());
  const std::string path = fmt::format("{}/{:020}.snapshot", backup, index);
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  EXPECT_THAT(run_flatlog(arguments), FailsWith(".snapshot is corrupt"));
  std::filesystem::remove(path);
  EXPECT_THAT(run_flatlog(arguments), FailsWith("lacks the snapshot"));
}

}  // namespace
}  // namespace flatlog::cluster_test
