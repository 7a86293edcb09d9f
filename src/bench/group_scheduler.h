#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <optional>
#include <vector>

#include "base/units.h"
#include "bench/events.h"
#include "bench/load_plan.h"

namespace flatlog::bench {

// Gives each gateway group to one thread at a time, by earliest deadline. A thread prefers its own groups, whose state
// is in its cache, and takes another thread's group once that is overdue. So a stalled thread delays only the group
// that it holds. Lock-free, and only the constructor allocates.
class GroupScheduler {
 public:
  // Longer than a send and a receive. A group that changes threads misses the cache in both of them.
  static constexpr Nanoseconds kTakeoverDelayNs = 16 * kMicrosecond;

  // Thread t owns the groups t, t + thread_count and so on, and holds them until it releases them.
  GroupScheduler(std::size_t thread_count, std::size_t group_count);

  // Returns a group whose deadline has passed, which the caller holds until release_group. Each call considers the
  // caller's groups and those of one other thread, in rotation, and of further ones until a group is due.
  std::optional<std::size_t> acquire_group(std::size_t thread_index, Nanoseconds now_ns);
  void release_group(std::size_t group_index, Nanoseconds deadline_ns);

 private:
  static constexpr Nanoseconds kHeld = kEndOfTime;

  struct alignas(2 * kCacheLineBytes) ThreadState {
    std::array<std::atomic<Nanoseconds>, kMaxGroupCount> deadlines_ns{};
    std::size_t group_count = 0;
    alignas(2 * kCacheLineBytes) std::size_t rotation_count = 0;
    // For each other thread, the earliest time at which one of its groups can be overdue.
    std::array<Nanoseconds, kMaxGroupCount> next_scan_times_ns{};
  };

  struct Candidate {
    std::size_t thread_index = 0;
    std::size_t slot_index = 0;
    Nanoseconds deadline_ns = kHeld;
  };

  [[nodiscard]] Candidate find_earliest_group(std::size_t thread_index) const;

  std::vector<ThreadState> threads_;
};

}  // namespace flatlog::bench
