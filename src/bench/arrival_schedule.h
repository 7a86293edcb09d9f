#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "bench/load_plan.h"
#include "bench/sampling.h"
#include "bench/workload.h"

namespace flatlog::bench {

struct DueRequest {
  Nanoseconds offset_ns = 0;  // From the start of warmup.
  std::size_t phase_index = 0;
};

// The due times of one group's requests. Together, the schedules of all groups follow each phase's
// arrival process at its rate. They never depend on replies.
class ArrivalSchedule {
 public:
  // `workload` and `plan` outlive the schedule.
  ArrivalSchedule(const Workload& workload, const GroupPlan& plan);

  // Returns nullopt after the last phase. Does not allocate.
  std::optional<DueRequest> draw_request(FastRandom& random);

 private:
  [[nodiscard]] double draw_offset_ns(const Phase& phase, const PhaseShare& share, FastRandom& random);

  const Workload& workload_;
  const GroupPlan& plan_;
  std::size_t period_index_ = 0;  // 0 is warmup, and i + 1 is phase i.
  Nanoseconds period_start_ns_ = 0;
  double arrival_count_ = 0;  // In this period; for Poisson arrivals, the sum of the unit-mean intervals.
};

}  // namespace flatlog::bench
