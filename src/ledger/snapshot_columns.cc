#include "ledger/snapshot_columns.h"

#include <fmt/core.h>

#include <atomic>
#include <bit>
#include <cstring>
#include <limits>
#include <mutex>

#include "base/check.h"

namespace flatlog::ledger {
namespace {

constexpr std::size_t kValueBytes = sizeof(std::uint64_t);
constexpr std::size_t kColumnHeaderBytes = kValueBytes + 1;

// Returns the end of the encoded column. May overwrite kValueBytes bytes after it.
std::byte* encode_column(std::span<const std::uint64_t> values, std::byte* cursor) {
  std::uint64_t minimum = std::numeric_limits<std::uint64_t>::max();
  std::uint64_t maximum = 0;
  for (const std::uint64_t value : values) {
    minimum = std::min(minimum, value);
    maximum = std::max(maximum, value);
  }
  const std::size_t width_bytes = (std::bit_width(maximum - minimum) + 7U) / 8U;
  std::memcpy(cursor, &minimum, kValueBytes);
  cursor[kValueBytes] = static_cast<std::byte>(width_bytes);
  cursor += kColumnHeaderBytes;
  for (const std::uint64_t value : values) {
    const std::uint64_t offset = value - minimum;
    std::memcpy(cursor, &offset, kValueBytes);
    cursor += width_bytes;
  }
  return cursor;
}

}  // namespace

void throw_invalid_snapshot(std::string_view cause) {
  throw Error(fmt::format("the ledger snapshot is invalid: {}", cause));
}

void throw_corrupt_memory(std::string_view cause) {
  throw_error("the ledger's memory is corrupt: {}; a restart computes the state again from the last snapshot", cause);
}

void throw_above_maximum(std::string_view field, std::uint64_t value, std::uint64_t maximum) {
  throw_invalid_snapshot(fmt::format("{}={} is above {}", field, value, maximum));
}

void check_account_slot(std::uint64_t account_slot, std::size_t account_count) {
  if (account_slot < account_count) return;
  throw_invalid_snapshot(fmt::format("account_slot={} is not below account_count={}", account_slot, account_count));
}

void write_integer(SnapshotOutput& output, std::uint64_t value) {
  output.write_bytes(std::as_bytes(std::span(&value, 1)));
}

std::uint64_t read_integer(SnapshotInput& input, std::string_view field, std::uint64_t maximum) {
  std::uint64_t value = 0;
  input.read_bytes(std::as_writable_bytes(std::span(&value, 1)));
  check_maximum(field, value, maximum);
  return value;
}

ColumnBlock::ColumnBlock(std::size_t column_count, std::size_t table_row_count)
    : column_count_(column_count),
      max_row_count_(std::min(table_row_count, kBlockRowCount)),
      cells_(column_count * max_row_count_),
      encoded_(column_count * kColumnHeaderBytes + (cells_.size() + 1) * kValueBytes) {}

void ColumnBlock::write_columns(SnapshotOutput& output, std::size_t row_count) {
  std::byte* end = encoded_.data();
  for (std::size_t column = 0; column < column_count_; ++column) {
    end = encode_column({&get_cell(column, 0), row_count}, end);
  }
  output.write_bytes({encoded_.data(), end});
}

ColumnDecoder::ColumnDecoder(Bytes& encoded, std::size_t row_count)
    : offsets_(encoded.data() + kColumnHeaderBytes),
      width_bytes_(static_cast<std::size_t>(encoded[kValueBytes])),
      mask_(static_cast<std::uint64_t>((static_cast<__uint128_t>(1) << (8 * width_bytes_)) - 1)) {
  std::memcpy(&minimum_, encoded.data(), kValueBytes);
  encoded = encoded.subspan(kColumnHeaderBytes + row_count * width_bytes_);
}

void read_columns(SnapshotInput& input, std::size_t column_count, std::size_t row_count,
                  std::vector<std::byte>& buffer) {
  // A decoder reads kValueBytes for each value, also beyond the last column.
  buffer.resize(std::max(buffer.size(), column_count * (kColumnHeaderBytes + row_count * kValueBytes) + kValueBytes));
  MutableBytes free_bytes = buffer;
  for (std::size_t column = 0; column < column_count; ++column) {
    input.read_bytes(free_bytes.first(kColumnHeaderBytes));
    const auto width_bytes = static_cast<std::size_t>(free_bytes[kValueBytes]);
    check_maximum("column width", width_bytes, kValueBytes);
    input.read_bytes(free_bytes.subspan(kColumnHeaderBytes, row_count * width_bytes));
    free_bytes = free_bytes.subspan(kColumnHeaderBytes + row_count * width_bytes);
  }
}

void load_blocks(SnapshotInput& input, std::size_t block_count, const BlockFunction& read_block,
                 const BlockFunction& decode_block) {
  std::mutex mutex;
  std::size_t next_block = 0;
  std::atomic<bool> has_failed = false;
  input.run_tasks(std::min(input.get_thread_count(), block_count), [&](std::size_t /*task*/) {
    std::vector<std::byte> buffer;
    for (std::unique_lock lock(mutex); next_block < block_count && !has_failed; lock.lock()) {
      try {
        const std::size_t block = next_block++;
        read_block(block, buffer);
        lock.unlock();
        decode_block(block, buffer);
      } catch (...) {
        has_failed = true;
        throw;
      }
    }
  });
}

void run_on_ranges(SnapshotInput& input, std::size_t count,
                   const std::function<void(std::size_t, std::size_t)>& function) {
  constexpr std::size_t kRangeSize = 16 * kBlockRowCount;
  input.run_tasks((count + kRangeSize - 1) / kRangeSize,
                  [&](std::size_t task) { function(task * kRangeSize, std::min((task + 1) * kRangeSize, count)); });
}

}  // namespace flatlog::ledger
