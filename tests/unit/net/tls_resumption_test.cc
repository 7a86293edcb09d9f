#include "tls/tls_resumption.h"

#include <link.h>
#include <openssl/pem.h>

#include <ctime>
#include <deque>
#include <future>

#include "network_fixture.h"
#include "tls/tls_context.h"
#include "tls/tls_handshake.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;

class TlsResumptionTest : public NetworkFixture {
 protected:
  enum class Outcome : std::uint8_t { kFailed, kFull, kResumed };

  TlsResumptionTest() {
    enable_tls();
    node_files_ = get_tls_files(directory_.get_path(), "node-1");
    client_files_ = issue_files({kClusterId, CertificateRole::kClient, "gateway"});
    client_files_.ca_path = directory_.get_path() / "client-ca.pem";
    fs::copy_file(node_files_.ca_path, client_files_.ca_path);
    create_certificate_authority(directory_.get_path() / "other", kClusterId);
  }

  // Also checks that the two streams continue with the same sequence numbers.
  static Outcome run_handshake(TlsContext& client, TlsContext& node) {
    std::array<int, 2> descriptors{};
    CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()) == 0);
    const std::array sockets{FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
    std::array handshakes{TlsHandshake(client.create_dialing_ssl(1), sockets[0], TlsSide::kDialing, kGibibyte),
                          TlsHandshake(node.create_ssl(), sockets[1], TlsSide::kAccepting, kGibibyte)};
    std::array<std::unique_ptr<TlsStream>, 2> streams;
    for (std::size_t step = 0; step < 8; ++step) {
      if (streams[step % 2] == nullptr) streams[step % 2] = handshakes[step % 2].advance_handshake();
      if (handshakes[step % 2].get_failure()) return Outcome::kFailed;
    }
    CHECK(streams[0] != nullptr && streams[1] != nullptr);
    client.store_session(handshakes[0].get_ssl(), 1);
    for (std::size_t side = 0; side < 2; ++side) {
      std::array<std::byte, 5> message{};
      streams[side]->write_bytes(message);
      EXPECT_EQ(streams[1 - side]->read_bytes(message).size_bytes, message.size());
    }
    EXPECT_EQ(handshakes[0].get_remote_subject().check_node(kClusterId, 1), "");
    EXPECT_EQ(handshakes[1].get_remote_subject().check_role(kClusterId, CertificateRole::kClient), "");
    return SSL_session_reused(&handshakes[1].get_ssl()) == 1 ? Outcome::kResumed : Outcome::kFull;
  }

  void set_remaining_validity(const fs::path& path, int remaining_s) const {
    const OpensslPointer<X509, X509_free> certificate(
        PEM_read_bio_X509(BioPointer(BIO_new_file(path.c_str(), "r")).get(), nullptr, nullptr, nullptr));
    const OpensslPointer<EVP_PKEY, EVP_PKEY_free> authority_key(PEM_read_bio_PrivateKey(
        BioPointer(BIO_new_file((directory_.get_path() / "ca.key").c_str(), "r")).get(), nullptr, nullptr, nullptr));
    X509_gmtime_adj(X509_getm_notAfter(certificate.get()), remaining_s);
    CHECK(X509_sign(certificate.get(), authority_key.get(), nullptr) > 0);
    CHECK(PEM_write_bio_X509(BioPointer(BIO_new_file(path.c_str(), "w")).get(), certificate.get()) == 1);
  }

  TlsFiles node_files_;
  TlsFiles client_files_;
};

TEST_F(TlsResumptionTest, FurtherConnectionsResumeUntilTheNodeRestarts) {
  TlsContext client(client_files_, kClusterId, 0);
  for (int start_count = 0; start_count < 2; ++start_count) {
    TlsContext node(node_files_, kClusterId, 1);
    EXPECT_EQ(run_handshake(client, node), Outcome::kFull);
    EXPECT_EQ(run_handshake(client, node), Outcome::kResumed);
    EXPECT_EQ(run_handshake(client, node), Outcome::kResumed);
  }
}

TEST_F(TlsResumptionTest, NodeKeepsOnlyItsLastSessions) {
  constexpr std::size_t kMaxSessionCount = 3;
  TlsContext node(node_files_, kClusterId, 1, nullptr, kMaxSessionCount);
  std::deque<TlsContext> clients;
  while (clients.size() < kMaxSessionCount + 2) {
    ASSERT_EQ(run_handshake(clients.emplace_back(client_files_, kClusterId, 0), node), Outcome::kFull);
  }
  for (std::size_t index = 2; index < clients.size(); ++index) {
    EXPECT_EQ(run_handshake(clients[index], node), Outcome::kResumed);
  }
  EXPECT_EQ(run_handshake(clients.front(), node), Outcome::kFull);
}

// The loader's mutex has no fork handler, so a child that inherits it as locked blocks in its own first use.
TEST_F(TlsResumptionTest, ClientContextNeedsNoMutexOfTheLoader) {
  const auto create_context = [&] { const TlsContext client(client_files_, kClusterId, 0); };
  create_context();
  std::future<void> creation;
  std::function<int()> wait_for_creation = [&] {
    creation = std::async(std::launch::async, create_context);
    return creation.wait_for(std::chrono::seconds(60)) == std::future_status::ready ? 1 : -1;
  };
  const auto call_function = [](dl_phdr_info*, std::size_t, void* function) {
    return (*static_cast<std::function<int()>*>(function))();
  };
  EXPECT_EQ(dl_iterate_phdr(call_function, &wait_for_creation), 1);
}

TEST_F(TlsResumptionTest, NodeRefusesATicketAfterItsCaIsRemoved) {
  TlsContext client(client_files_, kClusterId, 0);
  TlsContext node(node_files_, kClusterId, 1);
  ASSERT_EQ(run_handshake(client, node), Outcome::kFull);
  const fs::path other_directory = directory_.get_path() / "other";
  issue_certificate(other_directory, {kClusterId, CertificateRole::kPeer, "node-1"});
  for (const char* name : {"ca.pem", "node-1.pem", "node-1.key"}) {
    fs::copy_file(other_directory / name, directory_.get_path() / name, fs::copy_options::overwrite_existing);
  }
  node.reload_changed_files();
  EXPECT_EQ(run_handshake(client, node), Outcome::kFailed);
}

TEST_F(TlsResumptionTest, ClientOffersNoTicketAfterItsCaIsRemoved) {
  TlsContext client(client_files_, kClusterId, 0);
  TlsContext node(node_files_, kClusterId, 1);
  ASSERT_EQ(run_handshake(client, node), Outcome::kFull);
  fs::rename(directory_.get_path() / "other" / "ca.pem", client_files_.ca_path);
  client.reload_changed_files();
  EXPECT_EQ(run_handshake(client, node), Outcome::kFailed);
}

TEST_F(TlsResumptionTest, CertificateNearItsExpiryIsVerifiedAgain) {
  const fs::path backup_path = directory_.get_path() / "backup.pem";
  for (const fs::path& path : {client_files_.certificate_path, node_files_.certificate_path}) {
    fs::copy_file(path, backup_path);
    set_remaining_validity(path, 59);
    TlsContext client(client_files_, kClusterId, 0);
    TlsContext node(node_files_, kClusterId, 1);
    ASSERT_EQ(run_handshake(client, node), Outcome::kFull);
    // OpenSSL's cache counts whole seconds.
    const std::time_t issue_time_s = std::time(nullptr);
    ASSERT_TRUE(wait_until([&] { return std::time(nullptr) > issue_time_s; }));
    EXPECT_EQ(run_handshake(client, node), Outcome::kFull) << path;
    fs::rename(backup_path, path);
  }
}

}  // namespace
}  // namespace flatlog
