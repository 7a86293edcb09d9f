// A command that is pending while a majority has deleted files.
#include "cluster/test_cluster.h"

namespace flatlog::cluster_test {
namespace {

int get_session_count(const TestCluster& cluster) {
  return cluster.get_status().value(Json::json_pointer("/tables/max_sessions/used"), -1);
}

TEST(PendingCommandTest, BackupNeedsNoServingLeader) {
  TestCluster cluster;
  const ReplicaId leader_id = cluster.start_cluster();
  cluster.deposit_amount(1, 100);
  std::vector<ReplicaId> follower_ids = {1, 2, 3};
  std::erase(follower_ids, leader_id);
  const auto delay_follower_disks = [&](const std::string& delay_us) {
    for (const ReplicaId id : follower_ids)
      cluster.run_request({"admin", "inject-fault", "--replica", std::to_string(id), "--disk-delay-us", delay_us});
  };
  wait_until("the end of the session", [&] { return get_session_count(cluster) == 0; });
  delay_follower_disks("2000000");
  FlatlogProcess deposit({"ledger", "deposit", "--account", "2", "--amount", "1", "--timeout-ms", "60000", "--config",
                          cluster.get_config_path()});
  wait_until("the registration", [&] { return get_session_count(cluster) >= 1; });
  wait_until("the pending deposit", [&] {
    const Json status = cluster.get_node_status(leader_id);
    return status.at("last_index") > status.at("commit_index");
  });
  for (const ReplicaId id : follower_ids) std::filesystem::remove(cluster.get_node(id).data_directory / "metadata");
  delay_follower_disks("0");
  const Json term = cluster.get_node_status(leader_id).at("term");
  cluster.get_nodes().kill_node(leader_id);
  cluster.get_nodes().start_node(leader_id);
  wait_until("the election", [&] {
    const Json status = cluster.get_node_status(leader_id);
    return status.at("term") > term && !status.at("leader_id").is_null();
  });

  const std::string backup = cluster.get_directory() / "backup";
  ASSERT_THAT(cluster.run_command({"backup", "--directory", backup}), Succeeds());
  TestCluster restored({.replica_count = 1});
  ASSERT_THAT(restored.run_command({"restore", "--from", backup}), Succeeds());
  restored.get_nodes().start_nodes();
  EXPECT_EQ(restored.read_balance(1), 100);
}

}  // namespace
}  // namespace flatlog::cluster_test
