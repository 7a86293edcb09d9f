#include "tls/certificates.h"

#include <fcntl.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "os/private_directory.h"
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
  std::string temporary_path = path.native() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_open()) throw_system_error("cannot create {}", path.native());
  const BioPointer output(BIO_new_fd(file.get(), BIO_NOCLOSE));
  if (output == nullptr || write_object(output.get()) != 1 || fsync(file.get()) != 0 ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    const std::string cause = describe_errno(errno);
    unlink(temporary_path.c_str());
    throw_error("cannot write {}: {}", path.native(), cause);
  }
}

void write_files(const TlsFiles& files, const X509& certificate, const EVP_PKEY* new_key) {
  if (new_key != nullptr) {
    write_pem_file(files.key_path, [&](BIO* output) {
      return PEM_write_bio_PrivateKey(output, new_key, nullptr, nullptr, 0, nullptr, nullptr);
    });
  }
  write_pem_file(files.certificate_path, [&](BIO* output) { return PEM_write_bio_X509(output, &certificate); });
  sync_directory_entries(std::filesystem::absolute(files.certificate_path).parent_path());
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
  if (name.starts_with("node-") != (request.role == CertificateRole::kPeer)) {
    throw_error("certificate name \"{}\" does not fit role {}: role peer, and no other, has names of the form node-ID",
                name, get_name(request.role));
  }
}

}  // namespace

const char* get_name(CertificateRole role) noexcept {
  return std::array{"peer", "client", "subscriber", "admin"}[static_cast<std::size_t>(role)];
}

TlsFiles get_tls_files(const std::filesystem::path& directory, std::string_view name) {
  return {directory / "ca.pem", directory / fmt::format("{}.pem", name), directory / fmt::format("{}.key", name)};
}

std::string get_node_certificate_name(ReplicaId id) { return fmt::format("node-{}", id); }

void create_certificate_authority(const std::filesystem::path& directory, ClusterId cluster_id) {
  create_private_directory(directory);
  const TlsFiles files = get_tls_files(directory, kAuthorityName);
  if (std::filesystem::exists(files.certificate_path) || std::filesystem::exists(files.key_path)) {
    throw_error("{} already has ca.pem or ca.key; use another directory", directory.native());
  }
  const KeyPointer key = generate_key();
  const CertificatePointer certificate = create_certificate(*key, cluster_id, kAuthorityValidityDays);
  add_subject_field(*certificate, NID_commonName, "flatlog CA");
  add_extension(*certificate, *certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  add_extension(*certificate, *certificate, NID_key_usage, "critical,keyCertSign,cRLSign");
  sign_certificate(*certificate, *certificate, *key);
  write_files(files, *certificate, key.get());
}

void issue_certificate(const std::filesystem::path& directory, const CertificateRequest& request) {
  validate_name(request);
  const TlsFiles authority_files = get_tls_files(directory, kAuthorityName);
  const auto authority = read_pem_file<CertificatePointer>(authority_files.certificate_path, PEM_read_bio_X509);
  const auto authority_key = read_pem_file<KeyPointer>(authority_files.key_path, PEM_read_bio_PrivateKey);

  const TlsFiles files = get_tls_files(directory, request.name);
  const bool has_key = std::filesystem::exists(files.key_path);
  const KeyPointer key = has_key ? read_pem_file<KeyPointer>(files.key_path, PEM_read_bio_PrivateKey) : generate_key();
  const CertificatePointer certificate = create_certificate(*key, request.cluster_id, request.validity_days);
  add_subject_field(*certificate, NID_organizationalUnitName, get_name(request.role));
  add_subject_field(*certificate, NID_commonName, request.name);
  add_extension(*certificate, *authority, NID_basic_constraints, "critical,CA:FALSE");
  add_extension(*certificate, *authority, NID_key_usage, "critical,digitalSignature");
  add_extension(*certificate, *authority, NID_ext_key_usage,
                request.role == CertificateRole::kPeer ? "serverAuth,clientAuth" : "clientAuth");
  sign_certificate(*certificate, *authority, *authority_key);
  write_files(files, *certificate, has_key ? nullptr : key.get());
}

}  // namespace flatlog
