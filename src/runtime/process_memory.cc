#include "runtime/process_memory.h"

#include <sys/mman.h>
#include <sys/resource.h>

#include <bit>
#include <fstream>
#include <sstream>
#include <string>

#include "base/check.h"
#include "base/logging.h"
#include "client/endpoint.h"
#include "os/host_resources.h"
#include "os/linux_clock.h"

namespace flatlog {

std::uint64_t wait_for_memory(std::uint64_t needed_bytes, const std::function<std::uint64_t()>& read_available_bytes,
                              Clock& clock) {
  constexpr Nanoseconds kPollIntervalNs = 10 * kMillisecond;
  constexpr Nanoseconds kGrowthTimeoutNs = 2 * kSecond;  // The kernel updates parts of its figure once a second.
  constexpr std::uint64_t kMinGrowthBytes = 64 * kMebibyte;
  std::uint64_t available_bytes = read_available_bytes();
  std::uint64_t baseline_bytes = available_bytes;
  Nanoseconds deadline_ns = clock.get_monotonic_ns() + kGrowthTimeoutNs;
  while (available_bytes < needed_bytes && clock.get_monotonic_ns() < deadline_ns) {
    clock.sleep_for(kPollIntervalNs);
    available_bytes = read_available_bytes();
    if (available_bytes < baseline_bytes + kMinGrowthBytes) continue;
    baseline_bytes = available_bytes;
    deadline_ns = clock.get_monotonic_ns() + kGrowthTimeoutNs;
  }
  return available_bytes;
}

std::size_t compute_max_tls_bytes(const Config& config) {
  constexpr std::size_t kExcessConnectionCount = 256;  // Those above max_connections, and admin connections.
  constexpr std::size_t kConnectionCountPerNode = 4;   // Peer and stream connections, dialed and accepted.
  return compute_max_tls_bytes(make_node_network_options(config, config.nodes.front().id),
                               config.max_connections + kExcessConnectionCount,
                               config.max_subscribers + (config.nodes.size() * kConnectionCountPerNode));
}

void commit_arena(Arena& arena, const OnDemandMemory& on_demand) {
  constexpr std::size_t kProgramBytes = 16 * kMebibyte;  // Static data, stacks and small heap objects.
  const std::size_t needed_bytes =
      arena.get_used_bytes() + kProgramBytes + on_demand.image_bytes + on_demand.stream_bytes + on_demand.tls_bytes;
  std::string budget = fmt::format("{} MiB", needed_bytes / kMebibyte);
  for (const auto& [category, size_bytes] : arena.get_budget()) {
    budget += fmt::format(", {} {}", category, size_bytes / kMebibyte);
  }
  budget += fmt::format(", program {}", kProgramBytes / kMebibyte);
  for (const auto& [category, size_bytes] : {std::pair{"before-images", on_demand.image_bytes},
                                             {"consumers", on_demand.stream_bytes},
                                             {"TLS", on_demand.tls_bytes}}) {
    if (size_bytes != 0) budget += fmt::format(", {} up to {}", category, size_bytes / kMebibyte);
  }
  LinuxClock clock;
  const std::uint64_t available_bytes =
      wait_for_memory(needed_bytes, [] { return read_available_memory_bytes(); }, clock);
  if (needed_bytes > available_bytes) {
    throw_error(
        "the replica needs more memory than the {} MiB available: {}; lower ring_size_mib, max_window_slots, "
        "max_connections, max_subscribers or the state machine's capacities, or add memory",
        available_bytes / kMebibyte, budget);
  }
  log_message(LogLevel::kInfo, "memory budget: {}", budget);
  if (!arena.commit_memory()) {
    rlimit limit{};
    CHECK(getrlimit(RLIMIT_MEMLOCK, &limit) == 0);
    log_message(LogLevel::kWarning,
                "memory is pre-touched but not locked; raise RLIMIT_MEMLOCK (ulimit -l) from {} KiB to {} MiB",
                limit.rlim_cur / kKibibyte, arena.get_used_bytes() / kMebibyte + 4);
  }
}

std::vector<WritableMapping> list_writable_mappings(std::size_t max_anonymous_bytes) {
  std::vector<WritableMapping> mappings;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    std::istringstream fields(line);
    std::uintptr_t start = 0;
    std::uintptr_t end = 0;
    char separator = 0;
    std::string permissions;
    fields >> std::hex >> start >> separator >> end >> permissions;
    const bool is_named = line.find_first_of("/[") != std::string::npos;
    if (!permissions.starts_with("rw") || (!is_named && end - start > max_anonymous_bytes)) continue;
    mappings.push_back({{std::bit_cast<std::byte*>(start), end - start}, permissions.ends_with('s')});
  }
  return mappings;
}

void populate_writable_pages() {
  // Larger anonymous mappings are the arena, thread stacks and sanitizer shadows.
  for (const WritableMapping& mapping : list_writable_mappings((4 * kMebibyte) - 1)) {
    madvise(mapping.bytes.data(), mapping.bytes.size(), MADV_POPULATE_WRITE);
  }
}

bool lock_program_memory(LockedMappings mappings) {
  return mlockall(MCL_CURRENT | MCL_ONFAULT | (mappings == LockedMappings::kCurrentAndFuture ? MCL_FUTURE : 0)) == 0;
}

}  // namespace flatlog
