#include "ledger/hold_table.h"

namespace flatlog::ledger {

// The forgettable ring and the index have one more element, for the record that is added before the oldest is removed.
HoldTable::HoldTable(const HoldCapacities& capacities, TableSet& tables)
    : capacities_(capacities),
      open_holds_(capacities.max_holds + capacities.reserved_time_ordered_holds, tables),
      deadlines_(open_holds_.get_capacity(), tables),
      permanent_(capacities.max_holds + capacities.max_early_releases, tables),
      forgettable_(capacities.max_remembered_ids + 1, tables),
      sources_(tables),
      index_(open_holds_.get_capacity() + capacities.max_early_releases + capacities.max_remembered_ids + 1,
             tables.get_memory()) {
  tables.add_value(open_count_);
  CHECK_LE(open_holds_.get_capacity(), kFirstPermanent);
  CHECK_LE(capacities.max_holds + capacities.max_early_releases, kFirstForgettable - kFirstPermanent);
}

void HoldTable::set_limits(const HoldCapacities& limits) {
  CHECK_LE(limits.max_holds, capacities_.max_holds);
  CHECK_LE(limits.max_early_releases, capacities_.max_early_releases);
  CHECK_LE(limits.reserved_time_ordered_holds, capacities_.reserved_time_ordered_holds);
  CHECK_LE(limits.max_remembered_ids, capacities_.max_remembered_ids);
  limits_ = limits;
}

// Prefetches the buckets and sources of the next group to erase, and the records of the group after it.
void HoldTable::prefetch_oldest_records(const RecordRing& ring) const {
  if (ring.get_count() < 3 * kScanPrefetchDistance) return;
  for (std::size_t offset = kScanPrefetchDistance; offset < 2 * kScanPrefetchDistance; ++offset) {
    const HoldId id = ring.get_record_at_offset(offset).id;
    prefetch_bucket(id);
    if (&ring == &forgettable_) sources_.prefetch_set(id.low);
    prefetch_line(&ring.get_record_at_offset(offset + kScanPrefetchDistance));
  }
}

[[gnu::flatten]] void HoldTable::erase_oldest_holds(std::uint64_t time_ms, std::size_t max_count) {
  for (std::size_t count = 0; count < max_count && has_hold_closed_before(time_ms); ++count) {
    const Outcome outcome = permanent_.get_record_at_offset(0).outcome;
    CHECK(outcome.is_version_1());
    if (outcome.get_state() == IdState::kReleasedEarly) --early_release_count_;
    erase_oldest_record(permanent_, kFirstPermanent);
  }
}

}  // namespace flatlog::ledger
