#include "net/revocation_filter.h"

#include <sys/socket.h>

namespace flatlog {

void RevocationFilter::set_revocations(std::vector<CertificateStamp> revocations) {
  std::ranges::sort(revocations, {}, &CertificateStamp::name_hash);
  const std::scoped_lock lock(mutex_);
  revocations_ = std::move(revocations);
  for (const Socket& socket : sockets_) {
    if (find_revocation(socket.certificate)) shutdown(socket.descriptor, SHUT_RDWR);
  }
}

bool RevocationFilter::is_revoked(const CertificateStamp& certificate) const {
  const std::scoped_lock lock(mutex_);
  return find_revocation(certificate);
}

RevocationFilter::Registration RevocationFilter::register_socket(int socket, const CertificateStamp& certificate) {
  if (certificate.name_hash == 0) return nullptr;
  const std::scoped_lock lock(mutex_);
  if (find_revocation(certificate)) shutdown(socket, SHUT_RDWR);
  const auto position = sockets_.insert(sockets_.end(), {socket, certificate});
  return {this, [this, position](const void* /*filter*/) {
            const std::scoped_lock removal_lock(mutex_);
            sockets_.erase(position);
          }};
}

bool RevocationFilter::find_revocation(const CertificateStamp& certificate) const {
  return flatlog::is_revoked(
      std::ranges::equal_range(revocations_, certificate.name_hash, {}, &CertificateStamp::name_hash), certificate);
}

}  // namespace flatlog
