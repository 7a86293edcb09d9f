#include "client/endpoint.h"
#include "cluster/deposit_load.h"
#include "cluster/test_cluster.h"
#include "io/frame_connection.h"
#include "net/linux_network.h"
#include "protocol/client_messages.h"

namespace flatlog::cluster_test {
namespace {

class TlsClusterTest : public testing::Test {
 protected:
  // Sends one request without a payload, presenting `certificate_name`, and returns the reply.
  ReplyHeader send_request(std::string_view certificate_name, const RequestHeader& request) {
    const std::unique_ptr<Network> network = create_client_network(cluster.get_nodes().get_config(), certificate_name);
    const std::unique_ptr<Dialer> dialer = network->create_dialer();
    dialer->start_dial(cluster.get_node(leader_id).address, Channel::kClient, leader_id);
    FrameConnection connection(kMaxReplyBytes, kMaxRequestBytes);
    wait_until("the connection", [&] {
      connection.replace_connection(dialer->poll_dial().connection);
      return connection.is_open();
    });
    CHECK(connection.append_frame(request));
    FrameResult reply;
    wait_until("the reply", [&] {
      if (!connection.write_output() || !connection.read_input()) throw Error("the connection was closed");
      reply = connection.take_frame(sizeof(ReplyHeader), kMaxReplyBytes);
      return reply.status == FrameStatus::kComplete;
    });
    return load_struct<ReplyHeader>(reply.frame);
  }

  TestCluster cluster{{.init_arguments = {"--tls"}}};
  ReplicaId leader_id = cluster.start_cluster();
};

TEST_F(TlsClusterTest, AllChannelsWorkThroughAFailover) {
  DepositLoad load(cluster);
  load.wait_for_acknowledgements(500);
  cluster.get_nodes().kill_node(leader_id);
  load.wait_for_acknowledgements(500);
  cluster.get_nodes().start_node(leader_id);
  expect_consistent_state(cluster, load.finish_load(), 3);
  const std::string index = cluster.deposit_amount(1, 5).at("index").dump();
  EXPECT_EQ(cluster.run_command({"tail", "--from", index, "--to", index}).parse_json().at("amount"), 5);
}

TEST_F(TlsClusterTest, CertificateNeedsTheRoleOfItsChannel) {
  EXPECT_THAT(cluster.run_command({"admin", "snapshot", "--certificate", "client"}), FailsWith("role"));
  EXPECT_THAT(
      cluster.run_command({"ledger", "deposit", "--account", "1", "--amount", "1", "--certificate", "subscriber"}),
      FailsWith("role"));
  EXPECT_THAT(cluster.run_command({"ledger", "balance", "--account", "1"}), FailsWith("unknown_account"));
}

TEST(ObserverCertificateTest, CertificateWithOnlyThePeerRoleGetsNoPeerConnection) {
  TestCluster cluster({.replica_count = 1, .init_arguments = {"--tls", "--observers=1"}});
  cluster.start_cluster();
  const Config& config = cluster.get_nodes().get_config();
  issue_certificate(config.tls.directory, {config.cluster_id, CertificateRole::kPeer, "node-2"});
  const std::unique_ptr<Network> network = create_linux_network(
      {.cluster_id = config.cluster_id, .node_id = 2, .tls = get_tls_files(config.tls.directory, "node-2")});
  const std::unique_ptr<Dialer> dialer = network->create_dialer();
  dialer->start_dial(cluster.get_node(1).address, Channel::kPeer, 1);
  ConnectionPointer connection;
  wait_until("the connection", [&] { return (connection = dialer->poll_dial().connection) != nullptr; });
  std::array<std::byte, 64> buffer{};
  EXPECT_NO_THROW(wait_until("its closure", [&] { return connection->read_bytes(buffer).is_closed; }));
}

TEST_F(TlsClusterTest, CertificateOfAnotherCaIsRefused) {
  const TestCluster other({.init_arguments = {"--tls"}});
  std::filesystem::copy(other.get_directory() / "tls/client.pem", cluster.get_directory() / "tls/other.pem");
  std::filesystem::copy(other.get_directory() / "tls/client.key", cluster.get_directory() / "tls/other.key");
  EXPECT_THAT(cluster.run_command({"ledger", "balance", "--account", "1", "--certificate", "other"}),
              testing::AnyOf(FailsWith("CA"), FailsWith("unknown ca")));
}

TEST_F(TlsClusterTest, PlaintextClientIsRefused) {
  cluster.set_key("tls", "false");
  EXPECT_THAT(cluster.run_command({"status"}), FailsWith("TLS"));
}

TEST_F(TlsClusterTest, SessionBelongsToTheIdentityThatRegisteredIt) {
  ASSERT_THAT(cluster.run_command({"admin", "issue-certificate", "--name", "gateway-2"}), Succeeds());
  BlockingClient owner(cluster.get_config_path());
  const ledger::Request deposit{.operation = ledger::Operation::kDeposit, .account_id = 1, .amount = 5};
  const SessionId session_id = owner.execute_command(get_bytes(deposit), kTimeoutNs).session_id;

  for (const RequestType type : {RequestType::kCommand, RequestType::kKeepAlive, RequestType::kCloseSession}) {
    const ReplyHeader reply =
        send_request("gateway-2", {make_frame_header(type, sizeof(RequestHeader)), session_id, 2, 2});
    EXPECT_EQ(reply.status, Status::kInvalidRequest);
    EXPECT_EQ(reply.reason, Reason::kSessionOfOtherIdentity);
  }
  EXPECT_EQ(
      send_request("client", {make_frame_header(RequestType::kKeepAlive, sizeof(RequestHeader)), session_id}).status,
      Status::kOk);
  EXPECT_EQ(owner.execute_command(get_bytes(deposit), kTimeoutNs).session_id, session_id);
  EXPECT_EQ(cluster.read_balance(1), 10);
}

}  // namespace
}  // namespace flatlog::cluster_test
