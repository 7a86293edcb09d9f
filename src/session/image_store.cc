#include "session/image_store.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"

namespace flatlog {
namespace {

constexpr std::size_t kMinSlabChunkCount = 16;
constexpr std::size_t kMaxSlabChunkCount = 2048;

}  // namespace

ImageChunkPool::Chunk* ImageChunkPool::allocate_chunk() {
  if (used_count_ == max_count_) return nullptr;
  if (free_list_ == nullptr) {
    if (unused_chunks_.empty())
      unused_chunks_ = slabs_.emplace_back(std::clamp(used_count_, kMinSlabChunkCount, kMaxSlabChunkCount));
    free_list_ = unused_chunks_.data();
    unused_chunks_ = unused_chunks_.subspan(1);
  }
  ++used_count_;
  Chunk* chunk = free_list_;
  free_list_ = std::exchange(chunk->next, nullptr);
  prefetch_for_write(free_list_ != nullptr ? free_list_ : unused_chunks_.data());
  return chunk;
}

void ImageChunkPool::free_chunks(Chunk* first, Chunk* last, std::size_t chunk_count) {
  last->next = std::exchange(free_list_, first);
  used_count_ -= chunk_count;
}

ImageStore::ImageStore(const TableStorage& table, ImageChunkPool& pool)
    : row_size_bytes_(table.row_size_bytes),
      pool_(pool),
      blocks_(SnapshotView::count_blocks(table.capacity)),
      stored_bitmap_(blocks_.size() * kTableBlockRowCount / kBitsPerWord) {}

bool ImageStore::add_image(std::size_t index, Bytes image) {
  std::uint64_t& word = stored_bitmap_[index / kBitsPerWord];
  const std::uint64_t bit = std::uint64_t{1} << (index % kBitsPerWord);
  if ((word & bit) != 0) return true;
  Block& block = blocks_[index / kTableBlockRowCount];
  const auto offset = static_cast<RowOffset>(index % kTableBlockRowCount);
  const std::size_t used_bytes = block.size_bytes % kChunkBytes;
  if (used_bytes != 0 && used_bytes + sizeof(offset) + image.size() <= kChunkBytes) {
    const MutableBytes output = std::span(block.last->bytes).subspan(used_bytes);
    store_struct(output, offset);
    copy_bytes(output.subspan(sizeof(offset)), image);
    block.size_bytes += sizeof(offset) + image.size();
  } else if (!append_bytes(block, view_bytes(offset)) || !append_bytes(block, image)) {
    return false;
  }
  word |= bit;
  return true;
}

inline bool ImageStore::append_bytes(Block& block, Bytes bytes) {
  while (!bytes.empty()) {
    const std::size_t offset = block.size_bytes % kChunkBytes;
    if (offset == 0) {
      Chunk* chunk = pool_.allocate_chunk();
      if (chunk == nullptr) return false;
      (block.first == nullptr ? block.first : block.last->next) = chunk;
      block.last = chunk;
    }
    const Bytes part = bytes.first(std::min(bytes.size(), kChunkBytes - offset));
    copy_bytes(std::span(block.last->bytes).subspan(offset), part);
    block.size_bytes += part.size();
    bytes = bytes.subspan(part.size());
  }
  return true;
}

void ImageStore::restore_rows(std::size_t first_index, MutableBytes rows) {
  const std::size_t end_index = first_index + rows.size() / row_size_bytes_;
  for (std::size_t block = first_index / kTableBlockRowCount; block < SnapshotView::count_blocks(end_index); ++block) {
    buffer_.clear();
    for (const Chunk* chunk = blocks_[block].first; chunk != nullptr; chunk = chunk->next) {
      buffer_.insert(buffer_.end(), chunk->bytes.begin(), chunk->bytes.end());
    }
    for (Bytes pairs = Bytes(buffer_).first(blocks_[block].size_bytes); !pairs.empty();
         pairs = pairs.subspan(sizeof(RowOffset) + row_size_bytes_)) {
      const std::size_t index = block * kTableBlockRowCount + load_struct<RowOffset>(pairs);
      if (index < first_index || index >= end_index) continue;
      copy_bytes(rows.subspan((index - first_index) * row_size_bytes_),
                 pairs.subspan(sizeof(RowOffset), row_size_bytes_));
    }
  }
}

void ImageStore::clear_blocks(std::size_t begin_block, std::size_t end_block) {
  constexpr std::size_t kWordsPerBlock = kTableBlockRowCount / kBitsPerWord;
  for (std::size_t block = begin_block; block < end_block; ++block) {
    if (blocks_[block].first == nullptr) continue;
    const auto [first, last, size_bytes] = std::exchange(blocks_[block], {});
    pool_.free_chunks(first, last, round_up(size_bytes, kChunkBytes) / kChunkBytes);
    std::ranges::fill(std::span(stored_bitmap_).subspan(block * kWordsPerBlock, kWordsPerBlock), 0);
  }
}

}  // namespace flatlog
