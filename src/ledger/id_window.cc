#include "ledger/id_window.h"

#include <limits>
#include <span>

#include "base/units.h"
#include "ledger/snapshot_columns.h"

namespace flatlog::ledger::card {

bool IdWindow::is_forgotten(std::int64_t origin_time_s) const {
  return std::ranges::any_of(std::span(ranges_).first(range_count_), [&](const Range& range) {
    return range.first_s <= origin_time_s && origin_time_s <= range.last_s;
  });
}

void IdWindow::add_range(std::int64_t origin_time_s, const Time& time) {
  const auto is_below_start = [&](const Range& range) { return range.last_s < start_s_; };
  range_count_ -= std::ranges::remove_if(std::span(ranges_).first(range_count_), is_below_start).size();
  ranges_[range_count_++] = {origin_time_s, origin_time_s};
  std::ranges::sort(std::span(ranges_).first(range_count_), {}, &Range::first_s);
  if (range_count_ <= kMaxRangeCount) return;

  // The closest neighbors merge, but never across the present time of either clock.
  const auto get_gap_s = [&](std::size_t index) {
    const auto contains = [&](std::int64_t time_s) {
      return ranges_[index - 1].last_s < time_s && time_s < ranges_[index].first_s;
    };
    return contains(time.now_s) || contains(time.now_s + lag_s_) ? std::numeric_limits<std::int64_t>::max()
                                                                 : ranges_[index].first_s - ranges_[index - 1].last_s;
  };
  std::size_t merged_index = 1;
  for (std::size_t index = 2; index < range_count_; ++index) {
    if (get_gap_s(index) < get_gap_s(merged_index)) merged_index = index;
  }
  ranges_[merged_index - 1].last_s = ranges_[merged_index].last_s;
  std::ranges::copy(std::span(ranges_).subspan(merged_index + 1), std::span(ranges_).subspan(merged_index).begin());
  --range_count_;
}

void IdWindow::save_snapshot(SnapshotOutput& output) const {
  write_integer(output, static_cast<std::uint64_t>(start_s_));
  write_integer(output, static_cast<std::uint64_t>(lag_s_));
  write_integer(output, range_count_);
  for (const Range& range : std::span(ranges_).first(range_count_)) {
    write_integer(output, static_cast<std::uint64_t>(range.first_s));
    write_integer(output, static_cast<std::uint64_t>(range.last_s));
  }
}

void IdWindow::load_snapshot(SnapshotInput& input, const Time& time) {
  const auto read_time_s = [&](const char* name, std::int64_t max_s) {
    return static_cast<std::int64_t>(read_integer(input, name, static_cast<std::uint64_t>(max_s)));
  };
  start_s_ = read_time_s("window_start_s", time.now_s);
  lag_s_ = read_time_s("wall_clock_lag_s", kNoDeadline / kSecond);
  range_count_ = read_integer(input, "forgotten_range_count", kMaxRangeCount);
  for (Range& range : std::span(ranges_).first(range_count_))
    range = {read_time_s("forgotten_first_s", kMaxTimeS), read_time_s("forgotten_last_s", kMaxTimeS)};
}

}  // namespace flatlog::ledger::card
