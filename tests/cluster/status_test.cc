#include "cluster/test_cluster.h"

namespace flatlog::cluster_test {
namespace {

using testing::HasSubstr;

TEST(StatusTest, HealthyClusterHasNoWarningAndRestartDoesNotRecountDeclines) {
  TestCluster cluster({.replica_count = 1, .init_arguments = {"--tls"}});
  cluster.start_cluster();
  const auto get_count = [&](const char* result) {
    return cluster.get_node_status(1).at("results").value(result, Json({{"count", 0}})).at("count");
  };
  EXPECT_THAT(cluster.run_command({"ledger", "hold", "--account", "1", "--hold-id", "1", "--amount", "1"}),
              FailsWith("unknown_account"));
  wait_until("the decline", [&] { return get_count("unknown_account") == 1; });
  wait_until("the host status", [&] { return !cluster.get_node_status(1).at("disks").empty(); });
  EXPECT_EQ(cluster.get_status().at("warnings"), Json::array());
  EXPECT_EQ(cluster.get_node_status(1).at("version").get<std::string>() + "\n",
            run_flatlog({"--version"}).output.substr(std::size("flatlog")));
  const std::string text = run_flatlog({"status", "--config", cluster.get_config_path()}).output;
  for (const char* expected : {"unknown_account 1 (last", "default_hold_timeout_ms=604800000", "the first to expire",
                               "GiB free", "no archiver has reported"}) {
    EXPECT_THAT(text, HasSubstr(expected));
  }

  cluster.restart_node(1);
  cluster.deposit_amount(1, 1);
  wait_until("the deposit", [&] { return get_count("ok") == 1; });
  EXPECT_EQ(get_count("unknown_account"), 0);
}

}  // namespace
}  // namespace flatlog::cluster_test
