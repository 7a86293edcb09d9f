#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <memory>

#include "flatlog/table.h"

namespace flatlog {

// For the last save of a state. It frees the memory of the rows that the save releases, which then read as zeros.
class DiscardingView final : public SnapshotView {
 private:
  void release_blocks(const TableStorage& table, std::size_t begin_block, std::size_t end_block) override {
    const auto page_bytes = static_cast<std::size_t>(getpagesize());
    const std::size_t block_bytes = kTableBlockRowCount * table.row_size_bytes;
    void* start = table.rows + (begin_block * block_bytes);
    std::size_t size_bytes =
        std::min(end_block * block_bytes, table.capacity * table.row_size_bytes) - (begin_block * block_bytes);
    // The first and last page can have other rows.
    if (std::align(page_bytes, page_bytes, start, size_bytes) == nullptr) return;
    madvise(start, size_bytes - (size_bytes % page_bytes), MADV_DONTNEED);
  }
};

}  // namespace flatlog
