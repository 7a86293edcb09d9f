// `admin replace` and `admin drain` on real processes.
#include "cluster/deposit_load.h"
#include "config/config_file.h"

namespace flatlog::cluster_test {
namespace {

TEST(ReplacementTest, WritesTheFilesOfANewHostAndResumes) {
  TestCluster cluster({.init_arguments = {"--tls"}});
  const ReplicaId old_id = cluster.start_cluster();
  DepositLoad load(cluster);
  const TemporaryDirectory host;
  const auto make_arguments = [&](int port) -> Arguments {
    return {"admin",    "replace",      "--replica", std::to_string(old_id),
            "--host",   "127.0.0.1",    "--port",    std::to_string(port),
            "--output", host.get_path()};
  };
  const int port = cluster.get_node(1).address.port + 10;
  const int other_port = cluster.get_node(old_id % 3 + 1).address.port;
  EXPECT_THAT(cluster.run_command(make_arguments(other_port)), FailsWith("is a voter already"));
  EXPECT_THAT(cluster.run_command(make_arguments(cluster.get_node(old_id).address.port)),
              FailsWith("has that address itself"));
  Arguments arguments = make_arguments(port);
  arguments.insert(arguments.end(), {"--timeout-ms", "1000"});
  wait_until("the learner's addition", [&] {
    EXPECT_THAT(cluster.run_command(arguments), testing::Not(Succeeds()));
    return cluster.get_status().value("learners", Json()) == Json({4});
  });
  EXPECT_THAT(cluster.run_command(make_arguments(port + 1)), FailsWith("select another --output"));
  EXPECT_FALSE(std::filesystem::exists(host.get_path() / "tls/ca.key"));

  FlatlogProcess replica({"serve", "--config", host.get_path() / kConfigFileName, "--replica", "4"});
  for (int count = 0; count < 2; ++count) EXPECT_EQ(cluster.run_request(make_arguments(port)).at("replica"), 4);
  cluster.get_nodes().kill_node(old_id);
  load.wait_for_acknowledgements(100);
  const std::uint64_t deposit_count = load.finish_load();
  const Json voters = cluster.run_request({"admin", "wait-healthy"}).at("replicas");
  EXPECT_THAT(voters.get<std::vector<ReplicaId>>(),
              testing::UnorderedElementsAre(old_id % 3 + 1, (old_id + 1) % 3 + 1, 4));
  EXPECT_EQ(cluster.read_balance(DepositLoad::kAccountId), deposit_count);
}

TEST(ReplacementTest, DrainShowsInTheStatusAndRefusesASecondOne) {
  TestCluster cluster;
  const ReplicaId id = cluster.start_cluster();
  cluster.run_request({"admin", "wait-healthy"});
  EXPECT_NE(cluster.run_request({"admin", "drain", "--replica", std::to_string(id)}).at("leader_id"), id);
  wait_until("the drain's status", [&] { return cluster.get_status().value("drained_members", Json()) == Json({id}); });
  const CommandResult second = cluster.run_command({"admin", "drain", "--replica", std::to_string(id % 3 + 1)});
  EXPECT_THAT(second, FailsWith("is drained"));
  EXPECT_EQ(second.parse_json().at("reason"), "replica_not_caught_up");
  cluster.run_request({"admin", "undrain", "--replica", std::to_string(id)});
  wait_until("the end of the drain",
             [&] { return cluster.get_status().value("drained_members", Json()) == Json::array(); });
}

}  // namespace
}  // namespace flatlog::cluster_test
