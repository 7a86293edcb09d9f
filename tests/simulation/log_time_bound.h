#pragma once

#include <algorithm>
#include <limits>
#include <optional>

#include "support/scheduler.h"

namespace flatlog {

// The promise about early expiry: since any command, log time has gained at most 0.07% on the true time, apart from the
// permitted steps. It uses no state of the replicas. Each offset is a log time minus that maximal gain.
class LogTimeBound {
 public:
  // The conditions at a command's submission, which precedes its timestamp.
  struct Start {
    Nanoseconds max_gain_ns = 0;
    Nanoseconds wall_time_ns = 0;
  };

  LogTimeBound(const Scheduler& scheduler, Nanoseconds outage_step_ns)
      : scheduler_(scheduler), outage_step_ns_(outage_step_ns) {}

  // An election may lack a current anchor.
  void allow_outage_step() { step_total_ns_ += outage_step_ns_; }
  // An operator may step log time to the wall clocks, none of which is ever more than this ahead of the true time.
  void set_max_wall_offset(Nanoseconds offset_ns) { max_wall_offset_ns_ = offset_ns; }

  [[nodiscard]] Start get_start() const {
    return {get_max_gain_ns(), max_wall_offset_ns_ ? scheduler_.get_now_ns() + *max_wall_offset_ns_ : 0};
  }
  void record_command(const Start& start, Nanoseconds timestamp_ns) {
    max_offset_ns_ = std::min(max_offset_ns_, std::max(timestamp_ns, start.wall_time_ns) - start.max_gain_ns);
  }
  // Returns a positive value if an entry that is applied now must not have `timestamp_ns`.
  [[nodiscard]] Nanoseconds compute_excess_ns(Nanoseconds timestamp_ns) const {
    return timestamp_ns - get_max_gain_ns() - max_offset_ns_;
  }

 private:
  [[nodiscard]] Nanoseconds get_max_gain_ns() const {
    return scheduler_.get_now_ns() + (scheduler_.get_now_ns() * 701 / 1'000'000) + step_total_ns_;
  }

  const Scheduler& scheduler_;
  Nanoseconds outage_step_ns_;
  Nanoseconds step_total_ns_ = 0;
  std::optional<Nanoseconds> max_wall_offset_ns_;
  Nanoseconds max_offset_ns_ = std::numeric_limits<Nanoseconds>::max() / 2;
};

}  // namespace flatlog
