#include <csignal>

#include "cluster/deposit_load.h"

namespace flatlog::cluster_test {
namespace {

using testing::HasSubstr;

class StallsCommandTest : public testing::Test {
 protected:
  // A busy host has stalls of its own, which may merge with an injected one, so `inject_fault` is repeated.
  Json wait_for_stall(const std::string& cause, const std::function<void()>& inject_fault) {
    Json result;
    wait_until(cause, [&] {
      load.wait_for_acknowledgements(1000);
      inject_fault();
      load.wait_for_acknowledgements(1000);
      const Json report = cluster.run_request({"stalls", "--min-duration-us", "100000"});
      for (const Json& stall : report.at("stalls")) {
        if (stall.at("cause") == cause) result = stall;
      }
      return !result.is_null();
    });
    return result;
  }

  void pause_nodes(const std::vector<ReplicaId>& ids) {
    for (const ReplicaId id : ids) cluster.pause_node(id);
    std::this_thread::sleep_for(std::chrono::milliseconds(150));
    for (const ReplicaId id : ids) cluster.get_nodes().signal_node(id, SIGCONT);
  }

  TestCluster cluster;
  ReplicaId leader_id = cluster.start_cluster();
  DepositLoad load{cluster, 4};
};

TEST_F(StallsCommandTest, NamesPausedProcesses) {
  const std::vector<ReplicaId> follower_ids = {leader_id % 3 + 1, (leader_id + 1) % 3 + 1};
  const Json stall = wait_for_stall("follower_pause", [&] { pause_nodes(follower_ids); });
  EXPECT_FALSE(stall.at("replica_ids").empty());
  EXPECT_THAT(stall.at("replica_ids"), testing::Not(testing::Contains(stall.at("leader_id"))));
  EXPECT_GE(stall.at("command_count"), 1);
  const Json pause = wait_for_stall("leader_pause", [&] { pause_nodes({cluster.wait_for_leader()}); });
  EXPECT_EQ(pause.at("replica_ids"), Json::array({pause.at("leader_id")}));
  load.finish_load();

  const CommandResult text = run_flatlog({"stalls", "--config", cluster.get_config_path(), "--timeout-ms", "60000"});
  EXPECT_THAT(text.output, HasSubstr("follower_pause: followers that the majority needed did not run."));
  EXPECT_THAT(fetch_http(cluster.get_node(pause.at("leader_id")).metrics_port, "/metrics"),
              testing::ContainsRegex("flatlog_stalls_total.cause=\"leader_pause\",min_seconds=\"0.1\". [1-9]"));
  cluster.get_nodes().kill_node(1);
  EXPECT_TRUE(cluster.run_request({"stalls"}).at("nodes").at(0).at("error").is_string());
  cluster.get_nodes().stop_nodes();
  EXPECT_THAT(cluster.run_command({"stalls"}), FailsWith("no replica reports its stalls"));
}

}  // namespace
}  // namespace flatlog::cluster_test
