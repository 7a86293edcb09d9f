// What a removed replica records, and who may report a removal.
#include "cluster/test_cluster.h"
#include "net/linux_network.h"
#include "os/linux_clock.h"
#include "stream/stream_connection.h"

namespace flatlog::cluster_test {
namespace {

void wait_for_removal(const TestCluster& cluster, ReplicaId id) {
  wait_until("the removal", [&] { return cluster.get_node_status(id).at("wait_reason") == "removed"; });
}

TEST(RemovedReplicaTest, RemovalSurvivesARollbackOfTheVolume) {
  TestCluster cluster({.init_arguments = {"--tls"}});
  cluster.start_cluster();
  LocalCluster& nodes = cluster.get_nodes();
  const std::filesystem::path old_volume = cluster.get_directory() / "old-volume";
  nodes.kill_node(3);
  std::filesystem::copy(cluster.get_node(3).data_directory, old_volume);
  cluster.wait_for_convergence();
  cluster.run_request({"admin", "remove", "--replica", "3"});
  nodes.start_node(3);
  wait_for_removal(cluster, 3);
  nodes.stop_nodes();

  for (const ReplicaId id : {1, 2, 3}) cluster.reboot_node(id);
  nodes.wipe_node(3);
  std::filesystem::rename(old_volume, cluster.get_node(3).data_directory);
  nodes.start_node(3);
  wait_for_removal(cluster, 3);
  EXPECT_THAT(cluster.get_status().value("explanation", ""), testing::HasSubstr("erase each removed replica"));
}

TEST(RemovedReplicaTest, ReportOfAnObserverOrSubscriberIsRefused) {
  TestCluster cluster({.replica_count = 1, .init_arguments = {"--tls", "--observers=1"}});
  cluster.start_cluster();
  const Config& config = cluster.get_nodes().get_config();
  LinuxClock clock;
  for (const auto& [id, name] : {std::pair(0U, "subscriber"), std::pair(2U, "node-2")}) {
    const std::unique_ptr<Network> network = create_linux_network(
        {.cluster_id = config.cluster_id, .node_id = id, .tls = get_tls_files(config.tls.directory, name)});
    StreamConnection connection(*network, clock,
                                {.id = 1, .address = cluster.get_node(1).address, .avoids_leader = false},
                                {.type = StreamFrameType::kReportRemoval, .silence_timeout_ns = kTimeoutNs});
    try {
      connection.read_frame(kTimeoutNs);
      ADD_FAILURE() << "the report of " << name << " was accepted";
    } catch (const StreamFailure& failure) {
      EXPECT_EQ(failure.get_reason(), DisconnectReason::kInvalidRequest) << failure.what();
    }
  }
  cluster.deposit_amount(1, 5);
}

}  // namespace
}  // namespace flatlog::cluster_test
