// Divides a workload among generator threads.
#pragma once

#include <cstdint>
#include <vector>

#include "base/units.h"
#include "bench/workload.h"

namespace flatlog::bench {

inline constexpr Nanoseconds kHoldTimeoutNs = 2 * kSecond;
inline constexpr std::uint32_t kFundingWindowSize = 4096;

// The part of a phase that one thread generates.
struct PhaseShare {
  std::vector<double> connection_weights;  // The fraction of the phase's requests, for each of the thread's sessions.
  double fraction = 0;                     // Their sum.
};

struct ThreadPlan {
  std::size_t thread_index = 0;
  std::size_t thread_count = 0;
  std::vector<std::uint32_t> window_sizes;  // One session each.
  std::vector<PhaseShare> phases;
  double peak_rate = 0;
  std::uint64_t max_burst_size = 0;
};

// Returns the number of requests that each connection's session must be able to have unfinished: its
// traffic of half a second, rounded as the server rounds it. Halves the windows while their sum exceeds
// `max_window_slots`, as far as possible.
std::vector<std::uint32_t> compute_window_sizes(const Workload& workload, std::uint64_t max_window_slots);

// Assigns each connection, busiest first, to the thread with the least load. Uses at most one thread per connection.
std::vector<ThreadPlan> plan_threads(const Workload& workload, std::size_t max_thread_count,
                                     std::uint64_t max_window_slots);

}  // namespace flatlog::bench
