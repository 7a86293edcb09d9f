// `recover`, `backup`, `admin checksum` and `status` beside unreachable, lagging and damaged nodes.
#include <fmt/format.h>

#include <csignal>
#include <fstream>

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

TEST(OperatorCommandTest, RecoverRefusesWhileASurvivorFollowsAnUnreachableLeader) {
  TestCluster cluster({.init_arguments = {"--observers", "1"}});
  const TestCluster stopped_cluster;
  cluster.start_cluster();
  wait_until("the transfer",
             [&] { return cluster.run_command({"admin", "transfer-leadership", "--replica", "1"}).exit_status == 0; });
  cluster.deposit_amount(1, 1);
  cluster.wait_for_convergence();
  EXPECT_THAT(run_recover(hide_nodes(cluster, {1, 2}, stopped_cluster), "3", "1,2"),
              FailsWith("has not lost its majority"));
  EXPECT_THAT(run_recover(hide_nodes(cluster, {1, 2, 3}, stopped_cluster), "4", "1,2,3"),
              FailsWith("node 4 still follows a leader"));
  for (const ReplicaId id : {1, 2}) cluster.get_nodes().kill_node(id);
  wait_until("the survivor not to lead", [&] { return cluster.get_node_status(3).at("role") != "leader"; });
  EXPECT_THAT(run_recover(cluster.get_config_path(), "3,4", "1,2"), Succeeds());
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
                          fmt::format("{},{},{}", leader_id, follower_ids[2], follower_ids[3])),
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
