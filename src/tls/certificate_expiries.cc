#include "tls/certificate_expiries.h"

#include <algorithm>

namespace flatlog {
namespace {

constexpr std::int64_t kSecondsPerDay = std::int64_t{24} * 60 * 60;
// Only the CA can create names. Above this many, the certificate that expires last is forgotten.
constexpr std::size_t kMaxClientCount = 4096;

}  // namespace

void CertificateExpiries::set_local_expiries(std::int64_t node_expiry_s, std::int64_t authority_expiry_s) {
  const std::scoped_lock lock(mutex_);
  local_ = {.node_expiry_s = node_expiry_s, .authority_expiry_s = authority_expiry_s};
}

std::shared_ptr<const void> CertificateExpiries::record_client_expiry(const std::string& name, std::int64_t expiry_s,
                                                                      const CertificateStamp& stamp) {
  const std::scoped_lock lock(mutex_);
  std::weak_ptr<const void>& known_use = client_uses_[{expiry_s, name}];
  std::shared_ptr<const void> use = known_use.lock();
  if (use == nullptr) known_use = use = std::make_shared<std::byte>();
  latest_uses_[name] = {stamp, use};
  if (client_uses_.size() > kMaxClientCount) {
    latest_uses_.erase(client_uses_.extract(std::prev(client_uses_.end())).key().second);
  }
  return use;
}

void CertificateExpiries::apply_revocations(std::span<const CertificateStamp> revocations) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(latest_uses_, [&](const auto& use) { return is_revoked(revocations, use.second.first); });
}

CertificateStatus CertificateExpiries::get_status(std::int64_t now_s) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(client_uses_,
                [&](const auto& use) { return use.second.expired() || use.first.first < now_s - kSecondsPerDay; });
  CertificateStatus status = local_;
  if (!client_uses_.empty()) {
    const auto& [expiry_s, name] = client_uses_.begin()->first;
    status.client_expiry_s = expiry_s;
    name.copy(status.client_name.data(), status.client_name.size());
  }
  return status;
}

}  // namespace flatlog
