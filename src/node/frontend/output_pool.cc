#include "node/frontend/output_pool.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"

namespace flatlog {

OutputPool::OutputPool(Arena& arena, std::size_t chunk_count)
    : chunks_(arena.allocate_array<Chunk>(chunk_count + 1)), free_count_(chunk_count) {}

std::uint32_t OutputPool::allocate_chunk() {
  CHECK(free_count_ > 0);
  --free_count_;
  return free_list_ == 0 ? next_unused_++ : std::exchange(free_list_, chunks_[free_list_].next);
}

void OutputPool::append_bytes(Buffer& buffer, Bytes bytes) {
  while (!bytes.empty()) {
    const std::size_t offset = (buffer.first_offset + buffer.size_bytes) % kChunkBytes;
    if (offset == 0) {
      const std::uint32_t chunk = allocate_chunk();
      (buffer.size_bytes == 0 ? buffer.first_chunk : chunks_[buffer.last_chunk].next) = chunk;
      buffer.last_chunk = chunk;
    }
    const std::size_t size_bytes = std::min(bytes.size(), kChunkBytes - offset);
    copy_bytes(std::span(chunks_[buffer.last_chunk].bytes).subspan(offset), bytes.first(size_bytes));
    buffer.size_bytes += size_bytes;
    bytes = bytes.subspan(size_bytes);
  }
}

Bytes OutputPool::peek_bytes(const Buffer& buffer, MutableBytes scratch) const {
  const Chunk* chunk = &chunks_[buffer.first_chunk];
  Bytes part = Bytes(chunk->bytes).subspan(buffer.first_offset);
  if (buffer.size_bytes <= part.size()) return part.first(buffer.size_bytes);
  const MutableBytes gathered = scratch.first(std::min<std::size_t>(scratch.size(), buffer.size_bytes));
  for (MutableBytes rest = gathered;;) {
    part = part.first(std::min(part.size(), rest.size()));
    copy_bytes(rest, part);
    rest = rest.subspan(part.size());
    if (rest.empty()) return gathered;
    chunk = &chunks_[chunk->next];
    part = chunk->bytes;
  }
}

void OutputPool::consume_bytes(Buffer& buffer, std::size_t size_bytes) {
  if (size_bytes == 0) return;
  buffer.size_bytes -= size_bytes;
  const std::size_t end_offset = buffer.first_offset + size_bytes;
  const std::size_t freed_count =
      (buffer.size_bytes == 0 ? round_up(end_offset, kChunkBytes) : end_offset) / kChunkBytes;
  for (std::size_t count = 0; count < freed_count; ++count) {
    const std::uint32_t chunk = std::exchange(buffer.first_chunk, chunks_[buffer.first_chunk].next);
    chunks_[chunk].next = std::exchange(free_list_, chunk);
  }
  free_count_ += freed_count;
  buffer.first_offset = end_offset % kChunkBytes;
  if (buffer.size_bytes == 0) buffer = {};
}

}  // namespace flatlog
