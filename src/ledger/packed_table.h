#pragma once

#include <cstdint>
#include <limits>

#include "ledger/bucket_array.h"
#include "ledger/deadline_tree.h"
#include "ledger/id_hasher.h"
#include "ledger/packed_row.h"
#include "ledger/row_array.h"

namespace flatlog::ledger {

class HeldSum;

namespace card {

// The index of a row in a PackedTable. It depends only on the sequence of calls, so results may depend on it.
using PackedAddress = std::size_t;
inline constexpr PackedAddress kNoPackedRow = std::numeric_limits<PackedAddress>::max();

// The open holds that fit a PackedRow, in 24 bytes each. The key selects
// one of 65,536 partitions, which saves 16 bits in the row and 16 in the index. Rows never move: each partition has a
// LIFO list of its free rows. journal/packed-holds.md has the design.
class PackedTable {
 public:
  static constexpr std::size_t kMaxCapacity = 4'290'000'000;
  static constexpr std::int64_t kNoDeadlineS = BasicDeadlineTree<std::uint32_t>::kNever;

  PackedTable(std::size_t capacity, TableSet& tables);

  // `capacity` is the one in force. It never decreases, and is at most the constructor's.
  void set_capacity(std::size_t capacity);
  [[nodiscard]] bool is_enabled() const { return position_limit_ != 0; }
  [[nodiscard]] std::size_t get_row_count() const { return row_count_; }

  [[nodiscard]] PackedKey get_key(PackedAddress address) const {
    return rows_[address].get_key(get_partition(address));
  }
  [[nodiscard]] std::uint64_t get_value(PackedAddress address) const { return rows_[address].get_value(); }
  [[nodiscard]] std::uint32_t get_deadline_s(PackedAddress address) const {
    return rows_[address].get_deadline_s(base_s_);
  }
  [[nodiscard]] HoldRow get_hold(PackedAddress address) const {
    const PackedKey key = get_key(address);
    const std::uint32_t deadline_s = get_deadline_s(address);
    return {key.get_hold_id(deadline_s), get_value(address), 0, key.get_account_slot(), deadline_s};
  }
  template <typename Visitor>
  void visit_holds(Visitor visitor) const {
    for (PackedAddress address = 0; address < layer_count_ * kLayerRowCount; ++address) {
      if (!rows_[address].is_free()) visitor(get_hold(address));
    }
  }

  // Returns kNoPackedRow for an unknown key. `id` tells time-ordered ids with the same key apart.
  // Precondition: is_enabled().
  [[nodiscard]] PackedAddress find_row(const PackedKey& key, Id id) const {
    const Index index = get_index(key.partition);
    const Index::Position entry = index.find_entry(compute_hash(key), [&](RowPosition position) {
      const PackedAddress address = make_address(key.partition, position);
      return rows_[address].get_key(key.partition) == key &&
             (key.get_kind() != PackedKey::kTimeOrdered || key.can_restore_id(id, get_deadline_s(address)));
    });
    return entry == Index::kNotFound ? kNoPackedRow : make_address(key.partition, index.get_value(entry));
  }

  [[nodiscard]] bool has_free_row(std::size_t partition) const { return first_free_[partition] < position_limit_; }
  // The latest deadline that a row can get at `now_s`.
  [[nodiscard]] std::int64_t get_max_deadline_s(std::int64_t now_s) const {
    return std::min<std::int64_t>(get_base_s(now_s) + (1 << kPackedDeadlineBits), kNoDeadlineS) - 1;
  }

  // Precondition of both: `deadline_s` is the row's present one, or from `now_s` to get_max_deadline_s(now_s).
  void add_row(const PackedKey& key, std::uint64_t value, std::uint32_t deadline_s, std::int64_t now_s);
  void change_row(PackedAddress address, std::uint64_t value, std::uint32_t deadline_s, std::int64_t now_s);
  void remove_row(PackedAddress address);

  // Returns kNoDeadlineS if the table is empty.
  [[nodiscard]] std::int64_t get_earliest_deadline_s() const { return deadlines_.get_earliest_deadline(); }
  // Returns the lowest address that has the earliest deadline, and prefetches what the removal of the next ones needs.
  // Precondition: the table is not empty.
  [[nodiscard]] PackedAddress find_earliest_row(const AccountTable& accounts);

  // The first cache miss of a lookup. Returns the argument of one of the next two. Precondition: is_enabled().
  struct Probe {
    std::size_t partition;
    std::uint64_t hash;
  };
  Probe prefetch_bucket(const PackedKey& key) const {
    prefetch_line(&first_free_[key.partition]);
    return {key.partition, get_index(key.partition).prefetch_bucket(compute_hash(key))};
  }
  void prefetch_insertion(const Probe& probe) const {
    prefetch_row(
        make_address(probe.partition, std::min<std::size_t>(first_free_[probe.partition], position_limit_ - 1)));
    get_index(probe.partition).prefetch_insertion(probe.hash, [&](RowPosition position) {
      rows_.prefetch_row(make_address(probe.partition, position));
    });
  }
  // Returns the probable address, if the bucket at `distance` 0 or 1 has one, or else kNoPackedRow.
  PackedAddress prefetch_present_row(const Probe& probe, std::size_t distance) const {
    PackedAddress address = kNoPackedRow;
    get_index(probe.partition).prefetch_matches(probe.hash, distance, [&](RowPosition position) {
      prefetch_row(address = make_address(probe.partition, position));
    });
    return address;
  }
  // The removal of a group's earliest row reads all of its rows.
  void prefetch_removal(PackedAddress address) const {
    const std::size_t group = address / kGroupRowCount;
    if (get_deadline_s(address) != deadlines_.get_deadline(group)) return;
    prefetch_lines(std::as_bytes(get_group(group)));
  }

  // Defined in packed_table_snapshot.cc. A save calls release_unused_rows first.
  void release_unused_rows(SnapshotView& view) const;
  void save_snapshot(SnapshotView& view, SnapshotOutput& output, HeldSum& held_sum) const;
  void load_snapshot(SnapshotInput& input, std::int64_t now_s, std::size_t account_count, HeldSum& held_sum);
  void clear_rows();

 private:
  using RowPosition = std::uint16_t;  // Within a partition.
  using Index = BucketArray<RowPosition>;

  // A group is 16 consecutive positions of one partition, and a layer is one group of each partition. So the used rows
  // are a prefix of the array, and no address depends on the capacity.
  static constexpr std::size_t kGroupRowCount = 16;
  static constexpr std::size_t kLayerRowCount = kGroupRowCount * kPartitionCount;
  static_assert(kMaxCapacity <= kPartitionCount * std::numeric_limits<RowPosition>::max());

  static std::size_t count_positions(std::size_t capacity) {
    return (capacity + kPartitionCount - 1) / kPartitionCount;
  }
  static std::size_t count_layers(std::size_t position_count) {
    return (position_count + kGroupRowCount - 1) / kGroupRowCount;
  }
  static PackedAddress make_address(std::size_t partition, std::size_t position) {
    return position / kGroupRowCount * kLayerRowCount + partition * kGroupRowCount + position % kGroupRowCount;
  }
  static std::size_t get_partition(PackedAddress address) { return address / kGroupRowCount % kPartitionCount; }
  static RowPosition get_position(PackedAddress address) {
    return static_cast<RowPosition>(address / kLayerRowCount * kGroupRowCount + address % kGroupRowCount);
  }

  [[nodiscard]] Index get_index(std::size_t partition) const {
    return Index(buckets_.subspan(partition * partition_bucket_count_, partition_bucket_count_));
  }
  [[nodiscard]] std::uint64_t compute_hash(const PackedKey& key) const {
    return hasher_.compute_hash(Id{key.low, key.high});
  }
  [[nodiscard]] std::uint32_t get_base_s(std::int64_t now_s) const {
    return static_cast<std::uint32_t>(std::min(now_s, get_earliest_deadline_s()));
  }
  [[nodiscard]] std::span<const PackedRow> get_group(std::size_t group) const {
    return rows_.get_rows().subspan(group * kGroupRowCount, kGroupRowCount);
  }
  void prefetch_row(PackedAddress address) const {
    rows_.prefetch_row(address);
    deadlines_.prefetch_slot(address / kGroupRowCount);
  }
  [[nodiscard]] std::uint32_t find_group_deadline(std::size_t group) const;
  void update_group_deadline(PackedAddress address, std::int64_t old_deadline_s, std::int64_t new_deadline_s);
  void prefetch_earliest_groups(const AccountTable& accounts);

  void load_rows(SnapshotInput& input, std::size_t account_count, HeldSum& held_sum);
  void index_partitions(std::size_t begin_partition, std::size_t end_partition);
  void check_free_list(std::size_t partition, std::size_t used_count) const;

  std::size_t partition_bucket_count_;
  RowArray<PackedRow> rows_;
  Table<RowPosition> first_free_;  // By partition. A list ends at a position from which on no row was ever used.
  std::span<Index::BucketType> buckets_;
  BasicDeadlineTree<std::uint32_t> deadlines_;  // By group, in seconds.
  IdHasher hasher_;
  std::size_t position_limit_ = 0;
  std::size_t layer_count_ = 0;  // Those that were ever used.
  std::uint32_t base_s_ = 0;     // Every deadline is from this time to 2^kPackedDeadlineBits - 1 s later.
  std::size_t row_count_ = 0;
  // The deadline and the last group that prefetch_earliest_groups covered.
  std::pair<std::int64_t, std::size_t> prefetch_end_;
};

// Precondition: has_free_row(key.partition).
inline void PackedTable::add_row(const PackedKey& key, std::uint64_t value, std::uint32_t deadline_s,
                                 std::int64_t now_s) {
  CHECK(has_free_row(key.partition));
  base_s_ = get_base_s(now_s);
  const RowPosition position = first_free_[key.partition];
  const PackedAddress address = make_address(key.partition, position);
  PackedRow& row = rows_.edit_row(address);
  CHECK(row.is_free());
  first_free_.edit_row(key.partition) = static_cast<RowPosition>(position + 1 + row.get_link());
  row.store_fields(key, value, deadline_s);
  get_index(key.partition).insert_entry(compute_hash(key), position);
  layer_count_ = std::max(layer_count_, position / kGroupRowCount + 1);
  ++row_count_;
  update_group_deadline(address, kNoDeadlineS, deadline_s);
}

inline void PackedTable::change_row(PackedAddress address, std::uint64_t value, std::uint32_t deadline_s,
                                    std::int64_t now_s) {
  const std::uint32_t old_deadline_s = get_deadline_s(address);
  base_s_ = get_base_s(now_s);
  rows_.edit_row(address).store_fields(get_key(address), value, deadline_s);
  if (deadline_s != old_deadline_s) update_group_deadline(address, old_deadline_s, deadline_s);
}

inline void PackedTable::remove_row(PackedAddress address) {
  const PackedKey key = get_key(address);
  const std::uint32_t deadline_s = get_deadline_s(address);
  const RowPosition position = get_position(address);
  Index index = get_index(key.partition);
  const std::uint64_t hash = compute_hash(key);
  index.erase_entry(hash, index.find_entry(hash, [&](RowPosition other) { return other == position; }));
  RowPosition& first_free = first_free_.edit_row(key.partition);
  rows_.edit_row(address).store_link(static_cast<RowPosition>(first_free - position - 1));
  first_free = position;
  --row_count_;
  update_group_deadline(address, deadline_s, kNoDeadlineS);
}

inline std::uint32_t PackedTable::find_group_deadline(std::size_t group) const {
  auto earliest_s = static_cast<std::uint32_t>(kNoDeadlineS);
  for (const PackedRow& row : get_group(group)) {
    earliest_s = std::min(earliest_s, row.get_deadline_s(base_s_) | -static_cast<std::uint32_t>(row.is_free()));
  }
  return earliest_s;
}

inline void PackedTable::update_group_deadline(PackedAddress address, std::int64_t old_deadline_s,
                                               std::int64_t new_deadline_s) {
  const std::size_t group = address / kGroupRowCount;
  const std::int64_t earliest_s = deadlines_.get_deadline(group);
  if (new_deadline_s < earliest_s) {
    deadlines_.set_deadline(group, static_cast<std::uint32_t>(new_deadline_s));
  } else if (old_deadline_s == earliest_s) {
    deadlines_.set_deadline(group, find_group_deadline(group));
  }
}

}  // namespace card
}  // namespace flatlog::ledger
