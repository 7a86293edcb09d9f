// The snapshot formats of HoldTable. docs/ledger.md specifies them.
#include <fmt/core.h>

#include "ledger/hold_table.h"
#include "ledger/snapshot_columns.h"

namespace flatlog::ledger {
namespace {

constexpr std::uint64_t kStateCount = 8;
// A forgettable hold's deadline is stored relative to its id's time. The bias keeps negative differences adjacent.
constexpr std::uint64_t kDeadlineBias = std::uint64_t{1} << 63;

// `code` is the state, plus kStateCount for a record of version 1.
Outcome decode_outcome(StateMachineVersion version, std::uint64_t code, std::uint64_t value) {
  const auto state = static_cast<IdState>(code % kStateCount);
  const bool is_version_1 = code >= kStateCount;
  const IdState lowest_state = version >= 3 && !is_version_1 ? IdState::kConverted : IdState::kReleased;
  if (code >= 2 * kStateCount || state < lowest_state || (is_version_1 && state > IdState::kReleasedEarly)) {
    throw_invalid_snapshot(fmt::format("a remembered id has state={}", code));
  }
  if (is_version_1) {
    check_maximum("closing_time_ms", value, Outcome::kMaxValue);
    return Outcome::make_version_1(state, value);
  }
  check_maximum("outcome", value,
                state == IdState::kSettled ? kMaxBalance : static_cast<unsigned>(ResultCode::kDepositsFull));
  return {state, value};
}

}  // namespace

void HoldTable::save_snapshot(SnapshotOutput& output, StateMachineVersion version) const {
  const auto get_deadline = [&](std::size_t slot) { return static_cast<std::uint64_t>(deadlines_.get_deadline(slot)); };
  if (version == 1) {
    CHECK_EQ(forgettable_open_count_ + forgettable_.get_count(), 0U);
    write_integer(output, open_count_);
    write_rows<5>(output, open_count_, [&](std::size_t slot) {
      const OpenHold& hold = open_holds_[slot];
      return Row<5>{hold.id.low, hold.id.high, hold.amount, hold.account_slot, get_deadline(slot)};
    });
    write_integer(output, permanent_.get_count());
    write_rows<3>(output, permanent_.get_count(), [&](std::size_t offset) {
      const IdRecord& record = permanent_.get_record_at_offset(offset);
      return Row<3>{record.id.low, record.id.high,
                    record.outcome.get_value() * kStateCount + static_cast<std::uint64_t>(record.outcome.get_state())};
    });
    return;
  }
  sources_.save_snapshot(output);
  write_integer(output, open_count_);
  write_rows<6>(output, open_count_, [&](std::size_t slot) {
    const OpenHold& hold = open_holds_[slot];
    Row<6> row{hold.id.low, hold.id.high, hold.amount, hold.account_slot, get_deadline(slot), hold.is_forgettable};
    if (hold.is_forgettable != 0) {
      row[0] = sources_.encode_source(hold.id.low);
      row[4] += kDeadlineBias - hold.id.high;
    }
    return row;
  });
  save_records(output, Retention::kPermanent);
  save_records(output, Retention::kForgettable);
}

void HoldTable::save_records(SnapshotOutput& output, Retention retention) const {
  const RecordRing& ring = retention == Retention::kForgettable ? forgettable_ : permanent_;
  write_integer(output, ring.get_count());
  write_rows<6>(output, ring.get_count(), [&](std::size_t offset) {
    const auto& [id, account_id, amount, outcome] = ring.get_record_at_offset(offset);
    return Row<6>{retention == Retention::kForgettable ? sources_.encode_source(id.low) : id.low,
                  id.high,
                  account_id,
                  amount,
                  static_cast<std::uint64_t>(outcome.get_state()) + (outcome.is_version_1() ? kStateCount : 0),
                  outcome.get_value()};
  });
}

void HoldTable::load_snapshot(SnapshotInput& input, StateMachineVersion version, std::size_t account_count) {
  clear_ids();
  if (version == 1) {
    load_version_1(input, account_count);
  } else {
    load_version_2(input, version, account_count);
  }
  check_maximum("hold_count", get_permanent_count(), limits_.max_holds);
  check_maximum("hold_count with time-ordered holds", get_permanent_count() + forgettable_open_count_,
                limits_.max_holds + limits_.reserved_time_ordered_holds);
  check_maximum("early_release_count", early_release_count_, limits_.max_early_releases);
  index_loaded_ids();
}

void HoldTable::clear_ids() {
  if (open_count_ + permanent_.get_count() + forgettable_.get_count() != 0) index_.clear_entries();
  while (open_count_ != 0) deadlines_.set_deadline(--open_count_, kNoDeadline);
  forgettable_open_count_ = 0;
  permanent_.clear_records();
  early_release_count_ = 0;
  forgettable_.clear_records();
  sources_.clear_sources();
}

void HoldTable::load_version_1(SnapshotInput& input, std::size_t account_count) {
  read_rows<5>(input, read_integer(input, "open_hold_count", limits_.max_holds),
               [&](std::size_t, const Row<5>& row) { load_open_hold(row, Retention::kPermanent, account_count); });
  const std::size_t max_count = limits_.max_holds + limits_.max_early_releases;
  read_rows<3>(input, read_integer(input, "closed_hold_count", max_count), [&](std::size_t, const Row<3>& row) {
    const auto& [id_low, id_high, time_and_state] = row;
    const Outcome outcome = decode_outcome(1, kStateCount + time_and_state % kStateCount, time_and_state / kStateCount);
    append_record(Retention::kPermanent, {.id = {id_low, id_high}, .account_id = 0, .amount = 0, .outcome = outcome});
  });
}

void HoldTable::load_version_2(SnapshotInput& input, StateMachineVersion version, std::size_t account_count) {
  sources_.load_snapshot(input);
  const std::size_t max_open_count = limits_.max_holds + limits_.reserved_time_ordered_holds;
  read_rows<6>(input, read_integer(input, "open_hold_count", max_open_count), [&](std::size_t, const Row<6>& row) {
    const auto& [id_low, id_high, amount, account_slot, deadline, is_forgettable] = row;
    check_maximum("is_time_ordered", is_forgettable, 1);
    if (is_forgettable == 0) {
      load_open_hold({id_low, id_high, amount, account_slot, deadline}, Retention::kPermanent, account_count);
    } else {
      load_open_hold(
          {sources_.decode_source(id_low), id_high, amount, account_slot, deadline + id_high - kDeadlineBias},
          Retention::kForgettable, account_count);
    }
  });
  load_records(input, version, Retention::kPermanent, limits_.max_holds + limits_.max_early_releases);
  load_records(input, version, Retention::kForgettable, limits_.max_remembered_ids);
}

void HoldTable::load_open_hold(const Row<5>& row, Retention retention, std::size_t account_count) {
  const auto& [id_low, id_high, amount, account_slot, deadline_ns] = row;
  check_account_slot(account_slot, account_count);
  check_maximum("deadline_ns", deadline_ns, kNoDeadline - 1);
  append_open_hold({.id = {id_low, id_high},
                    .amount = amount,
                    .account_slot = static_cast<AccountSlot>(account_slot),
                    .is_forgettable = retention == Retention::kForgettable,
                    .index_position = 0},
                   static_cast<Nanoseconds>(deadline_ns));
}

void HoldTable::load_records(SnapshotInput& input, StateMachineVersion version, Retention retention,
                             std::size_t max_count) {
  read_rows<6>(input, read_integer(input, "record_count", max_count), [&](std::size_t, const Row<6>& row) {
    const auto& [id_low, id_high, account_id, amount, state, value] = row;
    append_record(retention,
                  {.id = {retention == Retention::kForgettable ? sources_.decode_source(id_low) : id_low, id_high},
                   .account_id = account_id,
                   .amount = amount,
                   .outcome = decode_outcome(version, state, value)});
  });
}

void HoldTable::index_loaded_ids() {
  for (HoldSlot slot = 0; slot < open_count_; ++slot) {
    if (slot + kScanPrefetchDistance < open_count_) prefetch_bucket(open_holds_[slot + kScanPrefetchDistance].id);
    open_holds_.edit_row(slot).index_position =
        static_cast<std::uint32_t>(index_loaded_id(open_holds_[slot].id, IdNamespace::kHold, slot));
  }
  for (const Reference first : {kFirstPermanent, kFirstForgettable}) {
    const std::size_t end = first + (first == kFirstPermanent ? permanent_ : forgettable_).get_count();
    for (Reference reference = first; reference < end; ++reference) {
      if (reference + kScanPrefetchDistance < end) prefetch_bucket(get_record(reference + kScanPrefetchDistance).id);
      const IdRecord& record = get_record(reference);
      index_loaded_id(record.id, get_namespace(record), reference);
    }
  }
}

HashIndex::Position HoldTable::index_loaded_id(HoldId id, IdNamespace id_namespace, Reference reference) {
  if (const IdLookup lookup = find_id(id, id_namespace); lookup.open_hold != nullptr || lookup.record != nullptr) {
    throw_invalid_snapshot(fmt::format("hold_id=0x{:016x}{:016x} occurs twice", id.high, id.low));
  }
  return index_.insert_entry(hasher_.compute_hash(id), reference);
}

}  // namespace flatlog::ledger
