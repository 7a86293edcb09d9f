#include "tls/certificates.h"

#include <sys/stat.h>
#include <unistd.h>

#include "support/io_test_support.h"
#include "support/known_issue.h"
#include "tls/openssl.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;

class CertificatesTest : public testing::Test {
 protected:
  static constexpr ClusterId kClusterId = 7;

  CertificatesTest() { create_certificate_authority(path_, kClusterId); }

  TestDirectory directory_;
  fs::path path_ = directory_.get_path();
};

TEST_F(CertificatesTest, KeyOfAnOldCaRemovesNoNewerCa) {
  fs::rename(path_ / "ca.key", path_ / "offline");
  add_certificate_authority(path_, kClusterId);
  fs::rename(path_ / "offline", path_ / "ca.key");
  EXPECT_THAT([&] { remove_old_certificate_authorities(path_); }, match_error("not the key of the newest CA"));
  add_certificate_authority(path_, kClusterId);
  EXPECT_EQ(remove_old_certificate_authorities(path_), 2);
}

TEST_F(CertificatesTest, RenewalByRootKeepsTheOwner) {
  if (geteuid() != 0) GTEST_SKIP() << "changing an owner needs root";
  constexpr uid_t kServiceUserId = 4321;
  const CertificateRequest request{kClusterId, CertificateRole::kPeer, "node-1"};
  const fs::path key_path = get_tls_files(path_, request.name).key_path;
  issue_certificate(path_, request);
  ASSERT_EQ(chown(key_path.c_str(), kServiceUserId, kServiceUserId), 0);
  issue_certificate(path_, request);
  struct stat status{};
  ASSERT_EQ(stat(key_path.c_str(), &status), 0);
  EXPECT_EQ(status.st_uid, kServiceUserId);
}

TEST_F(CertificatesTest, NewGatewayGetsTheLeastRoleAndARenewalKeepsItsRoles) {
  using testing::ElementsAre;
  for (const std::optional role : {std::optional<CertificateRole>(), std::optional(CertificateRole::kClient)}) {
    CertificateRequest request{kClusterId, role, role ? "gateway-1" : "gateway-2"};
    EXPECT_THAT(issue_certificate(path_, request), ElementsAre("client", "authorizer"));
    issue_certificate(path_, {.cluster_id = kClusterId,
                              .role = CertificateRole::kClient,
                              .name = request.name,
                              .command_roles = {CommandRole::kClearing}});
    EXPECT_THAT(issue_certificate(path_, request), ElementsAre("client", "clearing"));
  }
  EXPECT_THAT(issue_certificate(path_, {kClusterId, CertificateRole::kClient, "client"}),
              ElementsAre("client", "authorizer", "clearing", "account_admin"));
}

CertificateSubject make_subject(const std::vector<std::string>& roles) {
  const OpensslPointer<X509, X509_free> certificate(X509_new());
  for (const std::string& role : roles) {
    X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate.get()), NID_organizationalUnitName, MBSTRING_UTF8,
                               get_octets(role), -1, -1, 0);
  }
  return CertificateSubject(*certificate);
}

std::uint8_t get_withheld_roles(const std::vector<std::string>& roles) {
  return make_subject(roles).get_withheld_roles();
}

TEST(CertificateSubjectTest, OnlyAClientWithoutCommandRolesHasAll) {
  EXPECT_EQ(get_withheld_roles({"client"}), 0);
  EXPECT_EQ(get_withheld_roles({"client", "authorizer"}), 0b110);
  EXPECT_EQ(get_withheld_roles({"admin"}), 0b111) << "the admin channel also accepts commands";
}

// Version 0.3.0 wrote only the role `client` for each gateway, and only `peer` for each replica.
TEST(CertificateSubjectTest, KnownIssueGatewayOfVersion03HasAllRoles) {
  check_known_issue(get_withheld_roles({"client"}) != 0, "a gateway's certificate of 0.3.0 has every command role");
}

TEST(CertificateSubjectTest, KnownIssueLearnerOfVersion03HasAVotersRights) {
  ASSERT_TRUE(make_subject({"peer", "learner"}).is_learner());
  check_known_issue(make_subject({"peer"}).is_learner(), "a learner's certificate of 0.3.0 counts as a voter's");
}

}  // namespace
}  // namespace flatlog
