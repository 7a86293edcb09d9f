#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "net/linux_network.h"
#include "os/socket.h"

namespace flatlog {

struct Resolution {
  std::vector<SocketAddress> addresses;
  std::string error;  // Set if there are no addresses.
};

// Resolves each name on a thread of its own, so that a slow name delays no other. Thread-safe.
class Resolver {
 public:
  explicit Resolver(HostLookup lookup_host) : lookup_host_(std::move(lookup_host)) {}

  // Never blocks. Returns nothing until the first lookup of the name ends. Later calls return the
  // last result at once, and refresh it in the background if it is older than a second.
  std::optional<Resolution> poll_resolution(const Address& address);
  // Later resolutions of `address` start with `first_address`, as long as the name has it.
  void set_first_address(const Address& address, const SocketAddress& first_address);

 private:
  struct CacheEntry;

  HostLookup lookup_host_;
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<CacheEntry>> cache_;  // A lookup thread may outlive the Resolver.
};

}  // namespace flatlog
