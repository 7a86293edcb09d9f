#pragma once

#include <bit>
#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "base/check.h"
#include "flatlog/table.h"
#include "ledger/table_memory.h"

namespace flatlog::ledger {

// The position of a row in memory. It depends on the instance's history, so no result or snapshot byte may.
using RowAddress = std::uint32_t;
inline constexpr RowAddress kNoRow = std::numeric_limits<RowAddress>::max();

inline constexpr std::size_t kPageRowCount = kTableBlockRowCount;

// Divides an array of rows into pages, so that several PagedSequences can share it in any proportion.
class PagePool {
 public:
  using Page = std::uint32_t;

  PagePool(std::size_t page_count, std::pmr::memory_resource& memory)
      : free_pages_(allocate_zeroed_array<Page>(memory, page_count)),
        page_numbers_(allocate_zeroed_array<std::uint32_t>(memory, page_count)) {
    CHECK_LE(page_count * kPageRowCount, kNoRow);
  }

  [[nodiscard]] std::size_t get_page_count() const { return free_pages_.size(); }

  // Returns the row's position in its sequence, modulo 2^44.
  [[nodiscard]] std::size_t get_position(RowAddress address) const {
    return page_numbers_[address / kPageRowCount] * kPageRowCount + address % kPageRowCount;
  }

  // `position` is that of the page's first row in its sequence.
  Page allocate_page(std::size_t position) {
    CHECK(free_count_ != 0 || used_count_ < get_page_count());
    const Page page = free_count_ != 0 ? free_pages_[--free_count_] : used_count_++;
    page_numbers_[page] = static_cast<std::uint32_t>(position / kPageRowCount);
    return page;
  }
  void free_page(Page page) { free_pages_[free_count_++] = page; }
  void free_all_pages() { free_count_ = used_count_ = 0; }

 private:
  std::span<Page> free_pages_;
  std::span<std::uint32_t> page_numbers_;
  Page free_count_ = 0;
  Page used_count_ = 0;  // The pages from this one on were never allocated.
};

// Maps consecutive positions to rows of a PagePool. A row keeps its position and address until it is removed. A
// sequence wastes less than one page at each end from which it removes rows.
class PagedSequence {
 public:
  // The sequence at a snapshot's index.
  struct SavedPages {
    std::size_t first_offset = 0;  // Of the first row in the first page.
    std::size_t row_count = 0;
    std::vector<PagePool::Page> pages;

    // Call for each offset in order.
    template <typename RowType>
    const RowType& read_row(RowScanner<RowType>& scanner, std::size_t offset) const {
      const std::size_t position = first_offset + offset;
      if (offset == 0 || position % kPageRowCount == 0) {
        scanner.seek_row(pages[position / kPageRowCount] * kPageRowCount + position % kPageRowCount);
      }
      return scanner.read_row();
    }
  };

  PagedSequence(PagePool& pool, TableSet& tables) : pool_(pool), pages_(std::bit_ceil(pool.get_page_count()), tables) {
    tables.add_value(begin_);
    tables.add_value(end_);
  }

  [[nodiscard]] std::size_t get_count() const { return end_ - begin_; }
  // `offset` counts from the first row. For an offset beyond the last row, it returns some address of the pool.
  [[nodiscard]] RowAddress get_address(std::size_t offset) const {
    const std::size_t position = begin_ + offset;
    return static_cast<RowAddress>(get_page(position) * kPageRowCount + position % kPageRowCount);
  }

  RowAddress append_row() {
    if (end_ % kPageRowCount == 0) pages_.edit_row(get_page_index(end_)) = pool_.allocate_page(end_);
    return get_address(end_++ - begin_);
  }
  // Use only one of these two on a sequence. Precondition: it is not empty.
  void remove_last_row() {
    if (--end_ % kPageRowCount == 0) pool_.free_page(get_page(end_));
  }
  void remove_first_row() {
    if (++begin_ % kPageRowCount == 0) pool_.free_page(get_page(begin_ - 1));
  }
  // The caller frees the pages.
  void clear_rows() { begin_ = end_ = 0; }
  // Precondition: the sequence was cleared.
  void append_rows(std::size_t row_count) {
    while (end_ < row_count) {
      append_row();
      end_ = std::min(end_ - 1 + kPageRowCount, row_count);
    }
  }

  [[nodiscard]] SavedPages read_pages(SnapshotView& view) const {
    const std::size_t begin = view.read_value(begin_);
    SavedPages saved{begin % kPageRowCount, view.read_value(end_) - begin};
    saved.pages.resize(SnapshotView::count_blocks(saved.first_offset + saved.row_count));
    RowScanner scanner(view, pages_, get_page_index(begin));
    for (PagePool::Page& page : saved.pages) page = scanner.read_row();
    view.release_table(pages_);
    return saved;
  }

 private:
  [[nodiscard]] std::size_t get_page_index(std::size_t position) const {
    return position / kPageRowCount & (pages_.get_capacity() - 1);
  }
  [[nodiscard]] PagePool::Page get_page(std::size_t position) const { return pages_[get_page_index(position)]; }

  PagePool& pool_;
  Table<PagePool::Page> pages_;  // A ring.
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
};

}  // namespace flatlog::ledger
