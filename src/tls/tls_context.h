#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "tls/certificate_expiries.h"
#include "tls/openssl.h"
#include "tls/tls_resumption.h"

namespace flatlog {

// A checksum of the public key of a CA in ca.pem.
using AuthorityId = std::uint64_t;

// Returns the CA that verified the remote certificate of `ssl`, whose handshake is complete, or of the resumed session.
AuthorityId get_remote_authority_id(const SSL& ssl);

// What a server other than a node requires of its own certificate, besides being current and issued by the CA.
struct ServerRequirements {
  std::function<void(X509&)> check_certificate;  // Throws Error.
  bool dials_servers = false;
};

// The TLS settings and certificates of one Network. Thread-safe, except for reload_changed_files.
class TlsContext {
 public:
  // Throws Error if a file is invalid. A node's certificate must also be current, issued by the CA,
  // and name `cluster_id` and `node_id`. `node_id` is 0 in a client. A node records its own and its clients'
  // expiries in `expiries`, if set, and can resume the last `max_session_count` sessions. Another server sets
  // `requirements`, which every load checks, and records its expiries likewise.
  TlsContext(TlsFiles files, ClusterId cluster_id, ReplicaId node_id, CertificateExpiries* expiries = nullptr,
             std::size_t max_session_count = 1, ServerRequirements requirements = {});
  ~TlsContext();
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;

  SslPointer create_ssl();
  // As create_ssl, but offers to resume the session that was stored for `recipient_id`, if it is current.
  SslPointer create_dialing_ssl(ReplicaId recipient_id);
  // Keeps the session of `ssl`, whose handshake is complete, if it received a ticket.
  void store_session(const SSL& ssl, ReplicaId recipient_id);
  // Calls CertificateExpiries::record_client_expiry for `ssl`, whose handshake is complete.
  [[nodiscard]] std::shared_ptr<const void> record_client_certificate(const SSL& ssl) const;
  // Returns null unless `ssl` presented a learner's certificate. The flag is true while the loaded one is not a
  // learner's.
  [[nodiscard]] const std::atomic<bool>* find_promotion_flag(const SSL& ssl) const;

  [[nodiscard]] std::set<AuthorityId> list_authority_ids();
  [[nodiscard]] ClusterId get_cluster_id() const { return cluster_id_; }
  [[nodiscard]] std::filesystem::path get_directory() const { return files_.ca_path.parent_path(); }

  // Loads the files again if they differ from those in use. If they are invalid, logs why and keeps the previous ones
  // until a later call, since time alone can make a certificate valid. Established connections are not affected.
  // Only one thread may call it.
  void reload_changed_files();

 private:
  using ContextPointer = OpensslPointer<SSL_CTX, SSL_CTX_free>;

  [[nodiscard]] ContextPointer load_context() const;
  // Also records its expiry, so it is the last step of a load.
  void validate_server_certificate(SSL_CTX& context) const;
  [[nodiscard]] std::string read_file_versions() const;

  TlsFiles files_;
  ClusterId cluster_id_;
  ReplicaId node_id_;
  CertificateExpiries* expiries_;
  std::size_t max_session_count_;
  ServerRequirements requirements_;
  std::string file_versions_;          // Of the files in use.
  std::string refused_file_versions_;  // Of the files whose refusal was last logged.
  std::mutex mutex_;
  ContextPointer context_;
  std::atomic<bool> is_promoted_;                 // The certificate of context_ is not a learner's.
  std::map<ReplicaId, SessionPointer> sessions_;  // Verified with context_.
};

}  // namespace flatlog
