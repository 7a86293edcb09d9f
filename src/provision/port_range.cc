#include "provision/port_range.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <ranges>

#include "base/check.h"
#include "base/random.h"

namespace flatlog {
namespace {

// Returns a socket with an abstract name that stands for the range, or a closed one if the name is taken.
FileDescriptor bind_range_name(int base_port) {
  FileDescriptor claim = adopt_descriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket");
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "flatlog-ports-{}", base_port);
  if (bind(claim.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) return {};
  return claim;
}

bool is_port_free(int port) {
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const bool is_free = bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
  close(descriptor);
  return is_free;
}

}  // namespace

int read_first_ephemeral_port() {
  int port = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> port;
  return port;
}

PortRange claim_port_range(int first_ephemeral_port) {
  constexpr int kPortCount = kClusterPortCount;
  constexpr int kFirstRange = 100;
  constexpr int kLastRange = 326;
  constexpr int kMaxAttempts = 1000;
  const int last_safe_range = first_ephemeral_port / kPortCount - 1;
  const int last_range = last_safe_range >= kFirstRange ? std::min(last_safe_range, kLastRange) : kLastRange;
  Random random = create_random();
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    const int base_port = draw_uniform(random, kFirstRange, last_range) * kPortCount;
    // The claim comes first, because the check binds ports that the range's owner may be about to bind.
    FileDescriptor claim = bind_range_name(base_port);
    if (claim.is_open() && std::ranges::all_of(std::views::iota(base_port, base_port + kPortCount), is_port_free)) {
      return {static_cast<std::uint16_t>(base_port), std::move(claim)};
    }
  }
  throw_error("found no {} consecutive free ports on loopback; pass --base-port", kPortCount);
}

}  // namespace flatlog
