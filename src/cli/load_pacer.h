#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <optional>

#include "base/units.h"

namespace flatlog {

// Limits a load's rate while other clients are active. Their commands show as gaps between the indexes of its rows.
class LoadPacer {
 public:
  static constexpr Nanoseconds kMaxBurstNs = 400 * kMicrosecond;

  // Precondition: `shared_rows_per_s` > 0.
  explicit LoadPacer(std::uint64_t shared_rows_per_s)
      : row_interval_ns_(std::max<Nanoseconds>(kSecond / static_cast<Nanoseconds>(shared_rows_per_s), 1)) {}

  void record_row(Index index) {
    if (last_index_ != 0 && index > last_index_)
      other_entry_count_ = other_entry_count_.value_or(0) + index - last_index_ - 1;
    last_index_ = std::max(last_index_, index);
  }
  // The entries before the next row include the load's own refused and repeated rows.
  void forget_last_row() { last_index_ = 0; }

  // Returns how many rows may be sent now.
  std::uint64_t take_allowance(Nanoseconds now_ns) {
    if (last_index_ == 0) {
      interval_start_ns_ = now_ns;
      other_entry_count_.reset();
    } else if (other_entry_count_ && now_ns - interval_start_ns_ >= kIntervalNs) {
      const Nanoseconds interval_ns = now_ns - interval_start_ns_;
      const bool is_idle = *other_entry_count_ <= static_cast<std::uint64_t>(interval_ns / kIdleEntryIntervalNs);
      // A longer interval was a stall, in which the other clients could not append either.
      idle_duration_ns_ = is_idle ? idle_duration_ns_ + kIntervalNs : 0;
      interval_start_ns_ = now_ns;
      other_entry_count_.reset();
    }
    if (!is_shared()) return std::numeric_limits<std::uint32_t>::max();
    send_time_ns_ = std::max(send_time_ns_, now_ns - std::max(kMaxBurstNs, row_interval_ns_));
    const Nanoseconds row_count = (now_ns - send_time_ns_) / row_interval_ns_;
    send_time_ns_ += row_count * row_interval_ns_;
    return row_count;
  }

  [[nodiscard]] bool is_shared() const { return idle_duration_ns_ < kMinIdleDurationNs; }

 private:
  static constexpr Nanoseconds kIntervalNs = 50 * kMillisecond;
  static constexpr Nanoseconds kIdleEntryIntervalNs = kMillisecond;  // Fewer entries of others count as none.
  static constexpr Nanoseconds kMinIdleDurationNs = kSecond;         // A shorter pause may lie between two bursts.

  Nanoseconds row_interval_ns_;
  Nanoseconds idle_duration_ns_ = 0;
  Index last_index_ = 0;
  std::optional<std::uint64_t> other_entry_count_;  // Unset while this interval has no row, and so no evidence.
  Nanoseconds interval_start_ns_ = 0;
  Nanoseconds send_time_ns_ = 0;
};

}  // namespace flatlog
