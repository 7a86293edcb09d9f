// Divides a workload among gateway groups.
#pragma once

#include <cstdint>
#include <vector>

#include "base/units.h"
#include "bench/workload.h"

namespace flatlog::bench {

inline constexpr std::uint32_t kFundingWindowSize = 4096;
inline constexpr std::size_t kMaxGroupCount = 256;
// Uniform and burst arrivals give the requests of a phase to the groups in a pattern of this length.
inline constexpr std::uint32_t kArrivalCycleLength = 65'536;

// The part of a phase that one group generates.
struct PhaseShare {
  std::vector<double> connection_weights;    // The fraction of the phase's requests, for each of the group's sessions.
  double fraction = 0;                       // Their sum.
  std::vector<std::uint32_t> cycle_offsets;  // Its requests in each arrival cycle, sorted. Empty for Poisson arrivals.
};

struct GroupPlan {
  std::size_t group_index = 0;
  std::vector<std::uint32_t> window_sizes;  // One session each.
  std::vector<PhaseShare> phases;
  double peak_rate = 0;
  std::uint64_t initial_hold_count = 0;  // In proportion to its share of the first phase.
  std::uint64_t max_burst_size = 0;      // Twice its mean share of the largest burst.
};

// Returns the number of requests that each connection's session must be able to have unfinished: its
// traffic of half a second, rounded as the server rounds it. Halves the windows while their sum exceeds
// `max_window_slots`, as far as possible.
std::vector<std::uint32_t> compute_window_sizes(const Workload& workload, std::uint64_t max_window_slots);

// Assigns each connection, busiest first, to the group with the least load. Uses at most one group per connection.
std::vector<GroupPlan> plan_groups(const Workload& workload, std::size_t max_group_count,
                                   std::uint64_t max_window_slots);

}  // namespace flatlog::bench
