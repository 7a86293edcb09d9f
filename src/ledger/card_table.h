#pragma once

#include <algorithm>
#include <cstdint>

#include "base/check.h"
#include "ledger/account_table.h"
#include "ledger/card_rows.h"
#include "ledger/deadline_tree.h"
#include "ledger/hash_index.h"
#include "ledger/id_hasher.h"
#include "ledger/page_pool.h"
#include "ledger/row_array.h"

namespace flatlog::ledger::card {

// The open card holds, batches and outcomes, which share one capacity, one array of rows and one index. Holds and
// batches are the *timed* rows: a dense list with the earliest deadline of each group in a tree. Outcomes are a FIFO
// queue, from which they can move to a second one, of *deferred* outcomes. The order of all depends only on the
// sequence of calls. journal/card-tables.md has the design.
class CardTable {
 public:
  static constexpr std::size_t kMaxCapacity = 4'290'000'000;
  static constexpr std::int64_t kNoDeadlineS = kNoDeadline;

  CardTable(std::size_t capacity, TableSet& tables);

  [[nodiscard]] std::size_t get_timed_count() const { return timed_.get_count(); }
  [[nodiscard]] std::size_t get_outcome_count() const { return outcomes_.get_count(); }
  [[nodiscard]] std::size_t get_deferred_count() const { return deferred_.get_count(); }
  [[nodiscard]] std::size_t get_row_count() const {
    return get_timed_count() + get_outcome_count() + get_deferred_count();
  }

  template <typename RowType = CardRow>
  [[nodiscard]] RowType get_row(RowAddress address) const {
    return convert_row<RowType>(rows_[address]);
  }
  [[nodiscard]] RowAddress get_timed_address(std::size_t position) const { return timed_.get_address(position); }

  // Returns kNoRow for an unknown key. The address of a timed row is valid until any timed row is removed.
  [[nodiscard]] RowAddress find_row(const CardKey& key) const {
    const HashIndex::Position position =
        index_.find_entry(compute_hash(key), [&](RowAddress address) { return rows_[address].get_key() == key; });
    return position == HashIndex::kNotFound ? kNoRow : index_.get_value(position);
  }

  // Adds a HoldRow or BatchRow if `address` is kNoRow. Otherwise it replaces that row, which must have the same key.
  template <typename RowType>
  void store_timed_row(RowAddress address, const RowType& typed_row) {
    const auto row = convert_row<CardRow>(typed_row);
    if (address != kNoRow) return replace_timed_row(address, row);
    lower_group_deadline(get_timed_count() / kGroupRowCount, row.time_s);
    append_row(timed_, row);
  }
  // The last timed row takes its position.
  void remove_timed_row(RowAddress address);

  [[nodiscard]] std::int64_t get_earliest_deadline_s() const { return deadlines_.get_earliest_deadline(); }
  // Returns the first timed row that has the earliest deadline, and prefetches what the removal of the next ones needs.
  // Precondition: there is a timed row.
  [[nodiscard]] RowAddress find_earliest_row(const AccountTable& accounts);

  void add_outcome(const OutcomeRow& outcome) { append_row(outcomes_, convert_row<CardRow>(outcome)); }
  void replace_outcome(RowAddress address, const OutcomeRow& outcome) { copy_row(rows_.edit_row(address), outcome); }
  // The origin time of the first outcome, or kNoDeadlineS.
  [[nodiscard]] std::int64_t get_first_origin_time_s() const {
    return get_outcome_count() == 0 ? kNoDeadlineS : rows_[outcomes_.get_address(0)].time_s;
  }
  void remove_first_outcome() { remove_first_row(outcomes_); }
  void defer_first_outcome();
  // Precondition of both: there is a deferred outcome.
  [[nodiscard]] std::int64_t get_first_deferred_time_s() const { return rows_[deferred_.get_address(0)].time_s; }
  void remove_first_deferred_outcome() { remove_first_row(deferred_); }

  // The first cache miss of a lookup. Returns the hash for one of the next two.
  std::uint64_t prefetch_bucket(const CardKey& key) const { return index_.prefetch_bucket(compute_hash(key)); }
  void prefetch_insertion(std::uint64_t hash) const {
    index_.prefetch_insertion(hash, [&](RowAddress address) { rows_.prefetch_row(address); });
  }
  void prefetch_present_row(std::uint64_t hash) const {
    const RowAddress address = index_.predict_value(hash);
    rows_.prefetch_row(address);
    deadlines_.prefetch_slot(std::min(pool_.get_position(address), get_timed_count()) / kGroupRowCount);
  }

  // Defined in card_table_snapshot.cc.
  struct SavedLayout {
    PagedSequence::SavedPages timed;
    PagedSequence::SavedPages outcomes;
    PagedSequence::SavedPages deferred;
  };
  // Releases the rows that save_snapshot does not read.
  [[nodiscard]] SavedLayout read_layout(SnapshotView& view) const;
  void save_snapshot(SnapshotView& view, SnapshotOutput& output, StateMachineVersion version, const SavedLayout& layout,
                     HeldSum& held_sum) const;
  void load_snapshot(SnapshotInput& input, StateMachineVersion version, std::size_t max_row_count,
                     std::size_t account_count, HeldSum& held_sum);
  void clear_rows();

 private:
  static constexpr std::size_t kGroupRowCount = 16;
  static constexpr std::size_t kRemovalGroupCount = 16;
  static_assert(kPageRowCount % kGroupRowCount == 0 && kPageRowCount % kRemovalGroupCount == 0);

  [[nodiscard]] std::uint64_t compute_hash(const CardKey& key) const {
    return hasher_.compute_hash(key.id, key.qualifier);
  }
  [[nodiscard]] HashIndex::Position find_index_entry(std::uint64_t hash, RowAddress address) const {
    return index_.find_entry(hash, [&](RowAddress other) { return other == address; });
  }
  [[nodiscard]] std::size_t count_groups() const { return (get_timed_count() + kGroupRowCount - 1) / kGroupRowCount; }
  [[nodiscard]] std::span<const CardRow> get_group(std::size_t group) const {
    const std::size_t first_position = group * kGroupRowCount;
    return rows_.get_rows().subspan(timed_.get_address(first_position),
                                    std::min(kGroupRowCount, get_timed_count() - first_position));
  }

  void append_row(PagedSequence& sequence, const CardRow& row) {
    const RowAddress address = sequence.append_row();
    copy_row(rows_.edit_row(address), row);
    index_.insert_entry(compute_hash(row.get_key()), address);
    prefetch_line(&rows_[std::min(address + kScanPrefetchDistance, rows_.get_capacity() - 1)]);
  }
  void erase_index_entry(const CardKey& key, RowAddress address) {
    const std::uint64_t hash = compute_hash(key);
    index_.erase_entry(hash, find_index_entry(hash, address));
  }
  void remove_first_row(PagedSequence& outcomes);
  void replace_timed_row(RowAddress address, const CardRow& row);
  void lower_group_deadline(std::size_t group, std::int64_t deadline_s) {
    if (deadline_s < deadlines_.get_deadline(group)) deadlines_.set_deadline(group, deadline_s);
  }
  void remove_deadline(std::size_t position, std::int64_t deadline_s);
  void prefetch_earliest_groups(const AccountTable& accounts);
  void prefetch_first_outcomes(const PagedSequence& outcomes) const;

  void index_loaded_rows(SnapshotInput& input, const PagedSequence& sequence);

  PagePool pool_;
  RowArray<CardRow> rows_;
  PagedSequence timed_;
  PagedSequence outcomes_;
  PagedSequence deferred_;
  DeadlineTree deadlines_;  // By group of timed_, in seconds.
  HashIndex index_;
  IdHasher hasher_;
  // The deadline and the last group that prefetch_earliest_groups covered.
  std::pair<std::int64_t, std::size_t> prefetch_end_;
};

inline void CardTable::replace_timed_row(RowAddress address, const CardRow& row) {
  const std::uint32_t old_deadline_s = rows_[address].time_s;
  copy_row(rows_.edit_row(address), row);
  if (row.time_s < old_deadline_s) lower_group_deadline(pool_.get_position(address) / kGroupRowCount, row.time_s);
  if (row.time_s > old_deadline_s) remove_deadline(pool_.get_position(address), old_deadline_s);
}

inline void CardTable::remove_timed_row(RowAddress address) {
  const std::size_t last_position = get_timed_count() - 1;
  const RowAddress last_address = timed_.get_address(last_position);
  const CardRow last_row = get_row(last_address);
  erase_index_entry(rows_[address].get_key(), address);
  timed_.remove_last_row();
  remove_deadline(last_position, last_row.time_s);
  if (address != last_address) {
    index_.set_value(find_index_entry(compute_hash(last_row.get_key()), last_address), address);
    replace_timed_row(address, last_row);
  }
  // While the list shrinks, the rows that move are old, and their buckets are not cached.
  if (last_position >= 2 * kScanPrefetchDistance) {
    prefetch_bucket(rows_[timed_.get_address(last_position - kScanPrefetchDistance)].get_key());
    prefetch_line(&rows_[timed_.get_address(last_position - 2 * kScanPrefetchDistance)]);
  }
}

// Updates the tree after the row at `position` has lost `deadline_s`.
inline void CardTable::remove_deadline(std::size_t position, std::int64_t deadline_s) {
  const std::size_t group = position / kGroupRowCount;
  if (deadlines_.get_deadline(group) != deadline_s) return;
  const std::span<const CardRow> rows = get_group(group);
  std::int64_t earliest_s = kNoDeadlineS;
  // The neighbors first: they often have the same deadline, and share a cache line.
  for (std::size_t step = 0; step < kGroupRowCount; ++step) {
    const std::size_t offset = position % kGroupRowCount ^ step;
    if (offset < rows.size()) earliest_s = std::min<std::int64_t>(earliest_s, rows[offset].time_s);
    if (earliest_s == deadline_s) return;
  }
  deadlines_.set_deadline(group, earliest_s);
}

inline void CardTable::remove_first_row(PagedSequence& outcomes) {
  const RowAddress address = outcomes.get_address(0);
  erase_index_entry(rows_[address].get_outcome_key(), address);
  outcomes.remove_first_row();
  if (address % kRemovalGroupCount == 0) prefetch_first_outcomes(outcomes);
}

}  // namespace flatlog::ledger::card
