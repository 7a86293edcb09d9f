// Changes of tls_directory that end open connections.
#include <fstream>

#include "net/revocation_file.h"
#include "network_fixture.h"

namespace flatlog {
namespace {

class RevocationFilterTest : public NetworkFixture {
 protected:
  RevocationFilterTest() { enable_tls(); }

  static bool is_closed(Connection& connection) {
    std::array<std::byte, 1> buffer{};
    return connection.read_bytes(buffer).is_closed;
  }

  // Returns the options of a client with its own copy of the files, as on another machine.
  LinuxNetworkOptions copy_dialer_options(const std::string& directory_name) {
    LinuxNetworkOptions options = make_dialer_options();
    const std::filesystem::path path = directory_.get_path() / directory_name;
    std::filesystem::create_directory(path);
    for (const char* name : {"ca.pem", "client.pem", "client.key"})
      std::filesystem::copy(directory_.get_path() / name, path);
    options.tls = get_tls_files(path, "client");
    return options;
  }
};

TEST_F(RevocationFilterTest, RemovalOfACaClosesOnlyItsConnections) {
  const LinuxNetworkOptions old_options = copy_dialer_options("old");
  add_certificate_authority(directory_.get_path(), kClusterId);
  const LinuxNetworkOptions new_options = copy_dialer_options("new");
  start_server();
  Network& old_network = add_network(old_options);
  const auto full = connect_pair(old_network);
  const auto resumed = connect_pair(old_network);
  const auto current = connect_pair(add_network(new_options));

  issue_certificate(directory_.get_path(), {kClusterId, CertificateRole::kPeer, "node-1"});
  ASSERT_EQ(remove_old_certificate_authorities(directory_.get_path()), 1);
  EXPECT_TRUE(wait_until([&] { return is_closed(*full[0]); }));
  EXPECT_TRUE(wait_until([&] { return is_closed(*resumed[0]); }));
  EXPECT_FALSE(is_closed(*current[0]));
}

TEST_F(RevocationFilterTest, ClientEnforcesTheFileAtOnceAndAfterARestart) {
  start_server();
  const LinuxNetworkOptions options = copy_dialer_options("gateway");
  const auto connections = connect_pair(add_network(options));
  const CertificateStamp stamp = read_certificate_stamp(server_options_.tls->certificate_path, kClusterId);
  const std::filesystem::path path = get_revocation_path(directory_.get_path() / "gateway");
  RevocationFile(path, kClusterId).add_revocations({&stamp, 1}, 5);
  EXPECT_TRUE(wait_until([&] { return is_closed(*connections[1]); }));
  EXPECT_THAT(dial_server(add_network(options)).error, testing::HasSubstr("is revoked"));

  std::ofstream(path, std::ios::app) << "damage";
  EXPECT_THAT([&] { add_network(options); }, match_error("is damaged"));
}

TEST_F(RevocationFilterTest, FileOfAnotherClusterIsIgnoredAndReplaced) {
  start_server();
  const LinuxNetworkOptions options = copy_dialer_options("gateway");
  const CertificateStamp stamp = read_certificate_stamp(server_options_.tls->certificate_path, kClusterId);
  const std::filesystem::path path = get_revocation_path(directory_.get_path() / "gateway");
  RevocationFile(path, kClusterId + 1).add_revocations({&stamp, 1}, 5);
  EXPECT_EQ(dial_server(add_network(options)).error, "");

  RevocationFile(path, kClusterId).add_revocations(std::vector<CertificateStamp>{{7, 20}}, 1);
  EXPECT_THAT(RevocationFile(path, kClusterId).get_revocations(), testing::ElementsAre(CertificateStamp{7, 20}));
}

TEST(RevocationFileTest, ListOnlyGrowsAndKeepsItsMark) {
  const TestDirectory directory;
  const std::filesystem::path path = directory.get_path() / "revocations";
  RevocationFile(path).add_revocations(std::vector<CertificateStamp>{{7, 20}, {3, 10}}, 1);
  RevocationFile(path).add_revocations(std::vector<CertificateStamp>{{7, 19}, {3, 11}}, 2);
  EXPECT_THAT(RevocationFile(path).get_revocations(),
              testing::ElementsAre(CertificateStamp{3, 11}, CertificateStamp{7, 20}));
  for (const bool is_outdated : {true, false}) {
    RevocationFile(path).set_outdated(is_outdated);
    EXPECT_EQ(RevocationFile(path).is_outdated(), is_outdated);
  }
}

}  // namespace
}  // namespace flatlog
