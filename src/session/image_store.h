#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/arena.h"
#include "base/prefetch.h"
#include "flatlog/table.h"

namespace flatlog {

// Memory for before-images, up to a limit. It is reused but never freed, because an unmapping interrupts every
// thread of the process.
class ImageChunkPool {
 public:
  struct Chunk {
    Chunk* next;
    std::array<std::byte, 504> bytes;
  };

  // The first `reserved_bytes` come from `arena`, and the rest from the heap.
  ImageChunkPool(std::size_t max_bytes, std::size_t reserved_bytes, Arena& arena)
      : max_count_(max_bytes / sizeof(Chunk)),
        unused_chunks_(arena.allocate_array<Chunk>(reserved_bytes / sizeof(Chunk))) {}

  [[nodiscard]] std::size_t get_used_bytes() const { return used_count_ * sizeof(Chunk); }
  // Returns null at the limit.
  Chunk* allocate_chunk();
  // Frees a list of `chunk_count` chunks.
  void free_chunks(Chunk* first, Chunk* last, std::size_t chunk_count);

 private:
  std::size_t max_count_;
  std::size_t used_count_ = 0;
  Chunk* free_list_ = nullptr;
  std::span<Chunk> unused_chunks_;  // Those that were never allocated.
  std::vector<std::vector<Chunk>> slabs_;
};

// The first before-image of each changed row of one table, by block.
class ImageStore {
 public:
  ImageStore(const TableStorage& table, ImageChunkPool& pool);

  // Returns what a store of `table` allocates outside the pool.
  static std::size_t compute_index_bytes(const TableStorage& table);

  void prefetch_row(std::size_t index) const {
    prefetch_for_write(&stored_bitmap_[index / kBitsPerWord]);
    const Block& block = blocks_[index / kTableBlockRowCount];
    if (block.last == nullptr) return;
    const std::size_t offset = block.size_bytes % kChunkBytes;
    prefetch_for_write(&block.last->bytes[offset]);
    prefetch_for_write(&block.last->bytes[std::min(offset + row_size_bytes_, kChunkBytes - 1)]);
  }
  // Ignores a row that has an image. Returns false if the pool is exhausted, which leaves the block unreadable.
  [[nodiscard]] bool add_image(std::size_t index, Bytes image);
  // Overwrites each of `rows`, the first of which has `first_index`, that has an image. Returns the number of images
  // that it has read: at most one per row, apart from those that it adds to a block's index, once each.
  std::size_t restore_rows(std::size_t first_index, MutableBytes rows);
  void clear_blocks(std::size_t begin_block, std::size_t end_block);

 private:
  using Chunk = ImageChunkPool::Chunk;
  using RowOffset = std::uint16_t;  // Within a block.
  static constexpr std::size_t kBitsPerWord = 64;
  static constexpr std::size_t kChunkBytes = sizeof(Chunk::bytes);

  // Locates the images of a block. Only reads of a few of its rows build it, so a scan needs no memory for it.
  struct BlockIndex {
    struct Image {
      RowOffset row_offset;
      std::uint16_t pair_number;
    };

    std::vector<const Chunk*> chunks;
    std::vector<Image> images;  // Ordered by row_offset.

    void read_bytes(std::size_t offset, MutableBytes output) const;
  };

  // A sequence of pairs of a RowOffset and an image.
  struct Block {
    Chunk* first = nullptr;
    Chunk* last = nullptr;
    std::size_t size_bytes = 0;
    std::unique_ptr<BlockIndex> index;
  };

  [[nodiscard]] std::size_t get_pair_size_bytes() const { return sizeof(RowOffset) + row_size_bytes_; }
  bool append_bytes(Block& block, Bytes bytes);
  // These three return the number of images that they have read. `rows` is within the block, from `first_offset` on.
  std::size_t restore_by_scan(const Block& block, std::size_t first_offset, MutableBytes rows);
  std::size_t restore_by_index(const BlockIndex& index, std::size_t first_offset, MutableBytes rows) const;
  std::size_t update_index(Block& block) const;

  std::size_t row_size_bytes_;
  ImageChunkPool& pool_;
  std::vector<Block> blocks_;
  std::vector<std::uint64_t> stored_bitmap_;
  std::vector<std::byte> buffer_;  // Scratch space of restore_by_scan.
};

}  // namespace flatlog
