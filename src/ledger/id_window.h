#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "flatlog/ledger_card.h"
#include "flatlog/state_machine.h"

namespace flatlog::ledger::card {

// The origin times that card messages may have: those near log time, and while that lags, those near the wall clocks.
// Either clock may be wrong, so the second window can move back. No origin time is accepted again once an outcome with
// it has been removed. All values are seconds. journal/log-time-after-outage.md has the design.
class IdWindow {
 public:
  static constexpr std::int64_t kMaxTimeS = 0xFFFF'FFFF;

  struct Time {
    std::int64_t now_s = 0;  // Log time.
    std::int64_t retention_s = 0;
  };

  void advance_time(const Time& time) { start_s_ = std::max(start_s_, time.now_s - time.retention_s); }
  [[nodiscard]] std::int64_t get_lag_s() const { return lag_s_; }
  void set_lag_s(std::int64_t lag_s) { lag_s_ = lag_s; }

  [[nodiscard]] bool is_before_start(std::int64_t origin_time_s) const { return origin_time_s < start_s_; }
  // Once true, it stays so.
  [[nodiscard]] bool is_too_old(std::int64_t origin_time_s) const {
    return is_before_start(origin_time_s) || (range_count_ != 0 && is_forgotten(origin_time_s));
  }
  // Log time's window reaches such an origin time later.
  [[nodiscard]] bool is_between_windows(std::int64_t origin_time_s, const Time& time) const {
    return origin_time_s > time.now_s + kMaxClockLeadS &&
           origin_time_s < time.now_s + get_min_lag_s() - time.retention_s;
  }
  [[nodiscard]] bool is_too_new(std::int64_t origin_time_s, const Time& time) const {
    return origin_time_s > time.now_s + lag_s_ + kMaxClockLeadS;
  }

  [[nodiscard]] bool may_remove_outcome(std::int64_t origin_time_s, const Time& time) const {
    return is_before_start(origin_time_s) || is_too_new(origin_time_s, time) || is_between_windows(origin_time_s, time);
  }
  // Returns the log time at which may_remove_outcome can become true, or one in the past.
  [[nodiscard]] std::int64_t get_removal_time_s(std::int64_t origin_time_s, const Time& time) const {
    if (is_too_new(origin_time_s, time)) return 0;
    return origin_time_s + time.retention_s + 1 - (origin_time_s > time.now_s + kMaxClockLeadS ? get_min_lag_s() : 0);
  }
  void record_removal(std::int64_t origin_time_s, const Time& time) {
    if (!is_too_old(origin_time_s)) [[unlikely]]
      add_range(origin_time_s, time);
  }

  void save_snapshot(SnapshotOutput& output) const;
  void load_snapshot(SnapshotInput& input, const Time& time);

 private:
  static constexpr std::size_t kMaxRangeCount = 8;

  struct Range {
    std::int64_t first_s = 0;
    std::int64_t last_s = 0;
  };

  // The logged lag can be too high, which must not shorten the retention.
  [[nodiscard]] std::int64_t get_min_lag_s() const { return std::max<std::int64_t>(lag_s_ - kWallClockLagStepS, 0); }
  [[nodiscard]] bool is_forgotten(std::int64_t origin_time_s) const;
  void add_range(std::int64_t origin_time_s, const Time& time);

  std::int64_t start_s_ = 0;  // It never moves back.
  std::int64_t lag_s_ = 0;    // The wall clocks minus log time, as the log last stated it.
  // Ascending and disjoint. They contain the origin times of all removed outcomes from start_s_ on.
  std::array<Range, kMaxRangeCount + 1> ranges_{};
  std::size_t range_count_ = 0;
};

}  // namespace flatlog::ledger::card
