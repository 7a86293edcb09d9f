#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <vector>

#include "protocol/certificate_stamp.h"

namespace flatlog {

// Shuts down the sockets of revoked certificates. Their owners then see an ordinary close, so no hot thread checks a
// list. Thread-safe, and only for background threads.
class RevocationFilter {
 public:
  // The socket stays open, with the same number, as long as this exists.
  using Registration = std::shared_ptr<const void>;

  void set_revocations(std::vector<CertificateStamp> revocations);
  [[nodiscard]] bool is_revoked(const CertificateStamp& certificate) const;
  // Shuts the socket down at once if `certificate` was revoked since its handshake.
  [[nodiscard]] Registration register_socket(int socket, const CertificateStamp& certificate);

 private:
  struct Socket {
    int descriptor = -1;
    CertificateStamp certificate;
  };

  mutable std::mutex mutex_;
  std::vector<CertificateStamp> revocations_;  // Ordered by name_hash.
  std::list<Socket> sockets_;

  [[nodiscard]] bool find_revocation(const CertificateStamp& certificate) const;
};

}  // namespace flatlog
