#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/check.h"
#include "base/units.h"

namespace flatlog {

// A client agent's connections above max_connections, by slot index. They are kept only to tell their clients who
// leads and why they get no service. A new one never waits: it replaces another.
class ExcessConnections {
 public:
  explicit ExcessConnections(std::size_t capacity) : capacity_(capacity) { entries_.reserve(capacity); }

  [[nodiscard]] std::size_t get_count() const { return entries_.size(); }
  [[nodiscard]] bool has_closable_connection() const { return get_count() > count_watches(); }

  void add_connection(std::uint32_t slot_index, Nanoseconds now_ns) {
    CHECK(get_count() < capacity_);
    entries_.push_back({slot_index, State::kNew, now_ns});
  }
  void remove_connection(std::uint32_t slot_index) { entries_.erase(find_entry(slot_index)); }

  void record_refusal(std::uint32_t slot_index) { find_entry(slot_index)->state = State::kRefused; }
  // Admitted sessions depend on their gateway's watch, so half of the capacity may hold watches that stay open.
  void record_watch(std::uint32_t slot_index) {
    State& state = find_entry(slot_index)->state;
    if (state == State::kNew && count_watches() < capacity_ / 2) state = State::kWatching;
  }

  // Returns the oldest connection that has had its refusal or the time for one, or else the oldest that is no watch.
  // Precondition: has_closable_connection().
  [[nodiscard]] std::uint32_t select_connection_to_close(Nanoseconds now_ns) const {
    const auto finished = std::ranges::find_if(entries_, [now_ns](const Entry& entry) {
      return entry.state == State::kRefused ||
             (entry.state == State::kNew && now_ns - entry.accept_time_ns >= kRequestTimeoutNs);
    });
    return (finished != entries_.end() ? finished : std::ranges::find(entries_, State::kNew, &Entry::state))
        ->slot_index;
  }

 private:
  static constexpr Nanoseconds kRequestTimeoutNs = 50 * kMillisecond;

  enum class State : std::uint8_t { kNew, kRefused, kWatching };

  struct Entry {
    std::uint32_t slot_index = 0;
    State state = State::kNew;
    Nanoseconds accept_time_ns = 0;
  };

  std::vector<Entry>::iterator find_entry(std::uint32_t slot_index) {
    const auto entry = std::ranges::find(entries_, slot_index, &Entry::slot_index);
    CHECK(entry != entries_.end());
    return entry;
  }
  [[nodiscard]] std::size_t count_watches() const {
    return std::ranges::count(entries_, State::kWatching, &Entry::state);
  }

  std::size_t capacity_;
  std::vector<Entry> entries_;  // Oldest first.
};

}  // namespace flatlog
