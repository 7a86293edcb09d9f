#pragma once

#include <cstdint>
#include <span>

#include "base/check.h"
#include "flatlog/ledger.h"
#include "ledger/account_table.h"
#include "ledger/deadline_tree.h"
#include "ledger/hash_index.h"
#include "ledger/id_hasher.h"
#include "ledger/id_record.h"
#include "ledger/source_table.h"

namespace flatlog::ledger {

// kPermanent is for the ids that are not time-ordered, and for every id that was first used under version 1.
enum class Retention : std::uint8_t { kPermanent = 0, kForgettable = 1 };

enum class IdNamespace : std::uint8_t { kHold, kDeposit };

struct OpenHold {
  HoldId id;
  Amount amount;
  AccountSlot account_slot : 31;
  AccountSlot is_forgettable : 1;
  std::uint32_t index_position;  // A HashIndex::Position.
};
static_assert(sizeof(OpenHold) == 32);

using HoldSlot = std::uint32_t;  // Identifies an open hold until any hold is closed.

// At most one is set. Both are valid until the table changes.
struct IdLookup {
  const OpenHold* open_hold = nullptr;
  const IdRecord* record = nullptr;
};

// docs/guide/ledger.md defines each.
struct HoldCapacities {
  std::size_t max_holds = 0;
  std::size_t max_early_releases = 0;
  std::size_t reserved_time_ordered_holds = 0;
  std::size_t max_remembered_ids = 0;
};

// Every known id of a version 2 hold or deposit. Open holds are a dense array, and the other ids are records in one
// ring per Retention. The order of all three depends only on the sequence of calls, so a snapshot is sequential scans.
// One index by id covers them.
//
// Version 1 uses only the permanent ring, and forgets from it by time. Version 2 keeps what it finds there, so the
// switch moves nothing.
class HoldTable {
 public:
  HoldTable(const HoldCapacities& capacities, TableSet& tables);

  // Sets the capacities in force. Precondition: none exceeds the constructor's.
  void set_limits(const HoldCapacities& limits);

  // Permanent ids, open or not, without early releases.
  [[nodiscard]] std::size_t get_permanent_count() const {
    return open_count_ - forgettable_open_count_ + permanent_.get_count() - early_release_count_;
  }
  [[nodiscard]] std::size_t get_early_release_count() const { return early_release_count_; }  // Permanent ones.
  [[nodiscard]] std::size_t get_forgettable_open_count() const { return forgettable_open_count_; }
  [[nodiscard]] std::size_t get_remembered_count() const { return forgettable_.get_count(); }
  [[nodiscard]] std::span<const OpenHold> get_open_holds() const { return open_holds_.get_rows().first(open_count_); }
  [[nodiscard]] HoldSlot get_slot(const OpenHold& hold) const {
    return static_cast<HoldSlot>(&hold - open_holds_.get_rows().data());
  }
  [[nodiscard]] const DeadlineTree& get_deadlines() const { return deadlines_; }
  [[nodiscard]] const SourceTable& get_sources() const { return sources_; }
  [[nodiscard]] SourceTable& get_sources() { return sources_; }

  // A permanent record needs the same space as a permanent open hold. A forgettable record always has space.
  [[nodiscard]] bool has_space_for_hold(Retention retention) const {
    return get_permanent_count() + forgettable_open_count_ < limits_.max_holds + limits_.reserved_time_ordered_holds &&
           (retention == Retention::kForgettable || get_permanent_count() < limits_.max_holds);
  }

  [[nodiscard]] IdLookup find_id(HoldId id, IdNamespace id_namespace) const {
    IdLookup lookup;
    const HashIndex::Position position = index_.find_entry(hasher_.compute_hash(id), [&](Reference reference) {
      if (reference < kFirstPermanent) {
        lookup = {.open_hold = &open_holds_[reference]};
        return lookup.open_hold->id == id && id_namespace == IdNamespace::kHold;
      }
      lookup = {.record = &get_record(reference)};
      return lookup.record->id == id && id_namespace == get_namespace(*lookup.record);
    });
    return position == HashIndex::kNotFound ? IdLookup{} : lookup;
  }

  // The same for a hold, and faster for a prefetched open one.
  [[nodiscard]] IdLookup find_hold_to_close(HoldId id) const {
    const HoldSlot slot = index_.get_predicted_value(hasher_.compute_hash(id));
    if (slot < open_count_ && open_holds_[slot].id == id) return {.open_hold = &open_holds_[slot]};
    return find_id(id, IdNamespace::kHold);
  }

  // Precondition: `id` is unknown and has_space_for_hold(retention).
  void open_hold(HoldId id, Retention retention, AccountSlot account_slot, Amount amount, Nanoseconds deadline_ns);
  // Replaces an open hold by its record. Never fails for space.
  void close_hold(HoldSlot slot, const IdRecord& record);
  // Precondition: the id is unknown, and a permanent record has space.
  void add_record(Retention retention, const IdRecord& record);

  // For version 1. Forgets up to `max_count` of the oldest closed holds that were closed before `time_ms`.
  void forget_holds(std::uint64_t time_ms, std::size_t max_count) {
    if (has_hold_closed_before(time_ms)) erase_oldest_holds(time_ms, max_count);
  }

  // The dependent cache misses of closing a hold, in order. Each takes the result of the one before.
  std::uint64_t prefetch_bucket(HoldId id) const { return index_.prefetch_bucket(hasher_.compute_hash(id)); }
  [[nodiscard]] HoldSlot prefetch_record(std::uint64_t hash) const {
    const Reference reference = index_.record_prediction(hash);
    const HoldSlot slot = reference * static_cast<HoldSlot>(reference < kFirstPermanent);
    prefetch_slot(slot);
    deadlines_.prefetch_slot(slot);
    return slot;
  }
  void prefetch_slot(HoldSlot slot) const { prefetch_line(&open_holds_[slot]); }
  void prefetch_index_entry(HoldSlot slot) const { index_.prefetch_entry(open_holds_[slot].index_position); }
  void prefetch_account(HoldSlot slot, const AccountTable& accounts) const {
    accounts.prefetch_slot(open_holds_[slot].account_slot);
  }

  // Defined in hold_table_snapshot.cc. Versions 2 and 3 have the same format.
  void release_unused_rows(SnapshotView& view) const;
  void save_snapshot(SnapshotView& view, SnapshotOutput& output, StateMachineVersion version,
                     const SourceTable::SavedSources& sources, HeldSum& held_sum) const;
  void load_snapshot(SnapshotInput& input, StateMachineVersion version, std::size_t account_count, HeldSum& held_sum);
  // For a snapshot before version 3.
  void restore_held_amounts(SnapshotInput& input, AccountTable& accounts) const;

 private:
  // An index value: a HoldSlot, or one of these constants plus a position in that ring.
  using Reference = std::uint32_t;
  static constexpr Reference kFirstPermanent = Reference{1} << 30;
  static constexpr Reference kFirstForgettable = Reference{1} << 31;

  static IdNamespace get_namespace(const IdRecord& record) {
    return record.outcome.get_state() == IdState::kDeposit ? IdNamespace::kDeposit : IdNamespace::kHold;
  }
  [[nodiscard]] const IdRecord& get_record(Reference reference) const {
    return reference >= kFirstForgettable ? forgettable_.get_record(reference - kFirstForgettable)
                                          : permanent_.get_record(reference - kFirstPermanent);
  }
  [[nodiscard]] bool has_hold_closed_before(std::uint64_t time_ms) const {
    return permanent_.get_count() != 0 && permanent_.get_record_at_offset(0).outcome.get_value() < time_ms;
  }

  Reference append_record(Retention retention, const IdRecord& record);
  void forget_excess_id();
  void erase_oldest_holds(std::uint64_t time_ms, std::size_t max_count);
  void erase_oldest_record(RecordRing& ring, Reference first_reference);
  void prefetch_oldest_records(const RecordRing& ring) const;

  void clear_ids();
  void load_version_1(SnapshotInput& input, std::size_t account_count);
  void load_version_2(SnapshotInput& input, StateMachineVersion version, std::size_t account_count);
  void load_open_hold(std::size_t slot, const std::array<std::uint64_t, 5>& row, Retention retention,
                      std::size_t account_count);
  void save_records(SnapshotView& view, SnapshotOutput& output, Retention retention,
                    const SourceTable::SavedSources& sources) const;
  void load_records(SnapshotInput& input, StateMachineVersion version, Retention retention, std::size_t max_count);
  void count_loaded_ids(SnapshotInput& input, HeldSum& held_sum);
  void index_loaded_ids(SnapshotInput& input);

  HoldCapacities capacities_;
  HoldCapacities limits_;
  RowArray<OpenHold> open_holds_;
  std::size_t open_count_ = 0;
  std::size_t forgettable_open_count_ = 0;
  DeadlineTree deadlines_;  // By HoldSlot.
  RecordRing permanent_;
  std::size_t early_release_count_ = 0;  // In permanent_.
  RecordRing forgettable_;               // Between calls it has at most limits_.max_remembered_ids records.
  SourceTable sources_;
  HashIndex index_;
  IdHasher hasher_;
};

inline void HoldTable::open_hold(HoldId id, Retention retention, AccountSlot account_slot, Amount amount,
                                 Nanoseconds deadline_ns) {
  CHECK_LT(open_count_, open_holds_.get_capacity());
  const HashIndex::Position position =
      index_.insert_entry(hasher_.compute_hash(id), static_cast<HoldSlot>(open_count_));
  const bool is_forgettable = retention == Retention::kForgettable;
  open_holds_.edit_row(open_count_) = {.id = id,
                                       .amount = amount,
                                       .account_slot = account_slot,
                                       .is_forgettable = is_forgettable,
                                       .index_position = static_cast<std::uint32_t>(position)};
  forgettable_open_count_ += static_cast<std::size_t>(is_forgettable);
  deadlines_.set_deadline(open_count_++, deadline_ns);
}

inline void HoldTable::close_hold(HoldSlot slot, const IdRecord& record) {
  CHECK_LT(slot, open_count_);
  const OpenHold& hold = open_holds_[slot];
  index_.set_value(hold.index_position, append_record(static_cast<Retention>(hold.is_forgettable), record));
  forgettable_open_count_ -= hold.is_forgettable;

  const std::size_t last_slot = --open_count_;
  if (slot != last_slot) {
    open_holds_.edit_row(slot) = open_holds_[last_slot];
    index_.set_value(hold.index_position, slot);
    deadlines_.set_deadline(slot, deadlines_.get_deadline(last_slot));
  }
  deadlines_.set_deadline(last_slot, kNoDeadline);
  forget_excess_id();
}

inline void HoldTable::add_record(Retention retention, const IdRecord& record) {
  index_.insert_entry(hasher_.compute_hash(record.id), append_record(retention, record));
  forget_excess_id();
}

inline HoldTable::Reference HoldTable::append_record(Retention retention, const IdRecord& record) {
  if (retention == Retention::kForgettable) return kFirstForgettable + forgettable_.append_record(record);
  if (record.outcome.get_state() == IdState::kReleasedEarly) ++early_release_count_;
  return kFirstPermanent + permanent_.append_record(record);
}

inline void HoldTable::forget_excess_id() {
  if (forgettable_.get_count() <= limits_.max_remembered_ids) return;
  sources_.record_forgotten_id(forgettable_.get_record_at_offset(0).id);
  erase_oldest_record(forgettable_, kFirstForgettable);
}

inline void HoldTable::erase_oldest_record(RecordRing& ring, Reference first_reference) {
  const std::size_t position = ring.get_position(0);
  if (position % kScanPrefetchDistance == 0) prefetch_oldest_records(ring);
  const std::uint64_t hash = hasher_.compute_hash(ring.get_record(position).id);
  const auto expected = static_cast<Reference>(first_reference + position);
  index_.erase_entry(hash, index_.find_entry(hash, [&](Reference reference) { return reference == expected; }));
  ring.remove_oldest_record();
}

}  // namespace flatlog::ledger
