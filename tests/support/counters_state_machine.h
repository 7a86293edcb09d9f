// The TableStateMachine of docs/guide/embedding.md, on the public API only.
#pragma once

#include <cstdint>
#include <cstring>
#include <memory>

#include "flatlog/table.h"

namespace flatlog {

// A command is the index of a counter, which it increments. A query is such an index too. Both return the counter.
class Counters final : public TableStateMachine {
 public:
  static constexpr std::uint64_t kCapacity = 200'000;

  explicit Counters(std::pmr::memory_resource& memory) : TableStateMachine(memory), rows_(kCapacity, get_tables()) {
    get_tables().add_value(row_count_);
  }

  std::size_t apply_command(const CommandContext& /*context*/, Bytes command, ResultBuffer result) override {
    const std::uint64_t index = decode_index(command);
    row_count_ = std::max(row_count_, index + 1);
    ++rows_.edit_row(index);
    return execute_query(command, result);
  }

  [[nodiscard]] std::size_t execute_query(Bytes query, ResultBuffer result) const override {
    std::memcpy(result.data(), &rows_[decode_index(query)], sizeof(std::uint64_t));
    return sizeof(std::uint64_t);
  }

  void save_view(SnapshotView& view, SnapshotOutput& output) const override {
    const std::uint64_t row_count = view.read_value(row_count_);
    output.write_bytes(std::as_bytes(std::span(&row_count, 1)));
    RowScanner scanner(view, rows_);
    for (std::uint64_t index = 0; index < row_count; ++index) {
      output.write_bytes(std::as_bytes(std::span(&scanner.read_row(), 1)));
    }
  }

  void load_snapshot(SnapshotInput& input) override {
    std::ranges::fill(rows_.edit_rows(0, row_count_), 0);
    input.read_bytes(std::as_writable_bytes(std::span(&row_count_, 1)));
    if (row_count_ > kCapacity) throw Error("the snapshot's row_count is above the capacity");
    input.read_bytes(std::as_writable_bytes(rows_.edit_rows(0, row_count_)));
  }

 private:
  static std::uint64_t decode_index(Bytes request) {
    std::uint64_t index = 0;
    if (request.size() == sizeof(index)) std::memcpy(&index, request.data(), sizeof(index));
    return index % kCapacity;
  }

  Table<std::uint64_t> rows_;
  std::uint64_t row_count_ = 0;
};

inline StateMachineType make_counters_type() {
  return {.name = "counters", .create = [](const StateMachineOptions& /*options*/, std::pmr::memory_resource& memory) {
            return std::make_unique<Counters>(memory);
          }};
}

}  // namespace flatlog
