// Snapshot encoding. A table is stored as columns of 64-bit values, in blocks of kBlockRowCount rows.
// A column of one block is its minimum (8 bytes), a width (1 byte), and each value minus the minimum in
// that many bytes.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "flatlog/state_machine.h"

namespace flatlog::ledger {

inline constexpr std::size_t kBlockRowCount = 4096;

void write_integer(SnapshotOutput& output, std::uint64_t value);
// Throws Error, naming `field`, if the integer is above `maximum`.
std::uint64_t read_integer(SnapshotInput& input, std::string_view field, std::uint64_t maximum);
// Throws Error, naming `field`, if `value` is above `maximum`.
void check_maximum(std::string_view field, std::uint64_t value, std::uint64_t maximum);
void check_account_slot(std::uint64_t account_slot, std::size_t account_count);
[[noreturn]] void throw_invalid_snapshot(std::string_view cause);

// Encodes or decodes the columns of one block.
class ColumnBlock {
 public:
  ColumnBlock(std::size_t column_count, std::size_t table_row_count);

  std::uint64_t& get_cell(std::size_t column, std::size_t row) { return cells_[column * max_row_count_ + row]; }
  void write_columns(SnapshotOutput& output, std::size_t row_count);
  void read_columns(SnapshotInput& input, std::size_t row_count);

 private:
  std::size_t column_count_;
  std::size_t max_row_count_;
  std::vector<std::uint64_t> cells_;
  std::vector<std::byte> encoded_;
};

template <std::size_t kColumnCount>
using Row = std::array<std::uint64_t, kColumnCount>;

// Writes get_row(0) to get_row(row_count - 1).
template <std::size_t kColumnCount, typename Function>
void write_rows(SnapshotOutput& output, std::size_t row_count, Function get_row) {
  ColumnBlock block(kColumnCount, row_count);
  for (std::size_t first_row = 0; first_row < row_count; first_row += kBlockRowCount) {
    const std::size_t block_row_count = std::min(kBlockRowCount, row_count - first_row);
    for (std::size_t row = 0; row < block_row_count; ++row) {
      const Row<kColumnCount> values = get_row(first_row + row);
#pragma GCC unroll 8
      for (std::size_t column = 0; column < kColumnCount; ++column) block.get_cell(column, row) = values[column];
    }
    block.write_columns(output, block_row_count);
  }
}

// Calls set_row(index, row) for each of `row_count` rows.
template <std::size_t kColumnCount, typename Function>
void read_rows(SnapshotInput& input, std::size_t row_count, Function set_row) {
  ColumnBlock block(kColumnCount, row_count);
  for (std::size_t first_row = 0; first_row < row_count; first_row += kBlockRowCount) {
    const std::size_t block_row_count = std::min(kBlockRowCount, row_count - first_row);
    block.read_columns(input, block_row_count);
    for (std::size_t row = 0; row < block_row_count; ++row) {
      Row<kColumnCount> values{};
      for (std::size_t column = 0; column < kColumnCount; ++column) values[column] = block.get_cell(column, row);
      set_row(first_row + row, values);
    }
  }
}

}  // namespace flatlog::ledger
