#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>

#include "flatlog/ledger.h"
#include "ledger/account_table.h"
#include "ledger/deadline_tree.h"
#include "ledger/hash_index.h"
#include "ledger/id_hasher.h"

namespace flatlog::ledger {

struct OpenHold {
  HoldId id;
  Amount amount;
  AccountSlot account_slot;
  HashIndex::Position index_position;
};

using HoldSlot = std::uint32_t;  // Identifies an open hold until any hold is closed.

struct HoldLookup {
  HoldState state;
  HoldSlot slot;  // Only for kOpen.
};

struct HoldCapacities {
  std::size_t max_holds = 0;
  std::size_t max_early_releases = 0;
};

// Open holds are a dense array, and closed holds a ring in closing order. The order of both depends only
// on the sequence of calls, so a snapshot is two sequential scans. One index by id covers both.
class HoldTable {
 public:
  HoldTable(const HoldCapacities& capacities, std::pmr::memory_resource& memory);

  // Open and remembered holds, without early releases.
  [[nodiscard]] std::size_t get_hold_count() const { return open_count_ + closed_count_ - early_release_count_; }
  [[nodiscard]] std::size_t get_early_release_count() const { return early_release_count_; }
  [[nodiscard]] std::span<const OpenHold> get_open_holds() const { return open_holds_.first(open_count_); }
  [[nodiscard]] const DeadlineTree& get_deadlines() const { return deadlines_; }

  [[nodiscard]] std::optional<HoldLookup> find_hold(HoldId id) const {
    const HashIndex::Position position =
        index_.find_entry(hasher_.compute_hash(id), [&](Reference reference) { return get_id(reference) == id; });
    if (position == HashIndex::kNotFound) return std::nullopt;
    const Reference reference = index_.get_value(position);
    if (reference < kFirstClosed) return HoldLookup{.state = HoldState::kOpen, .slot = reference};
    return HoldLookup{.state = closed_holds_[reference - kFirstClosed].get_state(), .slot = 0};
  }

  // The same, and faster for a prefetched open hold.
  [[nodiscard]] std::optional<HoldLookup> find_hold_to_close(HoldId id) const {
    const HoldSlot slot = index_.get_predicted_value(hasher_.compute_hash(id));
    if (slot < open_count_ && open_holds_[slot].id == id) return HoldLookup{.state = HoldState::kOpen, .slot = slot};
    return find_hold(id);
  }

  // Precondition: `id` is unknown and get_hold_count() < max_holds.
  void open_hold(HoldId id, AccountSlot account_slot, Amount amount, Nanoseconds deadline_ns);
  // Never fails for space.
  void close_hold(HoldSlot slot, HoldState state, std::uint64_t time_ms);
  // Precondition: `id` is unknown and get_early_release_count() < max_early_releases.
  void record_early_release(HoldId id, std::uint64_t time_ms);
  // Forgets up to `max_count` of the oldest closed holds that were closed before `time_ms`.
  void forget_holds(std::uint64_t time_ms, std::size_t max_count) {
    if (has_hold_closed_before(time_ms)) erase_oldest_holds(time_ms, max_count);
  }

  // The dependent cache misses of closing a hold, in order. Each takes the result of the one before.
  std::uint64_t prefetch_bucket(HoldId id) const { return index_.prefetch_bucket(hasher_.compute_hash(id)); }
  [[nodiscard]] HoldSlot prefetch_record(std::uint64_t hash) const {
    const Reference reference = index_.record_prediction(hash);
    const HoldSlot slot = reference * static_cast<HoldSlot>(reference < kFirstClosed);
    prefetch_slot(slot);
    deadlines_.prefetch_slot(slot);
    return slot;
  }
  void prefetch_slot(HoldSlot slot) const { prefetch_line(&open_holds_[slot]); }
  void prefetch_index_entry(HoldSlot slot) const { index_.prefetch_entry(open_holds_[slot].index_position); }
  void prefetch_account(HoldSlot slot, const AccountTable& accounts) const {
    accounts.prefetch_slot(open_holds_[slot].account_slot);
  }

  void save_snapshot(SnapshotOutput& output) const;
  void load_snapshot(SnapshotInput& input, const HoldCapacities& limits, std::size_t account_count);

 private:
  // An index value: a HoldSlot, or kFirstClosed plus a position in closed_holds_.
  using Reference = std::uint32_t;
  static constexpr Reference kFirstClosed = Reference{1} << 31;
  static constexpr unsigned kStateBits = 3;

  struct ClosedHold {
    HoldId id;
    std::uint64_t time_and_state;

    [[nodiscard]] std::uint64_t get_time_ms() const { return time_and_state >> kStateBits; }
    [[nodiscard]] HoldState get_state() const { return static_cast<HoldState>(time_and_state % (1U << kStateBits)); }
  };

  [[nodiscard]] const HoldId& get_id(Reference reference) const {
    return reference < kFirstClosed ? open_holds_[reference].id : closed_holds_[reference - kFirstClosed].id;
  }
  // Returns the position of the closed hold that is `offset` after the oldest. offset < closed_holds_.size().
  [[nodiscard]] std::size_t get_ring_position(std::size_t offset) const {
    const std::size_t position = closed_head_ + offset;
    return position < closed_holds_.size() ? position : position - closed_holds_.size();
  }

  [[nodiscard]] bool has_hold_closed_before(std::uint64_t time_ms) const {
    return closed_count_ != 0 && closed_holds_[closed_head_].get_time_ms() < time_ms;
  }

  Reference append_closed_hold(HoldId id, HoldState state, std::uint64_t time_ms);
  void prefetch_oldest_holds() const;
  void erase_oldest_holds(std::uint64_t time_ms, std::size_t max_count);
  void erase_oldest_hold();
  void clear_holds();
  void load_open_holds(SnapshotInput& input, std::size_t row_count, std::size_t account_count);
  void load_closed_holds(SnapshotInput& input, std::size_t row_count);
  HashIndex::Position index_loaded_hold(Reference reference);

  std::span<OpenHold> open_holds_;
  std::size_t open_count_ = 0;
  DeadlineTree deadlines_;  // By HoldSlot.
  std::span<ClosedHold> closed_holds_;
  std::size_t closed_head_ = 0;
  std::size_t closed_count_ = 0;  // Includes early releases.
  std::size_t early_release_count_ = 0;
  HashIndex index_;
  IdHasher hasher_;
};

inline void HoldTable::open_hold(HoldId id, AccountSlot account_slot, Amount amount, Nanoseconds deadline_ns) {
  const auto slot = static_cast<HoldSlot>(open_count_++);
  open_holds_[slot] = {.id = id,
                       .amount = amount,
                       .account_slot = account_slot,
                       .index_position = index_.insert_entry(hasher_.compute_hash(id), slot)};
  deadlines_.set_deadline(slot, deadline_ns);
}

inline void HoldTable::close_hold(HoldSlot slot, HoldState state, std::uint64_t time_ms) {
  OpenHold& hold = open_holds_[slot];
  index_.set_value(hold.index_position, append_closed_hold(hold.id, state, time_ms));

  const std::size_t last_slot = --open_count_;
  if (slot != last_slot) {
    hold = open_holds_[last_slot];
    index_.set_value(hold.index_position, slot);
    deadlines_.set_deadline(slot, deadlines_.get_deadline(last_slot));
  }
  deadlines_.set_deadline(last_slot, kNoDeadline);
}

inline HoldTable::Reference HoldTable::append_closed_hold(HoldId id, HoldState state, std::uint64_t time_ms) {
  const std::size_t position = get_ring_position(closed_count_++);
  closed_holds_[position] = {.id = id, .time_and_state = time_ms << kStateBits | static_cast<std::uint64_t>(state)};
  prefetch_line(&closed_holds_[std::min(position + kScanPrefetchDistance, closed_holds_.size() - 1)]);
  return static_cast<Reference>(kFirstClosed + position);
}

}  // namespace flatlog::ledger
