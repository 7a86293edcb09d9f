#include "cluster/deposit_load.h"
#include "cluster/test_cluster.h"
#include "protocol/client_messages.h"

namespace flatlog::cluster_test {
namespace {

// One client keeps depositing while another sends bad frames to the leader.
class BadClientTest : public testing::Test {
 protected:
  void SetUp() override {
    leader_id = cluster.start_cluster();
    load.emplace(cluster);
    load->wait_for_acknowledgements(1);
    ASSERT_TRUE(socket.connect_to_port(cluster.get_node(leader_id).address.port));
  }

  void TearDown() override {
    if (!load) return;
    load->wait_for_acknowledgements(200);
    expect_consistent_state(cluster, load->finish_load(), 3);
  }

  [[nodiscard]] Hello make_hello() {
    return {.channel = Channel::kClient,
            .cluster_id = cluster.get_nodes().get_config().cluster_id,
            .recipient_id = leader_id};
  }

  // Returns the text of the refusal, or "".
  std::string exchange_hello(const Hello& hello) {
    socket.send_bytes(view_bytes(hello));
    const std::string answer = socket.receive_bytes(sizeof(Hello));
    if (answer.size() < sizeof(Hello)) return "closed";
    return socket.receive_bytes(load_struct<Hello>(std::as_bytes(std::span(answer))).error_size_bytes);
  }

  // Returns the status of the next reply, or "closed".
  std::string receive_status() {
    const std::string reply = socket.receive_bytes(sizeof(ReplyHeader));
    return reply.size() < sizeof(ReplyHeader)
               ? "closed"
               : get_name(load_struct<ReplyHeader>(std::as_bytes(std::span(reply))).status);
  }

  // Sends a header whose frame size is `declared_bytes`, and `payload_bytes` zeros.
  void send_request(RequestType type, std::size_t declared_bytes, std::size_t payload_bytes = 0) {
    ASSERT_EQ(exchange_hello(make_hello()), "");
    socket.send_bytes(view_bytes(RequestHeader{make_frame_header(type, declared_bytes), 1, 1, 1}));
    socket.send_bytes(std::vector<std::byte>(payload_bytes));
  }

  void expect_invalid_or_closed() { EXPECT_THAT(receive_status(), testing::AnyOf("invalid_request", "closed")); }

  TestCluster cluster;
  ReplicaId leader_id = 0;
  std::optional<DepositLoad> load;
  LoopbackSocket socket;
};

TEST_F(BadClientTest, OtherProtocolIsRefused) {
  Hello hello = make_hello();
  hello.magic = 0x20544547;  // "GET "
  EXPECT_NE(exchange_hello(hello), "");
}

TEST_F(BadClientTest, UnknownVersionIsRefusedByName) {
  Hello hello = make_hello();
  hello.version = 77;
  EXPECT_THAT(exchange_hello(hello), testing::HasSubstr("77"));
}

TEST_F(BadClientTest, OtherClusterIdIsRefused) {
  Hello hello = make_hello();
  ++hello.cluster_id;
  EXPECT_THAT(exchange_hello(hello), testing::HasSubstr("cluster"));
}

TEST_F(BadClientTest, FrameSmallerThanItsHeaderIsRefused) {
  send_request(RequestType::kCommand, 0);
  expect_invalid_or_closed();
}

TEST_F(BadClientTest, OversizedFrameIsRefused) {
  send_request(RequestType::kCommand, kMaxRequestBytes + 1, kMaxCommandBytes + 1);
  expect_invalid_or_closed();
}

TEST_F(BadClientTest, LargestDeclaredSizeIsRefusedWithoutWaiting) {
  send_request(RequestType::kCommand, std::numeric_limits<std::uint32_t>::max());
  expect_invalid_or_closed();
}

TEST_F(BadClientTest, UnknownRequestTypeIsRefused) {
  send_request(RequestType{999}, sizeof(RequestHeader));
  expect_invalid_or_closed();
}

TEST_F(BadClientTest, RegistrationWithoutItsPayloadIsRefused) {
  send_request(RequestType::kRegisterSession, sizeof(RequestHeader));
  expect_invalid_or_closed();
}

TEST_F(BadClientTest, AdminRequestOnTheClientChannelIsRefused) {
  send_request(RequestType::kCheckpoint, sizeof(RequestHeader) + 8, 8);
  expect_invalid_or_closed();
}

TEST_F(BadClientTest, TruncatedFrameDelaysOnlyItsOwnConnection) {
  send_request(RequestType::kQuery, sizeof(RequestHeader) + 40, 10);
  load->wait_for_acknowledgements(500);
  socket.send_bytes(std::vector<std::byte>(30));
  EXPECT_EQ(receive_status(), "ok");
}

}  // namespace
}  // namespace flatlog::cluster_test
