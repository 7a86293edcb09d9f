#include "tls/tls_context.h"

#include <openssl/err.h>
#include <sys/stat.h>

#include <algorithm>
#include <ctime>
#include <utility>

#include "base/bytes.h"
#include "base/check.h"
#include "base/checksum.h"
#include "base/logging.h"
#include "tls/local_certificate.h"
#include "tls/openssl_cleanup.h"
#include "tls/tls_handshake.h"

namespace flatlog {
namespace {

// Returns the earliest expiry of the certificates from `first_index` on.
std::int64_t get_chain_expiry_s(const STACK_OF(X509) & chain, int first_index) {
  std::int64_t expiry_s = get_expiry_s(*sk_X509_value(&chain, sk_X509_num(&chain) - 1));
  for (int index = first_index; index < sk_X509_num(&chain); ++index) {
    expiry_s = std::min(expiry_s, get_expiry_s(*sk_X509_value(&chain, index)));
  }
  return expiry_s;
}

AuthorityId compute_authority_id(const X509& certificate) {
  const ASN1_BIT_STRING* key = X509_get0_pubkey_bitstr(&certificate);
  return compute_checksum(std::as_bytes(std::span(ASN1_STRING_get0_data(key), ASN1_STRING_length(key))));
}

// Replaces OpenSSL's verification of a remote chain, with the same outcome.
int verify_and_limit_session(X509_STORE_CTX* verifier, void* /*context*/) {
  const int result = X509_verify_cert(verifier);
  if (result != 1) return 0;
  const auto* ssl = static_cast<SSL*>(X509_STORE_CTX_get_ex_data(verifier, SSL_get_ex_data_X509_STORE_CTX_idx()));
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(verifier);
  limit_session_lifetime(*ssl, get_chain_expiry_s(*chain, 0));
  // A resumed session has no chain, but keeps this data.
  const AuthorityId authority_id = compute_authority_id(*sk_X509_value(chain, sk_X509_num(chain) - 1));
  return SSL_SESSION_set1_ticket_appdata(SSL_get_session(ssl), &authority_id, sizeof(authority_id));
}

// `chain` starts with the node's certificate.
void record_node_expiries(const STACK_OF(X509) & chain, CertificateExpiries& expiries) {
  expiries.set_local_expiries(get_expiry_s(*sk_X509_value(&chain, 0)), get_chain_expiry_s(chain, 1));
}

bool has_learner_certificate(const SSL_CTX& context) {
  return CertificateSubject(*SSL_CTX_get0_certificate(&context)).is_learner();
}

void configure_protocol(SSL_CTX* context) {
  check_openssl(context != nullptr && SSL_CTX_set1_groups_list(context, "X25519:P-256") == 1, "configure TLS 1.3");
  TlsHandshake::configure_context(*context);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // A CA in ca.pem need not be a root. Trusting its root would let every other CA below that one grant roles.
  X509_STORE_set_flags(SSL_CTX_get_cert_store(context), X509_V_FLAG_PARTIAL_CHAIN);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  // Without NO_AUTO_CHAIN, each handshake verifies the local chain, and sends a CA that the remote side must parse.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_default_passwd_cb(context, refuse_passphrase);
}

}  // namespace

AuthorityId get_remote_authority_id(const SSL& ssl) {
  void* data = nullptr;
  std::size_t size_bytes = 0;
  SSL_SESSION_get0_ticket_appdata(SSL_get_session(&ssl), &data, &size_bytes);
  if (size_bytes != sizeof(AuthorityId)) throw_error("the TLS session does not record the CA of its certificate");
  return load_struct<AuthorityId>(Bytes(static_cast<const std::byte*>(data), size_bytes));
}

TlsContext::TlsContext(TlsFiles files, ClusterId cluster_id, ReplicaId node_id, CertificateExpiries* expiries,
                       std::size_t max_session_count, ServerRequirements requirements)
    : files_(std::move(files)),
      cluster_id_(cluster_id),
      node_id_(node_id),
      expiries_(expiries),
      max_session_count_(max_session_count),
      requirements_(std::move(requirements)),
      file_versions_(read_file_versions()),
      context_(load_context()),
      is_promoted_(!has_learner_certificate(*context_)) {}

TlsContext::~TlsContext() {
  const OpensslCleanupGuard guard;
  sessions_.clear();
  context_.reset();
}

SslPointer TlsContext::create_ssl() {
  const std::scoped_lock lock(mutex_);
  SslPointer ssl(SSL_new(context_.get()));
  check_openssl(ssl != nullptr, "create a TLS connection");
  return ssl;
}

SslPointer TlsContext::create_dialing_ssl(ReplicaId recipient_id) {
  SslPointer ssl = create_ssl();
  const std::scoped_lock lock(mutex_);
  const auto stored = sessions_.find(recipient_id);
  if (stored == sessions_.end() || !is_session_current(*stored->second)) return ssl;
  // A handshake modifies its session, and several run at once.
  const SessionPointer session(SSL_SESSION_dup(stored->second.get()));
  check_openssl(session != nullptr && SSL_set_session(ssl.get(), session.get()) == 1, "resume a TLS session");
  return ssl;
}

void TlsContext::store_session(const SSL& ssl, ReplicaId recipient_id) {
  if (!is_ticket_negotiated(ssl)) return;
  const std::scoped_lock lock(mutex_);
  // A handshake that began before a reload was verified with the previous CA.
  if (SSL_get_SSL_CTX(&ssl) != context_.get()) return;
  SessionPointer session(SSL_SESSION_dup(SSL_get_session(&ssl)));
  if (session != nullptr) sessions_[recipient_id] = std::move(session);
}

std::shared_ptr<const void> TlsContext::record_client_certificate(const SSL& ssl) const {
  if (expiries_ == nullptr) return nullptr;
  const X509& certificate = *SSL_get0_peer_certificate(&ssl);
  const CertificateSubject subject(certificate);
  std::string name = subject.get_display_name();
  std::ranges::replace_if(name, [](char character) { return character < ' ' || character > '~'; }, '?');
  std::int64_t expiry_s = get_expiry_s(certificate);
  // A resumed session has no verified chain. An intermediate that has already expired was not part of it.
  const STACK_OF(X509)* intermediates = SSL_get_peer_cert_chain(&ssl);
  for (int index = 0; index < sk_X509_num(intermediates); ++index) {
    const std::int64_t intermediate_expiry_s = get_expiry_s(*sk_X509_value(intermediates, index));
    if (intermediate_expiry_s > std::time(nullptr)) expiry_s = std::min(expiry_s, intermediate_expiry_s);
  }
  return expiries_->record_client_expiry(name, expiry_s, subject.get_stamp());
}

const std::atomic<bool>* TlsContext::find_promotion_flag(const SSL& ssl) const {
  return has_learner_certificate(*SSL_get_SSL_CTX(&ssl)) ? &is_promoted_ : nullptr;
}

std::set<AuthorityId> TlsContext::list_authority_ids() {
  const std::scoped_lock lock(mutex_);
  STACK_OF(X509)* certificates = X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(context_.get()));
  check_openssl(certificates != nullptr, "list the CAs of " + files_.ca_path.native());
  std::set<AuthorityId> ids;
  for (int index = 0; index < sk_X509_num(certificates); ++index)
    ids.insert(compute_authority_id(*sk_X509_value(certificates, index)));
  sk_X509_pop_free(certificates, X509_free);
  return ids;
}

void TlsContext::reload_changed_files() {
  std::string file_versions = read_file_versions();
  if (file_versions == file_versions_) return;
  try {
    ContextPointer context = load_context();
    // load_context checks this only for a server.
    const X509* certificate = SSL_CTX_get0_certificate(context.get());
    if (X509_cmp_current_time(X509_get0_notBefore(certificate)) > 0) {
      throw_error("{} is not yet valid", files_.certificate_path.native());
    }
    if (X509_cmp_current_time(X509_get0_notAfter(certificate)) < 0) {
      throw_error("{} has expired", files_.certificate_path.native());
    }
    // Established connections would hide that a voter has lost its vote, until several had.
    if (is_promoted_ && has_learner_certificate(*context)) {
      throw_error(
          "{} has the role learner, but the certificate in use can vote; run `flatlog admin issue-certificate "
          "--replica {} --voter`, or restart this replica if it is not a voter",
          files_.certificate_path.native(), node_id_);
    }
    const std::scoped_lock lock(mutex_);
    context_.swap(context);
    is_promoted_ = !has_learner_certificate(*context_);
    sessions_.clear();
  } catch (const Error& error) {
    if (std::exchange(refused_file_versions_, file_versions) != file_versions) {
      log_message(LogLevel::kError, "keeping the previous TLS certificates: {}", error.what());
    }
    return;
  }
  file_versions_ = std::move(file_versions);
  log_message(LogLevel::kInfo, "reloaded TLS certificate {}", files_.certificate_path.native());
}

TlsContext::ContextPointer TlsContext::load_context() const {
  const OpensslCleanupGuard guard;
  register_openssl_use();
  ERR_clear_error();
  ContextPointer context(SSL_CTX_new(TLS_method()));
  configure_protocol(context.get());
  if (node_id_ != 0) {
    enable_ticket_issuing(*context, max_session_count_);
  } else {
    enable_ticket_requests(*context);
  }
  SSL_CTX_set_cert_verify_callback(context.get(), verify_and_limit_session, nullptr);
  check_openssl(SSL_CTX_load_verify_file(context.get(), files_.ca_path.c_str()) == 1,
                "load CA certificate " + files_.ca_path.native());
  check_openssl(SSL_CTX_use_certificate_chain_file(context.get(), files_.certificate_path.c_str()) == 1,
                "load certificate " + files_.certificate_path.native());
  check_openssl(
      SSL_CTX_use_PrivateKey_file(context.get(), files_.key_path.c_str(), SSL_FILETYPE_PEM) == 1 &&
          SSL_CTX_check_private_key(context.get()) == 1,
      fmt::format("load {} as the unencrypted key of {}", files_.key_path.native(), files_.certificate_path.native()));
  if (node_id_ != 0 || requirements_.check_certificate) validate_server_certificate(*context);
  return context;
}

void TlsContext::validate_server_certificate(SSL_CTX& context) const {
  X509* certificate = SSL_CTX_get0_certificate(&context);
  const std::string& path = files_.certificate_path.native();
  if (node_id_ == 0) {
    requirements_.check_certificate(*certificate);
  } else if (const std::string cause = CertificateSubject(*certificate).check_node(cluster_id_, node_id_);
             !cause.empty()) {
    throw_error("cannot use {}: {}", path, cause);
  }
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(&context, static_cast<void*>(&intermediates));
  std::vector purposes{"ssl_server"};
  if (node_id_ != 0 || requirements_.dials_servers) purposes.push_back("ssl_client");
  OpensslPointer<X509_STORE_CTX, X509_STORE_CTX_free> verifier;
  for (const char* purpose : purposes) {
    verifier.reset(X509_STORE_CTX_new());
    check_openssl(
        verifier != nullptr &&
            X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(&context), certificate, intermediates) == 1 &&
            X509_STORE_CTX_set_default(verifier.get(), purpose) == 1,
        "verify " + path);
    if (X509_verify_cert(verifier.get()) == 1) continue;
    throw_error("cannot use {} with CA {}: {}; issue a new certificate", path, files_.ca_path.native(),
                X509_verify_cert_error_string(X509_STORE_CTX_get_error(verifier.get())));
  }
  if (expiries_ != nullptr) record_node_expiries(*X509_STORE_CTX_get0_chain(verifier.get()), *expiries_);
}

std::string TlsContext::read_file_versions() const {
  std::string versions;
  for (const std::filesystem::path* path : {&files_.ca_path, &files_.certificate_path, &files_.key_path}) {
    struct stat status{};
    stat(path->c_str(), &status);  // A missing file has the all-zero version.
    versions +=
        fmt::format("{} {} {} {};", status.st_ino, status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
  }
  return versions;
}

}  // namespace flatlog
