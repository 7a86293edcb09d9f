// The snapshot formats of HoldTable. The tables, in order, with their columns:
// - From version 2 on, the shared watermark (u64), and the sources in slot order:
//   (1 + highest time / 2^40) * 2^40 + source, watermark.
// - The open holds: id low, id high, amount, account's rank, deadline_ns; from version 2 on, 1 if it is time-ordered.
// - In version 1, the closed holds, oldest first: id low, id high, closing time in ms * 8 + state.
// - From version 2 on, the permanent ids and then the remembered time-ordered ids, each oldest first: id low, id high,
//   account_id, amount, state, value.
//
// In the last two tables, the state is a hold's state, 1 for a converted hold, 6 for a declined hold or 7 for a
// deposit, and the value is a settle's debit or the result code. A hold that version 1 closed has its state plus 8, and
// its closing time in ms. For a time-ordered id, id low is its source's slot, or 65,536 plus the source if it has none,
// and the deadline is deadline_ns - id high + 2^63.
#include <fmt/core.h>

#include <atomic>

#include "ledger/held_sum.h"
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

void HoldTable::release_unused_rows(SnapshotView& view) const {
  const std::size_t open_count = view.read_value(open_count_);
  view.release_rows(open_holds_, open_count, open_holds_.get_capacity());
  view.release_rows(deadlines_.get_leaves(), open_count, deadlines_.get_leaves().get_capacity());
  permanent_.release_unused_rows(view);
  forgettable_.release_unused_rows(view);
}

void HoldTable::save_snapshot(SnapshotView& view, SnapshotOutput& output, StateMachineVersion version,
                              const SourceTable::SavedSources& sources, HeldSum& held_sum) const {
  const std::size_t open_count = view.read_value(open_count_);
  RowScanner<OpenHold> holds(view, open_holds_);
  RowScanner deadline_keys(view, deadlines_.get_leaves());
  HeldSum::Part held_part(held_sum);
  const auto read_hold = [&] {
    const OpenHold& hold = holds.read_row();
    held_part.add_hold(hold.account_slot, hold.amount);
    const auto deadline_ns = static_cast<std::uint64_t>(DeadlineTree::decode_key(deadline_keys.read_row()));
    return Row<6>{hold.id.low, hold.id.high, hold.amount, hold.account_slot, deadline_ns, hold.is_forgettable};
  };
  if (version == 1) {
    CHECK_EQ(forgettable_.read_count(view), 0U);
    write_integer(output, open_count);
    write_rows<5>(output, open_count, [&](std::size_t) {
      const auto [id_low, id_high, amount, account_slot, deadline_ns, is_forgettable] = read_hold();
      CHECK_EQ(is_forgettable, 0U);
      return Row<5>{id_low, id_high, amount, account_slot, deadline_ns};
    });
    RowScanner<IdRecord> records = permanent_.scan_records(view);
    write_integer(output, permanent_.read_count(view));
    write_rows<3>(output, permanent_.read_count(view), [&](std::size_t) {
      const IdRecord& record = records.read_row();
      return Row<3>{record.id.low, record.id.high,
                    record.outcome.get_value() * kStateCount + static_cast<std::uint64_t>(record.outcome.get_state())};
    });
    return;
  }
  sources.save_snapshot(output);
  write_integer(output, open_count);
  write_rows<6>(output, open_count, [&](std::size_t) {
    auto [id_low, id_high, amount, account_slot, deadline, is_forgettable] = read_hold();
    if (is_forgettable != 0) {
      id_low = sources.encode_source(id_low);
      deadline += kDeadlineBias - id_high;
    }
    return Row<6>{id_low, id_high, amount, account_slot, deadline, is_forgettable};
  });
  save_records(view, output, Retention::kPermanent, sources);
  save_records(view, output, Retention::kForgettable, sources);
}

void HoldTable::save_records(SnapshotView& view, SnapshotOutput& output, Retention retention,
                             const SourceTable::SavedSources& sources) const {
  const RecordRing& ring = retention == Retention::kForgettable ? forgettable_ : permanent_;
  RowScanner<IdRecord> records = ring.scan_records(view);
  write_integer(output, ring.read_count(view));
  write_rows<6>(output, ring.read_count(view), [&](std::size_t) {
    const auto& [id, account_id, amount, outcome] = records.read_row();
    return Row<6>{retention == Retention::kForgettable ? sources.encode_source(id.low) : id.low,
                  id.high,
                  account_id,
                  amount,
                  static_cast<std::uint64_t>(outcome.get_state()) + (outcome.is_version_1() ? kStateCount : 0),
                  outcome.get_value()};
  });
}

void HoldTable::load_snapshot(SnapshotInput& input, StateMachineVersion version, std::size_t account_count,
                              HeldSum& held_sum) {
  clear_ids();
  if (version == 1) {
    load_version_1(input, account_count);
  } else {
    load_version_2(input, version, account_count);
  }
  deadlines_.build_tree(open_count_);
  count_loaded_ids(input, held_sum);
  check_maximum("hold_count", get_permanent_count(), limits_.max_holds);
  check_maximum("hold_count with time-ordered holds", get_permanent_count() + forgettable_open_count_,
                limits_.max_holds + limits_.reserved_time_ordered_holds);
  check_maximum("early_release_count", early_release_count_, limits_.max_early_releases);
  index_loaded_ids(input);
}

void HoldTable::restore_held_amounts(SnapshotInput& input, AccountTable& accounts) const {
  run_on_ranges(input, open_count_, [&](std::size_t begin, std::size_t end) {
    for (std::size_t slot = begin; slot < end; ++slot) {
      accounts.prefetch_slot(open_holds_[std::min(slot + kScanPrefetchDistance, end - 1)].account_slot);
      accounts.restore_hold(open_holds_[slot].account_slot, open_holds_[slot].amount);
    }
  });
  accounts.post_restored_holds(input);
}

void HoldTable::clear_ids() {
  if (open_count_ + permanent_.get_count() + forgettable_.get_count() != 0) index_.clear_entries();
  deadlines_.clear_deadlines(std::exchange(open_count_, 0));
  permanent_.reset_records(0);
  forgettable_.reset_records(0);
  sources_.clear_sources();
}

void HoldTable::load_version_1(SnapshotInput& input, std::size_t account_count) {
  open_count_ = read_integer(input, "open_hold_count", limits_.max_holds);
  load_rows<5>(input, open_count_, [&](std::size_t slot, const Row<5>& row) {
    load_open_hold(slot, row, Retention::kPermanent, account_count);
  });
  permanent_.reset_records(read_integer(input, "closed_hold_count", limits_.max_holds + limits_.max_early_releases));
  load_rows<3>(input, permanent_.get_count(), [&](std::size_t offset, const Row<3>& row) {
    const auto& [id_low, id_high, time_and_state] = row;
    const Outcome outcome = decode_outcome(1, kStateCount + time_and_state % kStateCount, time_and_state / kStateCount);
    permanent_.load_record(offset, {.id = {id_low, id_high}, .account_id = 0, .amount = 0, .outcome = outcome});
  });
}

void HoldTable::load_version_2(SnapshotInput& input, StateMachineVersion version, std::size_t account_count) {
  sources_.load_snapshot(input);
  open_count_ = read_integer(input, "open_hold_count", limits_.max_holds + limits_.reserved_time_ordered_holds);
  load_rows<6>(input, open_count_, [&](std::size_t slot, const Row<6>& row) {
    const auto& [id_low, id_high, amount, account_slot, deadline, is_forgettable] = row;
    check_maximum("is_time_ordered", is_forgettable, 1);
    if (is_forgettable == 0) {
      load_open_hold(slot, {id_low, id_high, amount, account_slot, deadline}, Retention::kPermanent, account_count);
    } else {
      load_open_hold(
          slot, {sources_.decode_source(id_low), id_high, amount, account_slot, deadline + id_high - kDeadlineBias},
          Retention::kForgettable, account_count);
    }
  });
  load_records(input, version, Retention::kPermanent, limits_.max_holds + limits_.max_early_releases);
  load_records(input, version, Retention::kForgettable, limits_.max_remembered_ids);
}

inline void HoldTable::load_open_hold(std::size_t slot, const Row<5>& row, Retention retention,
                                      std::size_t account_count) {
  const auto& [id_low, id_high, amount, account_slot, deadline_ns] = row;
  check_account_slot(account_slot, account_count);
  check_maximum("deadline_ns", deadline_ns, kNoDeadline - 1);
  open_holds_.edit_row(slot) = {.id = {id_low, id_high},
                                .amount = amount,
                                .account_slot = static_cast<AccountSlot>(account_slot),
                                .is_forgettable = retention == Retention::kForgettable,
                                .index_position = 0};
  deadlines_.load_deadline(slot, static_cast<Nanoseconds>(deadline_ns));
}

void HoldTable::load_records(SnapshotInput& input, StateMachineVersion version, Retention retention,
                             std::size_t max_count) {
  RecordRing& ring = retention == Retention::kForgettable ? forgettable_ : permanent_;
  ring.reset_records(read_integer(input, "record_count", max_count));
  load_rows<6>(input, ring.get_count(), [&](std::size_t offset, const Row<6>& row) {
    const auto& [id_low, id_high, account_id, amount, state, value] = row;
    ring.load_record(offset,
                     {.id = {retention == Retention::kForgettable ? sources_.decode_source(id_low) : id_low, id_high},
                      .account_id = account_id,
                      .amount = amount,
                      .outcome = decode_outcome(version, state, value)});
  });
}

void HoldTable::count_loaded_ids(SnapshotInput& input, HeldSum& held_sum) {
  forgettable_open_count_ = early_release_count_ = 0;
  run_on_ranges(input, open_count_, [&](std::size_t begin, std::size_t end) {
    HeldSum::Part held_part(held_sum);
    std::size_t count = 0;
    for (const OpenHold& hold : get_open_holds().subspan(begin, end - begin)) {
      held_part.add_hold(hold.account_slot, hold.amount);
      count += hold.is_forgettable;
    }
    std::atomic_ref(forgettable_open_count_) += count;
  });
  run_on_ranges(input, permanent_.get_count(), [&](std::size_t begin, std::size_t end) {
    std::size_t count = 0;
    for (std::size_t offset = begin; offset < end; ++offset) {
      if (permanent_.get_record(offset).outcome.get_state() == IdState::kReleasedEarly) ++count;
    }
    std::atomic_ref(early_release_count_) += count;
  });
}

void HoldTable::index_loaded_ids(SnapshotInput& input) {
  const auto get_key = [&](Reference reference) {
    if (reference < kFirstPermanent) return std::pair(open_holds_[reference].id, IdNamespace::kHold);
    return std::pair(get_record(reference).id, get_namespace(get_record(reference)));
  };
  HashIndex::EntrySource source;
  source.check_distinct = [&](Reference reference, Reference other_reference) {
    if (get_key(reference) != get_key(other_reference)) return;
    const HoldId id = get_key(reference).first;
    throw_invalid_snapshot(fmt::format("hold_id=0x{:016x}{:016x} occurs twice", id.high, id.low));
  };
  const auto load_entries = [&](Reference first_reference, std::size_t count) {
    source.entry_count = count;
    source.get_entries = [&](std::size_t offset, std::span<HashIndex::LoadedEntry> entries) {
      for (auto reference = static_cast<Reference>(first_reference + offset);
           HashIndex::LoadedEntry & entry : entries) {
        entry = {hasher_.compute_hash(get_key(reference).first), reference};
        ++reference;
      }
    };
    index_.load_entries(input, source);
  };
  load_entries(kFirstPermanent, permanent_.get_count());
  load_entries(kFirstForgettable, forgettable_.get_count());
  source.store_positions = [&](std::span<const HashIndex::LoadedEntry> entries) {
    for (const auto& [position, slot] : entries) {
      open_holds_.edit_row(slot).index_position = static_cast<std::uint32_t>(position);
    }
  };
  load_entries(0, open_count_);
}

}  // namespace flatlog::ledger
