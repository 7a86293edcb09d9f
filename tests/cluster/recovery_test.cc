#include <csignal>

#include "cluster/deposit_load.h"
#include "cluster/test_cluster.h"
#include "provision/external_files.h"

namespace flatlog::cluster_test {
namespace {

constexpr std::uint64_t kDepositCount = 500;

TEST(RecoveryTest, AcknowledgedCommandsSurviveSigkillOfTheLeader) {
  TestCluster cluster({.replica_count = 5});
  const ReplicaId leader_id = cluster.start_cluster();
  DepositLoad load(cluster);
  load.wait_for_acknowledgements(kDepositCount);
  cluster.get_nodes().kill_node(leader_id);
  load.wait_for_acknowledgements(kDepositCount);
  cluster.get_nodes().start_node(leader_id);
  expect_consistent_state(cluster, load.finish_load(), 5);
}

TEST(RecoveryTest, AcknowledgedCommandsSurviveSigkillOfAllFive) {
  TestCluster cluster({.replica_count = 5});
  cluster.start_cluster();
  DepositLoad load(cluster);
  load.wait_for_acknowledgements(kLogWrapDepositCount);
  for (ReplicaId id = 1; id <= 5; ++id) cluster.get_nodes().signal_node(id, SIGKILL);
  for (ReplicaId id = 1; id <= 5; ++id) cluster.get_nodes().kill_node(id);
  cluster.get_nodes().start_nodes();
  load.wait_for_acknowledgements(kDepositCount);
  expect_consistent_state(cluster, load.finish_load(), 5);
}

TEST(RecoveryTest, TwoOfFiveReplicasAnswerNotLeader) {
  TestCluster cluster({.replica_count = 5});
  cluster.start_cluster();
  cluster.deposit_amount(1, 5);
  for (int count = 0; count < 3; ++count) cluster.get_nodes().kill_node(cluster.find_follower());
  wait_until("the leader to step down", [&] { return cluster.get_status().at("leader_id").is_null(); });

  const CommandResult deposit =
      cluster.run_command({"ledger", "deposit", "--account", "1", "--amount", "1", "--timeout-ms", "300"});
  EXPECT_THAT(deposit, FailsWith("not_leader"));
  EXPECT_EQ(deposit.parse_json().at("status"), "not_leader");
  EXPECT_THAT(cluster.run_command({"ledger", "balance", "--account", "1", "--timeout-ms", "300"}),
              FailsWith("not_leader"));

  cluster.get_nodes().start_nodes();
  EXPECT_EQ(cluster.read_balance(1), 5);
}

TEST(RecoveryTest, WipedReplicaRejoinsFromASnapshotUnderLoad) {
  TestCluster cluster;
  const ReplicaId id = cluster.start_cluster();
  DepositLoad load(cluster);
  load.wait_for_acknowledgements(kLogWrapDepositCount);
  cluster.get_nodes().kill_node(id);
  cluster.get_nodes().wipe_node(id);
  cluster.get_nodes().start_node(id);
  cluster.wait_for_convergence();
  // The rebuilt replica is now part of every majority.
  const ReplicaId other_id = (id % 3) + 1;
  cluster.get_nodes().kill_node(other_id);
  load.wait_for_acknowledgements(kDepositCount);
  expect_consistent_state(cluster, load.finish_load(), 2);
}

TEST(RecoveryTest, WipedMemberCannotBeFormatted) {
  TestCluster cluster;
  cluster.start_cluster();
  cluster.get_nodes().kill_node(1);
  cluster.get_nodes().wipe_node(1);
  EXPECT_THAT(cluster.run_command({"format", "--replica", "1"}), FailsWith("has already run on this host"));
  cluster.get_nodes().remove_marker(1);
  const ClusterId cluster_id = cluster.get_nodes().get_config().cluster_id;
  std::filesystem::remove(ExternalFiles(cluster.get_config_path(), cluster_id, 1).format_record);
  EXPECT_THAT(cluster.run_command({"format", "--replica", "1"}), FailsWith(".directory-"));
  std::filesystem::remove(ExternalFiles(cluster.get_config_path(), cluster_id, 1).directory_record);
  EXPECT_THAT(cluster.run_command({"format", "--replica", "1"}), FailsWith("belongs to a running cluster"));
  EXPECT_FALSE(std::filesystem::exists(cluster.get_node(1).data_directory));
}

TEST(RecoveryTest, FourOfFiveRecoverFromRebootsWithoutAnOperator) {
  TestCluster cluster({.replica_count = 5});
  cluster.start_cluster();
  const std::uint64_t deposit_count = run_deposits(cluster, kDepositCount);
  for (ReplicaId id = 1; id <= 5; ++id) cluster.reboot_node(id);
  for (ReplicaId id = 1; id <= 4; ++id) cluster.get_nodes().start_node(id);
  expect_consistent_state(cluster, deposit_count, 4);
}

TEST(RecoveryTest, BareMajorityAfterRebootsWaitsForTheOperator) {
  TestCluster cluster({.replica_count = 5});
  cluster.start_cluster();
  const std::uint64_t deposit_count = run_deposits(cluster, kDepositCount);
  for (ReplicaId id = 1; id <= 5; ++id) cluster.reboot_node(id);
  for (ReplicaId id = 1; id <= 3; ++id) cluster.get_nodes().start_node(id);
  for (ReplicaId id = 1; id <= 3; ++id) {
    wait_until("the wait reason", [&] { return cluster.get_node_status(id).at("wait_reason") == "bare_majority"; });
  }
  EXPECT_THAT(cluster.run_command({"status", "--wait-ms", "2000"}), FailsWith("flatlog admin allow-bare-majority"));

  EXPECT_EQ(cluster.run_request({"admin", "allow-bare-majority"}).at("replicas"), Json({1, 2, 3}));
  expect_consistent_state(cluster, deposit_count, 3);
}

class DiskErrorTest : public testing::TestWithParam<std::pair<std::string, std::string>> {};

TEST_P(DiskErrorTest, StopsTheReplicaAndLosesNothing) {
  const auto [error_name, error_message] = GetParam();
  TestCluster cluster;
  const ReplicaId id = cluster.start_cluster();
  DepositLoad load(cluster);
  load.wait_for_acknowledgements(kDepositCount);
  // The replica may exit before it replies.
  std::ignore =
      cluster.run_command({"admin", "inject-fault", "--replica", std::to_string(id), "--disk-error", error_name});
  EXPECT_EQ(cluster.get_nodes().wait_for_exit(id, kTimeoutNs), 1);
  EXPECT_THAT(cluster.get_nodes().read_log_tail(id), testing::HasSubstr(error_message));

  load.wait_for_acknowledgements(kDepositCount);
  cluster.get_nodes().start_node(id);
  expect_consistent_state(cluster, load.finish_load(), 3);
}

INSTANTIATE_TEST_SUITE_P(Errors, DiskErrorTest,
                         testing::Values(std::pair("EIO", "Input/output error"), std::pair("ENOSPC", "No space left")),
                         [](const auto& parameter) { return parameter.param.first; });

}  // namespace
}  // namespace flatlog::cluster_test
