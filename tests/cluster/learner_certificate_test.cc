// What a replica can do before it has a voter's certificate.
#include "client/admin_client.h"
#include "client/endpoint.h"
#include "cluster/test_cluster.h"
#include "net/linux_network.h"
#include "os/linux_clock.h"
#include "protocol/peer_messages.h"
#include "stream/stream_connection.h"

namespace flatlog::cluster_test {
namespace {

class LearnerCertificateTest : public testing::Test {
 protected:
  LearnerCertificateTest() {
    cluster_.start_cluster();
    cluster_.configure_new_replica(4);
  }

  // Returns the roles of the new certificate of replica 4.
  Json issue_certificate(std::vector<std::string> arguments = {}) {
    arguments.insert(arguments.begin(), {"admin", "issue-certificate", "--replica", "4"});
    return cluster_.run_command(arguments).parse_json().at("role");
  }

  void start_learner() {
    cluster_.run_request({"admin", "add-learner", "--replica", "4"});
    cluster_.get_nodes().start_node(4);
    cluster_.wait_for_convergence();
  }

  TestCluster cluster_{{.init_arguments = {"--tls"}}};
  LinuxClock clock_;
};

TEST_F(LearnerCertificateTest, LearnerIsPromotedAndLeadsWithAVoterCertificateAndNoRestart) {
  EXPECT_EQ(issue_certificate(), "peer,learner");
  EXPECT_EQ(issue_certificate(), "peer,learner");
  start_learner();
  EXPECT_THAT(cluster_.run_command({"admin", "promote", "--replica", "4"}), FailsWith("--voter"));
  EXPECT_EQ(issue_certificate({"--voter"}), "peer");
  cluster_.run_request({"admin", "promote", "--replica", "4"});
  cluster_.run_request({"admin", "transfer-leadership", "--replica", "4"});
  cluster_.deposit_amount(1, 5);
  EXPECT_EQ(issue_certificate(), "peer");
}

TEST_F(LearnerCertificateTest, ReportOfARemovalIsIgnoredAlsoWithoutALeader) {
  for (const ReplicaId id : {2, 3}) cluster_.get_nodes().kill_node(id);
  const auto get_wait_reason = [&] { return cluster_.get_node_status(1).at("wait_reason"); };
  const auto report_removal = [&] {
    const std::unique_ptr<Network> network =
        create_linux_network(make_node_network_options(cluster_.get_nodes().get_config(), 4));
    StreamConnection connection(*network, clock_,
                                {.id = 1, .address = cluster_.get_node(1).address, .avoids_leader = false},
                                {.type = StreamFrameType::kReportRemoval, .idle_timeout_ns = 10 * kSecond});
    EXPECT_TRUE(connection.read_frame(10 * kSecond));
  };
  wait_until("the loss of the majority", [&] { return get_wait_reason() == "no_majority"; });
  issue_certificate();
  report_removal();
  EXPECT_THAT(cluster_.get_nodes().read_log_tail(1, 100), testing::Not(testing::HasSubstr("leaves the cluster")));
  cluster_.get_nodes().start_node(2);
  cluster_.deposit_amount(1, 5);

  cluster_.get_nodes().kill_node(2);
  wait_until("the loss of the majority", [&] { return get_wait_reason() == "no_majority"; });
  issue_certificate({"--voter"});
  report_removal();
  wait_until("the removal", [&] { return get_wait_reason() == "removed"; });
}

TEST_F(LearnerCertificateTest, FetcherReadsNoLogOfALearner) {
  issue_certificate();
  start_learner();
  const std::unique_ptr<Network> network = create_client_network(cluster_.get_nodes().get_config(), "subscriber");
  ConnectionOffers offers;
  const auto read_frame = [&](ReplicaId id) {
    StreamConnection connection(*network, clock_,
                                {.id = id, .address = cluster_.get_node(id).address, .avoids_leader = false},
                                {.first_index = 1, .idle_timeout_ns = 10 * kSecond, .offers = &offers});
    return connection.read_frame(10 * kSecond).has_value();
  };
  EXPECT_TRUE(read_frame(2));
  // The fetcher would take an offer in place of the dial that fails.
  const std::unique_ptr<Dialer> dialer = network->create_dialer();
  dialer->start_dial(cluster_.get_node(4).address, Channel::kStream, 4);
  ConnectionPointer offer;
  wait_until("the connection", [&] { return (offer = dialer->poll_dial().connection) != nullptr; });
  offers.store_connection(std::move(offer), kNoDeadline);
  EXPECT_THAT([&] { read_frame(4); },
              testing::ThrowsMessage<StreamFailure>(testing::HasSubstr("learner's certificate")));
}

TEST_F(LearnerCertificateTest, SubscriberReadsALearnerOnlyIfItNamesThatNode) {
  const std::string index = cluster_.deposit_amount(1, 5).at("index").dump();
  issue_certificate();
  start_learner();
  for (const ReplicaId id : {1, 2, 3}) cluster_.get_nodes().kill_node(id);
  EXPECT_THAT(cluster_.run_command({"tail", "--from", index, "--to", index, "--timeout-ms", "2000"}),
              FailsWith("learner's certificate"));
  EXPECT_THAT(cluster_.run_command({"tail", "--from", index, "--to", index, "--replica", "4"}), Succeeds());
}

TEST_F(LearnerCertificateTest, RecoverReadsALearnerThatIsTheOnlySurvivor) {
  const Index index = cluster_.deposit_amount(1, 5).at("index");
  issue_certificate();
  start_learner();
  for (const ReplicaId id : {1, 2, 3}) cluster_.get_nodes().kill_node(id);
  wait_until("the loss of the leader", [&] { return cluster_.get_node_status(4).at("leader_id").is_null(); });
  const CommandResult result =
      cluster_.run_command({"recover", "--survivors", "4", "--lost-replicas", "1,2,3", "--hosts", "127.0.0.1",
                            "--directory", cluster_.get_directory() / "new"});
  ASSERT_THAT(result, Succeeds());
  EXPECT_GE(result.parse_json().at("last_index"), index);
}

TEST_F(LearnerCertificateTest, FeatureLevelOfALearnerPreventsNoRevocation) {
  issue_certificate();
  cluster_.run_request({"admin", "add-learner", "--replica", "4"});
  const ReplicaId leader_id = cluster_.wait_for_leader();
  const std::unique_ptr<Network> network =
      create_linux_network(make_node_network_options(cluster_.get_nodes().get_config(), 4));
  const std::unique_ptr<Dialer> dialer = network->create_dialer();
  dialer->start_dial(cluster_.get_node(leader_id).address, Channel::kPeer, leader_id);
  ConnectionPointer connection;
  wait_until("the connection", [&] { return (connection = dialer->poll_dial().connection) != nullptr; });
  const AppendResponse response{
      .header = {.frame = make_frame_header(PeerMessageType::kAppendResponse, sizeof(response)),
                 .incarnation_id = 5,
                 .feature_level = kMinPeerFeatureLevel}};
  const std::unique_ptr<Network> admin_network = create_client_network(cluster_.get_nodes().get_config(), "admin");
  AdminClient admin(cluster_.get_nodes().get_config(), *admin_network, clock_);
  wait_until("the leader's record of the frame", [&] {
    connection->write_bytes(view_bytes(response));
    return admin.get_status(leader_id, kTimeoutNs).status.peers.at(3).is_answering != 0;
  });
  cluster_.run_request({"admin", "revoke", "--name", "node-4"});
}

}  // namespace
}  // namespace flatlog::cluster_test
