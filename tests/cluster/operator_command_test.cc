// `recover`, `backup`, `admin checksum` and `status` beside unreachable, lagging and damaged nodes.
#include <fmt/format.h>

#include <csignal>
#include <fstream>
#include <list>

#include "cluster/deposit_load.h"
#include "cluster/survivors.h"

namespace flatlog::cluster_test {
namespace {

namespace fs = std::filesystem;

// Returns the path of a copy of cluster.toml in which the nodes `ids` have the ports of `stopped_cluster`.
std::string hide_nodes(const TestCluster& cluster, const std::vector<ReplicaId>& ids,
                       const TestCluster& stopped_cluster) {
  std::string text = read_file(cluster.get_config_path());
  for (const ReplicaId id : ids) {
    const std::string port = fmt::format("\nport = {}", cluster.get_node(id).address.port);
    text.replace(text.find(port), port.size(), fmt::format("\nport = {}", stopped_cluster.get_node(id).address.port));
  }
  const fs::path path = cluster.get_directory() / "operator.toml";
  std::ofstream(path) << text;
  return path;
}

CommandResult run_recover(const std::string& config_path, const std::string& survivor_ids,
                          const std::string& lost_ids) {
  const TemporaryDirectory directory;
  return run_flatlog({"recover", "--config", config_path, "--survivors", survivor_ids, "--lost-replicas", lost_ids,
                      "--directory", directory.get_path() / "new", "--replicas", "1", "--base-port", "0"});
}

void transfer_leadership(const TestCluster& cluster, ReplicaId id) {
  wait_until("the transfer", [&] {
    return cluster.run_command({"admin", "transfer-leadership", "--replica", fmt::to_string(id)}).exit_status == 0;
  });
}

void stall_disk(const TestCluster& cluster, ReplicaId id) {
  cluster.run_request({"admin", "inject-fault", "--replica", fmt::to_string(id), "--disk-delay-us", "600000000"});
}

// Starts `cluster`, and leaves replica 3 unable to save the term of the serving leader.
void stall_term_write(TestCluster& cluster) {
  cluster.start_cluster();
  transfer_leadership(cluster, 1);
  cluster.wait_for_convergence();
  stall_disk(cluster, 3);
  const Index index = cluster.deposit_amount(1, 7).at("index");
  wait_until("the deposit's entry", [&] { return cluster.get_node_status(3).at("last_index") >= index; });
  transfer_leadership(cluster, 2);
  wait_until("the new term", [&] { return cluster.get_node_status(3).at("leader_id").is_null(); });
}

// Starts `cluster`, and kills node `id`. After its next start, it downloads a snapshot for several seconds.
void prepare_slow_snapshot_download(TestCluster& cluster, ReplicaId id) {
  cluster.set_key("max_accounts", "500000");
  cluster.start_cluster();
  const Index index = cluster.deposit_amount(1, 1).at("index");
  wait_until("the deposit's write", [&] { return cluster.get_node_status(id).at("durable_index") >= index; });
  cluster.get_nodes().kill_node(id);
  run_deposits(cluster, 3 * kLogWrapDepositCount);
}

TEST(OperatorCommandTest, RecoverRefusesWhileASurvivorFollowsAnUnreachableLeader) {
  TestCluster cluster({.init_arguments = {"--observers", "1"}});
  const TestCluster stopped_cluster;
  cluster.start_cluster();
  transfer_leadership(cluster, 1);
  cluster.deposit_amount(1, 1);
  cluster.wait_for_convergence();
  EXPECT_THAT(run_recover(hide_nodes(cluster, {1, 2}, stopped_cluster), "3", "1,2"), FailsWith("node 3 reaches node"));
  EXPECT_THAT(run_recover(hide_nodes(cluster, {1, 2, 3}, stopped_cluster), "4", "1,2,3"),
              FailsWith("node 4 reaches node"));
  for (const ReplicaId id : {1, 2}) cluster.get_nodes().kill_node(id);
  wait_until("the survivor not to lead", [&] { return cluster.get_node_status(3).at("role") != "leader"; });
  EXPECT_THAT(run_recover(cluster.get_config_path(), "3,4", "1,2"), Succeeds());
}

// Starts `cluster`, and leaves its last node, which is an observer, fetching entries for several seconds.
void start_slow_catch_up(TestCluster& cluster, ReplicaId observer_id) {
  cluster.start_cluster();
  cluster.get_nodes().kill_node(observer_id);
  // The catch-up rate increases with the rate at which the entries were appended.
  for (ReplicaId id = 1; id < observer_id; ++id)
    cluster.run_request({"admin", "inject-fault", "--replica", fmt::to_string(id), "--disk-delay-us", "8000"});
  run_deposits(cluster, 30'000);
  cluster.set_key("catch_up_mib_per_s", "1");
  cluster.get_nodes().start_node(observer_id);
  wait_until("the observer's fetch", [&] { return cluster.get_node_status(observer_id).at("commit_index") > 1000; });
}

TestClusterOptions make_catch_up_options(std::size_t replica_count) {
  return {.replica_count = replica_count,
          .overrides = {"segment_count=128", "catch_up_mib_per_s=200"},
          .init_arguments = {"--observers", "1"}};
}

TEST(OperatorCommandTest, RecoverRefusesWhileAnObserverCatchesUp) {
  TestCluster cluster(make_catch_up_options(1));
  const TestCluster stopped_cluster;
  start_slow_catch_up(cluster, 2);
  EXPECT_THAT(run_recover(hide_nodes(cluster, {1}, stopped_cluster), "2", "1"), FailsWith("check the network"));
}

TEST(OperatorCommandTest, RecoverFindsTheSourceOfAnObserverBehindAnotherSurvivor) {
  TestCluster cluster(make_catch_up_options(3));
  const TestCluster stopped_cluster;
  start_slow_catch_up(cluster, 4);
  cluster.pause_node(4);
  cluster.run_request({"admin", "inject-fault", "--replica", "3", "--partition"});
  wait_until("the election timeout", [&] { return cluster.get_node_status(3).at("leader_id").is_null(); });
  cluster.get_nodes().signal_node(4, SIGCONT);
  EXPECT_THAT(run_recover(hide_nodes(cluster, {1, 2}, stopped_cluster), "3,4", "1,2"),
              FailsWith("node 4 reaches node"));
}

TEST(OperatorCommandTest, RecoverRefusesWhileAnEmptyReplicaFollowsALeader) {
  TestCluster cluster({.overrides = {"catch_up_mib_per_s=1"}});
  const TestCluster stopped_cluster;
  prepare_slow_snapshot_download(cluster, 3);
  fs::remove_all(cluster.get_node(3).data_directory);
  cluster.get_nodes().start_node(3);
  wait_until("the leader's message", [&] { return !cluster.get_node_status(3).at("leader_id").is_null(); });
  // Only the command reads this value, so that its check ends before the download.
  cluster.set_key("election_timeout_ms", "100");
  EXPECT_THAT(run_recover(hide_nodes(cluster, {1, 2}, stopped_cluster), "3", "1,2"), FailsWith("node 3 reaches node"));
}

TEST(OperatorCommandTest, StalledReplicaHidesNoMajorityAndIsRecoveredAfterItsLoss) {
  TestCluster cluster({.overrides = {"disk_stall_timeout_ms=600000"}});
  TestCluster new_cluster;
  stall_term_write(cluster);
  const std::string config_path = hide_nodes(cluster, {1, 2}, new_cluster);
  const TemporaryDirectory directory;
  const fs::path new_directory = directory.get_path() / "new";
  EXPECT_THAT(run_recover(config_path, "3", "1,2"), FailsWith("node 3 reaches node"));
  EXPECT_THAT(run_flatlog({"backup", "--config", config_path, "--lost-replicas", "1,2", "--directory", new_directory}),
              FailsWith("node 3 reaches node"));
  cluster.deposit_amount(2, 1);

  for (const ReplicaId id : {1, 2}) cluster.get_nodes().kill_node(id);
  ASSERT_THAT(cluster.run_command({"recover", "--survivors", "3", "--lost-replicas", "1,2", "--directory",
                                   new_directory, "--replicas", "1", "--base-port", "0"}),
              Succeeds());
  ASSERT_THAT(new_cluster.run_command({"restore", "--from", new_directory / "backup"}), Succeeds());
  for (const ReplicaId id : {1, 2, 3}) new_cluster.get_nodes().start_node(id);
  EXPECT_EQ(new_cluster.read_balance(1), 7);
}

TEST(OperatorCommandTest, StalledObserverHidesNoLeaderAndIsRecoveredAfterItsLoss) {
  TestCluster cluster({.replica_count = 1, .overrides = {"segment_count=128"}, .init_arguments = {"--observers", "1"}});
  const TestCluster stopped_cluster;
  cluster.start_cluster();
  cluster.wait_for_convergence();
  stall_disk(cluster, 2);
  run_deposits(cluster, 3 * kLogWrapDepositCount);  // More than the observer's ring holds.
  EXPECT_THAT(run_recover(hide_nodes(cluster, {1}, stopped_cluster), "2", "1"), FailsWith("node 2 reaches node 1"));

  cluster.get_nodes().kill_node(1);
  const CommandResult result = run_recover(cluster.get_config_path(), "2", "1");
  ASSERT_THAT(result, Succeeds());
  EXPECT_THAT(result.output, testing::HasSubstr("index " + cluster.get_node_status(2).at("last_index").dump() + " "));
}

TEST(OperatorCommandTest, RecoverFindsTheSourceThatAnObserverKnowsOnlyFromItsReloadedFile) {
  TestCluster cluster({.replica_count = 1, .init_arguments = {"--observers", "1"}});
  const TestCluster stopped_cluster;
  cluster.start_cluster();
  cluster.wait_for_convergence();
  cluster.get_nodes().kill_node(1);
  const std::string old_config_path = cluster.get_directory() / "old.toml";
  fs::copy_file(cluster.get_config_path(), old_config_path);
  fs::rename(hide_nodes(cluster, {1}, stopped_cluster), cluster.get_config_path());
  cluster.get_nodes().start_node(1);
  const Index index = cluster.deposit_amount(1, 1).at("index");
  wait_until("the observer's fetch", [&] { return cluster.get_node_status(2).at("commit_index") >= index; });
  EXPECT_THAT(run_recover(old_config_path, "2", "1"), FailsWith("node 2 reaches node 1"));
}

TEST(OperatorCommandTest, RecoverIgnoresACancelledRemoval) {
  constexpr Index kSessionCount = 24;
  // The leader must accept entries while the disks are stalled, however long the processes take to start.
  TestCluster cluster({.replica_count = 4, .overrides = {"disk_stall_timeout_ms=600000"}});
  cluster.start_cluster();
  transfer_leadership(cluster, 1);
  cluster.deposit_amount(1, 1);
  cluster.wait_for_convergence();
  for (const ReplicaId id : {2, 3, 4}) stall_disk(cluster, id);
  {
    // The sessions' entries occupy the followers' write slots, so only replica 1 stores most of them and the removal.
    const std::string config_path = cluster.get_config_path();
    std::list<FlatlogProcess> commands;
    for (Index count = 0; count < kSessionCount; ++count) {
      const Index index = cluster.get_node_status(1).at("last_index");
      commands.emplace_back(Arguments{"ledger", "deposit", "--account", "2", "--amount", "1", "--config", config_path});
      wait_until("a session's entry", [&] { return cluster.get_node_status(1).at("durable_index") > index; });
    }
    commands.emplace_back(Arguments{"admin", "remove", "--replica", "4", "--config", config_path});
    wait_until("the removal's entry", [&] { return cluster.get_status().value("voters", Json()).size() == 3; });
    const Index index = cluster.get_node_status(1).at("last_index");
    wait_until("the removal's write", [&] { return cluster.get_node_status(1).at("durable_index") >= index; });
  }
  restart_only(cluster, {2, 3, 4});
  cluster.deposit_amount(1, 1);
  cluster.wait_for_convergence();
  restart_only(cluster, {1, 2});
  for (const ReplicaId id : {1, 2})
    wait_until("a survivor to read its log", [&] { return cluster.get_node_status(id).at("last_index") > 0; });
  EXPECT_THAT(run_recover(cluster.get_config_path(), "1,2", "3,4"), Succeeds());
}

TEST(OperatorCommandTest, RecoverUsesTheMembershipAfterARemoval) {
  TestCluster cluster({.replica_count = 5});
  const ReplicaId leader_id = cluster.start_cluster();
  const auto get_id = [&](ReplicaId offset) { return ((leader_id - 1 + offset) % 5) + 1; };
  cluster.deposit_amount(1, 1);
  cluster.wait_for_convergence();
  // The removed replica keeps the old membership and its commit index.
  const std::string removed_id = fmt::to_string(leader_id == 1 ? 2 : 1);
  std::vector<ReplicaId> follower_ids = {get_id(1), get_id(2), get_id(3), get_id(4)};
  std::erase(follower_ids, std::stoul(removed_id));
  cluster.run_request({"admin", "inject-fault", "--replica", removed_id, "--partition"});
  cluster.run_request({"admin", "remove", "--replica", removed_id});
  LocalCluster& nodes = cluster.get_nodes();
  nodes.signal_node(leader_id, SIGSTOP);
  for (const ReplicaId id : follower_ids) nodes.kill_node(id);
  nodes.kill_node(leader_id);
  for (const ReplicaId id : {follower_ids[0], follower_ids[1]}) {
    nodes.start_node(id);
    wait_until("a survivor to read its log", [&] { return cluster.get_node_status(id).at("last_index") > 0; });
  }
  EXPECT_THAT(run_recover(cluster.get_config_path(), fmt::format("{},{}", follower_ids[0], follower_ids[1]),
                          fmt::format("{},{}", leader_id, follower_ids[2])),
              Succeeds());
}

TEST(OperatorCommandTest, BackupOutlastsTheTimeoutOfALaggingSource) {
  const TemporaryDirectory directory;
  TestCluster cluster({.replica_count = 1, .init_arguments = {"--observers", "1"}});
  cluster.start_cluster();
  cluster.wait_for_convergence();
  // The observer, which is the first source, restarts without the leader's address.
  const TestCluster stopped_cluster;
  cluster.get_nodes().kill_node(2);
  LocalCluster observer({hide_nodes(cluster, {1}, stopped_cluster), FLATLOG_EXECUTABLE});
  const Index index = cluster.deposit_amount(1, 1).at("index");
  observer.start_node(2);
  wait_until("the observer to read its log", [&] { return cluster.get_node_status(2).at("last_index") > 0; });
  // Only the command reads this value. It leaves the observer at a staleness of 30 s.
  cluster.set_key("election_timeout_ms", "5000");
  cluster.set_key("recovery_timeout_ms", "5000");
  const CommandResult result = cluster.run_command({"backup", "--directory", directory.get_path() / "backup"});
  ASSERT_THAT(result, Succeeds());
  EXPECT_GE(result.parse_json().at("last_index"), index);
}

TEST(OperatorCommandTest, ChecksumIncludesANodeThatSkippedTheCheckpoint) {
  TestCluster cluster;
  const ReplicaId leader_id = cluster.start_cluster();
  const ReplicaId follower_id = cluster.find_follower();
  cluster.run_request(
      {"admin", "inject-fault", "--replica", fmt::to_string(follower_id), "--disk-delay-us", "600000000"});
  FlatlogProcess command({"admin", "checksum", "--json", "--config", cluster.get_config_path()},
                         {"/bin/sh", "-c", R"(exec "$0" "$@" 2>&1)"});
  command.wait_for_output(fmt::format("node {}, whose disk is stalled", follower_id));
  command.send_signal(SIGSTOP);
  cluster.get_nodes().kill_node(follower_id);
  const Index index = cluster.get_node_status(leader_id).at("last_index");
  run_deposits(cluster, 3 * kLogWrapDepositCount);
  cluster.get_nodes().start_node(follower_id);
  wait_until("the snapshot", [&] { return cluster.get_node_status(follower_id).at("snapshot_index") > index; });
  command.send_signal(SIGCONT);
  EXPECT_THAT(command.wait_for_result(), Succeeds());
}

TEST(OperatorCommandTest, ChecksumIncludesANodeThatReplayedTheCheckpoint) {
  TestCluster cluster;
  const ReplicaId leader_id = cluster.start_cluster();
  const ReplicaId follower_id = cluster.find_follower();
  cluster.run_request(
      {"admin", "inject-fault", "--replica", fmt::to_string(follower_id), "--disk-delay-us", "600000000"});
  const Index index = cluster.get_node_status(leader_id).at("last_index");
  FlatlogProcess command({"admin", "checksum", "--timeout-ms", "50000", "--config", cluster.get_config_path()});
  wait_until("the checkpoint", [&] { return cluster.get_node_status(leader_id).at("applied_index") > index; });
  command.send_signal(SIGSTOP);
  // The second start finds the checkpoint among the committed entries of its log.
  for (int count = 0; count < 2; ++count) {
    cluster.get_nodes().kill_node(follower_id);
    cluster.get_nodes().start_node(follower_id);
    cluster.deposit_amount(1, 1);
    cluster.wait_for_convergence();
  }
  command.send_signal(SIGCONT);
  EXPECT_THAT(command.wait_for_result(), Succeeds());
}

TEST(OperatorCommandTest, StatusShowsADamagedObserver) {
  TestCluster cluster({.replica_count = 1, .init_arguments = {"--observers", "1"}});
  cluster.start_cluster();
  const Index index = cluster.deposit_amount(1, 1).at("index");
  wait_until("the observer's write", [&] { return cluster.get_node_status(2).at("durable_index") >= index; });
  restart_only(cluster, {});
  fs::remove(cluster.get_node(2).data_directory / "metadata");
  restart_only(cluster, {2});
  EXPECT_EQ(cluster.get_node_status(2).at("recovery_state"), "damaged");
  cluster.get_nodes().start_node(1);
  wait_until("the repair", [&] { return cluster.get_node_status(2).at("recovery_state") == "none"; });
}

}  // namespace
}  // namespace flatlog::cluster_test
