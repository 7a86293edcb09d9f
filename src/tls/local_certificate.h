#pragma once

#include <cstdint>

#include "tls/openssl.h"

namespace flatlog {

// What tells whether the certificate that a connection has presented was renewed since.
struct LocalCertificate {
  std::uint64_t identity = 0;  // Of its subject and its issuer's key, so a node accepts a renewal if it accepted this.
  std::int64_t expiry_s = 0;

  [[nodiscard]] bool is_renewed_by(const LocalCertificate& other) const {
    return identity == other.identity && expiry_s < other.expiry_s;
  }
};

LocalCertificate get_local_certificate(const SSL& ssl);

// In seconds since the Unix epoch.
std::int64_t get_expiry_s(const X509& certificate);

}  // namespace flatlog
