// Makes the memory that hot threads use resident before they start.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/arena.h"
#include "config/config.h"
#include "flatlog/types.h"
#include "io/clock.h"

namespace flatlog {

// Returns the available memory once it has reached `needed_bytes` or has stopped growing. The memory of a killed
// replica is freed only after its exit.
std::uint64_t wait_for_memory(std::uint64_t needed_bytes, const std::function<std::uint64_t()>& read_available_bytes,
                              Clock& clock);

// The limits of the memory that a node allocates only on demand.
struct OnDemandMemory {
  std::size_t image_bytes = 0;
  std::size_t stream_bytes = 0;
  std::size_t tls_bytes = 0;
};

// Returns OnDemandMemory::tls_bytes for a node of `config`.
std::size_t compute_max_tls_bytes(const Config& config);

// Logs the memory budget, and pre-touches the arena. Throws Error if the budget exceeds the available memory.
void commit_arena(Arena& arena, const OnDemandMemory& on_demand);

struct WritableMapping {
  MutableBytes bytes;
  bool is_shared = false;
};

// Omits the anonymous mappings above `max_anonymous_bytes`, except for the main heap and stack.
std::vector<WritableMapping> list_writable_mappings(std::size_t max_anonymous_bytes);

// Pre-touches static data, the heap and the other small writable mappings.
void populate_writable_pages();

enum class LockedMappings : std::uint8_t { kCurrent, kCurrentAndFuture };

// Locks the pages of `mappings`, stacks and code included, without making more of them resident. The kernel then
// neither reclaims them nor, with vm.compact_unevictable_allowed = 0, migrates them. Returns false, and does nothing,
// unless RLIMIT_MEMLOCK is unlimited or the process has CAP_IPC_LOCK.
bool lock_program_memory(LockedMappings mappings);

}  // namespace flatlog
