// Snapshot encoding. A table is stored as columns of 64-bit values, in blocks of kBlockRowCount rows.
// A column of one block is its minimum (8 bytes), a width (1 byte), and each value minus the minimum in
// that many bytes.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "flatlog/state_machine.h"

namespace flatlog::ledger {

inline constexpr std::size_t kBlockRowCount = 4096;

void write_integer(SnapshotOutput& output, std::uint64_t value);
// Throws Error, naming `field`, if the integer is above `maximum`.
std::uint64_t read_integer(SnapshotInput& input, std::string_view field, std::uint64_t maximum);
[[noreturn]] void throw_above_maximum(std::string_view field, std::uint64_t value, std::uint64_t maximum);
// Throws Error, naming `field`, if `value` is above `maximum`.
inline void check_maximum(std::string_view field, std::uint64_t value, std::uint64_t maximum) {
  if (value > maximum) throw_above_maximum(field, value, maximum);
}
void check_account_slot(std::uint64_t account_slot, std::size_t account_count);
[[noreturn]] void throw_invalid_snapshot(std::string_view cause);
// For a save that finds an invariant broken.
[[noreturn]] void throw_corrupt_memory(std::string_view cause);

// Encodes the columns of one block.
class ColumnBlock {
 public:
  ColumnBlock(std::size_t column_count, std::size_t table_row_count);

  std::uint64_t& get_cell(std::size_t column, std::size_t row) { return cells_[column * max_row_count_ + row]; }
  void write_columns(SnapshotOutput& output, std::size_t row_count);

 private:
  std::size_t column_count_;
  std::size_t max_row_count_;
  std::vector<std::uint64_t> cells_;
  std::vector<std::byte> encoded_;
};

// One column of a block that read_columns has read.
class ColumnDecoder {
 public:
  ColumnDecoder() = default;
  // Removes the column from `encoded`.
  ColumnDecoder(Bytes& encoded, std::size_t row_count);

  [[nodiscard]] std::uint64_t get_value(std::size_t row) const {
    std::uint64_t offset = 0;
    std::memcpy(&offset, offsets_ + row * width_bytes_, sizeof(offset));
    return minimum_ + (offset & mask_);
  }

 private:
  const std::byte* offsets_ = nullptr;
  std::size_t width_bytes_ = 0;
  std::uint64_t minimum_ = 0;
  std::uint64_t mask_ = 0;
};

// Copies the encoded columns of one block to the start of `buffer`, which it enlarges as needed.
void read_columns(SnapshotInput& input, std::size_t column_count, std::size_t row_count,
                  std::vector<std::byte>& buffer);

using BlockFunction = std::function<void(std::size_t block_index, std::vector<std::byte>& buffer)>;

// Calls read_block for one block at a time, in order, and then decode_block with the same buffer. The calls of
// decode_block run on the threads of `input`, in any order.
void load_blocks(SnapshotInput& input, std::size_t block_count, const BlockFunction& read_block,
                 const BlockFunction& decode_block);

// Calls function(begin, end) on the threads of `input`, for ranges that cover 0 to `count`. Each begins at a multiple
// of kBlockRowCount.
void run_on_ranges(SnapshotInput& input, std::size_t count,
                   const std::function<void(std::size_t, std::size_t)>& function);

template <std::size_t kColumnCount>
using Row = std::array<std::uint64_t, kColumnCount>;

// Writes get_row(0) to get_row(row_count - 1), which it calls once each, in order.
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

template <std::size_t kColumnCount, typename Function>
void decode_rows(Bytes encoded, std::size_t first_row, std::size_t row_count, const Function& set_row) {
  std::array<ColumnDecoder, kColumnCount> columns;
  for (ColumnDecoder& column : columns) column = ColumnDecoder(encoded, row_count);
  for (std::size_t row = 0; row < row_count; ++row) {
    Row<kColumnCount> values{};
#pragma GCC unroll 8
    for (std::size_t column = 0; column < kColumnCount; ++column) values[column] = columns[column].get_value(row);
    set_row(first_row + row, values);
  }
}

// Calls set_row(index, row) for each of `row_count` rows, in order.
template <std::size_t kColumnCount, typename Function>
void read_rows(SnapshotInput& input, std::size_t row_count, const Function& set_row) {
  std::vector<std::byte> buffer;
  for (std::size_t first_row = 0; first_row < row_count; first_row += kBlockRowCount) {
    const std::size_t block_row_count = std::min(kBlockRowCount, row_count - first_row);
    read_columns(input, kColumnCount, block_row_count, buffer);
    decode_rows<kColumnCount>(buffer, first_row, block_row_count, set_row);
  }
}

// As read_rows, but the blocks are decoded on the threads of `input`. The thread that has set a block's rows then calls
// finish_block(begin, end).
template <std::size_t kColumnCount, typename Function, typename BlockFinisher>
void load_rows(SnapshotInput& input, std::size_t row_count, const Function& set_row,
               const BlockFinisher& finish_block) {
  const auto count_rows = [&](std::size_t block) {
    return std::min(kBlockRowCount, row_count - block * kBlockRowCount);
  };
  load_blocks(
      input, (row_count + kBlockRowCount - 1) / kBlockRowCount,
      [&](std::size_t block, std::vector<std::byte>& buffer) {
        read_columns(input, kColumnCount, count_rows(block), buffer);
      },
      [&](std::size_t block, const std::vector<std::byte>& buffer) {
        decode_rows<kColumnCount>(buffer, block * kBlockRowCount, count_rows(block), set_row);
        finish_block(block * kBlockRowCount, block * kBlockRowCount + count_rows(block));
      });
}
template <std::size_t kColumnCount, typename Function>
void load_rows(SnapshotInput& input, std::size_t row_count, const Function& set_row) {
  load_rows<kColumnCount>(input, row_count, set_row, [](std::size_t /*begin*/, std::size_t /*end*/) {});
}

}  // namespace flatlog::ledger
