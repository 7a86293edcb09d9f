// Makes the memory that hot threads use resident before they start.
#pragma once

#include <cstdint>
#include <functional>

#include "base/arena.h"
#include "io/clock.h"

namespace flatlog {

// Returns the available memory once it has reached `needed_bytes` or has stopped growing. The memory of a killed
// replica is freed only after its exit.
std::uint64_t wait_for_memory(std::uint64_t needed_bytes, const std::function<std::uint64_t()>& read_available_bytes,
                              Clock& clock);

// Logs the arena's budget, and pre-touches it. `stream_heap_bytes` is allocated only on demand. Throws Error if their
// sum exceeds the available memory.
void commit_arena(Arena& arena, std::size_t stream_heap_bytes, std::size_t image_heap_bytes);

// Pre-touches static data, the heap and the other small writable mappings.
void populate_writable_pages();

// Locks the pages of all current mappings, stacks and code included, without making more of them resident. The
// kernel then neither reclaims them nor, with vm.compact_unevictable_allowed = 0, migrates them. Does nothing
// unless RLIMIT_MEMLOCK is unlimited or the process has CAP_IPC_LOCK.
void lock_program_memory();

}  // namespace flatlog
