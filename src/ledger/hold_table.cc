#include "ledger/hold_table.h"

#include <fmt/core.h>

#include "ledger/snapshot_columns.h"

namespace flatlog::ledger {

HoldTable::HoldTable(const HoldCapacities& capacities, std::pmr::memory_resource& memory)
    : open_holds_(allocate_zeroed_array<OpenHold>(memory, capacities.max_holds)),
      deadlines_(capacities.max_holds, memory),
      closed_holds_(allocate_zeroed_array<ClosedHold>(memory, capacities.max_holds + capacities.max_early_releases)),
      index_(closed_holds_.size(), memory) {}

void HoldTable::record_early_release(HoldId id, std::uint64_t time_ms) {
  index_.insert_entry(hasher_.compute_hash(id), append_closed_hold(id, HoldState::kReleasedEarly, time_ms));
  ++early_release_count_;
}

// Prefetches the buckets of the next group to erase, and the records of the group after it.
void HoldTable::prefetch_oldest_holds() const {
  if (closed_count_ < 3 * kScanPrefetchDistance) return;
  for (std::size_t offset = kScanPrefetchDistance; offset < 2 * kScanPrefetchDistance; ++offset) {
    prefetch_bucket(closed_holds_[get_ring_position(offset)].id);
    prefetch_line(&closed_holds_[get_ring_position(offset + kScanPrefetchDistance)]);
  }
}

[[gnu::flatten]] void HoldTable::erase_oldest_holds(std::uint64_t time_ms, std::size_t max_count) {
  for (std::size_t count = 0; count < max_count && has_hold_closed_before(time_ms); ++count) erase_oldest_hold();
}

void HoldTable::erase_oldest_hold() {
  if (closed_head_ % kScanPrefetchDistance == 0) prefetch_oldest_holds();
  const ClosedHold& hold = closed_holds_[closed_head_];
  const std::uint64_t hash = hasher_.compute_hash(hold.id);
  const auto expected = static_cast<Reference>(kFirstClosed + closed_head_);
  index_.erase_entry(hash, index_.find_entry(hash, [&](Reference reference) { return reference == expected; }));
  if (hold.get_state() == HoldState::kReleasedEarly) --early_release_count_;
  closed_head_ = closed_head_ + 1 == closed_holds_.size() ? 0 : closed_head_ + 1;
  --closed_count_;
}

void HoldTable::save_snapshot(SnapshotOutput& output) const {
  write_integer(output, open_count_);
  write_rows<5>(output, open_count_, [&](std::size_t slot) {
    const OpenHold& hold = open_holds_[slot];
    return Row<5>{hold.id.low, hold.id.high, hold.amount, hold.account_slot,
                  static_cast<std::uint64_t>(deadlines_.get_deadline(slot))};
  });
  write_integer(output, closed_count_);
  write_rows<3>(output, closed_count_, [&](std::size_t offset) {
    const ClosedHold& hold = closed_holds_[get_ring_position(offset)];
    return Row<3>{hold.id.low, hold.id.high, hold.time_and_state};
  });
}

void HoldTable::load_snapshot(SnapshotInput& input, const HoldCapacities& limits, std::size_t account_count) {
  clear_holds();
  load_open_holds(input, read_integer(input, "open_hold_count", limits.max_holds), account_count);
  const std::size_t max_closed_count = limits.max_holds - open_count_ + limits.max_early_releases;
  load_closed_holds(input, read_integer(input, "closed_hold_count", max_closed_count));
  check_maximum("hold_count", get_hold_count(), limits.max_holds);
  check_maximum("early_release_count", early_release_count_, limits.max_early_releases);
}

void HoldTable::clear_holds() {
  if (open_count_ + closed_count_ != 0) index_.clear_entries();
  while (open_count_ != 0) deadlines_.set_deadline(--open_count_, kNoDeadline);
  closed_head_ = 0;
  closed_count_ = 0;
  early_release_count_ = 0;
}

void HoldTable::load_open_holds(SnapshotInput& input, std::size_t row_count, std::size_t account_count) {
  read_rows<5>(input, row_count, [&](std::size_t slot, const Row<5>& row) {
    const auto& [id_low, id_high, amount, account_slot, deadline_ns] = row;
    if (account_slot >= account_count) {
      throw_invalid_snapshot(fmt::format("account_slot={} is not below account_count={}", account_slot, account_count));
    }
    check_maximum("deadline_ns", deadline_ns, kNoDeadline - 1);
    open_holds_[slot] = {.id = {id_low, id_high},
                         .amount = amount,
                         .account_slot = static_cast<AccountSlot>(account_slot),
                         .index_position = HashIndex::kNotFound};
    deadlines_.set_deadline(slot, static_cast<Nanoseconds>(deadline_ns));
    ++open_count_;
  });
  for (HoldSlot slot = 0; slot < row_count; ++slot) {
    if (slot + kScanPrefetchDistance < row_count) prefetch_bucket(open_holds_[slot + kScanPrefetchDistance].id);
    open_holds_[slot].index_position = index_loaded_hold(slot);
  }
}

void HoldTable::load_closed_holds(SnapshotInput& input, std::size_t row_count) {
  read_rows<3>(input, row_count, [&](std::size_t position, const Row<3>& row) {
    const auto& [id_low, id_high, time_and_state] = row;
    closed_holds_[position] = {.id = {id_low, id_high}, .time_and_state = time_and_state};
    const HoldState state = closed_holds_[position].get_state();
    if (state <= HoldState::kOpen || state > HoldState::kReleasedEarly) {
      throw_invalid_snapshot(fmt::format("a closed hold has state={}", static_cast<int>(state)));
    }
    if (state == HoldState::kReleasedEarly) ++early_release_count_;
    ++closed_count_;
  });
  for (Reference position = 0; position < row_count; ++position) {
    if (position + kScanPrefetchDistance < row_count)
      prefetch_bucket(closed_holds_[position + kScanPrefetchDistance].id);
    index_loaded_hold(kFirstClosed + position);
  }
}

HashIndex::Position HoldTable::index_loaded_hold(Reference reference) {
  const HoldId id = get_id(reference);
  if (find_hold(id)) throw_invalid_snapshot(fmt::format("hold_id=0x{:016x}{:016x} occurs twice", id.high, id.low));
  return index_.insert_entry(hasher_.compute_hash(id), reference);
}

}  // namespace flatlog::ledger
