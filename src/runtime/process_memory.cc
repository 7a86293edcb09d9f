#include "runtime/process_memory.h"

#include <sys/mman.h>
#include <sys/resource.h>

#include <bit>
#include <fstream>
#include <sstream>
#include <string>

#include "base/check.h"
#include "base/logging.h"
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

void commit_arena(Arena& arena, std::size_t stream_heap_bytes, std::size_t image_heap_bytes) {
  const std::size_t needed_bytes = arena.get_used_bytes() + stream_heap_bytes + image_heap_bytes;
  std::string budget = fmt::format("{} MiB", needed_bytes / kMebibyte);
  for (const auto& [category, size_bytes] : arena.get_budget()) {
    budget += fmt::format(", {} {}", category, size_bytes / kMebibyte);
  }
  if (image_heap_bytes != 0) budget += fmt::format(", before-images up to {}", image_heap_bytes / kMebibyte);
  budget += fmt::format(", consumers up to {}", stream_heap_bytes / kMebibyte);
  LinuxClock clock;
  const std::uint64_t available_bytes =
      wait_for_memory(needed_bytes, [] { return read_available_memory_bytes(); }, clock);
  if (needed_bytes > available_bytes) {
    throw_error(
        "the replica needs more memory than the {} MiB available: {}; lower ring_size_mib, max_window_slots, "
        "max_subscribers or the "
        "state machine's capacities, or add memory",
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

void populate_writable_pages() {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    std::istringstream fields(line);
    std::uintptr_t start = 0;
    std::uintptr_t end = 0;
    char separator = 0;
    std::string permissions;
    fields >> std::hex >> start >> separator >> end >> permissions;
    // Large anonymous mappings are the arena, thread stacks and sanitizer shadows.
    const bool is_named = line.find_first_of("/[") != std::string::npos;
    if (!permissions.starts_with("rw") || (!is_named && end - start >= 4 * kMebibyte)) continue;
    madvise(std::bit_cast<void*>(start), end - start, MADV_POPULATE_WRITE);
  }
}

void lock_program_memory() { mlockall(MCL_CURRENT | MCL_ONFAULT); }

}  // namespace flatlog
