#include <openssl/pem.h>

#include <fstream>

#include "net/linux_connection.h"
#include "network_fixture.h"
#include "os/code_pages.h"
#include "tls/tls_context.h"
#include "tls/tls_handshake.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;
using Role = CertificateRole;

std::unique_ptr<TlsStream> dial_tls(TlsContext& context, const FileDescriptor& socket) {
  TlsHandshake handshake(context.create_ssl(), socket, TlsSide::kDialing, kGibibyte);
  std::unique_ptr<TlsStream> stream;
  CHECK(wait_until([&] { return (stream = handshake.advance_handshake()) != nullptr; }));
  return stream;
}

class TlsTest : public NetworkFixture {
 protected:
  TlsTest() { enable_tls(); }

  static LinuxNetworkOptions make_options(TlsFiles files) {
    return {.cluster_id = kClusterId, .tls = std::move(files)};
  }

  // Returns a client certificate from a second CA, with the first CA as the trusted one.
  [[nodiscard]] TlsFiles issue_foreign_files() const {
    const fs::path directory = directory_.get_path() / "foreign";
    create_certificate_authority(directory, kClusterId + 1);
    issue_certificate(directory, {kClusterId, Role::kClient, "client"});
    TlsFiles files = get_tls_files(directory, "client");
    files.ca_path = node_files_.ca_path;
    return files;
  }

  TlsFiles node_files_ = get_tls_files(directory_.get_path(), "node-1");
};

TEST_F(TlsTest, EachRoleOpensOnlyItsChannels) {
  start_server();
  for (const Role role : {Role::kPeer, Role::kClient, Role::kSubscriber, Role::kAdmin}) {
    Network& network = add_network(make_dialer_options(role));
    for (const Channel channel : {Channel::kPeer, Channel::kClient, Channel::kStream, Channel::kAdmin}) {
      const bool is_allowed = (role == Role::kPeer && (channel == Channel::kPeer || channel == Channel::kStream)) ||
                              (role == Role::kClient && channel == Channel::kClient) ||
                              (role == Role::kSubscriber && channel == Channel::kStream) ||
                              (role == Role::kAdmin && channel == Channel::kAdmin);
      EXPECT_EQ(dial_server(network, channel).status, is_allowed ? DialStatus::kConnected : DialStatus::kRejected)
          << get_name(role) << " on channel " << static_cast<int>(channel);
    }
  }
}

TEST_F(TlsTest, ObserverOpensOnlyTheStreamChannel) {
  start_server();
  LinuxNetworkOptions options = make_dialer_options(Role::kPeer);
  options.tls =
      issue_files({.cluster_id = kClusterId, .name = get_node_certificate_name(options.node_id), .is_observer = true});
  expect_rejection(options, Channel::kPeer, "an observer cannot", "an observer cannot");
  EXPECT_EQ(dial_server(add_network(options), Channel::kStream).status, DialStatus::kConnected);
}

TEST_F(TlsTest, ObserverIsDialedOnlyOnTheStreamChannel) {
  server_options_.tls =
      issue_files({.cluster_id = kClusterId, .name = get_node_certificate_name(1), .is_observer = true});
  start_server();
  Network& network = add_network(make_dialer_options(Role::kPeer));
  EXPECT_EQ(dial_server(network, Channel::kPeer).status, DialStatus::kRejected);
  EXPECT_TRUE(connect_pair(network, Channel::kStream)[0]->get_info().has_observer_certificate);
}

TEST_F(TlsTest, LearnerClosesItsPeerConnectionsOnceItHasAVoterCertificate) {
  const std::string name = get_node_certificate_name(1);
  server_options_.tls = issue_files({.cluster_id = kClusterId, .name = name, .is_learner = true});
  start_server();
  Network& network = add_network(make_dialer_options(Role::kPeer));
  const auto [dialed, accepted] = connect_pair(network, Channel::kPeer);
  EXPECT_TRUE(dialed->get_info().has_learner_certificate);
  EXPECT_FALSE(accepted->get_info().has_learner_certificate);
  std::array<std::byte, 1> buffer{};
  EXPECT_FALSE(accepted->read_bytes(buffer).is_closed);

  static_cast<void>(issue_files({kClusterId, Role::kPeer, name}));
  EXPECT_TRUE(wait_until([&] { return accepted->read_bytes(buffer).is_closed; }));
  const auto renewed_pair = connect_pair(network, Channel::kPeer);
  EXPECT_FALSE(renewed_pair[0]->get_info().has_learner_certificate);
  EXPECT_FALSE(renewed_pair[1]->read_bytes(buffer).is_closed);
}

TEST_F(TlsTest, NodeKeepsAVoterCertificateIfTheNewOneIsALearners) {
  const std::string name = get_node_certificate_name(1);
  TlsContext context(issue_files({kClusterId, Role::kPeer, name}), kClusterId, 1);
  static_cast<void>(issue_files({.cluster_id = kClusterId, .name = name, .is_learner = true}));
  context.reload_changed_files();
  EXPECT_FALSE(CertificateSubject(*SSL_get_certificate(context.create_ssl().get())).is_learner());
  EXPECT_EQ(count_log_lines("--replica 1 --voter"), 1);
}

TEST_F(TlsTest, ClientKeepsItsCertificateIfTheNewOneHasExpired) {
  TlsContext context(issue_files({kClusterId, Role::kClient, "client"}), kClusterId, 0);
  static_cast<void>(issue_files({kClusterId, Role::kClient, "client", -1}));
  context.reload_changed_files();
  EXPECT_GT(X509_cmp_current_time(X509_get0_notAfter(SSL_get_certificate(context.create_ssl().get()))), 0);
  EXPECT_EQ(count_log_lines("client.pem has expired"), 1);
}

TEST_F(TlsTest, RenewalHidesNoCertificateThatIsStillInUse) {
  static CertificateExpiries expiries;  // It must outlive the server.
  server_options_.certificate_expiries = &expiries;
  start_server();
  const auto connect_with_validity = [&](int validity_days) {
    return connect_pair(add_network(make_options(issue_files({kClusterId, Role::kClient, "client", validity_days}))));
  };
  const auto expires_within_a_week = [] {
    const std::int64_t now_s = std::time(nullptr);
    return expiries.get_status(now_s).client_expiry_s - now_s < std::int64_t{7} * 24 * 3600;
  };
  auto old_pair = connect_with_validity(2);
  const auto renewed_pair = connect_with_validity(825);
  EXPECT_TRUE(expires_within_a_week());
  old_pair = {};
  EXPECT_TRUE(wait_until([&] { return !expires_within_a_week(); }));
}

TEST_F(TlsTest, ExpiryOfARevokedCertificateIsForgotten) {
  static CertificateExpiries expiries;  // It must outlive the server.
  server_options_.certificate_expiries = &expiries;
  start_server();
  const CertificateStamp stamp = connect_pair(add_network(make_dialer_options()))[1]->get_info().certificate;
  const auto is_reported = [] { return expiries.get_status(std::time(nullptr)).client_expiry_s != 0; };
  EXPECT_TRUE(is_reported());
  server_->set_revocations({stamp});
  EXPECT_TRUE(wait_until(std::not_fn(is_reported)));
}

TEST_F(TlsTest, ClientReplacesOnlyTheConnectionsOfARenewedCertificateThatExpiresSoon) {
  start_server();
  const auto issue = [&](const char* name, int days) { return issue_files({kClusterId, Role::kClient, name, days}); };
  const auto lasting_pair = connect_pair(add_network(make_options(issue("lasting", 100))));
  const auto unrenewed_pair = connect_pair(add_network(make_options(issue("unrenewed", 2))));
  const auto expiring_pair = connect_pair(add_network(make_options(issue("expiring", 2))));
  const auto is_closed = [](const ConnectionPointer& connection) {
    std::array<std::byte, 1> buffer{};
    return connection->read_bytes(buffer).is_closed;
  };
  static_cast<void>(issue("lasting", 825));
  EXPECT_TRUE(wait_until([] { return count_log_lines("reloaded TLS certificate") > 0; }));
  static_cast<void>(issue("expiring", 825));
  EXPECT_TRUE(wait_until([&] { return is_closed(expiring_pair[1]); }));
  EXPECT_FALSE(is_closed(lasting_pair[1]));
  EXPECT_FALSE(is_closed(unrenewed_pair[1]));
}

TEST_F(TlsTest, ExpiryIsReportedForAClientWithANodesPrefixAndNotForANode) {
  static CertificateExpiries expiries;  // It must outlive the server.
  server_options_.certificate_expiries = &expiries;
  start_server();
  const auto node_pair = connect_pair(add_network(make_dialer_options(Role::kPeer)), Channel::kPeer);
  EXPECT_EQ(expiries.get_status(0).client_expiry_s, 0);
  const auto client_pair =
      connect_pair(add_network(make_options(issue_files({kClusterId, Role::kClient, "node-17.gateways.test"}))));
  EXPECT_STREQ(expiries.get_status(0).client_name.data(), "node-17.gateways.test");
}

TEST_F(TlsTest, WrongRoleOrClusterIsNamedOnBothSides) {
  start_server();
  expect_rejection(make_dialer_options(), Channel::kAdmin, "OU=admin", "OU=admin");
  expect_rejection(make_options(issue_files({78, Role::kClient, "other"})), Channel::kClient, "O=78", "O=78");
  LinuxNetworkOptions options = make_dialer_options();
  options.cluster_id = 79;
  expect_rejection(options, Channel::kClient, "cluster_id 79", "cluster_id 79");
}

TEST_F(TlsTest, WrongCaIsNamedOnBothSides) {
  start_server();
  const TlsFiles foreign_files = issue_foreign_files();
  expect_rejection(make_options(foreign_files), Channel::kClient, "unknown ca", "not valid under the local CA");
  TlsFiles files = issue_files({kClusterId, Role::kClient, "client"});
  files.ca_path = foreign_files.key_path.parent_path() / "ca.pem";
  expect_rejection(make_options(files), Channel::kClient, "not valid under the local CA", "unknown ca");
}

TEST_F(TlsTest, ExpiredCertificateIsNamedOnBothSides) {
  start_server();
  expect_rejection(make_options(issue_files({kClusterId, Role::kClient, "client", -1})), Channel::kClient,
                   "certificate expired", "certificate has expired");
}

TEST_F(TlsTest, PlaintextClientIsToldToUseTls) {
  start_server();
  expect_rejection({.cluster_id = kClusterId}, Channel::kClient, "requires TLS", "requires TLS");
}

TEST_F(TlsTest, TlsClientIsToldThatTheNodeIsPlaintext) {
  const LinuxNetworkOptions options = make_dialer_options();
  server_options_.tls.reset();
  start_server();
  expect_rejection(options, Channel::kClient, "does not use TLS", "both sides or neither use TLS");
}

TEST_F(TlsTest, PeerCertificateIsBoundToItsNodeId) {
  start_server();
  Network& client = add_network(make_dialer_options());
  EXPECT_THAT(dial_server(client, Channel::kClient, 3).error, testing::HasSubstr("CN=node-3"));

  const FileDescriptor socket = connect_raw_socket();
  TlsContext context(issue_files({kClusterId, Role::kPeer, "node-2"}), kClusterId, 2);
  const std::unique_ptr<TlsStream> stream = dial_tls(context, socket);
  stream->write_bytes(view_bytes(Hello{.channel = Channel::kPeer, .cluster_id = kClusterId, .sender_id = 4}));
  EXPECT_TRUE(wait_until([] { return count_log_lines("node 4 needs a certificate with CN=node-4") > 0; }));
  EXPECT_EQ(listener_->accept_connection(), nullptr);
}

TEST_F(TlsTest, OtherRolesCannotClaimANodeId) {
  start_server();
  for (const Role role : {Role::kClient, Role::kSubscriber, Role::kAdmin}) {
    TlsContext context(issue_files({kClusterId, role, get_name(role)}), kClusterId, 0);
    for (const Channel channel : {Channel::kPeer, Channel::kClient, Channel::kStream, Channel::kAdmin}) {
      const FileDescriptor socket = connect_raw_socket();
      const std::unique_ptr<TlsStream> stream = dial_tls(context, socket);
      stream->write_bytes(view_bytes(Hello{.channel = channel, .cluster_id = kClusterId, .sender_id = 2}));
      std::array<std::byte, sizeof(Hello)> answer{};
      ASSERT_TRUE(wait_until([&] { return stream->read_bytes(answer).size_bytes == answer.size(); }));
      EXPECT_GT(load_struct<Hello>(answer).error_size_bytes, 0) << get_name(role) << " " << static_cast<int>(channel);
    }
  }
  EXPECT_EQ(listener_->accept_connection(), nullptr);
}

TEST_F(TlsTest, IdentityDependsOnTheSubjectAndSurvivesRenewal) {
  start_server();
  const auto connect_as = [&](const std::string& name) {
    return connect_pair(add_network(make_options(issue_files({kClusterId, Role::kClient, name}))))[1]
        ->get_info()
        .identity;
  };
  const std::uint64_t identity = connect_as("gateway-1");
  EXPECT_EQ(connect_as("gateway-1"), identity);
  EXPECT_NE(connect_as("gateway-2"), identity);
}

TEST_F(TlsTest, NodeRefusesToStartWithUnusableFiles) {
  const auto expect_refusal = [&](TlsFiles files, const std::string& cause) {
    server_options_.tls = std::move(files);
    EXPECT_THAT([&] { start_server(); }, match_error(cause));
  };
  const TlsFiles other_node = issue_files({kClusterId, Role::kPeer, "node-2"});
  expect_refusal(other_node, "CN=node-1");
  expect_refusal({node_files_.ca_path, node_files_.certificate_path, other_node.key_path}, "key values mismatch");
  expect_refusal(get_tls_files(directory_.get_path(), "missing"), "missing.pem: No such file");
  expect_refusal(issue_files({kClusterId, Role::kPeer, "node-1", -1}), "certificate has expired");
}

TEST_F(TlsTest, ChangedFilesAreReloadedAndInvalidOnesIgnored) {
  start_server();
  const TlsFiles foreign_files = issue_foreign_files();
  Network& foreign_client = add_network(make_options(foreign_files));
  EXPECT_EQ(dial_server(foreign_client).status, DialStatus::kRejected);
  std::ofstream(node_files_.ca_path, std::ios::app)
      << std::ifstream(foreign_files.key_path.parent_path() / "ca.pem").rdbuf();
  EXPECT_TRUE(wait_until([] { return count_log_lines("node-1.pem") > 0; }));
  EXPECT_EQ(dial_server(foreign_client).status, DialStatus::kConnected);

  std::ofstream(node_files_.certificate_path) << "not a certificate";
  EXPECT_TRUE(wait_until([] { return count_log_lines("keeping the previous TLS certificates") > 0; }));
  EXPECT_EQ(dial_server(foreign_client).status, DialStatus::kConnected);
}

TEST_F(TlsTest, RenewalIsLoadedOnceItBecomesValid) {
  TlsContext context(node_files_, kClusterId, 1);
  const auto open_file = [](const fs::path& path, const char* mode) {
    return BioPointer(BIO_new_file(path.c_str(), mode));
  };
  const OpensslPointer<X509, X509_free> renewal(
      PEM_read_bio_X509(open_file(node_files_.certificate_path, "r").get(), nullptr, nullptr, nullptr));
  const OpensslPointer<EVP_PKEY, EVP_PKEY_free> authority_key(
      PEM_read_bio_PrivateKey(open_file(directory_.get_path() / "ca.key", "r").get(), nullptr, nullptr, nullptr));
  X509_gmtime_adj(X509_getm_notBefore(renewal.get()), 2);
  ASSERT_GT(X509_sign(renewal.get(), authority_key.get(), nullptr), 0);
  ASSERT_EQ(PEM_write_bio_X509(open_file(node_files_.certificate_path, "w").get(), renewal.get()), 1);

  EXPECT_TRUE(wait_until([&] {
    context.reload_changed_files();
    return X509_cmp(SSL_get_certificate(context.create_ssl().get()), renewal.get()) == 0;
  }));
  EXPECT_LT(X509_cmp_current_time(X509_get0_notBefore(renewal.get())), 0);
  EXPECT_LE(count_log_lines("keeping the previous TLS certificates"), 1);
}

TEST_F(TlsTest, CorruptRecordClosesWithoutAllocatingOrFaulting) {
  start_server();
  const auto pair = connect_pair(add_network(make_dialer_options()));
  std::array<std::uint8_t, 37> record{23, 3, 3, 0, 32};
  send_to_socket(dynamic_cast<LinuxConnection&>(*pair[0]).get_socket(), std::as_bytes(std::span(record)));
  const auto wait_closed = [&](Connection& connection) {
    return wait_until([&] { return connection.read_bytes(std::as_writable_bytes(std::span(record))).is_closed; });
  };
  bool are_both_closed = false;
  populate_code_pages();
  std::thread([&] {
    expect_no_allocation_or_fault([&] { are_both_closed = wait_closed(*pair[1]) && wait_closed(*pair[0]); });
  }).join();
  EXPECT_TRUE(are_both_closed);
}

TEST_F(TlsTest, IssuesPrivateKeysAndRefusesUnsafeRequests) {
  EXPECT_EQ(fs::status(node_files_.key_path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_THAT([&] { create_certificate_authority(directory_.get_path(), kClusterId); }, match_error("already has"));
  for (const char* name : {"", "ca", "../client", "a b", "node-1"}) {
    EXPECT_THAT([&] { issue_certificate(directory_.get_path(), {kClusterId, Role::kClient, name}); },
                match_error("certificate name"));
  }
}

}  // namespace
}  // namespace flatlog
