#include "session/image_store.h"

#include <algorithm>
#include <climits>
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

std::size_t ImageStore::compute_index_bytes(const TableStorage& table) {
  return SnapshotView::count_blocks(table.capacity) * (sizeof(Block) + (kTableBlockRowCount / CHAR_BIT));
}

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

std::size_t ImageStore::restore_rows(std::size_t first_index, MutableBytes rows) {
  std::size_t read_count = 0;
  for (std::size_t index = first_index; !rows.empty();) {
    Block& block = blocks_[index / kTableBlockRowCount];
    const std::size_t first_offset = index % kTableBlockRowCount;
    const std::size_t row_count = std::min(rows.size() / row_size_bytes_, kTableBlockRowCount - first_offset);
    const MutableBytes block_rows = rows.first(row_count * row_size_bytes_);
    if (block.size_bytes <= row_count * get_pair_size_bytes()) {
      read_count += restore_by_scan(block, first_offset, block_rows);
    } else {
      read_count += update_index(block);
      read_count += restore_by_index(*block.index, first_offset, block_rows);
    }
    index += row_count;
    rows = rows.subspan(block_rows.size());
  }
  return read_count;
}

std::size_t ImageStore::restore_by_scan(const Block& block, std::size_t first_offset, MutableBytes rows) {
  buffer_.clear();
  for (const Chunk* chunk = block.first; chunk != nullptr; chunk = chunk->next) {
    buffer_.insert(buffer_.end(), chunk->bytes.begin(), chunk->bytes.end());
  }
  const std::size_t end_offset = first_offset + rows.size() / row_size_bytes_;
  for (Bytes pairs = Bytes(buffer_).first(block.size_bytes); !pairs.empty();
       pairs = pairs.subspan(get_pair_size_bytes())) {
    const std::size_t offset = load_struct<RowOffset>(pairs);
    if (offset < first_offset || offset >= end_offset) continue;
    copy_bytes(rows.subspan((offset - first_offset) * row_size_bytes_),
               pairs.subspan(sizeof(RowOffset), row_size_bytes_));
  }
  return block.size_bytes / get_pair_size_bytes();
}

std::size_t ImageStore::restore_by_index(const BlockIndex& index, std::size_t first_offset, MutableBytes rows) const {
  const auto find_image = [&](std::size_t offset) {
    return std::ranges::lower_bound(index.images, offset, {}, &BlockIndex::Image::row_offset);
  };
  const std::span images(find_image(first_offset), find_image(first_offset + rows.size() / row_size_bytes_));
  for (const auto [row_offset, pair_number] : images) {
    index.read_bytes(pair_number * get_pair_size_bytes() + sizeof(RowOffset),
                     rows.subspan((row_offset - first_offset) * row_size_bytes_, row_size_bytes_));
  }
  return images.size();
}

std::size_t ImageStore::update_index(Block& block) const {
  if (block.index == nullptr) block.index = std::make_unique<BlockIndex>(BlockIndex{{block.first}, {}});
  BlockIndex& index = *block.index;
  while (const Chunk* next = index.chunks.back()->next) index.chunks.push_back(next);
  const std::size_t indexed_count = index.images.size();
  for (std::size_t number = indexed_count; number * get_pair_size_bytes() < block.size_bytes; ++number) {
    RowOffset row_offset = 0;
    index.read_bytes(number * get_pair_size_bytes(), view_mutable_bytes(row_offset));
    index.images.insert(std::ranges::lower_bound(index.images, row_offset, {}, &BlockIndex::Image::row_offset),
                        {row_offset, static_cast<std::uint16_t>(number)});
  }
  return index.images.size() - indexed_count;
}

void ImageStore::BlockIndex::read_bytes(std::size_t offset, MutableBytes output) const {
  while (!output.empty()) {
    const Bytes rest = Bytes(chunks[offset / kChunkBytes]->bytes).subspan(offset % kChunkBytes);
    const Bytes part = rest.first(std::min(rest.size(), output.size()));
    copy_bytes(output, part);
    offset += part.size();
    output = output.subspan(part.size());
  }
}

void ImageStore::clear_blocks(std::size_t begin_block, std::size_t end_block) {
  constexpr std::size_t kWordsPerBlock = kTableBlockRowCount / kBitsPerWord;
  for (std::size_t block = begin_block; block < end_block; ++block) {
    if (blocks_[block].first == nullptr) continue;
    const Block cleared = std::exchange(blocks_[block], {});
    pool_.free_chunks(cleared.first, cleared.last, round_up(cleared.size_bytes, kChunkBytes) / kChunkBytes);
    std::ranges::fill(std::span(stored_bitmap_).subspan(block * kWordsPerBlock, kWordsPerBlock), 0);
  }
}

}  // namespace flatlog
