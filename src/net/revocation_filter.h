#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "protocol/certificate_stamp.h"
#include "tls/local_certificate.h"
#include "tls/tls_context.h"

namespace flatlog {

// Shuts down the sockets of revoked certificates, and of those whose CA has left ca.pem. Their owners then see an
// ordinary close, so no hot thread checks a list. Thread-safe, and only for background threads.
class RevocationFilter {
 public:
  // The socket stays open, with the same number, as long as this exists.
  using Registration = std::shared_ptr<const void>;

  // Adopts the CAs of `tls` and the revocation file beside them. Throws Error if that is damaged.
  void load_files(TlsContext& tls);
  // Reloads the files of `tls`, and then does the same, but logs errors. It also shuts down some of the sockets whose
  // local certificate has been renewed and expires soon, which the nodes would keep reporting. Only one thread may call
  // it.
  void reload_files(TlsContext& tls);

  void add_revocations(std::span<const CertificateStamp> revocations);
  [[nodiscard]] bool is_revoked(const CertificateStamp& certificate) const;
  // Shuts the socket down at once if `certificate` or its CA was revoked since its handshake.
  [[nodiscard]] Registration register_socket(int socket, const CertificateStamp& certificate, AuthorityId authority_id,
                                             const LocalCertificate& local_certificate = {});
  void shut_down_all_sockets();

 private:
  struct Socket {
    int descriptor = -1;
    CertificateStamp certificate;
    AuthorityId authority_id = 0;
    LocalCertificate local_certificate;  // Only of a client's socket that has not been shut down for a renewal.
  };

  [[nodiscard]] bool find_revocation(const CertificateStamp& certificate) const;
  void shut_down_if_revoked(const Socket& socket) const;
  void shut_down_renewed_sockets(const LocalCertificate& loaded);
  void set_authorities(std::set<AuthorityId> authority_ids);

  mutable std::mutex mutex_;
  std::vector<CertificateStamp> revocations_;  // Ordered by name_hash.
  std::set<AuthorityId> authority_ids_;
  // A handshake can use a new CA before authority_ids_ has it, so that set does not tell which ones to refuse.
  std::set<AuthorityId> removed_authority_ids_;
  std::list<Socket> sockets_;
  std::string last_error_;  // Of reload_files.
};

}  // namespace flatlog
