#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "protocol/certificate_stamp.h"
#include "protocol/host_status.h"

namespace flatlog {

// When the certificates that a node depends on expire. Times are seconds since the Unix epoch. Thread-safe.
class CertificateExpiries {
 public:
  // For the certificates in use, which may be older than their files.
  void set_local_expiries(std::int64_t node_expiry_s, std::int64_t authority_expiry_s);
  // The certificate counts while the result exists, and until another one with that name is recorded.
  std::shared_ptr<const void> record_client_expiry(const std::string& name, std::int64_t expiry_s,
                                                   const CertificateStamp& stamp);
  // A revoked certificate then counts only while its connections exist.
  void apply_revocations(std::span<const CertificateStamp> revocations);

  // Forgets the client certificates that expired over a day before `now_s`.
  CertificateStatus get_status(std::int64_t now_s);

 private:
  std::mutex mutex_;
  CertificateStatus local_;
  // By expiry and name.
  std::map<std::pair<std::int64_t, std::string>, std::weak_ptr<const void>> client_uses_;
  std::map<std::string, std::pair<CertificateStamp, std::shared_ptr<const void>>> latest_uses_;
};

}  // namespace flatlog
