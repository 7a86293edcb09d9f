#pragma once

#include "flatlog/table.h"
#include "ledger/table_memory.h"

namespace flatlog::ledger {

// A Table whose rows can be prefetched.
template <typename RowType>
class RowArray : public Table<RowType> {
 public:
  using Table<RowType>::Table;

  // A row can span two cache lines.
  void prefetch_row(std::size_t index) const {
    const auto* bytes = reinterpret_cast<const std::byte*>(&(*this)[index]);
    prefetch_line(bytes);
    if constexpr (kCacheLineBytes % sizeof(RowType) != 0) prefetch_line(bytes + sizeof(RowType) - 1);
  }
};

}  // namespace flatlog::ledger
