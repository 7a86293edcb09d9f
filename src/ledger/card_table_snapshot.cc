// The snapshot format of CardTable. docs/ledger.md specifies it.
#include <fmt/core.h>

#include "ledger/card_table.h"
#include "ledger/snapshot_columns.h"

namespace flatlog::ledger::card {
namespace {

constexpr std::uint64_t kMaxTimeS = std::numeric_limits<std::uint32_t>::max();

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

CardRow decode_outcome(const Row<7>& cells) {
  const auto& [id_low, id_high, origin_time_s, fingerprint, code, applied_amount, index] = cells;
  check_maximum("origin_time_s", origin_time_s, kMaxTimeS);
  check_maximum("fingerprint", fingerprint, (std::uint64_t{1} << OutcomeRow::kFingerprintBits) - 1);
  check_maximum("code", code, kResultCodeCount - 1);
  check_maximum("applied_amount", applied_amount, kMaxBalance);
  check_maximum("original_index", index, OutcomeRow::kMaxOriginalIndex);
  return convert_row<CardRow>(OutcomeRow::create_row(static_cast<std::uint32_t>(origin_time_s), {id_low, id_high},
                                                     fingerprint, static_cast<ResultCode>(code), applied_amount,
                                                     index));
}

}  // namespace

void CardTable::save_snapshot(SnapshotOutput& output) const {
  write_integer(output, get_timed_count());
  write_rows<6>(output, get_timed_count(), [&](std::size_t position) {
    const CardRow& row = rows_[timed_.get_address(position)];
    return Row<6>{row.id.low, row.id.high, row.first_value, row.second_value, row.tag, row.time_s};
  });
  write_integer(output, get_outcome_count());
  write_rows<7>(output, get_outcome_count(), [&](std::size_t offset) {
    const auto row = get_row<OutcomeRow>(outcomes_.get_address(offset));
    const auto code = static_cast<unsigned>(row.get_code());
    return Row<7>{row.id.low, row.id.high,        row.origin_time_s, row.get_fingerprint(),
                  code,       row.applied_amount, row.get_index()};
  });
}

void CardTable::load_snapshot(SnapshotInput& input, std::size_t max_row_count, std::size_t account_count) {
  clear_rows();
  read_rows<6>(input, read_integer(input, "card_hold_and_batch_count", max_row_count),
               [&](std::size_t position, const Row<6>& cells) {
                 const CardRow row = decode_timed_row(cells, account_count);
                 rows_.edit_row(timed_.append_row()) = row;
                 lower_group_deadline(position / kGroupRowCount, row.time_s);
               });
  read_rows<7>(
      input, read_integer(input, "outcome_count", max_row_count - get_timed_count()),
      [&](std::size_t, const Row<7>& cells) { rows_.edit_row(outcomes_.append_row()) = decode_outcome(cells); });
  index_loaded_rows(timed_);
  index_loaded_rows(outcomes_);
}

void CardTable::clear_rows() {
  if (get_row_count() != 0) index_.clear_entries();
  for (std::size_t group = 0; group * kGroupRowCount < get_timed_count(); ++group) {
    deadlines_.set_deadline(group, kNoDeadlineS);
  }
  timed_.clear_rows();
  outcomes_.clear_rows();
  pool_.free_all_pages();
}

void CardTable::index_loaded_rows(const PagedSequence& sequence) {
  for (std::size_t offset = 0; offset < sequence.get_count(); ++offset) {
    prefetch_bucket(rows_[sequence.get_address(offset + kScanPrefetchDistance)].get_key());
    const RowAddress address = sequence.get_address(offset);
    const CardKey key = rows_[address].get_key();
    if (find_row(key) != kNoRow) {
      throw_invalid_snapshot(
          fmt::format("the card record with id=0x{:016x}{:016x} occurs twice", key.id.high, key.id.low));
    }
    index_.insert_entry(compute_hash(key), address);
  }
}

}  // namespace flatlog::ledger::card
