#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/arena.h"

namespace flatlog {

// Unsent bytes of many connections, in chunks from one pool.
class OutputPool {
 public:
  // One connection's bytes. All zero when empty.
  struct Buffer {
    std::uint32_t first_chunk = 0;
    std::uint32_t last_chunk = 0;
    std::uint32_t first_offset = 0;
    std::uint32_t size_bytes = 0;
  };

  static constexpr std::size_t kChunkBytes = 508;

  OutputPool(Arena& arena, std::size_t chunk_count);

  [[nodiscard]] bool has_room_for(std::size_t size_bytes) const { return free_count_ > size_bytes / kChunkBytes + 1; }
  // Precondition: has_room_for(bytes.size()).
  void append_bytes(Buffer& buffer, Bytes bytes);
  // Returns a prefix of the buffer, gathered into `scratch` if it spans chunks.
  [[nodiscard]] Bytes peek_bytes(const Buffer& buffer, MutableBytes scratch) const;
  void consume_bytes(Buffer& buffer, std::size_t size_bytes);

 private:
  struct Chunk {
    std::uint32_t next = 0;
    std::array<std::byte, kChunkBytes> bytes{};
  };

  std::uint32_t allocate_chunk();

  std::span<Chunk> chunks_;      // Chunk 0 is unused.
  std::uint32_t free_list_ = 0;  // Last in, first out, so that the chunks in use stay in the cache.
  std::uint32_t next_unused_ = 1;
  std::size_t free_count_;
};

}  // namespace flatlog
