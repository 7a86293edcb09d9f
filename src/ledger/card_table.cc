#include "ledger/card_table.h"

#include <array>

namespace flatlog::ledger::card {
namespace {

constexpr std::size_t kPartialPageCount = 5;  // The end of the timed rows, and both ends of the two queues.
// 7.1 bytes of index per row. With the row's 40 and the tree's 0.6, a record takes less than 48.
constexpr std::size_t kEntriesPerBucket = 9;
constexpr std::size_t kPrefetchGroupCount = 8;

}  // namespace

CardTable::CardTable(std::size_t capacity, TableSet& tables)
    : pool_(capacity / kPageRowCount + kPartialPageCount, tables.get_memory()),
      rows_(pool_.get_page_count() * kPageRowCount, tables),
      timed_(pool_, tables),
      outcomes_(pool_, tables),
      deferred_(pool_, tables),
      deadlines_(capacity / kGroupRowCount + 1, tables),
      index_(capacity, tables.get_memory(), kEntriesPerBucket) {}

RowAddress CardTable::find_earliest_row(const AccountTable& accounts) {
  const std::int64_t deadline_s = get_earliest_deadline_s();
  const std::size_t group = deadlines_.find_earliest_slot();
  if (deadline_s != prefetch_end_.first || group > prefetch_end_.second) prefetch_earliest_groups(accounts);
  const std::span<const CardRow> rows = get_group(group);
  const auto row = std::ranges::find(rows, deadline_s, &CardRow::time_s);
  CHECK(row != rows.end());
  return static_cast<RowAddress>(&*row - rows_.get_rows().data());
}

// Rows of equal deadlines are removed by position, so the next ones are in the first groups that have that deadline.
void CardTable::prefetch_earliest_groups(const AccountTable& accounts) {
  const std::int64_t deadline_s = get_earliest_deadline_s();
  std::array<std::uint32_t, kPrefetchGroupCount> buffer{};
  const std::span<const std::uint32_t> groups =
      std::span(buffer).first(deadlines_.find_slots_until(deadline_s, buffer));
  for (const std::size_t group : groups) {
    for (const CardRow& row : get_group(group)) prefetch_line(&row.time_s);
  }
  for (const std::size_t group : groups) {
    for (const CardRow& row : get_group(group)) {
      if (row.time_s != deadline_s) continue;
      prefetch_bucket(row.get_key());
      if (row.is_hold()) accounts.prefetch_slot(row.tag);
    }
  }
  prefetch_end_ = {deadline_s, groups.back()};
}

void CardTable::defer_first_outcome() {
  const CardRow row = get_row(outcomes_.get_address(0));
  remove_first_outcome();
  append_row(deferred_, row);
}

// Prefetches the buckets of the next group of outcomes to remove, and the rows of the group after it. Each group is in
// one page. Its misses overlap only within one short loop.
void CardTable::prefetch_first_outcomes(const PagedSequence& outcomes) const {
  const auto get_rows = [&](std::size_t offset) {
    return rows_.get_rows().subspan(outcomes.get_address(offset), kRemovalGroupCount);
  };
  for (const CardRow& row : get_rows(kRemovalGroupCount - 1)) prefetch_bucket(row.get_outcome_key());
  prefetch_lines(std::as_bytes(get_rows(2 * kRemovalGroupCount - 1)));
}

}  // namespace flatlog::ledger::card
