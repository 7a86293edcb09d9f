#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "ledger/account_table.h"
#include "ledger/hold_table.h"

namespace flatlog::ledger {

// Expiring a hold has about five dependent cache misses. This overlaps those of the holds that expire
// next: all with a deadline in an interval, whose duration adapts to the expiry rate.
class ExpiryPrefetcher {
 public:
  // Call before expiring the earliest hold.
  void prefetch_holds(const AccountTable& accounts, const HoldTable& holds, Nanoseconds now_ns) {
    const DeadlineTree& deadlines = holds.get_deadlines();
    const Nanoseconds start_ns = deadlines.get_earliest_deadline();
    if (start_ns <= end_ns_) return;
    duration_ns_ = std::min(duration_ns_, std::max(now_ns - start_ns, kMaxLeadNs));
    end_ns_ = start_ns + std::min(duration_ns_, kNoDeadline - start_ns);
    const std::span<const HoldSlot> slots = std::span(slots_).first(deadlines.find_slots_until(end_ns_, slots_));
    for (const HoldSlot slot : slots) holds.prefetch_slot(slot);
    for (const HoldSlot slot : slots) {
      holds.prefetch_account(slot, accounts);
      holds.prefetch_index_entry(slot);
    }
    if (slots.size() > slots_.size() / 2) {
      duration_ns_ = duration_ns_ / 2 + 1;
    } else if (slots.size() < slots_.size() / 4) {
      duration_ns_ = 2 * std::min(duration_ns_, kNoDeadline / 2);
    }
  }

 private:
  static constexpr Nanoseconds kMaxLeadNs = 1'000'000;  // Lines prefetched further ahead of log time are evicted.

  std::array<HoldSlot, 64> slots_{};
  Nanoseconds duration_ns_ = kMaxLeadNs;
  Nanoseconds end_ns_ = 0;
};

}  // namespace flatlog::ledger
