#include "bench/arrival_schedule.h"

#include <algorithm>
#include <cmath>

namespace flatlog::bench {

ArrivalSchedule::ArrivalSchedule(const Workload& workload, const ThreadPlan& plan) : workload_(workload), plan_(plan) {}

// Returns the time from the period's start. `fraction` is this thread's share of the phase's requests.
double ArrivalSchedule::draw_offset_ns(const Phase& phase, double fraction, FastRandom& random) {
  const double interval_ns = kSecond / phase.rate;
  if (phase.arrival == Arrival::kPoisson) {
    arrival_count_ -= std::log1p(-random.draw_fraction());
    return arrival_count_ / fraction * interval_ns;
  }
  const double stagger = (static_cast<double>(plan_.thread_index) + 0.5) / static_cast<double>(plan_.thread_count);
  const double global_ordinal = (arrival_count_ + stagger) / fraction;
  arrival_count_ += 1;
  const auto burst_size = static_cast<double>(phase.burst_size);
  return std::floor(global_ordinal / burst_size) * burst_size * interval_ns;
}

std::optional<DueRequest> ArrivalSchedule::draw_request(FastRandom& random) {
  for (; period_index_ <= workload_.phases.size(); ++period_index_) {
    const std::size_t phase_index = std::max<std::size_t>(period_index_, 1) - 1;
    const Phase& phase = workload_.phases[phase_index];
    const Nanoseconds duration_ns = period_index_ == 0 ? workload_.warmup_ns : phase.duration_ns;
    const double offset_ns = draw_offset_ns(phase, plan_.phases[phase_index].fraction, random);
    if (offset_ns + 1 < static_cast<double>(duration_ns)) {
      return DueRequest{period_start_ns_ + static_cast<Nanoseconds>(offset_ns), phase_index};
    }
    period_start_ns_ += duration_ns;
    arrival_count_ = 0;
  }
  return std::nullopt;
}

}  // namespace flatlog::bench
