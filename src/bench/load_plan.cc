#include "bench/load_plan.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <random>
#include <utility>

#include "bench/sampling.h"

namespace flatlog::bench {
namespace {

constexpr double kWindowSeconds = 0.5;
constexpr double kWindowStandardDeviations = 4;
constexpr std::uint32_t kMinWindowSize = 64;

// Gives each offset of the arrival cycle to one group, at random and in exact proportion to the groups' fractions.
void assign_cycle(std::vector<GroupPlan>& plans, std::size_t phase_index, std::uint64_t seed) {
  std::vector<std::uint32_t> offsets(kArrivalCycleLength);
  std::iota(offsets.begin(), offsets.end(), 0);
  std::ranges::shuffle(offsets, std::mt19937_64(seed));
  double end_fraction = 0;
  for (auto first = offsets.begin(); GroupPlan & plan : plans) {
    PhaseShare& share = plan.phases[phase_index];
    end_fraction += share.fraction;
    const auto last = offsets.begin() + std::llround(end_fraction * kArrivalCycleLength);
    share.cycle_offsets.assign(std::exchange(first, last), last);
    std::ranges::sort(share.cycle_offsets);
  }
}

void assign_initial_holds(std::vector<GroupPlan>& plans, std::uint64_t hold_count) {
  double end_fraction = 0;
  for (std::uint64_t assigned_count = 0; GroupPlan & plan : plans) {
    end_fraction += plan.phases.front().fraction;
    plan.initial_hold_count = std::llround(end_fraction * static_cast<double>(hold_count)) - assigned_count;
    assigned_count += plan.initial_hold_count;
  }
}

}  // namespace

std::vector<std::uint32_t> compute_window_sizes(const Workload& workload, std::uint64_t max_window_slots) {
  std::vector<std::uint32_t> sizes(workload.connection_count, kMinWindowSize);
  for (const Phase& phase : workload.phases) {
    const std::vector<double> weights = compute_zipf_probabilities(sizes.size(), phase.connection_zipf);
    for (std::size_t index = 0; index < sizes.size(); ++index) {
      const double mean = weights[index] * ((phase.rate * kWindowSeconds) + static_cast<double>(phase.burst_size));
      const double size = std::min<double>(mean + (kWindowStandardDeviations * std::sqrt(mean)), kMaxWindowSize);
      sizes[index] = std::max(sizes[index], std::bit_ceil(static_cast<std::uint32_t>(size)));
    }
  }
  while (sizes.front() > kMinWindowSize &&
         std::accumulate(sizes.begin(), sizes.end(), std::uint64_t{0}) > max_window_slots) {
    for (std::uint32_t& size : sizes) size = std::max(size / 2, kMinWindowSize);
  }
  return sizes;
}

std::vector<GroupPlan> plan_groups(const Workload& workload, std::size_t max_group_count,
                                   std::uint64_t max_window_slots) {
  const std::vector<std::uint32_t> window_sizes = compute_window_sizes(workload, max_window_slots);
  std::vector<std::vector<double>> weights;
  weights.reserve(workload.phases.size());
  for (const Phase& phase : workload.phases) {
    weights.push_back(compute_zipf_probabilities(workload.connection_count, phase.connection_zipf));
  }
  std::vector<GroupPlan> plans(std::min(max_group_count, workload.connection_count));
  for (std::size_t index = 0; index < plans.size(); ++index) {
    plans[index] = {.group_index = index};
    plans[index].phases.resize(workload.phases.size());
  }
  const auto get_load = [](const GroupPlan& plan) { return std::pair(plan.peak_rate, plan.window_sizes.size()); };
  for (std::size_t connection = 0; connection < workload.connection_count; ++connection) {
    GroupPlan& plan = *std::ranges::min_element(plans, {}, get_load);
    plan.window_sizes.push_back(window_sizes[connection]);
    for (std::size_t phase_index = 0; phase_index < workload.phases.size(); ++phase_index) {
      const Phase& phase = workload.phases[phase_index];
      PhaseShare& share = plan.phases[phase_index];
      share.connection_weights.push_back(weights[phase_index][connection]);
      share.fraction += weights[phase_index][connection];
      plan.peak_rate = std::max(plan.peak_rate, phase.rate * share.fraction);
      const double burst_size = static_cast<double>(phase.burst_size) * std::min(2 * share.fraction, 1.0);
      plan.max_burst_size = std::max(plan.max_burst_size, static_cast<std::uint64_t>(std::ceil(burst_size)));
    }
  }
  for (std::size_t phase_index = 0; phase_index < workload.phases.size(); ++phase_index) {
    if (workload.phases[phase_index].arrival != Arrival::kPoisson) assign_cycle(plans, phase_index, workload.seed);
  }
  assign_initial_holds(plans, workload.initial_hold_count);
  return plans;
}

}  // namespace flatlog::bench
