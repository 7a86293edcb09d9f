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

// Larger than most records, because a loop over each record's lines mispredicts its exit.
inline constexpr std::size_t kPrefetchBlockBytes = kKibibyte;

template <PrefetchIntent kIntent>
[[gnu::always_inline]] inline void prefetch_block(const std::byte* block) {
#pragma GCC unroll 16
  for (std::size_t offset = 0; offset < kPrefetchBlockBytes; offset += kCacheLineBytes) {
    __builtin_prefetch(block + offset, static_cast<int>(kIntent));
  }
  asm volatile("");
}

// Prefetches a circular buffer ahead of a cursor, each cache line once. Lines that another core used last
// are slow to obtain, and a chain of variable-size records would otherwise miss on them one at a time.
template <PrefetchIntent kIntent>
class SequentialPrefetcher {
 public:
  static constexpr std::size_t kDistanceBytes = 4 * kKibibyte;

  // Prefetches the whole blocks within kDistanceBytes from `position` and below `end_position`. Positions are
  // taken modulo buffer.size(), which is a power of two. Precondition: end_position <= position + buffer.size().
  void prefetch_range(Bytes buffer, std::uint64_t position, std::uint64_t end_position) {
    end_position = std::min(end_position, position + kDistanceBytes);
    while (block_end_position_ <= end_position) {
      if (block_end_position_ >= position + kPrefetchBlockBytes) {
        prefetch_block<kIntent>(&buffer[(block_end_position_ - kPrefetchBlockBytes) & (buffer.size() - 1)]);
      }
      block_end_position_ += kPrefetchBlockBytes;
    }
  }

 private:
  std::uint64_t block_end_position_ = kPrefetchBlockBytes;  // Of the next block.
};

}  // namespace flatlog
