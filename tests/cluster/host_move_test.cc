// Reboots of small clusters, replicas on other hosts, and two processes with one replica id.
#include <fmt/format.h>

#include <fstream>

#include "cluster/test_cluster.h"
#include "config/config_file.h"
#include "disk/linux_disk.h"
#include "provision/format_marker_file.h"

namespace flatlog::cluster_test {
namespace {

void wait_for_advice(const TestCluster& cluster, std::string_view text) {
  wait_until(text, [&] { return cluster.get_status().value("explanation", "").find(text) != std::string::npos; });
}

TEST(SmallClusterTest, RebootNeedsTheOperatorUntilTheMembershipIsFixed) {
  for (const ReplicaId voter_count : {1, 2}) {
    TestCluster cluster({.replica_count = voter_count});
    const auto reboot_hosts = [&] {
      for (ReplicaId id = 1; id <= voter_count; ++id) cluster.reboot_node(id);
      cluster.get_nodes().start_nodes();
    };
    cluster.start_cluster();
    cluster.deposit_amount(1, 100);
    reboot_hosts();
    for (ReplicaId id = 1; id <= voter_count; ++id) {
      wait_until("the wait reason", [&] { return cluster.get_node_status(id).at("wait_reason") == "bare_majority"; });
    }
    wait_for_advice(cluster, "`flatlog admin allow-bare-majority`. One or two voters");
    cluster.run_request({"admin", "allow-bare-majority"});
    cluster.run_request({"admin", "fix-membership"});
    reboot_hosts();
    EXPECT_EQ(cluster.read_balance(1), 100);
    EXPECT_EQ(cluster.get_status().at("has_fixed_membership"), true);
    cluster.configure_new_replica(3);
    EXPECT_THAT(cluster.run_command({"admin", "add-learner", "--replica", "3"}), FailsWith("a fixed membership"));
  }
}

TEST(HostMoveTest, BareMajorityWithAMovedReplicaNeedsItsOwnOption) {
  const ScopedDirectory new_host(create_unique_directory("/dev/shm", "flatlog-host-"));
  TestCluster cluster({.overrides = {"marker_directory=/dev/shm"}});
  cluster.start_cluster();
  cluster.deposit_amount(1, 100);
  cluster.wait_for_convergence();
  wait_until("all records",
             [&] { return cluster.get_status().value("members_without_records", Json()) == Json::array(); });
  cluster.get_nodes().kill_node(2);
  cluster.get_nodes().kill_node(3);
  cluster.set_key("marker_directory", Json(new_host.get_path()).dump());
  cluster.get_nodes().start_node(2);
  wait_for_advice(cluster, "allow-bare-majority --previous-hosts-erased`. Replicas on another host or directory: 2");
  cluster.run_request({"admin", "allow-bare-majority"});
  wait_until("the warning that names the option", [&] {
    return cluster.run_command({"admin", "allow-bare-majority"}).error.find("--previous-hosts-erased") !=
           std::string::npos;
  });
  EXPECT_THAT(cluster.run_command({"status", "--wait-ms", "3000"}), FailsWith("no leader"));
  cluster.run_request({"admin", "allow-bare-majority", "--previous-hosts-erased"});
  EXPECT_EQ(cluster.read_balance(1), 100);
}

TEST(HostMoveTest, SecondProcessOfAReplicaIsIgnored) {
  const ScopedDirectory other_host(create_unique_directory("/dev/shm", "flatlog-host-"));
  TestCluster cluster({.overrides = {"marker_directory=/dev/shm"}});
  cluster.start_cluster();
  cluster.get_nodes().kill_node(1);
  const TemporaryDirectory directory;
  const std::filesystem::path& data_directory = cluster.get_node(1).data_directory;
  std::filesystem::copy(data_directory, directory.get_path() / data_directory.filename());
  cluster.get_nodes().start_node(1);
  cluster.wait_for_convergence();
  cluster.run_request({"admin", "transfer-leadership", "--replica", "1"});
  const Json term = cluster.get_node_status(1).at("term");

  const std::string config_text = read_file(cluster.get_config_path());
  const std::filesystem::path other_config_path = directory.get_path() / kConfigFileName;
  cluster.set_key("marker_directory", Json(other_host.get_path()).dump());
  cluster.set_key("port", fmt::to_string(cluster.get_node(1).address.port + 10));
  cluster.set_key("metrics_port", "0");
  std::filesystem::rename(cluster.get_config_path(), other_config_path);
  std::ofstream(cluster.get_config_path()) << config_text;
  const FlatlogProcess duplicate({"serve", "--config", other_config_path, "--replica", "1"});

  for (const ReplicaId id : {2, 3}) {
    wait_until("the error message", [&] {
      return read_file(cluster.get_nodes().get_log_path(id)).find("ignores a second process of replica 1") !=
             std::string::npos;
    });
  }
  cluster.deposit_amount(1, 100);
  EXPECT_EQ(cluster.get_node_status(1).at("term"), term);
}

TEST(FormatGuardTest, RecordOrLaterMemberShowsThatTheClusterHasRun) {
  TestCluster cluster;
  cluster.get_nodes().format_replicas({1});
  cluster.get_nodes().wipe_node(1);
  cluster.get_nodes().remove_marker(1);
  EXPECT_THAT(cluster.run_command({"format", "--replica", "1"}), FailsWith("was already formatted or restored"));
  cluster.configure_new_replica(4);
  EXPECT_THAT(cluster.run_command({"format", "--replica", "2"}), FailsWith("replica 4 has founding_member = false"));
  EXPECT_FALSE(std::filesystem::exists(cluster.get_node(2).data_directory));
}

// The marker is private to one user, who need not be the one that formats.
TEST(FormatGuardTest, FormatLeavesTheMarkerToServe) {
  TestCluster cluster({.replica_count = 1});
  cluster.get_nodes().format_replicas();
  const Config& config = cluster.get_nodes().get_config();
  EXPECT_FALSE(std::filesystem::exists(get_marker_path(config.marker_directory, config.cluster_id, 1)));
  cluster.get_nodes().start_nodes();
  EXPECT_EQ(cluster.wait_for_leader(), 1);
  EXPECT_FALSE(std::filesystem::exists(get_format_marker_paths(config, 1)[0]));
}

TEST(FormatGuardTest, FormatLeavesTheMarkerDirectoryToServe) {
  const ScopedDirectory parent(create_unique_directory("/dev/shm", "flatlog-host-"));
  const std::filesystem::path marker_directory = parent.get_path() / "run";
  TestCluster cluster({.replica_count = 1, .overrides = {"marker_directory=" + marker_directory.string()}});
  cluster.get_nodes().format_replicas();
  EXPECT_FALSE(std::filesystem::exists(marker_directory));
  cluster.get_nodes().start_nodes();
  EXPECT_EQ(cluster.wait_for_leader(), 1);
  EXPECT_FALSE(std::filesystem::exists(get_format_marker_paths(cluster.get_nodes().get_config(), 1)[1]));
}

TEST(FormatGuardTest, SecondRestoreIsRefused) {
  TestCluster origin({.replica_count = 1});
  origin.start_cluster();
  origin.deposit_amount(1, 100);
  const std::filesystem::path backup_directory = origin.get_directory() / "backup";
  ASSERT_THAT(origin.run_command({"backup", "--directory", backup_directory}), Succeeds());
  TestCluster cluster({.replica_count = 1});
  // A restore that fails while it creates the directory can be repeated.
  std::filesystem::create_symlink("missing/volume", cluster.get_node(1).data_directory);
  EXPECT_THAT(cluster.run_command({"restore", "--from", backup_directory}), FailsWith("replica-1"));
  std::filesystem::remove(cluster.get_node(1).data_directory);
  ASSERT_THAT(cluster.run_command({"restore", "--from", backup_directory}), Succeeds());
  cluster.get_nodes().remove_data();
  EXPECT_THAT(cluster.run_command({"restore", "--from", backup_directory}), FailsWith("already formatted or restored"));
}

}  // namespace
}  // namespace flatlog::cluster_test
