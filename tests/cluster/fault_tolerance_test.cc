// What operators see while a voter runs but does not work.
#include <thread>

#include "cluster/test_cluster.h"
#include "os/linux_clock.h"

namespace flatlog::cluster_test {
namespace {

using testing::HasSubstr;

void wait_for_warning(const TestCluster& cluster, const std::string& text) {
  wait_until(text, [&] { return cluster.get_status().at("warnings").dump().find(text) != std::string::npos; });
}

void wait_for_http_text(const TestCluster& cluster, ReplicaId id, std::string_view path, std::string_view text) {
  wait_until(text, [&] { return fetch_http(cluster.get_node(id).metrics_port, path).find(text) != std::string::npos; });
}

TEST(FaultToleranceTest, StalledDiskIsReported) {
  TestCluster cluster({.overrides = {"fault_injection=true", "disk_stall_timeout_ms=2000"}});
  cluster.start_cluster();
  wait_for_http_text(cluster, cluster.wait_for_leader(), "/metrics", "flatlog_working_voters 3\n");
  const ReplicaId id = cluster.find_follower();
  cluster.run_request({"admin", "inject-fault", "--replica", std::to_string(id), "--disk-delay-us", "600000000"});
  cluster.deposit_amount(1, 1);
  wait_for_warning(cluster,
                   "voter " + std::to_string(id) + " has a stalled disk), so one more failure ends all commits");
  wait_for_http_text(cluster, cluster.wait_for_leader(), "/metrics", "flatlog_working_voters 2\n");
  EXPECT_THAT(fetch_http(cluster.get_node(id).metrics_port, "/readyz"), HasSubstr("disk_stall_timeout_ms"));
  cluster.get_nodes().kill_node(cluster.wait_for_leader());
  wait_for_warning(cluster, "cannot vote, because its disk is stalled");
  cluster.get_nodes().kill_node(id);
}

TEST(FaultToleranceTest, CriticalSiteIsReportedAndLeadershipReturnsToThePreferredOne) {
  TestCluster cluster({.overrides = {"leader_return_delay_ms=100", "replica.1.site=a", "replica.2.site=b",
                                     "replica.3.site=c", "replica.3.leader_priority=2"}});
  cluster.start_cluster();
  const auto wait_for_preferred_leader = [&] {
    wait_until("replica 3 leads", [&] { return cluster.get_status().at("leader_id") == 3; });
    wait_for_http_text(cluster, 3, "/metrics", "flatlog_site_is_critical{site=\"a\"} 0\n");
  };
  wait_for_preferred_leader();
  EXPECT_THAT(run_flatlog({"status", "--config", cluster.get_config_path()}).output,
              HasSubstr("Sites: a [1], b [2], c [3]."));
  cluster.get_nodes().kill_node(3);
  wait_for_warning(cluster, "the loss of site a would stop the cluster: it has 1 of the 2 working voters. Restore");
  wait_for_http_text(cluster, cluster.wait_for_leader(), "/metrics", "flatlog_site_is_critical{site=\"a\"} 1\n");
  cluster.get_nodes().start_node(3);
  wait_for_preferred_leader();
}

TEST(FaultToleranceTest, LearnerDoesNotCountAsAWorkingVoter) {
  TestCluster cluster;
  cluster.start_cluster();
  cluster.get_nodes().kill_node(cluster.find_follower());
  cluster.configure_new_replica(4);
  cluster.run_request({"admin", "add-learner", "--replica", "4"});
  cluster.get_nodes().start_node(4);
  cluster.wait_for_convergence();
  wait_for_warning(cluster, "is unreachable), so one more failure ends all commits");
  wait_for_http_text(cluster, cluster.wait_for_leader(), "/metrics", "flatlog_working_voters 2\n");
}

TEST(FaultToleranceTest, ChecksumAndSnapshotOmitAPartitionedFollower) {
  TestCluster cluster({.overrides = {"fault_injection=true"}});
  cluster.start_cluster();
  cluster.run_request({"admin", "inject-fault", "--replica", std::to_string(cluster.find_follower()), "--partition"});
  EXPECT_EQ(cluster.run_request({"admin", "checksum"}).at("replicas").size(), 2);
  EXPECT_EQ(cluster.run_request({"admin", "snapshot"}).at("replicas").size(), 2);
}

TEST(FaultToleranceTest, RoleMetricShowsAnEmptyFounderAsAFollower) {
  TestCluster cluster;
  cluster.start_cluster();
  for (const ReplicaId id : {1, 2, 3}) cluster.get_nodes().kill_node(id);
  std::filesystem::remove_all(cluster.get_node(1).data_directory);
  cluster.get_nodes().start_node(1);
  wait_for_http_text(cluster, 1, "/metrics", "flatlog_role{role=\"follower\"} 1\n");
}

TEST(AdminRetryTest, TimeoutIncludesTheRetriesOfARefusal) {
  TestCluster cluster;
  cluster.start_cluster();
  cluster.run_request({"admin", "transfer-leadership", "--replica", "1"});
  cluster.get_nodes().kill_node(3);
  wait_until("the leader misses replica 3", [&] { return cluster.get_status().at("working_voters").size() == 2; });
  const std::jthread kill_thread([&] {
    std::this_thread::sleep_for(std::chrono::seconds(8));
    cluster.get_nodes().kill_node(1);
  });
  const Nanoseconds start_ns = read_monotonic_ns();
  EXPECT_NE(cluster.run_command({"admin", "remove", "--replica", "2", "--timeout-ms", "18000"}).exit_status, 0);
  EXPECT_LT(read_monotonic_ns() - start_ns, 25 * kSecond);
}

}  // namespace
}  // namespace flatlog::cluster_test
