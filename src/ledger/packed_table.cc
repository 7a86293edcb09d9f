#include "ledger/packed_table.h"

#include <array>
#include <atomic>

namespace flatlog::ledger::card {
namespace {

// Of 20 slots. That is 3.6 bytes per row; the row has 20, and the tree 0.3.
constexpr std::size_t kEntriesPerBucket = 18;
// The mean length of a chain if every row is a marker.
constexpr std::size_t kRowsPerChain = 32;
constexpr std::size_t kPrefetchGroupCount = 8;

}  // namespace

PackedTable::PackedTable(std::size_t capacity, TableSet& tables)
    : partition_bucket_count_((count_positions(capacity) + kEntriesPerBucket - 1) / kEntriesPerBucket),
      rows_(count_layers(count_positions(capacity)) * kLayerRowCount, tables),
      first_free_(capacity == 0 ? 0 : kPartitionCount, tables),
      buckets_(
          allocate_zeroed_array<Index::BucketType>(tables.get_memory(), partition_bucket_count_ * kPartitionCount)),
      chain_heads_(allocate_zeroed_array<std::uint32_t>(tables.get_memory(), rows_.get_capacity() / kRowsPerChain)),
      deadlines_(rows_.get_capacity() / kGroupRowCount, tables) {
  tables.add_value(layer_count_);
  tables.add_value(base_s_);
}

void PackedTable::set_capacity(std::size_t capacity) {
  position_limit_ = count_positions(capacity);
  CHECK_LE(position_limit_, partition_bucket_count_ * kEntriesPerBucket);
  CHECK_LE(count_layers(position_limit_) * kLayerRowCount, rows_.get_capacity());
}

std::uint32_t& PackedTable::get_chain_head(const Marker& marker) const {
  return chain_heads_[hasher_.compute_hash(Id{marker.id_hash, marker.origin_time_s}) % chain_heads_.size()];
}

PackedAddress PackedTable::find_marker(const Marker& marker) const {
  for (std::uint32_t link = get_chain_head(marker); link != 0;) {
    const Marker other = get_marker(link - 1);
    if (other.id_hash == marker.id_hash && other.origin_time_s == marker.origin_time_s) return link - 1;
    link = other.link;
  }
  return kNoPackedRow;
}

void PackedTable::store_link(PackedAddress address, std::uint32_t link) {
  Marker marker = get_marker(address);
  marker.link = link;
  rows_.edit_row(address).store_fields(marker.encode_key(), marker.encode_value(), get_deadline_s(address));
}

void PackedTable::link_marker(PackedAddress address) {
  const std::atomic_ref head(get_chain_head(get_marker(address)));
  store_link(address, head.exchange(static_cast<std::uint32_t>(address + 1), std::memory_order_relaxed));
}

void PackedTable::unlink_marker(PackedAddress address) {
  const Marker marker = get_marker(address);
  std::uint32_t& head = get_chain_head(marker);
  if (head == address + 1) {
    head = marker.link;
    return;
  }
  PackedAddress previous = head - 1;
  while (get_marker(previous).link != address + 1) previous = get_marker(previous).link - 1;
  store_link(previous, marker.link);
}

PackedAddress PackedTable::find_earliest_row(const AccountTable& accounts) {
  const std::int64_t deadline_s = get_earliest_deadline_s();
  const std::size_t group = deadlines_.find_earliest_slot();
  if (deadline_s != prefetch_end_.first || group > prefetch_end_.second) prefetch_earliest_groups(accounts);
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
    const Bytes bytes = std::as_bytes(get_group(group));
    for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) prefetch_line(&bytes[offset]);
  }
  for (const std::size_t group : std::span(groups).first(group_count)) {
    for (const PackedRow& row : get_group(group)) {
      if (row.get_deadline_s(base_s_) != deadline_s || row.is_free()) continue;
      const PackedKey key = row.get_key(group % kPartitionCount);
      if (key.get_kind() == PackedKey::kMarker) continue;
      prefetch_bucket(key);
      accounts.prefetch_slot(key.get_account_slot());
    }
  }
  prefetch_end_ = {deadline_s, groups[group_count - 1]};
}

}  // namespace flatlog::ledger::card
