#pragma once

#include <algorithm>
#include <cstdint>

#include "base/check.h"
#include "flatlog/ledger.h"
#include "ledger/row_array.h"

namespace flatlog::ledger {

// The values from 2 to 5 equal HoldState, and all are stored in snapshots.
enum class IdState : std::uint8_t {
  kConverted = 1,  // To a card hold. Only in version 3.
  kReleased = 2,
  kSettled = 3,
  kExpired = 4,
  kReleasedEarly = 5,
  kDeclinedHold = 6,
  kDeposit = 7,  // Applied or declined.
};

// What happened to an id, in 64 bits. A settle's debit takes 63 of them, so that state is a clear top bit.
class Outcome {
 public:
  static constexpr std::uint64_t kMaxValue = (std::uint64_t{1} << 59) - 1;  // Except for a debit.

  Outcome() = default;
  // `value` is the debit for kSettled, the ResultCode for kDeclinedHold and kDeposit, and otherwise 0.
  Outcome(IdState state, std::uint64_t value)
      : bits_(state == IdState::kSettled ? value : kHasState | value << kStateBits | static_cast<unsigned>(state)) {}

  // Version 1 stores the closing time, but neither account nor amounts.
  static Outcome make_version_1(IdState state, std::uint64_t time_ms) {
    Outcome outcome;
    outcome.bits_ = kHasState | kIsVersion1 | time_ms << kStateBits | static_cast<unsigned>(state);
    return outcome;
  }

  [[nodiscard]] IdState get_state() const {
    return bits_ < kHasState ? IdState::kSettled : static_cast<IdState>(bits_ % (1U << kStateBits));
  }
  [[nodiscard]] std::uint64_t get_value() const { return bits_ < kHasState ? bits_ : bits_ >> kStateBits & kMaxValue; }
  [[nodiscard]] bool is_version_1() const { return bits_ >= (kHasState | kIsVersion1); }

 private:
  static constexpr unsigned kStateBits = 3;
  static constexpr std::uint64_t kHasState = std::uint64_t{1} << 63;
  static constexpr std::uint64_t kIsVersion1 = std::uint64_t{1} << 62;

  std::uint64_t bits_;
};

// An id that is not an open hold, with the account and amount of the command that first used it.
struct IdRecord {
  HoldId id;
  AccountId account_id;
  Amount amount;
  Outcome outcome;
};
static_assert(sizeof(IdRecord) == 40);

// A FIFO queue. A record keeps its position until it is removed.
class RecordRing {
 public:
  RecordRing(std::size_t capacity, TableSet& tables) : records_(capacity, tables) {
    tables.add_value(head_);
    tables.add_value(count_);
  }

  [[nodiscard]] std::size_t get_count() const { return count_; }
  [[nodiscard]] const IdRecord& get_record(std::size_t position) const { return records_[position]; }
  // Returns the position that is `offset` after the oldest record. Precondition: offset < capacity.
  [[nodiscard]] std::size_t get_position(std::size_t offset) const {
    const std::size_t position = head_ + offset;
    return position < records_.get_capacity() ? position : position - records_.get_capacity();
  }
  [[nodiscard]] const IdRecord& get_record_at_offset(std::size_t offset) const {
    return records_[get_position(offset)];
  }

  // Returns the record's position.
  std::size_t append_record(const IdRecord& record) {
    CHECK_LT(count_, records_.get_capacity());
    const std::size_t position = get_position(count_++);
    records_.edit_row(position) = record;
    prefetch_line(&records_[std::min(position + kScanPrefetchDistance, records_.get_capacity() - 1)]);
    return position;
  }

  void remove_oldest_record() {
    CHECK(count_ != 0);
    head_ = head_ + 1 == records_.get_capacity() ? 0 : head_ + 1;
    --count_;
  }

  // For saves.
  [[nodiscard]] std::size_t read_count(SnapshotView& view) const { return view.read_value(count_); }
  [[nodiscard]] RowScanner<IdRecord> scan_records(SnapshotView& view) const {
    return {view, records_, view.read_value(head_)};
  }
  void release_unused_rows(SnapshotView& view) const {
    const std::size_t head = view.read_value(head_);
    const std::size_t end = head + read_count(view);
    view.release_rows(records_, end, records_.get_capacity());
    view.release_rows(records_, end - std::min(end, records_.get_capacity()), head);
  }

  // For loads. After reset_records, any threads set the records, whose positions are their offsets.
  void reset_records(std::size_t count) {
    CHECK_LE(count, records_.get_capacity());
    head_ = 0;
    count_ = count;
  }
  void load_record(std::size_t offset, const IdRecord& record) { records_.edit_row(offset) = record; }

 private:
  RowArray<IdRecord> records_;
  std::size_t head_ = 0;
  std::size_t count_ = 0;
};

}  // namespace flatlog::ledger
