#pragma once

#include "io/clock.h"
#include "support/scheduler.h"

namespace flatlog {

// The clocks of one host.
class SimulatedClock final : public Clock {
 public:
  explicit SimulatedClock(Scheduler& scheduler) : scheduler_(scheduler) {}

  [[nodiscard]] Nanoseconds get_monotonic_ns() const override {
    return scheduler_.get_now_ns() + get_drift_ns() + monotonic_offset_ns_ + namespace_offset_ns_;
  }
  [[nodiscard]] Nanoseconds get_wall_ns() const override { return scheduler_.get_now_ns() + wall_offset_ns_; }

  [[nodiscard]] Nanoseconds read_namespace_offset_ns() const override { return namespace_offset_ns_; }

  void sleep_for(Nanoseconds duration_ns) override {
    const Nanoseconds slack_ns =
        max_timer_slack_ns_ > 0 ? draw_uniform<Nanoseconds>(scheduler_.get_random(), 0, max_timer_slack_ns_) : 0;
    scheduler_.sleep_for(duration_ns + slack_ns);
  }

  void jump_wall_clock(Nanoseconds delta_ns) { wall_offset_ns_ += delta_ns; }

  // Hosts, and boots of one host, have unrelated monotonic clocks. Call while no process uses the clock.
  void set_monotonic_offset(Nanoseconds offset_ns) { monotonic_offset_ns_ = offset_ns - get_drift_ns(); }
  void set_namespace_offset(Nanoseconds offset_ns) { namespace_offset_ns_ = offset_ns; }

  // Changes the speed of the monotonic clock. Call before the first election.
  void set_drift_ppm(int drift_ppm) { drift_ppm_ = drift_ppm; }

  // Each sleep lasts up to this much longer than requested.
  void set_max_timer_slack(Nanoseconds slack_ns) { max_timer_slack_ns_ = slack_ns; }

 private:
  [[nodiscard]] Nanoseconds get_drift_ns() const { return scheduler_.get_now_ns() * drift_ppm_ / 1'000'000; }

  Scheduler& scheduler_;
  int drift_ppm_ = 0;
  Nanoseconds monotonic_offset_ns_ = 0;
  Nanoseconds namespace_offset_ns_ = 0;
  Nanoseconds wall_offset_ns_ = 1'800'000'000 * kSecond;
  Nanoseconds max_timer_slack_ns_ = 0;
};

}  // namespace flatlog
