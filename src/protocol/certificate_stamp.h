#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

namespace flatlog {

// What a revocation needs of a certificate. As a revocation, it stands for every certificate that it covers.
struct CertificateStamp {
  std::uint64_t name_hash = 0;    // Of the subject's name. 0 without TLS.
  std::int64_t start_time_s = 0;  // Of its validity.

  [[nodiscard]] bool covers(const CertificateStamp& certificate) const {
    return certificate.name_hash == name_hash && certificate.start_time_s <= start_time_s;
  }
  bool operator==(const CertificateStamp&) const = default;
};

inline constexpr std::size_t kMaxRevocations = 4096;  // Each has another name.

inline bool is_revoked(std::span<const CertificateStamp> revocations, const CertificateStamp& certificate) {
  return std::ranges::any_of(revocations, [&](const CertificateStamp& stamp) { return stamp.covers(certificate); });
}

}  // namespace flatlog
