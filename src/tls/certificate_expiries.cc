#include "tls/certificate_expiries.h"

#include <algorithm>

namespace flatlog {
namespace {

constexpr std::int64_t kSecondsPerDay = std::int64_t{24} * 60 * 60;
// Only the CA can create names. Above this many, the certificates that expire last are forgotten.
constexpr std::size_t kMaxClientCount = 4096;

using ClientExpiry = std::pair<const std::string, std::int64_t>;

}  // namespace

void CertificateExpiries::set_local_expiries(std::int64_t node_expiry_s, std::int64_t authority_expiry_s) {
  const std::scoped_lock lock(mutex_);
  local_ = {.node_expiry_s = node_expiry_s, .authority_expiry_s = authority_expiry_s};
}

void CertificateExpiries::record_client_expiry(const std::string& name, std::int64_t expiry_s) {
  const std::scoped_lock lock(mutex_);
  client_expiries_s_[name] = expiry_s;
  if (client_expiries_s_.size() > kMaxClientCount) {
    client_expiries_s_.erase(std::ranges::max_element(client_expiries_s_, {}, &ClientExpiry::second));
  }
}

CertificateStatus CertificateExpiries::get_status(std::int64_t now_s) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(client_expiries_s_, [&](const ClientExpiry& client) { return client.second < now_s - kSecondsPerDay; });
  CertificateStatus status = local_;
  const auto earliest = std::ranges::min_element(client_expiries_s_, {}, &ClientExpiry::second);
  if (earliest != client_expiries_s_.end()) {
    status.client_expiry_s = earliest->second;
    earliest->first.copy(status.client_name.data(), status.client_name.size());
  }
  return status;
}

}  // namespace flatlog
