#include "tls/openssl.h"

#include <openssl/err.h>

#include <algorithm>

#include "base/checksum.h"
#include "os/file_descriptor.h"

namespace flatlog {
namespace {

std::vector<std::string> get_field_values(const X509_NAME* name, int field_id) {
  std::vector<std::string> values;
  for (int index = X509_NAME_get_index_by_NID(name, field_id, -1); index >= 0;
       index = X509_NAME_get_index_by_NID(name, field_id, index)) {
    unsigned char* text = nullptr;
    const int size_bytes = ASN1_STRING_to_UTF8(&text, X509_NAME_ENTRY_get_data(X509_NAME_get_entry(name, index)));
    if (size_bytes >= 0) values.emplace_back(text, text + size_bytes);
    OPENSSL_free(text);
  }
  return values;
}

std::string format_name(const X509_NAME* name) {
  const BioPointer output(BIO_new(BIO_s_mem()));
  check_openssl(output != nullptr && X509_NAME_print_ex(output.get(), name, 0, XN_FLAG_RFC2253) >= 0,
                "format a certificate subject");
  char* text = nullptr;
  const auto size_bytes = static_cast<std::size_t>(BIO_get_mem_data(output.get(), &text));
  return {text, size_bytes};
}

}  // namespace

std::string take_openssl_error() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return describe_errno(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : fmt::format("OpenSSL error {:#x}", code);
}

void check_openssl(bool is_successful, std::string_view action) {
  if (!is_successful) throw_error("cannot {}: {}", action, take_openssl_error());
}

int refuse_passphrase(char* /*buffer*/, int /*size_bytes*/, int /*is_writing*/, void* /*context*/) { return -1; }

CertificateSubject::CertificateSubject(const X509& certificate) {
  const X509_NAME* name = X509_get_subject_name(&certificate);
  text_ = format_name(name);
  organizations_ = get_field_values(name, NID_organizationName);
  roles_ = get_field_values(name, NID_organizationalUnitName);
  names_ = get_field_values(name, NID_commonName);
  std::tm time{};
  if (ASN1_TIME_to_tm(X509_get0_notBefore(&certificate), &time) == 1) start_time_s_ = timegm(&time);
}

bool CertificateSubject::has_cluster_id(ClusterId cluster_id) const {
  return std::ranges::count(organizations_, std::to_string(cluster_id)) > 0;
}

bool CertificateSubject::is_observer() const { return std::ranges::count(roles_, kObserverRoleName) > 0; }

bool CertificateSubject::is_learner() const { return std::ranges::count(roles_, kLearnerRoleName) > 0; }

bool CertificateSubject::is_consumer() const { return std::ranges::count(roles_, kConsumerRoleName) > 0; }

std::uint8_t CertificateSubject::get_withheld_roles() const {
  std::uint8_t withheld_roles = 0;
  bool names_role = false;
  for (const CommandRole role : kCommandRoles) {
    const bool is_named = std::ranges::count(roles_, get_name(role)) > 0;
    if (!is_named) withheld_roles |= static_cast<std::uint8_t>(role);
    names_role = names_role || is_named;
  }
  return names_role || std::ranges::count(roles_, get_name(CertificateRole::kClient)) == 0 ? withheld_roles : 0;
}

std::string CertificateSubject::check_role(ClusterId cluster_id, CertificateRole role) const {
  if (!has_cluster_id(cluster_id)) {
    return fmt::format("cluster_id {0} needs a certificate with O={0}, not \"{1}\"", cluster_id, text_);
  }
  if (std::ranges::count(roles_, get_name(role)) == 0) {
    return fmt::format("role {0} needs a certificate with OU={0}, not \"{1}\"", get_name(role), text_);
  }
  return {};
}

std::string CertificateSubject::check_node(ClusterId cluster_id, ReplicaId node_id) const {
  if (std::string cause = check_role(cluster_id, CertificateRole::kPeer); !cause.empty()) return cause;
  const std::string name = get_node_certificate_name(node_id);
  if (names_.size() == 1 && names_.front() == name) return {};
  return fmt::format("node {} needs a certificate with CN={}, not \"{}\"", node_id, name, text_);
}

std::uint64_t CertificateSubject::compute_identity() const {
  return std::max<std::uint64_t>(compute_checksum(std::as_bytes(std::span(text_))), 1);
}

}  // namespace flatlog
