#include "ledger/packed_table.h"

#include <array>

namespace flatlog::ledger::card {
namespace {

// Of 20 slots. That is 3.6 bytes per row; the row has 20, and the tree 0.3.
constexpr std::size_t kEntriesPerBucket = 18;
constexpr std::size_t kPrefetchGroupCount = 32;

}  // namespace

PackedTable::PackedTable(std::size_t capacity, TableSet& tables)
    : partition_bucket_count_((count_positions(capacity) + kEntriesPerBucket - 1) / kEntriesPerBucket),
      rows_(count_layers(count_positions(capacity)) * kLayerRowCount, tables),
      first_free_(capacity == 0 ? 0 : kPartitionCount, tables),
      buckets_(
          allocate_zeroed_array<Index::BucketType>(tables.get_memory(), partition_bucket_count_ * kPartitionCount)),
      deadlines_(rows_.get_capacity() / kGroupRowCount, tables) {
  tables.add_value(layer_count_);
  tables.add_value(base_s_);
}

void PackedTable::set_capacity(std::size_t capacity) {
  position_limit_ = count_positions(capacity);
  CHECK_LE(position_limit_, partition_bucket_count_ * kEntriesPerBucket);
  CHECK_LE(count_layers(position_limit_) * kLayerRowCount, rows_.get_capacity());
}

PackedAddress PackedTable::find_earliest_row(const AccountTable& accounts) {
  const std::int64_t deadline_s = get_earliest_deadline_s();
  if (deadline_s != prefetch_end_.first || deadlines_.get_deadline(prefetch_end_.second) != deadline_s) {
    prefetch_earliest_groups(accounts);
  }
  const std::size_t group = deadlines_.find_earliest_slot();
  const std::span<const PackedRow> rows = get_group(group);
  const auto earliest = std::ranges::find_if(
      rows, [&](const PackedRow& row) { return row.get_deadline_s(base_s_) == deadline_s && !row.is_free(); });
  CHECK(earliest != rows.end());
  return static_cast<PackedAddress>(&*earliest - rows_.get_rows().data());
}

// Rows of equal deadlines are removed by address, so the next ones are in the first groups that have that deadline.
void PackedTable::prefetch_earliest_groups(const AccountTable& accounts) {
  const auto deadline_s = static_cast<std::uint32_t>(get_earliest_deadline_s());
  std::array<std::uint32_t, kPrefetchGroupCount> groups{};
  const std::size_t group_count = deadlines_.find_slots_until(deadline_s, groups);
  for (const std::size_t group : std::span(groups).first(group_count)) {
    prefetch_lines(std::as_bytes(get_group(group)));
  }
  for (const std::size_t group : std::span(groups).first(group_count)) {
    for (const PackedRow& row : get_group(group)) {
      if (row.get_deadline_s(base_s_) != deadline_s || row.is_free()) continue;
      const PackedKey key = row.get_key(group % kPartitionCount);
      prefetch_bucket(key);
      accounts.prefetch_slot(key.get_account_slot());
    }
  }
  prefetch_end_ = {deadline_s, groups[group_count - 1]};
}

}  // namespace flatlog::ledger::card
