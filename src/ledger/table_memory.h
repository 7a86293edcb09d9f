#pragma once

#include <cstddef>
#include <memory_resource>
#include <span>
#include <type_traits>

namespace flatlog::ledger {

inline constexpr std::size_t kCacheLineBytes = 64;
// How many records ahead a sequential scan prefetches.
inline constexpr std::size_t kScanPrefetchDistance = 16;

// Returns `count` elements of `memory`, which is zero-filled, without touching them.
template <typename T>
std::span<T> allocate_zeroed_array(std::pmr::memory_resource& memory, std::size_t count) {
  static_assert(std::is_trivially_copyable_v<T>);
  return {static_cast<T*>(memory.allocate(count * sizeof(T), kCacheLineBytes)), count};
}

// The empty asm is a side effect. Without it, GCC deletes calls to functions that only prefetch.
inline void prefetch_line(const void* address) {
  __builtin_prefetch(address, 1);
  asm volatile("");
}

// Precondition: `bytes` starts at a cache line.
inline void prefetch_lines(std::span<const std::byte> bytes) {
  for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) prefetch_line(&bytes[offset]);
}

}  // namespace flatlog::ledger
