// `flatlog admin checksum` beside voters with different states, on real processes.
#include <fmt/format.h>

#include <fstream>
#include <future>
#include <list>

#include "cluster/test_cluster.h"
#include "flatlog/client.h"
#include "os/linux_clock.h"

namespace flatlog::cluster_test {
namespace {

// Commits large commands until replicas 1 and 2 have recycled their first entries.
void wrap_logs(const TestCluster& cluster) {
  const auto commit_commands = [&] {
    BlockingClient client(cluster.get_config_path());
    const std::vector<std::byte> command(kMaxCommandBytes);
    for (int count = 0; count < 20; ++count) std::ignore = client.execute_command(command, kTimeoutNs);
  };
  for (const ReplicaId id : {1, 2}) {
    while (cluster.get_node_status(id).at("first_retained_index") < 100) {
      std::array<std::future<void>, 16> clients;
      for (auto& client : clients) client = std::async(std::launch::async, commit_commands);
      for (auto& client : clients) client.get();
    }
  }
}

// A download requests a state check, which an election may cancel.
void wait_for_dispute(const TestCluster& cluster) {
  const TemporaryDirectory directory;
  std::list<FlatlogProcess> backups;
  Nanoseconds next_backup_ns = 0;
  wait_until("a dispute", [&] {
    if (read_monotonic_ns() >= next_backup_ns) {
      next_backup_ns = read_monotonic_ns() + (4 * kSecond);
      backups.emplace_back(Arguments{"backup", "--directory", directory.get_path() / fmt::to_string(backups.size()),
                                     "--config", cluster.get_config_path()});
    }
    return cluster.run_command({"status"}).output.find("no majority tells") != std::string::npos;
  });
}

TEST(StateDisputeTest, ChecksumAdvisesNoRebuildAndOmitsTheVoterWhoseRebuildIsRefused) {
  TestCluster cluster({.overrides = {"election_timeout_ms=300"}, .state_machine = "payments"});
  for (const ReplicaId id : {1, 2, 3})
    std::ofstream(cluster.get_directory() / fmt::format("node-{}.build", id)) << "1 1 0 0 0";
  LocalCluster servers({cluster.get_config_path(), FLATLOG_EMBEDDED_SERVER});
  LocalCluster changed_servers({cluster.get_config_path(), FLATLOG_CHANGED_SERVER});  // Only its snapshots differ.
  cluster.get_nodes().format_replicas();
  servers.start_node(1);
  changed_servers.start_node(2);
  servers.start_node(3);
  for (const ReplicaId id : {1, 2, 3})
    wait_until("a verified replica", [&] { return cluster.get_node_status(id).at("verified") == true; });
  cluster.wait_for_leader();
  servers.kill_node(3);
  wrap_logs(cluster);
  wait_for_dispute(cluster);
  servers.start_node(3);

  wait_until("a comparison beside replica 3", [&] {
    const CommandResult result = cluster.run_command({"admin", "checksum", "--timeout-ms=30000"});
    EXPECT_THAT(result.error, testing::Not(testing::HasSubstr("rebuild them")));
    // A leader that needs replica 3 for its majority serves the snapshot nevertheless.
    return result.error.find("Rebuild no node") != std::string::npos &&
           (result.error.find("node 3 is omitted, because it needs a snapshot") != std::string::npos ||
            result.parse_json().at("replicas").size() == 3);
  });
}

}  // namespace
}  // namespace flatlog::cluster_test
