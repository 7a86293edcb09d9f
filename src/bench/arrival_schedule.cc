#include "bench/arrival_schedule.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace flatlog::bench {

ArrivalSchedule::ArrivalSchedule(const Workload& workload, const GroupPlan& plan) : workload_(workload), plan_(plan) {}

// Returns the time from the period's start.
double ArrivalSchedule::draw_offset_ns(const Phase& phase, const PhaseShare& share, FastRandom& random) {
  const double interval_ns = kSecond / phase.rate;
  if (phase.arrival == Arrival::kPoisson) {
    arrival_count_ -= std::log(1 - random.draw_fraction());
    return arrival_count_ / share.fraction * interval_ns;
  }
  const std::vector<std::uint32_t>& offsets = share.cycle_offsets;
  if (offsets.empty()) return std::numeric_limits<double>::infinity();
  const auto ordinal = static_cast<std::uint64_t>(arrival_count_++);
  const std::uint64_t cycle_count = ordinal / offsets.size();
  const auto global_ordinal =
      static_cast<double>((cycle_count * kArrivalCycleLength) + offsets[ordinal % offsets.size()]);
  const auto burst_size = static_cast<double>(phase.burst_size);
  return std::floor(global_ordinal / burst_size) * burst_size * interval_ns;
}

std::optional<DueRequest> ArrivalSchedule::draw_request(FastRandom& random) {
  for (; period_index_ <= workload_.phases.size(); ++period_index_) {
    const std::size_t phase_index = std::max<std::size_t>(period_index_, 1) - 1;
    const Phase& phase = workload_.phases[phase_index];
    const Nanoseconds duration_ns = period_index_ == 0 ? workload_.warmup_ns : phase.duration_ns;
    const double offset_ns = draw_offset_ns(phase, plan_.phases[phase_index], random);
    if (offset_ns + 1 < static_cast<double>(duration_ns)) {
      return DueRequest{period_start_ns_ + static_cast<Nanoseconds>(offset_ns), phase_index};
    }
    period_start_ns_ += duration_ns;
    arrival_count_ = 0;
  }
  return std::nullopt;
}

}  // namespace flatlog::bench
