// What each certificate can do with each request. A request type without a row must be refused as unknown.
#include <fmt/format.h>

#include <map>
#include <set>

#include "client/admin_client.h"
#include "client/endpoint.h"
#include "cluster/test_cluster.h"
#include "os/linux_clock.h"
#include "protocol/datagram_messages.h"
#include "protocol/seal.h"
#include "protocol/stalls.h"
#include "stream/stream_connection.h"
#include "support/known_issue.h"

namespace flatlog::cluster_test {
namespace {

constexpr std::uint16_t kTypeCount = 128;

enum class Sender : std::uint8_t { kAnyone, kClient, kAdmin, kArchiver, kNode };

struct RequestRule {
  Sender sender;
  std::size_t payload_size_bytes = 0;
};

std::map<RequestType, RequestRule> list_request_rules() {
  using enum RequestType;
  return {{kCommand, {Sender::kClient}},
          {kQuery, {Sender::kClient}},
          {kRegisterSession, {Sender::kClient, sizeof(RegisterRequest)}},
          {kKeepAlive, {Sender::kClient}},
          {kCloseSession, {Sender::kClient}},
          {kWatchLeader, {Sender::kAnyone}},
          {kGetStatus, {Sender::kAnyone}},
          {kGetStatusDetails, {Sender::kAnyone}},
          {kGetSharedKeys, {Sender::kAnyone}},
          {kOpenDatagramChannel, {Sender::kClient, sizeof(OpenChannelRequest)}},
          {kGetStalls, {Sender::kAnyone, sizeof(StallsRequest)}},
          {kTransferLeadership, {Sender::kAdmin, sizeof(MemberRequest)}},
          {kAddLearner, {Sender::kAdmin, sizeof(MemberRequest)}},
          {kPromoteLearner, {Sender::kAdmin, sizeof(MemberRequest)}},
          {kRemoveMember, {Sender::kAdmin, sizeof(MemberRequest)}},
          {kCheckpoint, {Sender::kAdmin, sizeof(CheckpointRequest)}},
          {kAllowBareMajority, {Sender::kAdmin, sizeof(BareMajorityRequest)}},
          {kSetFaults, {Sender::kAdmin, sizeof(FaultSettings)}},
          {kAdoptWallClocks, {Sender::kAdmin, sizeof(WallClockRequest)}},
          {kFixMembership, {Sender::kAdmin, sizeof(MemberRequest)}},
          {kAllowMovedReplicas, {Sender::kAdmin, sizeof(BareMajorityRequest)}},
          {kDrainReplica, {Sender::kAdmin, sizeof(DrainRequest)}},
          {kRevokeCertificates, {Sender::kAdmin, sizeof(CertificateStamp)}},
          {kGetRevocations, {Sender::kAdmin, sizeof(std::uint64_t)}},
          {kSetSeal, {Sender::kAdmin, sizeof(SealRequest)}}};
}

std::map<StreamFrameType, Sender> list_stream_rules() {
  using enum StreamFrameType;
  return {
      {kSubscribe, Sender::kAnyone},       {kDownloadSnapshot, Sender::kAnyone}, {kReadUncommitted, Sender::kAnyone},
      {kReportArchive, Sender::kArchiver}, {kOfferConnection, Sender::kNode},    {kSalvageEntries, Sender::kAnyone},
      {kQueryRemoval, Sender::kNode},      {kReportRemoval, Sender::kNode},      {kExchangeSeal, Sender::kNode},
      {kProbeNodes, Sender::kAnyone},      {kRequestStateCheck, Sender::kNode}};
}

class AccessTest : public testing::Test {
 protected:
  AccessTest() { cluster_.start_cluster(); }

  const Config& get_config() { return cluster_.get_nodes().get_config(); }

  // Tries the payload sizes of all known requests.
  static bool is_known(AdminClient& client, RequestType type) {
    std::set<std::size_t> sizes_bytes;
    for (const auto& [known_type, rule] : list_request_rules()) sizes_bytes.insert(rule.payload_size_bytes);
    return std::ranges::any_of(sizes_bytes, [&](std::size_t size_bytes) {
      return client.send_to_node(1, type, std::vector<std::byte>(size_bytes), kTimeoutNs).header.reason !=
             Reason::kMalformedFrame;
    });
  }

  bool is_stream_request_refused(Network& network, StreamFrameType type) {
    StreamConnection connection(network, clock_,
                                {.id = 1, .address = cluster_.get_node(1).address, .avoids_leader = false},
                                {.type = type, .idle_timeout_ns = kTimeoutNs});
    try {
      connection.read_frame(kTimeoutNs);
      return false;
    } catch (const StreamFailure& failure) {
      return failure.get_reason() == DisconnectReason::kInvalidRequest;
    }
  }

  TestCluster cluster_{{.replica_count = 1, .init_arguments = {"--tls"}, .state_machine = "sequencer"}};
  LinuxClock clock_;
};

TEST_F(AccessTest, ClientAndAdminCertificatesSendOnlyTheirOwnRequests) {
  const std::unique_ptr<Network> client_network = create_client_network(get_config(), "client");
  const std::unique_ptr<Network> admin_network = create_client_network(get_config(), "admin");
  AdminClient client(get_config(), *client_network, clock_, Channel::kClient);
  AdminClient admin(get_config(), *admin_network, clock_, Channel::kAdmin);
  const std::map<RequestType, RequestRule> rules = list_request_rules();
  for (std::uint16_t number = 0; number < kTypeCount; ++number) {
    SCOPED_TRACE(fmt::format("type={}", number));
    const auto rule = rules.find(RequestType{number});
    if (rule == rules.end()) {
      EXPECT_FALSE(is_known(client, RequestType{number}));
      continue;
    }
    const std::vector<std::byte> payload(rule->second.payload_size_bytes);
    const auto get_reason = [&](AdminClient& sender) {
      const NodeReply reply = sender.send_to_node(1, rule->first, payload, kTimeoutNs);
      EXPECT_EQ(reply.reachability, Reachability::kAnswered) << reply.error;
      return reply.header.reason;
    };
    EXPECT_EQ(get_reason(client) == Reason::kPermissionDenied, rule->second.sender == Sender::kAdmin);
    if (rule->second.sender == Sender::kAdmin) continue;
    const Reason refusal =
        rule->first == RequestType::kOpenDatagramChannel ? Reason::kMalformedFrame : Reason::kPermissionDenied;
    EXPECT_EQ(get_reason(admin), rule->second.sender == Sender::kClient ? refusal : Reason::kNone);
  }
}

TEST_F(AccessTest, SubscriberCertificatesSendOnlyTheirOwnStreamRequests) {
  ASSERT_THAT(cluster_.run_command({"admin", "issue-certificate", "--name", "reports", "--role", "subscriber"}),
              Succeeds());
  ASSERT_THAT(cluster_.run_command({"admin", "issue-certificate", "--name", "vault", "--role", "archiver"}),
              Succeeds());
  const std::map<StreamFrameType, Sender> rules = list_stream_rules();
  for (const std::string name : {"reports", "vault", "subscriber"}) {
    const std::unique_ptr<Network> network = create_client_network(get_config(), name);
    for (std::uint16_t number = 0; number < kTypeCount; ++number) {
      const auto rule = rules.find(StreamFrameType{number});
      const bool is_allowed = rule != rules.end() && (rule->second == Sender::kAnyone ||
                                                      (rule->second == Sender::kArchiver && name != "reports"));
      EXPECT_EQ(is_stream_request_refused(*network, StreamFrameType{number}), !is_allowed)
          << name << " type=" << number;
    }
    EXPECT_EQ(cluster_.get_status().at("archive").is_null(), name == "reports");
  }
}

TEST_F(AccessTest, KnownIssueConsumerWithTheArchiversCertificateCanReportAnArchive) {
  // `flatlog tail` and `flatlog archive` both use this certificate by default.
  const std::unique_ptr<Network> network = create_client_network(get_config(), "subscriber");
  check_known_issue(is_stream_request_refused(*network, StreamFrameType::kReportArchive),
                    "a consumer that shares the archiver's certificate can overwrite its report");
}

}  // namespace
}  // namespace flatlog::cluster_test
