// The snapshot format of CardTable, from version 3 on. These u64 values precede it: the fingerprint's secret (from
// version 4 on), the window's start, the lag in seconds, the count of forgotten ranges, and the first and last origin
// time of each. The tables, in order, with their columns:
// - The holds and batches, in list order. A hold: hold_id low and high, remaining, captured, account's rank,
//   deadline_s. A batch: the next row's id low and high, applied_sum, declined_sum, 2^31 + declined_count, deadline_s.
// - The outcomes, first recorded first: the folded id's low word plus 40 bits of the fingerprint, its high word,
//   origin_time_s, the fingerprint's other 37 bits, code (plus 32 if version 4 recorded it), applied_amount, index
//   modulo 2^52.
// - From version 4 on, the deferred outcomes, with the same columns.
#include <fmt/core.h>

#include "ledger/card_table.h"
#include "ledger/held_sum.h"
#include "ledger/snapshot_columns.h"

namespace flatlog::ledger::card {
namespace {

constexpr std::uint64_t kMaxTimeS = std::numeric_limits<std::uint32_t>::max();
constexpr std::uint64_t kVersion4Code = OutcomeRow::kCodeMask + 1;  // Added to the code of such an outcome.

CardRow decode_timed_row(const Row<6>& cells, std::size_t account_count) {
  const auto& [id_low, id_high, first_value, second_value, tag, deadline_s] = cells;
  check_maximum("tag", tag, kOutcomeTag - 1);
  check_maximum("deadline_s", deadline_s, kMaxTimeS);
  const CardRow row{{id_low, id_high},
                    first_value,
                    second_value,
                    static_cast<std::uint32_t>(tag),
                    static_cast<std::uint32_t>(deadline_s)};
  if (row.is_hold()) {
    const auto hold = convert_row<HoldRow>(row);
    check_account_slot(hold.account_slot, account_count);
    check_maximum("remaining - 1", hold.remaining - 1, kMaxBalance - 1);
    check_maximum("captured", hold.captured, kMaxBalance);
  } else {
    const std::uint32_t row_count = get_row_number(row.id) - 1;
    check_maximum("next_row - 1", row_count, kMaxRowNumber);
    check_maximum("declined_count", convert_row<BatchRow>(row).get_declined_count(), row_count);
  }
  return row;
}

CardRow decode_outcome(const Row<7>& cells, StateMachineVersion version) {
  const auto& [id_low, id_high, origin_time_s, fingerprint, code_cell, applied_amount, index] = cells;
  const bool is_version_4 = version >= 4 && code_cell >= kVersion4Code;
  const std::uint64_t code = code_cell - (is_version_4 ? kVersion4Code : 0);
  check_maximum("origin_time_s", origin_time_s, kMaxTimeS);
  check_maximum("fingerprint", fingerprint, (std::uint64_t{1} << Fingerprint::kHighBits) - 1);
  check_maximum("code", code, kResultCodeCount - 1);
  check_maximum("applied_amount", applied_amount, kMaxBalance);
  check_maximum("original_index", index, OutcomeRow::kMaxOriginalIndex);
  const CardKey key =
      make_outcome_key(static_cast<std::uint32_t>(origin_time_s), {id_low & ~Fingerprint::kLowMask, id_high});
  auto row = OutcomeRow::create_row(key, {id_low & Fingerprint::kLowMask, fingerprint}, static_cast<ResultCode>(code),
                                    applied_amount, index);
  if (is_version_4) row.set_version_4((id_low & OutcomeRow::kForcedBit) != 0);
  return convert_row<CardRow>(row);
}

void write_outcomes(SnapshotOutput& output, RowScanner<CardRow>& scanner, const PagedSequence::SavedPages& outcomes) {
  write_integer(output, outcomes.row_count);
  write_rows<7>(output, outcomes.row_count, [&](std::size_t offset) {
    const auto row = convert_row<OutcomeRow>(outcomes.read_row(scanner, offset));
    const std::uint64_t code = static_cast<unsigned>(row.get_code()) + (row.is_version_4() ? kVersion4Code : 0);
    return Row<7>{
        row.id.low,     row.id.high, row.origin_time_s, row.get_fingerprint().high, code, row.get_applied_amount(),
        row.get_index()};
  });
}

}  // namespace

CardTable::SavedLayout CardTable::read_layout(SnapshotView& view) const {
  view.release_table(deadlines_.get_leaves());
  SavedLayout layout{timed_.read_pages(view), outcomes_.read_pages(view), deferred_.read_pages(view)};
  std::vector<bool> is_used(pool_.get_page_count());
  for (const PagePool::Page page : layout.timed.pages) is_used[page] = true;
  for (const PagePool::Page page : layout.outcomes.pages) is_used[page] = true;
  for (const PagePool::Page page : layout.deferred.pages) is_used[page] = true;
  for (std::size_t page = 0; page < is_used.size(); ++page) {
    if (!is_used[page]) view.release_rows(rows_, page * kPageRowCount, (page + 1) * kPageRowCount);
  }
  return layout;
}

void CardTable::save_snapshot(SnapshotView& view, SnapshotOutput& output, StateMachineVersion version,
                              const SavedLayout& layout, HeldSum& held_sum) const {
  RowScanner<CardRow> scanner(view, rows_);
  HeldSum::Part held_part(held_sum);
  write_integer(output, layout.timed.row_count);
  write_rows<6>(output, layout.timed.row_count, [&](std::size_t position) {
    const CardRow& row = layout.timed.read_row(scanner, position);
    if (row.is_hold()) held_part.add_hold(row.tag, row.first_value);
    return Row<6>{row.id.low, row.id.high, row.first_value, row.second_value, row.tag, row.time_s};
  });
  write_outcomes(output, scanner, layout.outcomes);
  if (version >= 4) write_outcomes(output, scanner, layout.deferred);
}

void CardTable::load_snapshot(SnapshotInput& input, StateMachineVersion version, std::size_t max_row_count,
                              std::size_t account_count, HeldSum& held_sum) {
  clear_rows();
  timed_.append_rows(read_integer(input, "card_hold_and_batch_count", max_row_count));
  const auto load_timed_row = [&](std::size_t position, const Row<6>& cells) {
    copy_row(rows_.edit_row(timed_.get_address(position)), decode_timed_row(cells, account_count));
  };
  load_rows<6>(input, get_timed_count(), load_timed_row, [&](std::size_t begin, std::size_t end) {
    HeldSum::Part held_part(held_sum);
    for (std::size_t group = begin / kGroupRowCount; group * kGroupRowCount < end; ++group) {
      std::int64_t earliest_s = kNoDeadlineS;
      for (const CardRow& row : get_group(group)) {
        if (row.is_hold()) held_part.add_hold(row.tag, row.first_value);
        earliest_s = std::min<std::int64_t>(earliest_s, row.time_s);
      }
      deadlines_.load_deadline(group, earliest_s);
    }
  });
  deadlines_.build_tree(count_groups());
  const auto load_outcomes = [&](PagedSequence& outcomes, const char* count_name) {
    outcomes.append_rows(read_integer(input, count_name, max_row_count - get_row_count()));
    load_rows<7>(input, outcomes.get_count(), [&](std::size_t offset, const Row<7>& cells) {
      copy_row(rows_.edit_row(outcomes.get_address(offset)), decode_outcome(cells, version));
    });
  };
  load_outcomes(outcomes_, "outcome_count");
  if (version >= 4) load_outcomes(deferred_, "deferred_outcome_count");
  for (const PagedSequence* sequence : {&timed_, &outcomes_, &deferred_}) index_loaded_rows(input, *sequence);
}

void CardTable::clear_rows() {
  if (get_row_count() != 0) index_.clear_entries();
  deadlines_.clear_deadlines(count_groups());
  timed_.clear_rows();
  outcomes_.clear_rows();
  deferred_.clear_rows();
  pool_.free_all_pages();
}

void CardTable::index_loaded_rows(SnapshotInput& input, const PagedSequence& sequence) {
  const auto get_entries = [&](std::size_t offset, std::span<HashIndex::LoadedEntry> entries) {
    for (HashIndex::LoadedEntry& entry : entries) {
      const RowAddress address = sequence.get_address(offset++);
      entry = {compute_hash(rows_[address].get_key()), address};
    }
  };
  const auto check_distinct = [&](RowAddress address, RowAddress other_address) {
    const CardKey key = rows_[address].get_key();
    if (key != rows_[other_address].get_key()) return;
    throw_invalid_snapshot(
        fmt::format("the card record with id=0x{:016x}{:016x} occurs twice", key.id.high, key.id.low));
  };
  index_.load_entries(input, {sequence.get_count(), get_entries, check_distinct});
}

}  // namespace flatlog::ledger::card
