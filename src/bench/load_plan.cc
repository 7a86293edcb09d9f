#include "bench/load_plan.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "bench/sampling.h"

namespace flatlog::bench {
namespace {

constexpr double kWindowSeconds = 0.5;
constexpr double kWindowStandardDeviations = 4;
constexpr std::uint32_t kMinWindowSize = 64;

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

std::vector<ThreadPlan> plan_threads(const Workload& workload, std::size_t max_thread_count,
                                     std::uint64_t max_window_slots) {
  const std::vector<std::uint32_t> window_sizes = compute_window_sizes(workload, max_window_slots);
  std::vector<std::vector<double>> weights;
  weights.reserve(workload.phases.size());
  for (const Phase& phase : workload.phases) {
    weights.push_back(compute_zipf_probabilities(workload.connection_count, phase.connection_zipf));
  }
  std::vector<ThreadPlan> plans(std::min(max_thread_count, workload.connection_count));
  for (std::size_t index = 0; index < plans.size(); ++index) {
    plans[index] = {.thread_index = index, .thread_count = plans.size()};
    plans[index].phases.resize(workload.phases.size());
  }
  const auto get_load = [](const ThreadPlan& plan) { return std::pair(plan.peak_rate, plan.window_sizes.size()); };
  for (std::size_t connection = 0; connection < workload.connection_count; ++connection) {
    ThreadPlan& plan = *std::ranges::min_element(plans, {}, get_load);
    plan.window_sizes.push_back(window_sizes[connection]);
    for (std::size_t phase_index = 0; phase_index < workload.phases.size(); ++phase_index) {
      const Phase& phase = workload.phases[phase_index];
      PhaseShare& share = plan.phases[phase_index];
      share.connection_weights.push_back(weights[phase_index][connection]);
      share.fraction += weights[phase_index][connection];
      plan.peak_rate = std::max(plan.peak_rate, phase.rate * share.fraction);
      plan.max_burst_size = std::max(plan.max_burst_size, phase.burst_size);
    }
  }
  return plans;
}

}  // namespace flatlog::bench
