// What a removed replica records, and who may report a removal.
#include <fstream>

#include "client/endpoint.h"
#include "cluster/test_cluster.h"
#include "net/linux_network.h"
#include "os/linux_clock.h"
#include "provision/external_files.h"
#include "stream/stream_connection.h"

namespace flatlog::cluster_test {
namespace {

bool is_removed(const TestCluster& cluster, ReplicaId id) {
  return cluster.get_node_status(id).at("wait_reason") == "removed";
}

void wait_for_removal(const TestCluster& cluster, ReplicaId id) {
  wait_until("the removal", [&] { return is_removed(cluster, id); });
}

std::filesystem::path get_removal_record_path(TestCluster& cluster, ReplicaId id) {
  return ExternalFiles(cluster.get_config_path(), cluster.get_nodes().get_config().cluster_id, id).removal_record;
}

TEST(RemovedReplicaTest, ReplicaLearnsOfItsRemovalFromTheLeader) {
  TestCluster cluster({.replica_count = 2, .init_arguments = {"--tls"}});
  cluster.start_cluster();
  cluster.run_request({"admin", "transfer-leadership", "--replica", "1"});
  wait_until("the transfer", [&] { return cluster.wait_for_leader() == 1; });
  cluster.wait_for_convergence();
  cluster.run_request({"admin", "remove", "--replica", "2"});
  cluster.get_nodes().kill_node(2);
  // After this restart, the leader has no address of replica 2, which can only ask.
  cluster.run_request({"admin", "snapshot"});
  const std::string text = read_file(cluster.get_config_path());
  std::ofstream(cluster.get_config_path()) << text.substr(0, text.rfind("[[replica]]"));
  cluster.get_nodes().kill_node(1);
  cluster.get_nodes().start_node(1);
  cluster.deposit_amount(1, 5);
  std::ofstream(cluster.get_config_path()) << text;
  std::filesystem::remove(get_removal_record_path(cluster, 2));
  cluster.get_nodes().start_node(2);
  wait_for_removal(cluster, 2);
}

TEST(RemovedReplicaTest, FailedWriteOfTheRecordIsRepeated) {
  TestCluster cluster;
  cluster.start_cluster();
  const ReplicaId id = cluster.find_follower();
  const std::filesystem::path path = get_removal_record_path(cluster, id);
  std::filesystem::create_directory(path);
  cluster.run_request({"admin", "remove", "--replica", std::to_string(id)});
  wait_until("the failed write", [&] {
    return read_file(cluster.get_nodes().get_log_path(id)).find("cannot record the removal") != std::string::npos;
  });
  std::filesystem::remove(path);
  wait_until("the record", [&] { return std::filesystem::exists(path); });
}

std::filesystem::path get_membership_path(TestCluster& cluster, ReplicaId id) {
  return ExternalFiles(cluster.get_config_path(), cluster.get_nodes().get_config().cluster_id, id).membership_record;
}

TEST(RemovedReplicaTest, DisksFromBeforeARemovalElectNoLeaderUntilTheRecordsAreDeleted) {
  namespace fs = std::filesystem;
  TestCluster cluster;
  cluster.start_cluster();
  cluster.wait_for_convergence();
  cluster.get_nodes().stop_nodes();
  const auto get_copy_path = [&](ReplicaId id) {
    return fs::path(cluster.get_node(id).data_directory).concat(".copy");
  };
  for (const ReplicaId id : {1, 2}) {
    EXPECT_FALSE(fs::exists(get_membership_path(cluster, id)));
    fs::copy(cluster.get_node(id).data_directory, get_copy_path(id));
    cluster.get_nodes().start_node(id);
  }
  cluster.wait_for_leader();
  cluster.run_request({"admin", "remove", "--replica", "3"});
  wait_until("the records", [&] {
    return fs::exists(get_membership_path(cluster, 1)) && fs::exists(get_membership_path(cluster, 2));
  });
  cluster.get_nodes().stop_nodes();
  for (const ReplicaId id : {1, 2}) {
    // Like the rollback of a volume, this keeps the directory's inode.
    fs::copy(get_copy_path(id), cluster.get_node(id).data_directory,
             fs::copy_options::overwrite_existing | fs::copy_options::recursive);
  }
  const auto reboot_nodes = [&] {
    cluster.get_nodes().stop_nodes();
    for (const ReplicaId id : {1, 2, 3}) {
      cluster.reboot_node(id);
      cluster.get_nodes().start_node(id);
    }
  };
  reboot_nodes();
  wait_until("the refusal", [&] { return cluster.get_node_status(1).at("wait_reason") == "later_log"; });
  EXPECT_THAT(read_file(cluster.get_nodes().get_log_path(1)), testing::HasSubstr(".membership records a membership"));
  // Without the records, all three elect a leader after the recovery timeout.
  const Nanoseconds end_ns = read_monotonic_ns() + (3 * cluster.get_nodes().get_config().recovery_timeout_ns);
  while (read_monotonic_ns() < end_ns) ASSERT_EQ(cluster.get_status().at("leader_id"), nullptr);

  for (const ReplicaId id : {1, 2}) fs::remove(get_membership_path(cluster, id));
  reboot_nodes();
  cluster.wait_for_leader();
}

TEST(RemovedReplicaTest, NextRemovalWaitsForTheRecordsOfThePreviousOne) {
  TestCluster cluster;
  cluster.start_cluster();
  cluster.wait_for_convergence();
  std::filesystem::create_directory(get_membership_path(cluster, 1));
  cluster.run_request({"admin", "remove", "--replica", "3"});
  wait_until("the failed write", [&] {
    return read_file(cluster.get_nodes().get_log_path(1)).find("cannot record the membership") != std::string::npos;
  });
  EXPECT_THAT(cluster.run_command({"admin", "remove", "--replica", "2", "--timeout-ms", "1000"}),
              testing::Not(Succeeds()));
  EXPECT_EQ(cluster.get_status().at("voters"), Json({1, 2}));
  std::filesystem::remove(get_membership_path(cluster, 1));
  cluster.run_request({"admin", "remove", "--replica", "2"});
}

TEST(RemovedReplicaTest, FormatAndStartRefuseAForeignMembershipRecord) {
  TestCluster cluster({.replica_count = 1});
  const std::filesystem::path path = get_membership_path(cluster, 1);
  std::ofstream(path) << "text";
  EXPECT_THAT(cluster.run_command({"format", "--replica", "1"}), FailsWith(".membership exists"));
  std::filesystem::remove(path);
  ASSERT_THAT(cluster.run_command({"format", "--replica", "1"}), Succeeds());
  std::ofstream(path) << "text";
  EXPECT_THAT(cluster.run_command({"serve", "--replica", "1"}), FailsWith(".membership is corrupt"));
}

TEST(RemovedReplicaTest, FormatRefusesARemovedReplica) {
  TestCluster cluster({.replica_count = 1});
  const std::ofstream record(get_removal_record_path(cluster, 1));
  EXPECT_THAT(cluster.run_command({"format", "--replica", "1"}), FailsWith("was removed"));
}

// Answers the removal queries of replica 1 as node 2, which `init_arguments` create as an observer.
bool is_removed_by_response(const std::vector<std::string>& init_arguments, Bytes response) {
  TestCluster cluster({.replica_count = 1, .init_arguments = init_arguments});
  // Replica 1 takes node 2 for a spare, and without a leader it trusts one.
  std::string text = read_file(cluster.get_config_path());
  cluster.start_cluster();
  cluster.get_nodes().stop_nodes();
  text = text.substr(0, text.rfind("[[observer]]")) +
         fmt::format("[[replica]]\nid = 2\nhost = \"127.0.0.1\"\nport = {}\nfounding_member = false\n",
                     cluster.get_node(2).address.port);
  std::ofstream(cluster.get_config_path()) << text;
  cluster.reboot_node(1);
  cluster.get_nodes().start_node(1);

  const std::unique_ptr<Network> network =
      create_linux_network(make_node_network_options(cluster.get_nodes().get_config(), 2));
  const std::unique_ptr<Listener> listener = network->create_listener(std::array{Channel::kStream});
  network->start_listening();
  // A replica that accepts a response sends no further query.
  std::vector<ConnectionPointer> connections;
  wait_until("three queries", [&] {
    if (ConnectionPointer connection = listener->accept_connection()) {
      connection->write_bytes(response);
      connections.push_back(std::move(connection));
    }
    return connections.size() == 3 || is_removed(cluster, 1);
  });
  return is_removed(cluster, 1);
}

TEST(RemovedReplicaTest, ResponseOfAnObserverCertificateIsIgnored) {
  const StreamHeader response{.frame = make_frame_header(StreamFrameType::kRemoval, sizeof(StreamHeader))};
  EXPECT_FALSE(is_removed_by_response({"--tls", "--observers=1"}, view_bytes(response)));
}

RemovalFrame make_removal_frame(StreamFrameType type, ReplicaId removed_id) {
  RemovalFrame frame{{.frame = make_frame_header(type, sizeof(RemovalFrame))}, removed_id};
  frame.header.frame.reserved = frame.header.compute_header_checksum();
  return frame;
}

TEST(RemovedReplicaTest, IntactResponseIsAccepted) {
  EXPECT_TRUE(is_removed_by_response({"--observers=1"}, view_bytes(make_removal_frame(StreamFrameType::kRemoval, 1))));
}

TEST(RemovedReplicaTest, ResponseWithACorruptTypeIsIgnored) {
  RemovalFrame response = make_removal_frame(StreamFrameType::kNotice, 1);
  response.header.frame.type ^= 1;
  EXPECT_FALSE(is_removed_by_response({"--observers=1"}, view_bytes(response)));
}

TEST(RemovedReplicaTest, ResponseAboutAnotherReplicaIsIgnored) {
  EXPECT_FALSE(is_removed_by_response({"--observers=1"}, view_bytes(make_removal_frame(StreamFrameType::kRemoval, 3))));
}

TEST(RemovedReplicaTest, ResponseToANodeHasAHeaderChecksum) {
  TestCluster cluster({.replica_count = 1, .init_arguments = {"--observers=1"}});
  cluster.start_cluster();
  cluster.get_nodes().kill_node(2);
  const std::unique_ptr<Network> network =
      create_linux_network(make_node_network_options(cluster.get_nodes().get_config(), 2));
  LinuxClock clock;
  StreamConnection connection(*network, clock,
                              {.id = 1, .address = cluster.get_node(1).address, .avoids_leader = false},
                              {.type = StreamFrameType::kSubscribe, .first_index = 1, .idle_timeout_ns = kTimeoutNs});
  const StreamHeader header = connection.wait_for_frame(StreamFrameType::kEntries).header;
  EXPECT_EQ(header.frame.reserved, header.compute_header_checksum());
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
  EXPECT_THAT(cluster.get_status().value("explanation", ""),
              testing::HasSubstr("Keep the files of each removed replica"));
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
                                {.type = StreamFrameType::kReportRemoval, .idle_timeout_ns = kTimeoutNs});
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
