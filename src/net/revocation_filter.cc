#include "net/revocation_filter.h"

#include <sys/socket.h>

#include <ctime>

#include "base/check.h"
#include "base/logging.h"
#include "net/revocation_file.h"

namespace flatlog {
namespace {

// A day before `status` and the alerts report a certificate.
constexpr std::int64_t kMinRenewedValidityS = std::int64_t{31} * 24 * 60 * 60;
// The reconnections after a renewal are spread over this many reloads.
constexpr std::size_t kRenewalRoundCount = 16;

}  // namespace

void RevocationFilter::load_files(TlsContext& tls) {
  set_authorities(tls.list_authority_ids());
  add_revocations(RevocationFile(get_revocation_path(tls.get_directory()), tls.get_cluster_id()).get_revocations());
}

void RevocationFilter::reload_files(TlsContext& tls) {
  tls.reload_changed_files();
  try {
    shut_down_renewed_sockets(get_local_certificate(*tls.create_ssl()));
    load_files(tls);
    last_error_.clear();
  } catch (const Error& error) {
    if (std::exchange(last_error_, error.what()) != error.what())
      log_message(LogLevel::kError, "keeping the previous revocations: {}", error.what());
  }
}

void RevocationFilter::shut_down_renewed_sockets(const LocalCertificate& loaded) {
  const std::int64_t max_expiry_s = std::time(nullptr) + kMinRenewedValidityS;
  const std::scoped_lock lock(mutex_);
  std::size_t remaining_count = 1 + (sockets_.size() / kRenewalRoundCount);
  for (Socket& socket : sockets_) {
    if (!socket.local_certificate.is_renewed_by(loaded) || socket.local_certificate.expiry_s > max_expiry_s) continue;
    shutdown(socket.descriptor, SHUT_RDWR);
    socket.local_certificate = {};
    if (--remaining_count == 0) return;
  }
}

void RevocationFilter::set_authorities(std::set<AuthorityId> authority_ids) {
  const std::scoped_lock lock(mutex_);
  if (authority_ids == authority_ids_) return;
  removed_authority_ids_.merge(std::exchange(authority_ids_, std::move(authority_ids)));
  for (const AuthorityId id : authority_ids_) removed_authority_ids_.erase(id);
  for (const Socket& socket : sockets_) shut_down_if_revoked(socket);
}

void RevocationFilter::add_revocations(std::span<const CertificateStamp> revocations) {
  const std::scoped_lock lock(mutex_);
  if (!merge_revocations(revocations_, revocations)) return;
  for (const Socket& socket : sockets_) shut_down_if_revoked(socket);
}

bool RevocationFilter::is_revoked(const CertificateStamp& certificate) const {
  const std::scoped_lock lock(mutex_);
  return find_revocation(certificate);
}

RevocationFilter::Registration RevocationFilter::register_socket(int socket, const CertificateStamp& certificate,
                                                                 AuthorityId authority_id,
                                                                 const LocalCertificate& local_certificate) {
  if (certificate.name_hash == 0) return nullptr;
  const std::scoped_lock lock(mutex_);
  const auto position = sockets_.insert(sockets_.end(), {socket, certificate, authority_id, local_certificate});
  shut_down_if_revoked(*position);
  return {this, [this, position](const void* /*filter*/) {
            const std::scoped_lock removal_lock(mutex_);
            sockets_.erase(position);
          }};
}

void RevocationFilter::shut_down_all_sockets() {
  const std::scoped_lock lock(mutex_);
  for (const Socket& socket : sockets_) shutdown(socket.descriptor, SHUT_RDWR);
}

bool RevocationFilter::find_revocation(const CertificateStamp& certificate) const {
  return flatlog::is_revoked(
      std::ranges::equal_range(revocations_, certificate.name_hash, {}, &CertificateStamp::name_hash), certificate);
}

void RevocationFilter::shut_down_if_revoked(const Socket& socket) const {
  if (find_revocation(socket.certificate) || removed_authority_ids_.contains(socket.authority_id))
    shutdown(socket.descriptor, SHUT_RDWR);
}

}  // namespace flatlog
