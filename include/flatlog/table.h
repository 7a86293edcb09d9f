// Tables that can be saved while they change. A state machine that keeps its state in them needs one instance per
// replica instead of two. docs/guide/embedding.md has an example.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <memory_resource>
#include <span>
#include <string>
#include <type_traits>
#include <vector>

#include "flatlog/state_machine.h"

namespace flatlog {

// A save releases a table's rows in aligned blocks of this many.
inline constexpr std::size_t kTableBlockRowCount = 4096;
inline constexpr std::size_t kMaxTableRowBytes = 4096;

// Implemented by the server. It keeps the before-images of one table's rows during a save.
class RowRecorder {
 public:
  virtual ~RowRecorder() = default;
  virtual void record_rows(std::size_t first_index, std::size_t row_count) = 0;
};

// The part of a Table that does not depend on its row type.
struct TableStorage {
  std::byte* rows = nullptr;
  std::size_t row_size_bytes = 0;
  std::size_t capacity = 0;
  RowRecorder* recorder = nullptr;  // Null unless a save needs rows of this table.
};

// Lists everything that a state machine's snapshot reads. Add to it only during construction.
class TableSet {
 public:
  // `memory` is the argument of StateMachineType::create.
  explicit TableSet(std::pmr::memory_resource& memory) : memory_(memory) {}
  TableSet(const TableSet&) = delete;
  TableSet& operator=(const TableSet&) = delete;

  // Lets SnapshotView::read_value return `value` or a member of it. It is copied on the hot path when a save begins, so
  // it must be small, and keep its address. It needs no accessor.
  template <typename Value>
  void add_value(const Value& value) {
    static_assert(std::is_trivially_copyable_v<Value>);
    values_.push_back(std::as_bytes(std::span(&value, 1)));
  }
  template <typename Value>
  void add_value(const Value&& value) = delete;
  // Called by the constructor of Table.
  void add_table(TableStorage& storage) { tables_.push_back(&storage); }

  [[nodiscard]] std::pmr::memory_resource& get_memory() const { return memory_; }
  [[nodiscard]] std::span<const Bytes> get_values() const { return values_; }
  [[nodiscard]] std::span<TableStorage* const> get_tables() const { return tables_; }

 private:
  std::pmr::memory_resource& memory_;
  std::vector<Bytes> values_;
  std::vector<TableStorage*> tables_;
};

// A fixed array of rows, whose bytes start as zeros. edit_row and edit_rows are the only write access.
template <typename Row>
class Table {
 public:
  static_assert(std::is_trivially_copyable_v<Row> && sizeof(Row) <= kMaxTableRowBytes);

  Table(std::size_t capacity, TableSet& tables)
      : storage_{static_cast<std::byte*>(tables.get_memory().allocate(capacity * sizeof(Row), kAlignmentBytes)),
                 sizeof(Row), capacity} {
    tables.add_table(storage_);
  }
  Table(const Table&) = delete;
  Table& operator=(const Table&) = delete;

  [[nodiscard]] std::size_t get_capacity() const { return storage_.capacity; }
  [[nodiscard]] std::span<const Row> get_rows() const { return {get_data(), storage_.capacity}; }
  [[nodiscard]] const Row& operator[](std::size_t index) const { return get_data()[index]; }

  // The result of both must not outlive the present call of the state machine. During a save they copy the rows, so ask
  // only for those that change.
  [[nodiscard]] Row& edit_row(std::size_t index) { return edit_rows(index, 1).front(); }
  [[nodiscard]] std::span<Row> edit_rows(std::size_t first_index, std::size_t row_count) {
    if (storage_.recorder != nullptr) [[unlikely]] {
      storage_.recorder->record_rows(first_index, row_count);
    }
    return {get_data() + first_index, row_count};
  }

  [[nodiscard]] const TableStorage& get_storage() const { return storage_; }

 private:
  static constexpr std::size_t kAlignmentBytes = std::max<std::size_t>(alignof(Row), 64);

  [[nodiscard]] Row* get_data() const { return reinterpret_cast<Row*>(storage_.rows); }

  TableStorage storage_;
};

// The values and tables of a TableSet as they were at a snapshot's index. This base class reads an instance that does
// not change meanwhile. The methods may throw to abort the save; let the exception propagate.
class SnapshotView {
 public:
  virtual ~SnapshotView() = default;

  // `value` is an argument of TableSet::add_value, or a member of one.
  template <typename Value>
  [[nodiscard]] Value read_value(const Value& value) {
    Value result{};
    copy_value(std::as_bytes(std::span(&value, 1)), reinterpret_cast<std::byte*>(&result));
    return result;
  }

  // Fills `rows` with the rows from `first_index` on. None of them may have been released.
  template <typename Row>
  void read_rows(const Table<Row>& table, std::size_t first_index, std::span<Row> rows) {
    if (first_index > table.get_capacity() || rows.size() > table.get_capacity() - first_index) {
      throw Error("save_view reads " + std::to_string(rows.size()) + " rows from index " + std::to_string(first_index) +
                  " of a table with capacity=" + std::to_string(table.get_capacity()));
    }
    if (!rows.empty()) copy_rows(table.get_storage(), first_index, std::as_writable_bytes(rows));
  }

  // States that this save will not read the rows from `begin_index` up to `end_index`, so that changes of the blocks
  // within that range cost no more time or memory. Without it a save is still correct.
  template <typename Row>
  void release_rows(const Table<Row>& table, std::size_t begin_index, std::size_t end_index) {
    const std::size_t end_block =
        end_index >= table.get_capacity() ? count_blocks(table.get_capacity()) : end_index / kTableBlockRowCount;
    if (count_blocks(begin_index) < end_block)
      release_blocks(table.get_storage(), count_blocks(begin_index), end_block);
  }
  template <typename Row>
  void release_table(const Table<Row>& table) {
    release_rows(table, 0, table.get_capacity());
  }

  static constexpr std::size_t count_blocks(std::size_t row_count) {
    return (row_count + kTableBlockRowCount - 1) / kTableBlockRowCount;
  }

 private:
  virtual void copy_value(Bytes value, std::byte* output) { std::memcpy(output, value.data(), value.size()); }
  virtual void copy_rows(const TableStorage& table, std::size_t first_index, MutableBytes output) {
    std::memcpy(output.data(), table.rows + first_index * table.row_size_bytes, output.size());
  }
  virtual void release_blocks(const TableStorage& /*table*/, std::size_t /*begin_block*/, std::size_t /*end_block*/) {}
};

// Reads consecutive rows of a table once, and continues at row 0 after the last one. It releases each block that it
// reads from the block's first row.
template <typename Row>
class RowScanner {
 public:
  RowScanner(SnapshotView& view, const Table<Row>& table, std::size_t first_index = 0)
      : view_(view), table_(table), next_index_(first_index) {}

  // The reference is valid until the next call.
  const Row& read_row() {
    if (position_ == rows_.size()) read_block();
    return rows_[position_++];
  }

  void seek_row(std::size_t index) {
    next_index_ = index;
    position_ = rows_.size();
  }

 private:
  void read_block() {
    const std::size_t begin_index = next_index_ == table_.get_capacity() ? 0 : next_index_;
    next_index_ = std::min(SnapshotView::count_blocks(begin_index + 1) * kTableBlockRowCount, table_.get_capacity());
    rows_.resize(std::max(next_index_, begin_index + 1) - begin_index);  // read_rows rejects a row beyond the table.
    view_.read_rows(table_, begin_index, std::span(rows_));
    view_.release_rows(table_, begin_index, next_index_);
    position_ = 0;
  }

  SnapshotView& view_;
  const Table<Row>& table_;
  std::size_t next_index_;  // Of the first row that is not in rows_.
  std::vector<Row> rows_;
  std::size_t position_ = 0;
};

// A state machine whose serving instance is saved while it applies commands.
class TableStateMachine : public StateMachine {
 public:
  explicit TableStateMachine(std::pmr::memory_resource& memory) : tables_(memory) {}

  // Writes the snapshot. It runs on other threads at the same time as all methods but load_snapshot, itself included,
  // so it must read everything that can change through `view`.
  virtual void save_view(SnapshotView& view, SnapshotOutput& output) const = 0;

  void save_snapshot(SnapshotOutput& output) const final {
    SnapshotView view;
    save_view(view, output);
  }

  [[nodiscard]] TableSet& get_tables() { return tables_; }

 private:
  TableSet tables_;
};

}  // namespace flatlog
