#include "ledger/source_table.h"

#include <fmt/core.h>

#include <vector>

#include "ledger/snapshot_columns.h"

namespace flatlog::ledger {

// The remembered ids of a replaced source will raise the shared watermark, so all of them must be at least one epoch
// behind log time. Without such a way the source stays untracked, and its ids will raise the shared watermark too.
ResultCode SourceTable::admit_source(std::size_t set_index, HoldId id, Nanoseconds now_ns) {
  Set& set = sets_.edit_row(set_index);
  const auto log_time_ns = static_cast<std::uint64_t>(now_ns);
  const auto way = static_cast<std::size_t>(std::ranges::min_element(set.keys) - set.keys.begin());
  if (set.keys[way] != 0 && set.keys[way] >> kSourceBits >= log_time_ns >> kEpochBits) {
    return id.high > log_time_ns + kMaxUntrackedLeadNs ? ResultCode::kIdTooNew : ResultCode::kOk;
  }
  shared_watermark_ = std::max(shared_watermark_, set.watermarks[way]);
  set.keys[way] = make_key(id);
  set.watermarks[way] = 0;
  return ResultCode::kOk;
}

std::uint64_t SourceTable::decode_source(std::uint64_t code) const {
  check_maximum("source", code, kSlotCount + kSourceMask);
  return make_time_ordered_id(1, code < kSlotCount ? sets_[code / kWayCount].keys[code % kWayCount] : code - kSlotCount)
      .low;
}

SourceTable::SavedSources::SavedSources(SnapshotView& view, const SourceTable& table)
    : sets_(table.sets_.get_capacity()), shared_watermark_(view.read_value(table.shared_watermark_)) {
  view.read_rows(table.sets_, 0, std::span(sets_));
  view.release_table(table.sets_);
}

void SourceTable::SavedSources::save_snapshot(SnapshotOutput& output) const {
  std::vector<Row<2>> rows;
  for (const Set& set : sets_) {
    for (std::size_t way = 0; way < kWayCount && set.keys[way] != 0; ++way) {
      rows.push_back({set.keys[way], set.watermarks[way]});
    }
  }
  write_integer(output, shared_watermark_);
  write_integer(output, rows.size());
  write_rows<2>(output, rows.size(), [&](std::size_t index) { return rows[index]; });
}

void SourceTable::load_snapshot(SnapshotInput& input) {
  clear_sources();
  shared_watermark_ = read_integer(input, "shared_watermark", kNoDeadline);
  read_rows<2>(input, read_integer(input, "source_count", kSlotCount), [&](std::size_t, const Row<2>& row) {
    const auto& [key, watermark] = row;
    Set& set = sets_.edit_row(get_set_index(key));
    const auto way = static_cast<std::size_t>(std::ranges::find(set.keys, 0U) - set.keys.begin());
    if (way == kWayCount || key <= kSourceMask || set.find_way(key) < way) {
      throw_invalid_snapshot(
          fmt::format("source={} has no epoch, occurs twice or is in a full set", key & kSourceMask));
    }
    set.keys[way] = key;
    set.watermarks[way] = watermark;
  });
}

void SourceTable::clear_sources() {
  for (Set& set : sets_.edit_rows(0, sets_.get_capacity())) {
    if (set.keys[0] != 0) set = {};
  }
  shared_watermark_ = 0;
}

}  // namespace flatlog::ledger
