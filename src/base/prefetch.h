#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"
#include "flatlog/types.h"

namespace flatlog {

// The empty asm is a side effect. Without it, GCC deletes calls to functions that only prefetch.
inline void prefetch_for_write(const void* address) {
  __builtin_prefetch(address, 1);
  asm volatile("");
}

inline void prefetch_for_read(const void* address) {
  __builtin_prefetch(address, 0);
  asm volatile("");
}

// The values are those of __builtin_prefetch.
enum class PrefetchIntent : std::uint8_t { kRead = 0, kWrite = 1 };

// Prefetches a circular buffer ahead of a cursor, each cache line once. Lines that another core used last
// are slow to obtain, and a chain of variable-size records would otherwise miss on them one at a time.
template <PrefetchIntent kIntent>
class SequentialPrefetcher {
 public:
  static constexpr std::size_t kDistanceBytes = 4 * kKibibyte;

  // Prefetches up to kDistanceBytes from `position`, but nothing at or above `end_position`. Positions are
  // taken modulo buffer.size(), which is a power of two.
  void prefetch_range(Bytes buffer, std::uint64_t position, std::uint64_t end_position) {
    end_position = std::min(end_position, position + kDistanceBytes);
    position = std::max(next_position_, position - position % kCacheLineBytes);
    for (; position < end_position; position += kCacheLineBytes) {
      __builtin_prefetch(&buffer[position & (buffer.size() - 1)], static_cast<int>(kIntent));
    }
    next_position_ = position;
  }

 private:
  std::uint64_t next_position_ = 0;
};

}  // namespace flatlog
