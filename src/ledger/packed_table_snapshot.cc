// The snapshot format of PackedTable. It starts with the number of layers, of 2^20 addresses each, that were ever used
// (u64). If that is not 0, there follow a time (u64) that is at most 2^22 - 1 s before every deadline, one column with
// each partition's first free position, and two tables for every 4,096 addresses. In both, the first column is a row's
// offset among the 4,096 minus its rank in the table. The other columns:
// - The free rows whose next free position is not the following one: the difference minus 1, modulo 65,536.
// - The used rows: bits 16 to 79 of the packed id, its other 13 bits, the account's rank, remaining, deadline_s.
#include <fmt/core.h>

#include <vector>

#include "ledger/held_sum.h"
#include "ledger/packed_table.h"
#include "ledger/snapshot_columns.h"

namespace flatlog::ledger::card {
namespace {

constexpr std::size_t kUsedColumnCount = 6;
// Their groups are adjacent in each layer, and their buckets fit the L2 cache at a billion rows.
constexpr std::size_t kPartitionsPerTask = 16;

void write_block(SnapshotOutput& output, std::span<const PackedRow> rows, std::uint32_t base_s,
                 HeldSum::Part& held_part) {
  std::array<std::uint16_t, kBlockRowCount> used_offsets{};
  std::array<std::uint16_t, kBlockRowCount> linked_offsets{};
  std::size_t used_count = 0;
  std::size_t linked_count = 0;
  for (std::size_t offset = 0; offset < rows.size(); ++offset) {
    used_offsets[used_count] = linked_offsets[linked_count] = static_cast<std::uint16_t>(offset);
    used_count += static_cast<std::size_t>(!rows[offset].is_free());
    linked_count += static_cast<std::size_t>(rows[offset].is_free() && rows[offset].get_link() != 0);
  }
  write_integer(output, linked_count);
  write_rows<2>(output, linked_count, [&](std::size_t rank) {
    return Row<2>{linked_offsets[rank] - rank, rows[linked_offsets[rank]].get_link()};
  });
  write_integer(output, used_count);
  write_rows<kUsedColumnCount>(output, used_count, [&](std::size_t rank) {
    const PackedRow& row = rows[used_offsets[rank]];
    const PackedKey key = row.get_key(0);
    held_part.add_hold(key.get_account_slot(), row.get_value());
    return Row<kUsedColumnCount>{used_offsets[rank] - rank, key.low,         key.get_high_id_bits(),
                                 key.get_account_slot(),    row.get_value(), row.get_deadline_s(base_s)};
  });
}

// Returns the offset of a row in its block. `gap` is the number of other rows before it.
std::size_t decode_offset(std::size_t rank, std::uint64_t gap) {
  check_maximum("packed row offset - rank", gap, kBlockRowCount - 1 - rank);
  return rank + gap;
}

PackedKey decode_key(const Row<kUsedColumnCount>& cells, std::size_t account_count) {
  const auto& [gap, low, high_id_bits, account_slot, value, deadline_s] = cells;
  check_maximum("high bits of a packed id", high_id_bits, make_bit_mask(PackedKey::kHighIdBits));
  check_maximum("account_slot", account_slot, make_bit_mask(PackedKey::kHighBits - PackedKey::kHighIdBits));
  check_maximum("packed amount", value, make_bit_mask(kPackedAmountBits));
  const PackedKey key{.low = low, .high = high_id_bits | account_slot << PackedKey::kHighIdBits};
  if (key.get_kind() != PackedKey::kTimeOrdered) check_maximum("kind of a packed id - 1", (high_id_bits >> 8) - 1, 1);
  check_maximum("packed amount - 1", value - 1, make_bit_mask(kPackedAmountBits));
  if (account_slot >= account_count) check_account_slot(account_slot, account_count);
  return key;
}

}  // namespace

void PackedTable::release_unused_rows(SnapshotView& view) const {
  view.release_table(deadlines_.get_leaves());
  view.release_rows(rows_, view.read_value(layer_count_) * kLayerRowCount, rows_.get_capacity());
}

void PackedTable::save_snapshot(SnapshotView& view, SnapshotOutput& output, HeldSum& held_sum) const {
  const std::size_t layer_count = view.read_value(layer_count_);
  write_integer(output, layer_count);
  if (layer_count == 0) return view.release_table(first_free_);
  const std::uint32_t base_s = view.read_value(base_s_);
  write_integer(output, base_s);
  RowScanner<RowPosition> scanner(view, first_free_);
  write_rows<1>(output, kPartitionCount, [&](std::size_t /*partition*/) { return Row<1>{scanner.read_row()}; });
  HeldSum::Part held_part(held_sum);
  std::vector<PackedRow> rows(kBlockRowCount);
  for (PackedAddress first = 0; first < layer_count * kLayerRowCount; first += kBlockRowCount) {
    view.read_rows(rows_, first, std::span(rows));
    view.release_rows(rows_, first, first + kBlockRowCount);
    write_block(output, rows, base_s, held_part);
  }
}

void PackedTable::load_snapshot(SnapshotInput& input, std::int64_t now_s, std::size_t account_count,
                                HeldSum& held_sum) {
  clear_rows();
  layer_count_ = read_integer(input, "packed_layer_count", count_layers(position_limit_));
  if (layer_count_ == 0) return;
  base_s_ = static_cast<std::uint32_t>(
      read_integer(input, "packed_base_s", static_cast<std::uint64_t>(std::min(now_s, kNoDeadlineS))));
  read_rows<1>(input, kPartitionCount, [&](std::size_t partition, const Row<1>& cells) {
    check_maximum("first free position", cells[0], position_limit_);
    first_free_.edit_row(partition) = static_cast<RowPosition>(cells[0]);
  });
  load_rows(input, account_count, held_sum);
  deadlines_.build_tree(layer_count_ * kPartitionCount);
  input.run_tasks(kPartitionCount / kPartitionsPerTask, [&](std::size_t task) {
    index_partitions(task * kPartitionsPerTask, (task + 1) * kPartitionsPerTask);
  });
}

void PackedTable::clear_rows() {
  if (layer_count_ == 0) return;
  std::ranges::fill(rows_.edit_rows(0, layer_count_ * kLayerRowCount), PackedRow());
  std::ranges::fill(first_free_.edit_rows(0, kPartitionCount), 0);
  Index(buckets_).clear_entries();
  deadlines_.clear_deadlines(layer_count_ * kPartitionCount);
  layer_count_ = row_count_ = base_s_ = 0;
}

void PackedTable::load_rows(SnapshotInput& input, std::size_t account_count, HeldSum& held_sum) {
  std::vector<std::uint16_t> used_counts(layer_count_ * kLayerRowCount / kBlockRowCount);
  const auto edit_free_row = [&](PackedAddress address) -> PackedRow& {
    check_maximum("packed position", get_position(address), position_limit_ - 1);
    if (!rows_[address].is_free() || rows_[address].get_link() != 0) {
      throw_invalid_snapshot(fmt::format("the packed row at address={} occurs twice", address));
    }
    return rows_.edit_row(address);
  };
  const auto read_block = [&](std::size_t block, std::vector<std::byte>& buffer) {
    const std::size_t linked_count = read_integer(input, "linked_row_count", kBlockRowCount);
    read_rows<2>(input, linked_count, [&](std::size_t rank, const Row<2>& cells) {
      check_maximum("link", cells[1], std::numeric_limits<RowPosition>::max());
      edit_free_row(block * kBlockRowCount + decode_offset(rank, cells[0]))
          .store_link(static_cast<RowPosition>(cells[1]));
    });
    used_counts[block] = static_cast<std::uint16_t>(read_integer(input, "packed_row_count", kBlockRowCount));
    if (used_counts[block] != 0) read_columns(input, kUsedColumnCount, used_counts[block], buffer);
    row_count_ += used_counts[block];
  };
  const auto max_deadline_s = static_cast<std::uint64_t>(get_max_deadline_s(base_s_));
  load_blocks(input, used_counts.size(), read_block, [&](std::size_t block, const std::vector<std::byte>& buffer) {
    if (used_counts[block] == 0) return;
    const PackedAddress first = block * kBlockRowCount;
    HeldSum::Part held_part(held_sum);
    decode_rows<kUsedColumnCount>(buffer, 0, used_counts[block], [&](std::size_t rank, const auto& cells) {
      const auto& [gap, low, high_id_bits, account_slot, value, deadline_s] = cells;
      const PackedKey key = decode_key(cells, account_count);
      check_maximum("deadline_s - packed_base_s", deadline_s - base_s_, max_deadline_s - base_s_);
      edit_free_row(first + decode_offset(rank, gap)).store_fields(key, value, static_cast<std::uint32_t>(deadline_s));
      held_part.add_hold(key.get_account_slot(), value);
    });
    for (std::size_t group = first / kGroupRowCount; group < (first + kBlockRowCount) / kGroupRowCount; ++group) {
      deadlines_.load_deadline(group, find_group_deadline(group));
    }
  });
}

void PackedTable::index_partitions(std::size_t begin_partition, std::size_t end_partition) {
  std::array<std::size_t, kPartitionsPerTask> used_counts{};
  for (std::size_t layer = 0; layer < layer_count_; ++layer) {
    const PackedAddress begin = make_address(begin_partition, layer * kGroupRowCount);
    for (PackedAddress address = begin; address < begin + (end_partition - begin_partition) * kGroupRowCount;
         ++address) {
      if (layer + 1 < layer_count_) prefetch_line(&rows_[address + kLayerRowCount]);
      if (rows_[address].is_free()) continue;
      const PackedKey key = get_key(address);
      ++used_counts[key.partition - begin_partition];
      const Id id = key.get_kind() == PackedKey::kTimeOrdered ? key.get_hold_id(get_deadline_s(address)) : Id{};
      if (!key.can_restore_id(id, get_deadline_s(address)) || find_row(key, id) != kNoPackedRow) {
        throw_invalid_snapshot(fmt::format("the packed row at address={} has a repeated or invalid id", address));
      }
      get_index(key.partition).insert_entry(compute_hash(key), get_position(address));
    }
  }
  for (std::size_t partition = begin_partition; partition < end_partition; ++partition) {
    check_free_list(partition, used_counts[partition - begin_partition]);
  }
}

// The list must visit each free row of the used layers once, and then continue with the first other position.
void PackedTable::check_free_list(std::size_t partition, std::size_t used_count) const {
  const std::size_t end_position = std::min(layer_count_ * kGroupRowCount, position_limit_);
  std::size_t position = first_free_[partition];
  std::size_t free_count = end_position - used_count;
  for (; free_count != 0 && position < end_position && rows_[make_address(partition, position)].is_free();
       --free_count) {
    position = static_cast<RowPosition>(position + 1 + rows_[make_address(partition, position)].get_link());
  }
  if (free_count != 0 || position != end_position) {
    throw_invalid_snapshot(fmt::format("the free list of partition={} does not have exactly its free rows", partition));
  }
}

}  // namespace flatlog::ledger::card
