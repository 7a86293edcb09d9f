#include "net/resolver.h"

#include <netdb.h>

#include <algorithm>
#include <cstring>
#include <limits>
#include <thread>

#include "base/fork_lock.h"
#include "os/linux_clock.h"

namespace flatlog {
namespace {

// getaddrinfo holds locks while it reads its configuration. A longer lookup waits for a server, and holds none.
using LookupLock = ForkLock<Resolver, 500 * kMillisecond>;

[[gnu::constructor]] void register_lookup_lock() { LookupLock::register_fork_handlers(); }

}  // namespace

struct Resolver::CacheEntry {
  static constexpr Nanoseconds kRefreshIntervalNs = kSecond;

  // A failed lookup keeps the previous hosts, so that an outage of DNS does not cut off known nodes.
  void refresh_hosts(const HostLookup& lookup_host, const std::string& name) {
    std::vector<std::string> new_hosts;
    std::string new_error = "the name has no address";
    try {
      const LookupLock fork_lock;
      new_hosts = lookup_host(name);
    } catch (const Error& lookup_error) {
      new_error = lookup_error.what();
    }
    const std::scoped_lock lock(mutex);
    if (!new_hosts.empty()) numeric_hosts = std::move(new_hosts);
    error = std::move(new_error);
    refresh_at_ns = read_monotonic_ns() + kRefreshIntervalNs;
  }

  std::mutex mutex;
  std::vector<std::string> numeric_hosts;
  std::string first_host;
  std::string error;  // Empty until the first lookup ends.
  Nanoseconds refresh_at_ns = 0;
};

std::vector<std::string> lookup_system_host(const std::string& name) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (const int status = getaddrinfo(name.c_str(), nullptr, &hints, &results); status != 0) {
    throw_error("cannot resolve the name: {}", gai_strerror(status));
  }
  std::vector<std::string> numeric_hosts;
  for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
    SocketAddress address{.size_bytes = result->ai_addrlen};
    std::memcpy(&address.storage, result->ai_addr, result->ai_addrlen);
    numeric_hosts.push_back(format_numeric_host(address));
  }
  freeaddrinfo(results);
  return numeric_hosts;
}

std::optional<Resolution> Resolver::poll_resolution(const Address& address) {
  const std::string name(address.get_host());
  if (const auto numeric = parse_numeric_address(name, address.port)) return Resolution{.addresses = {*numeric}};

  const std::scoped_lock cache_lock(mutex_);
  std::shared_ptr<CacheEntry>& entry = cache_[name];
  if (entry == nullptr) entry = std::make_shared<CacheEntry>();
  const std::scoped_lock entry_lock(entry->mutex);
  if (entry->refresh_at_ns <= read_monotonic_ns()) {
    try {
      std::thread(&CacheEntry::refresh_hosts, entry, lookup_host_, name).detach();
      entry->refresh_at_ns = std::numeric_limits<Nanoseconds>::max();
    } catch (const std::system_error& error) {
      entry->error = fmt::format("cannot start a thread to resolve the name: {}", error.what());
    }
  }
  if (entry->error.empty()) return std::nullopt;
  std::ranges::rotate(entry->numeric_hosts, std::ranges::find(entry->numeric_hosts, entry->first_host));
  Resolution resolution;
  for (const std::string& host : entry->numeric_hosts) {
    if (const auto numeric = parse_numeric_address(host, address.port)) resolution.addresses.push_back(*numeric);
  }
  if (resolution.addresses.empty()) resolution.error = entry->error;
  return resolution;
}

void Resolver::set_first_address(const Address& address, const SocketAddress& first_address) {
  const std::scoped_lock cache_lock(mutex_);
  CacheEntry& entry = *cache_.at(std::string(address.get_host()));
  const std::scoped_lock entry_lock(entry.mutex);
  entry.first_host = format_numeric_host(first_address);
}

}  // namespace flatlog
