// The origin times that docs/guide/ledger.md accepts.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

namespace flatlog::ledger::card {

class WindowModel {
 public:
  void advance_time(std::int64_t now_s, std::int64_t retention_s) {
    now_s_ = now_s;
    retention_s_ = retention_s;
    start_s_ = std::max(start_s_, now_s - retention_s);
  }

  [[nodiscard]] bool is_too_new(std::int64_t time_s) const { return time_s > now_s_ + lag_s + 60; }
  [[nodiscard]] bool is_before_start(std::int64_t time_s) const { return time_s < start_s_; }
  [[nodiscard]] bool is_too_old(std::int64_t time_s) const { return time_s < start_s_ || is_forgotten(time_s); }
  [[nodiscard]] bool is_in_gap(std::int64_t time_s) const {
    return now_s_ + 60 < time_s && time_s < now_s_ + lag_s - 30 - retention_s_;
  }
  [[nodiscard]] bool is_outside(std::int64_t time_s) const {
    return time_s < start_s_ || is_in_gap(time_s) || is_too_new(time_s);
  }

  void forget_time(std::int64_t time_s) {
    if (is_too_old(time_s)) return;
    std::erase_if(ranges_, [&](const auto& range) { return range.second < start_s_; });
    ranges_[time_s] = time_s;
    if (ranges_.size() > 8) merge_closest_ranges();
  }

  std::int64_t lag_s = 0;

 private:
  [[nodiscard]] bool is_forgotten(std::int64_t time_s) const {
    return std::ranges::any_of(ranges_,
                               [&](const auto& range) { return range.first <= time_s && time_s <= range.second; });
  }
  void merge_closest_ranges() {
    std::map<std::int64_t, std::int64_t> first_times_s;  // Of the range before each gap, by the gap's duration.
    for (auto range = ranges_.begin(), next = std::next(range); next != ranges_.end(); range = next++) {
      const auto is_between = [&](std::int64_t time_s) { return range->second < time_s && time_s < next->first; };
      if (is_between(now_s_) || is_between(now_s_ + lag_s)) continue;
      first_times_s.emplace(next->first - range->second, range->first);
    }
    const auto range = ranges_.find(first_times_s.begin()->second);
    range->second = std::next(range)->second;
    ranges_.erase(std::next(range));
  }

  std::int64_t now_s_ = 0;
  std::int64_t retention_s_ = 0;
  std::int64_t start_s_ = 0;
  std::map<std::int64_t, std::int64_t> ranges_;  // The last forgotten time by the first.
};

}  // namespace flatlog::ledger::card
