#pragma once

#include <span>

#include "ledger/table_memory.h"

namespace flatlog::ledger {

// The rows of a table. edit_row is the only write access, so it sees every row before that row changes.
template <typename RowType>
class RowArray {
 public:
  RowArray(std::size_t capacity, std::pmr::memory_resource& memory)
      : rows_(allocate_zeroed_array<RowType>(memory, capacity)) {}

  [[nodiscard]] std::size_t get_capacity() const { return rows_.size(); }
  [[nodiscard]] std::span<const RowType> get_rows() const { return rows_; }
  [[nodiscard]] const RowType& operator[](std::size_t index) const { return rows_[index]; }
  // The reference must not outlive the present call of the state machine.
  [[nodiscard]] RowType& edit_row(std::size_t index) { return rows_[index]; }

  // A row can span two cache lines.
  void prefetch_row(std::size_t index) const {
    const auto* bytes = reinterpret_cast<const std::byte*>(&rows_[index]);
    prefetch_line(bytes);
    if constexpr (kCacheLineBytes % sizeof(RowType) != 0) prefetch_line(bytes + sizeof(RowType) - 1);
  }

 private:
  std::span<RowType> rows_;
};

}  // namespace flatlog::ledger
