#include "tls/certificates.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/checksum.h"
#include "os/private_directory.h"
#include "os/small_file.h"
#include "os/socket.h"
#include "tls/openssl.h"

namespace flatlog {
namespace {

using CertificatePointer = OpensslPointer<X509, X509_free>;
using KeyPointer = OpensslPointer<EVP_PKEY, EVP_PKEY_free>;

constexpr std::string_view kAuthorityName = "ca";
constexpr int kAuthorityValidityDays = 7300;
constexpr int kBackdatingDays = 1;  // Tolerates clock skew between hosts.
constexpr std::size_t kMaxNameSize = 64;

KeyPointer generate_key() {
  KeyPointer key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  check_openssl(key != nullptr, "generate a P-256 key");
  return key;
}

template <typename Pointer, typename Reader>
Pointer read_pem_file(const std::filesystem::path& path, Reader read_object) {
  const BioPointer file(BIO_new_file(path.c_str(), "r"));
  Pointer object(file == nullptr ? nullptr : read_object(file.get(), nullptr, refuse_passphrase, nullptr));
  check_openssl(object != nullptr, "read " + path.native());
  return object;
}

// Replaces `path` atomically, so that a running node never loads half a file. The mode is 0600.
template <typename Writer>
void write_pem_file(const std::filesystem::path& path, Writer write_object) {
  const BioPointer output(BIO_new(BIO_s_secmem()));
  check_openssl(output != nullptr && write_object(output.get()), "encode " + path.native());
  char* text = nullptr;
  const auto size_bytes = static_cast<std::size_t>(BIO_get_mem_data(output.get(), &text));
  replace_file(path, std::as_bytes(std::span(text, size_bytes)));
}

void write_key(const std::filesystem::path& path, const EVP_PKEY& key) {
  write_pem_file(path, [&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, &key, nullptr, nullptr, 0, nullptr, nullptr) == 1;
  });
}

void write_certificates(const std::filesystem::path& path, std::span<const CertificatePointer> certificates) {
  write_pem_file(path, [&](BIO* output) {
    return std::ranges::all_of(certificates, [&](const CertificatePointer& certificate) {
      return PEM_write_bio_X509(output, certificate.get()) == 1;
    });
  });
}

std::vector<CertificatePointer> read_certificates(const std::filesystem::path& path) {
  ERR_clear_error();
  const BioPointer file(BIO_new_file(path.c_str(), "r"));
  std::vector<CertificatePointer> certificates;
  while (X509* certificate = file ? PEM_read_bio_X509(file.get(), nullptr, refuse_passphrase, nullptr) : nullptr) {
    certificates.emplace_back(certificate);
  }
  check_openssl(!certificates.empty() && ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE,
                "read " + path.native());
  ERR_clear_error();
  return certificates;
}

struct Authority {
  CertificatePointer certificate;
  KeyPointer key;
};

// ca.pem may hold several CAs, in any order.
Authority read_authority(const std::filesystem::path& directory) {
  const TlsFiles files = get_tls_files(directory, kAuthorityName);
  auto key = read_pem_file<KeyPointer>(files.key_path, PEM_read_bio_PrivateKey);
  for (CertificatePointer& certificate : read_certificates(files.ca_path)) {
    if (EVP_PKEY_eq(X509_get0_pubkey(certificate.get()), key.get()) == 1)
      return {std::move(certificate), std::move(key)};
  }
  throw_error("{} is not the key of any CA in {}; append the certificate of its CA", files.key_path.native(),
              files.ca_path.native());
}

void add_subject_field(X509& certificate, int field_id, const std::string& value) {
  check_openssl(X509_NAME_add_entry_by_NID(X509_get_subject_name(&certificate), field_id, MBSTRING_UTF8,
                                           reinterpret_cast<const unsigned char*>(value.c_str()), -1, -1, 0) == 1,
                "put \"" + value + "\" in a certificate subject");
}

void add_extension(X509& certificate, X509& issuer, int extension_id, const char* value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, &issuer, &certificate, nullptr, nullptr, 0);
  const OpensslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, &context, extension_id, value));
  check_openssl(extension != nullptr && X509_add_ext(&certificate, extension.get(), -1) == 1,
                "add a certificate extension");
}

CertificatePointer create_certificate(EVP_PKEY& key, ClusterId cluster_id, int validity_days) {
  CertificatePointer certificate(X509_new());
  std::uint64_t serial_number = 0;
  check_openssl(certificate != nullptr &&
                    RAND_bytes(reinterpret_cast<unsigned char*>(&serial_number), sizeof(serial_number)) == 1 &&
                    ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate.get()), serial_number) == 1 &&
                    X509_set_version(certificate.get(), X509_VERSION_3) == 1 &&
                    X509_set_pubkey(certificate.get(), &key) == 1 &&
                    X509_time_adj_ex(X509_getm_notBefore(certificate.get()), -kBackdatingDays, 0, nullptr) != nullptr &&
                    X509_time_adj_ex(X509_getm_notAfter(certificate.get()), validity_days, 0, nullptr) != nullptr,
                fmt::format("create a certificate with validity_days={}", validity_days));
  add_subject_field(*certificate, NID_organizationName, std::to_string(cluster_id));
  return certificate;
}

void sign_certificate(X509& certificate, X509& issuer, EVP_PKEY& issuer_key) {
  add_extension(certificate, issuer, NID_subject_key_identifier, "hash");
  add_extension(certificate, issuer, NID_authority_key_identifier, "keyid");
  check_openssl(X509_check_private_key(&issuer, &issuer_key) == 1 &&
                    X509_set_issuer_name(&certificate, X509_get_subject_name(&issuer)) == 1 &&
                    X509_sign(&certificate, &issuer_key, nullptr) > 0,
                "sign a certificate with ca.key");
}

void validate_name(const CertificateRequest& request) {
  const std::string& name = request.name;
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '_' || character == '.';
  };
  if (name.empty() || name.size() > kMaxNameSize || name == kAuthorityName || !std::ranges::all_of(name, is_allowed)) {
    throw_error(R"(certificate name "{}" must be 1 to {} letters, digits, '-', '_' or '.', and not "ca")", name,
                kMaxNameSize);
  }
  if (request.role && is_node_certificate_name(name) != (request.role == CertificateRole::kPeer)) {
    throw_error("certificate name \"{}\" does not fit role {}: role peer, and no other, has names of the form node-ID",
                name, get_name(*request.role));
  }
}

bool is_older(const X509& first, const X509& second) {
  return ASN1_TIME_compare(X509_get0_notBefore(&first), X509_get0_notBefore(&second)) < 0;
}

// Has no effect if `previous` is not valid yet.
void start_validity_after(X509& certificate, const X509& previous) {
  if (is_older(previous, certificate) || X509_cmp_current_time(X509_get0_notBefore(&previous)) > 0) return;
  const std::int64_t start_time_s = CertificateSubject(previous).get_stamp().start_time_s + 1;
  check_openssl(ASN1_TIME_set(X509_getm_notBefore(&certificate), start_time_s) != nullptr,
                "set the start of a certificate's validity");
}

// The result is newer than each of `previous` that is already valid.
Authority create_authority(ClusterId cluster_id, std::span<const CertificatePointer> previous = {}) {
  KeyPointer key = generate_key();
  CertificatePointer certificate = create_certificate(*key, cluster_id, kAuthorityValidityDays);
  for (const CertificatePointer& other : previous) start_validity_after(*certificate, *other);
  // Two CAs in one file need different subjects, since some verifiers try only the first with a matching one.
  std::uint64_t serial_number = 0;
  ASN1_INTEGER_get_uint64(&serial_number, X509_get0_serialNumber(certificate.get()));
  add_subject_field(*certificate, NID_commonName, fmt::format("flatlog CA {:016x}", serial_number));
  add_extension(*certificate, *certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  add_extension(*certificate, *certificate, NID_key_usage, "critical,keyCertSign,cRLSign");
  sign_certificate(*certificate, *certificate, *key);
  return {std::move(certificate), std::move(key)};
}

CertificateRole get_implied_role(std::string_view name) {
  if (is_node_certificate_name(name)) return CertificateRole::kPeer;
  for (const CertificateRole role : {CertificateRole::kSubscriber, CertificateRole::kAdmin}) {
    if (name == get_name(role)) return role;
  }
  return CertificateRole::kClient;
}

std::set<CommandRole> select_command_roles(const CertificateRequest& request) {
  if (!request.command_roles.empty()) return request.command_roles;
  if (request.name == get_name(CertificateRole::kClient)) return {kCommandRoles.begin(), kCommandRoles.end()};
  return {CommandRole::kAuthorizer};
}

bool keeps_subject(const std::filesystem::path& previous_path, const CertificateRequest& request) {
  if (!std::filesystem::exists(previous_path)) return false;
  if (!request.role) return true;
  if (request.role != CertificateRole::kClient || !request.command_roles.empty()) return false;
  const CertificateSubject subject(*read_pem_file<CertificatePointer>(previous_path, PEM_read_bio_X509));
  const auto has_role = [&](CertificateRole role) { return subject.check_role(request.cluster_id, role).empty(); };
  return has_role(CertificateRole::kClient) && !has_role(CertificateRole::kSubscriber) &&
         !has_role(CertificateRole::kAdmin);
}

// The subject holds the roles, and is the identity that owns sessions.
// Returns whether the certificate now names a host.
bool set_hosts(X509& certificate, const std::filesystem::path& previous_path, const CertificateRequest& request) {
  if (request.hosts.empty()) {
    if (!keeps_subject(previous_path, request)) return false;
    const auto previous = read_pem_file<CertificatePointer>(previous_path, PEM_read_bio_X509);
    X509_EXTENSION* hosts = X509_get_ext(previous.get(), X509_get_ext_by_NID(previous.get(), NID_subject_alt_name, -1));
    check_openssl(hosts == nullptr || X509_add_ext(&certificate, hosts, -1) == 1, "copy the hosts of a certificate");
    return hosts != nullptr;
  }
  if (!CertificateSubject(certificate).check_role(request.cluster_id, CertificateRole::kSubscriber).empty()) {
    throw_error("only a certificate with the role subscriber can name a host; add --role subscriber");
  }
  std::vector<std::string> names;
  for (const std::string& host : request.hosts) {
    const bool is_address = host != "localhost" && parse_numeric_address(host, 0);
    const auto is_allowed = [](unsigned char character) {
      return std::isalnum(character) != 0 || character == '-' || character == '.';
    };
    if (!is_address && (host.empty() || !std::ranges::all_of(host, is_allowed))) {
      throw_error("host \"{}\" is not valid; use a DNS name or an IP address, without a port", host);
    }
    names.push_back((is_address ? "IP:" : "DNS:") + host);
  }
  add_extension(certificate, certificate, NID_subject_alt_name, fmt::to_string(fmt::join(names, ",")).c_str());
  return true;
}

void set_subject(X509& certificate, const std::filesystem::path& previous_path, const CertificateRequest& request) {
  if (!keeps_subject(previous_path, request)) {
    const CertificateRole role = request.role.value_or(get_implied_role(request.name));
    add_subject_field(certificate, NID_organizationalUnitName, get_name(role));
    if (role == CertificateRole::kClient) {
      for (const CommandRole command_role : select_command_roles(request))
        add_subject_field(certificate, NID_organizationalUnitName, get_name(command_role));
    }
    if (role == CertificateRole::kSubscriber && !request.is_archiver && request.name != get_name(role))
      add_subject_field(certificate, NID_organizationalUnitName, kConsumerRoleName);
    add_subject_field(certificate, NID_commonName, request.name);
    return;
  }
  const auto previous = read_pem_file<CertificatePointer>(previous_path, PEM_read_bio_X509);
  if (!CertificateSubject(*previous).has_cluster_id(request.cluster_id)) {
    throw_error("{} is not a certificate of cluster {}; move it away", previous_path.native(), request.cluster_id);
  }
  check_openssl(X509_set_subject_name(&certificate, X509_get_subject_name(previous.get())) == 1,
                "copy the subject of " + previous_path.native());
}

}  // namespace

const char* get_name(CertificateRole role) noexcept {
  return std::array{"peer", "client", "subscriber", "admin"}[static_cast<std::size_t>(role)];
}

TlsFiles get_tls_files(const std::filesystem::path& directory, std::string_view name) {
  return {directory / "ca.pem", directory / fmt::format("{}.pem", name), directory / fmt::format("{}.key", name)};
}

std::string get_node_certificate_name(ReplicaId id) { return fmt::format("node-{}", id); }

bool is_node_certificate_name(std::string_view name) {
  constexpr std::string_view kPrefix = "node-";
  return name.starts_with(kPrefix) && name != kPrefix &&
         name.find_first_not_of("0123456789", kPrefix.size()) == std::string_view::npos;
}

std::uint64_t hash_certificate_name(std::string_view name) {
  return std::max<std::uint64_t>(compute_checksum(std::as_bytes(std::span(name))), 1);
}

CertificateStamp read_certificate_stamp(const std::filesystem::path& path, ClusterId cluster_id) {
  const auto certificate = read_pem_file<CertificatePointer>(path, PEM_read_bio_X509);
  const CertificateSubject subject(*certificate);
  if (!subject.has_cluster_id(cluster_id))
    throw_error("{} is not a certificate of cluster {}", path.native(), cluster_id);
  if (subject.get_roles().empty()) {
    throw_error("{} has no role. To revoke a CA, see \"Replace the CA\" in docs/operations/security.md", path.native());
  }
  if (X509_cmp_current_time(X509_get0_notBefore(certificate.get())) > 0)
    throw_error("{} is not yet valid", path.native());
  return subject.get_stamp();
}

void create_certificate_authority(const std::filesystem::path& directory, ClusterId cluster_id) {
  create_private_directory(directory);
  const TlsFiles files = get_tls_files(directory, kAuthorityName);
  if (std::filesystem::exists(files.certificate_path) || std::filesystem::exists(files.key_path)) {
    throw_error("{} already has ca.pem or ca.key; use another directory", directory.native());
  }
  const Authority authority = create_authority(cluster_id);
  write_key(files.key_path, *authority.key);
  write_certificates(files.ca_path, std::span(&authority.certificate, 1));
}

void add_certificate_authority(const std::filesystem::path& directory, ClusterId cluster_id) {
  const TlsFiles files = get_tls_files(directory, kAuthorityName);
  std::vector<CertificatePointer> certificates = read_certificates(files.ca_path);
  Authority authority = create_authority(cluster_id, certificates);
  certificates.push_back(std::move(authority.certificate));
  // In this order, ca.key has its certificate in ca.pem at every instant.
  write_certificates(files.ca_path, certificates);
  write_key(files.key_path, *authority.key);
}

std::size_t remove_old_certificate_authorities(const std::filesystem::path& directory) {
  const Authority authority = read_authority(directory);
  const std::filesystem::path ca_path = get_tls_files(directory, kAuthorityName).ca_path;
  const std::vector<CertificatePointer> authorities = read_certificates(ca_path);
  if (std::ranges::any_of(authorities, [&](const auto& other) { return is_older(*authority.certificate, *other); })) {
    throw_error(
        "ca.key is not the key of the newest CA in {}, so nothing would be revoked; run `flatlog admin add-ca` again, "
        "and keep the ca.key that it writes",
        ca_path.native());
  }
  std::vector<std::string> names = list_certificate_names(directory);
  std::erase_if(names, [&](const std::string& name) {
    const auto path = get_tls_files(directory, name).certificate_path;
    return X509_verify(read_pem_file<CertificatePointer>(path, PEM_read_bio_X509).get(), authority.key.get()) == 1;
  });
  if (!names.empty()) {
    throw_error(
        "these certificates are not from the CA of ca.key, and would stop working: {}; issue them again, or "
        "delete them from {}",
        fmt::join(names, ", "), directory.native());
  }
  write_certificates(ca_path, std::span(&authority.certificate, 1));
  return authorities.size() - 1;
}

std::vector<std::string> list_certificate_names(const std::filesystem::path& directory) {
  std::vector<std::string> names;
  for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator(directory)) {
    const std::filesystem::path& path = entry.path();
    if (path.extension() == ".pem" && path.stem() != kAuthorityName) names.push_back(path.stem());
  }
  std::ranges::sort(names);
  return names;
}

bool has_voter_certificate(const std::filesystem::path& directory, ReplicaId id) {
  const std::filesystem::path path = get_tls_files(directory, get_node_certificate_name(id)).certificate_path;
  if (!std::filesystem::exists(path)) return false;
  const CertificateSubject subject(*read_pem_file<CertificatePointer>(path, PEM_read_bio_X509));
  return !subject.is_observer() && !subject.is_learner();
}

void check_authority(const std::filesystem::path& directory) { std::ignore = read_authority(directory); }

std::vector<std::string> issue_certificate(const std::filesystem::path& directory, const CertificateRequest& request) {
  validate_name(request);
  const Authority authority = read_authority(directory);
  const TlsFiles files = get_tls_files(directory, request.name);
  // Certificates are public, so with the previous key, whoever had obtained that key could use the new certificate.
  const KeyPointer key = generate_key();
  const CertificatePointer certificate = create_certificate(*key, request.cluster_id, request.validity_days);
  set_subject(*certificate, files.certificate_path, request);
  // A revocation tells the certificates of one name apart by this time. The previous file may be unreadable.
  if (const BioPointer file(BIO_new_file(files.certificate_path.c_str(), "r")); file != nullptr) {
    const CertificatePointer previous(PEM_read_bio_X509(file.get(), nullptr, refuse_passphrase, nullptr));
    if (previous != nullptr) start_validity_after(*certificate, *previous);
  }
  ERR_clear_error();
  if (request.is_observer && !CertificateSubject(*certificate).is_observer()) {
    add_subject_field(*certificate, NID_organizationalUnitName, kObserverRoleName);
  }
  if (request.is_learner && !CertificateSubject(*certificate).is_learner()) {
    add_subject_field(*certificate, NID_organizationalUnitName, kLearnerRoleName);
  }
  std::vector<std::string> roles = CertificateSubject(*certificate).get_roles();
  const bool is_peer = std::ranges::count(roles, get_name(CertificateRole::kPeer)) > 0;
  const bool is_server = set_hosts(*certificate, files.certificate_path, request) || is_peer;
  X509& issuer = *authority.certificate;
  add_extension(*certificate, issuer, NID_basic_constraints, "critical,CA:FALSE");
  add_extension(*certificate, issuer, NID_key_usage, "critical,digitalSignature");
  add_extension(*certificate, issuer, NID_ext_key_usage, is_server ? "serverAuth,clientAuth" : "clientAuth");
  sign_certificate(*certificate, issuer, *authority.key);
  write_key(files.key_path, *key);
  write_certificates(files.certificate_path, std::span(&certificate, 1));
  return roles;
}

}  // namespace flatlog
