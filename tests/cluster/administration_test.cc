#include <csignal>
#include <fstream>

#include "cluster/deposit_load.h"
#include "cluster/test_cluster.h"

namespace flatlog::cluster_test {
namespace {

constexpr std::uint64_t kDepositCount = 500;

Arguments make_hold_arguments(int hold_id) {
  return {"ledger", "hold", "--account", "1", "--hold-id", std::to_string(hold_id), "--amount", "1"};
}

TEST(AdministrationTest, LeadershipMovesToTheRequestedReplica) {
  TestCluster cluster;
  cluster.start_cluster();
  const ReplicaId target_id = cluster.find_follower();
  EXPECT_EQ(
      cluster.run_request({"admin", "transfer-leadership", "--replica", std::to_string(target_id)}).at("leader_id"),
      target_id);
  EXPECT_EQ(cluster.wait_for_leader(), target_id);
  EXPECT_NE(cluster.run_request({"admin", "transfer-leadership"}).at("leader_id"), target_id);
  EXPECT_THAT(cluster.run_command({"admin", "transfer-leadership", "--replica", "9"}), FailsWith("unknown_replica"));
}

TEST(AdministrationTest, AbandonedTransferIsRepeated) {
  TestCluster cluster({.overrides = {"fault_injection=true", "disk_stall_timeout_ms=60000"}});
  const ReplicaId leader_id = cluster.start_cluster();
  const std::string target_id = std::to_string(cluster.find_follower());
  // The target stores the deposit only after the first attempt has timed out.
  const Nanoseconds delay_ns = 3 * cluster.get_nodes().get_config().election_timeout_ns;
  cluster.run_request(
      {"admin", "inject-fault", "--replica", target_id, "--disk-delay-us", std::to_string(delay_ns / kMicrosecond)});
  cluster.deposit_amount(1, 1);
  cluster.run_request({"admin", "inject-fault", "--replica", target_id});
  EXPECT_NE(cluster.run_request({"admin", "transfer-leadership", "--replica", target_id}).at("leader_id"), leader_id);
}

TEST(AdministrationTest, LeaderTransfersOnSigtermAndNoCommandFails) {
  TestCluster cluster;
  const ReplicaId leader_id = cluster.start_cluster();
  DepositLoad load(cluster);
  load.wait_for_acknowledgements(kDepositCount);
  cluster.restart_node(leader_id);
  EXPECT_THAT(cluster.get_nodes().read_log_tail(leader_id, 100), testing::HasSubstr("transfer"));
  EXPECT_NE(cluster.wait_for_leader(), leader_id);
  load.wait_for_acknowledgements(kDepositCount);
  expect_consistent_state(cluster, load.finish_load(), 3);
}

TEST(AdministrationTest, NewReplicaReplacesTheLeaderUnderLoad) {
  TestCluster cluster;
  const ReplicaId old_id = cluster.start_cluster();
  DepositLoad load(cluster);
  load.wait_for_acknowledgements(kLogWrapDepositCount);
  cluster.configure_new_replica(4);
  cluster.run_request({"admin", "add-learner", "--replica", "4"});
  EXPECT_EQ(cluster.get_status().at("learners"), Json({4}));
  EXPECT_THAT(cluster.run_command({"admin", "promote", "--replica", "4", "--timeout-ms", "2000"}),
              FailsWith("replica_not_caught_up"));

  cluster.get_nodes().start_node(4);
  cluster.wait_for_convergence();
  cluster.run_request({"admin", "promote", "--replica", "4"});
  cluster.run_request({"admin", "remove", "--replica", std::to_string(old_id)});
  wait_until("another leader", [&] { return cluster.wait_for_leader() != old_id; });
  cluster.get_nodes().kill_node(old_id);
  EXPECT_THAT(cluster.get_status().at("voters"), testing::AllOf(testing::SizeIs(3), testing::Contains(4)));

  // The two remaining voters include the new one.
  cluster.get_nodes().kill_node((old_id % 3) + 1);
  load.wait_for_acknowledgements(kDepositCount);
  expect_consistent_state(cluster, load.finish_load(), 2);
}

TEST(AdministrationTest, ClusterRestartsAfterEveryFoundingMemberIsReplaced) {
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  cluster.deposit_amount(1, 5);
  cluster.configure_new_replica(2);
  cluster.run_request({"admin", "add-learner", "--replica", "2"});
  cluster.get_nodes().start_node(2);
  cluster.wait_for_convergence();
  cluster.run_request({"admin", "promote", "--replica", "2"});
  cluster.run_request({"admin", "remove", "--replica", "1"});
  wait_until("another leader", [&] { return cluster.wait_for_leader() == 2; });
  cluster.get_nodes().kill_node(1);
  cluster.get_nodes().remove_marker(1);

  std::string text = read_file(cluster.get_config_path());
  const std::size_t start = text.find("\n[[replica]]");
  std::ofstream(cluster.get_config_path()) << text.erase(start, text.rfind("\n[[replica]]") - start);
  cluster.get_nodes().reload_config();
  cluster.get_nodes().kill_node(2);
  cluster.get_nodes().start_node(2);
  EXPECT_EQ(cluster.read_balance(1), 5);
}

TEST(AdministrationTest, InitLeavesMemberSlotForReplacement) {
  const TemporaryDirectory directory;
  EXPECT_THAT(run_flatlog({"init", "--directory", directory.get_path(), "--replicas", "9"}), FailsWith("8"));
  EXPECT_THAT(run_flatlog({"init", "--directory", directory.get_path(), "--replicas", "8"}), Succeeds());
}

TEST(AdministrationTest, StatusShowsEachRoleFromJoiningToRemoved) {
  TestCluster cluster({.replica_count = 1});
  cluster.start_cluster();
  cluster.configure_new_replica(2);
  cluster.get_nodes().start_node(2);
  const auto wait_for_role = [&](const char* role) {
    wait_until(role, [&] { return cluster.get_node_status(2).at("role") == role; });
  };
  wait_for_role("joining");
  cluster.run_request({"admin", "add-learner", "--replica", "2"});
  wait_for_role("learner");
  cluster.wait_for_convergence();
  cluster.run_request({"admin", "promote", "--replica", "2"});
  wait_for_role("follower");
  cluster.run_request({"admin", "remove", "--replica", "2"});
  wait_for_role("removed");
}

TEST(AdministrationTest, StatusWithoutALeaderShowsAnEmptyVoterAsAMember) {
  TestCluster cluster({.replica_count = 2});
  cluster.start_cluster();
  cluster.deposit_amount(1, 1);
  cluster.wait_for_convergence();
  cluster.get_nodes().kill_node(1);
  std::filesystem::remove_all(cluster.get_node(1).data_directory);
  cluster.get_nodes().start_node(1);
  wait_until("the loss of the leader", [&] { return cluster.get_status().at("leader_id").is_null(); });
  wait_until("replica 1 to answer", [&] { return cluster.get_node_status(1).at("reachable") == true; });
  EXPECT_EQ(cluster.get_node_status(1).at("role"), "follower");
}

TEST(AdministrationTest, IdOfARemovedMemberIsNotReused) {
  TestCluster cluster;
  cluster.start_cluster();
  cluster.configure_new_replica(4);
  cluster.run_request({"admin", "add-learner", "--replica", "4"});
  cluster.run_request({"admin", "remove", "--replica", "4"});
  EXPECT_THAT(cluster.run_command({"admin", "add-learner", "--replica", "4"}), FailsWith("replica_id_used"));
  EXPECT_THAT(cluster.run_command({"admin", "add-learner", "--replica", "1"}), FailsWith("founding_member = false"));
}

TEST(AdministrationTest, TablesAndLogGrowByRollingRestart) {
  TestCluster cluster({.overrides = {"max_accounts=1", "max_holds=1", "max_sessions=16"}});
  cluster.start_cluster();
  cluster.deposit_amount(1, 100);
  cluster.run_request(make_hold_arguments(1));
  const std::uint64_t old_log_bytes = cluster.get_node_status(1).at("log_capacity_bytes");

  for (const char* key : {"max_accounts", "max_holds", "max_sessions"}) cluster.set_key(key, "32");
  cluster.set_key("segment_count", "12");
  cluster.restart_node(1);
  cluster.restart_node(2);
  // Replica 3 still has the small tables, so they stay in effect.
  EXPECT_THAT(cluster.run_command({"ledger", "deposit", "--account", "2", "--amount", "1"}),
              FailsWith("accounts_full"));
  EXPECT_THAT(cluster.run_command(make_hold_arguments(2)), FailsWith("holds_full"));
  EXPECT_EQ(cluster.get_status().at("tables").at("max_sessions").at("capacity"), 16);

  cluster.restart_node(3);
  wait_until("the new settings",
             [&] { return cluster.get_status().value("/tables/max_sessions/capacity"_json_pointer, 0) == 32; });
  EXPECT_EQ(cluster.run_request(make_hold_arguments(2)).at("held"), 2);
  EXPECT_GT(cluster.get_node_status(1).at("log_capacity_bytes"), old_log_bytes);
  expect_consistent_state(cluster, run_deposits(cluster, 2 * kLogWrapDepositCount), 3);
}

TEST(AdministrationTest, PartitionedLeaderIsReplacedAndRejoinsAfterHealing) {
  TestCluster cluster;
  const ReplicaId old_id = cluster.start_cluster();
  DepositLoad load(cluster);
  load.wait_for_acknowledgements(kDepositCount);
  cluster.run_request({"admin", "inject-fault", "--replica", std::to_string(old_id), "--partition"});
  load.wait_for_acknowledgements(kDepositCount);
  wait_until("another leader", [&] { return cluster.wait_for_leader() != old_id; });
  cluster.run_request({"admin", "inject-fault", "--replica", std::to_string(old_id)});
  expect_consistent_state(cluster, load.finish_load(), 3);
}

TEST(AdministrationTest, FaultInjectionNeedsItsSetting) {
  TestCluster cluster({.replica_count = 1, .overrides = {"fault_injection=false"}});
  cluster.start_cluster();
  EXPECT_THAT(cluster.run_command({"admin", "inject-fault", "--replica", "1", "--disk-error", "EIO"}),
              FailsWith("fault_injection = true"));
  EXPECT_EQ(cluster.deposit_amount(1, 5).at("available"), 5);
}

TEST(RemoveCommandTest, VoterThatTheFileListsAsAnObserverIsRemoved) {
  TestCluster cluster;
  cluster.start_cluster();
  std::string text = read_file(cluster.get_config_path());
  const std::string_view table = "\n[[replica]]";
  std::ofstream(cluster.get_config_path()) << text.replace(text.rfind(table), table.size(), "\n[[observer]]");
  EXPECT_EQ(cluster.run_request({"admin", "remove", "--replica", "3"}).at("replica"), 3);
}

TEST(RemoveCommandTest, ObserverIsRefused) {
  TestCluster cluster({.replica_count = 1, .init_arguments = {"--observers=1"}});
  const Arguments arguments = {"admin", "remove", "--replica", "2"};
  EXPECT_THAT(cluster.run_command(arguments), FailsWith("is an observer"));
  cluster.start_cluster();
  EXPECT_THAT(cluster.run_command(arguments), FailsWith("is an observer"));
}

}  // namespace
}  // namespace flatlog::cluster_test
