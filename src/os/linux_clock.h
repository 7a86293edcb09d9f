#pragma once

#include <condition_variable>
#include <mutex>

#include "io/clock.h"

namespace flatlog {

// CLOCK_MONOTONIC.
Nanoseconds read_monotonic_ns();

// Thread-safe.
class LinuxClock final : public Clock {
 public:
  [[nodiscard]] Nanoseconds get_monotonic_ns() const override { return read_monotonic_ns(); }
  [[nodiscard]] Nanoseconds get_wall_ns() const override;
  [[nodiscard]] Nanoseconds read_namespace_offset_ns() const override;
  void sleep_for(Nanoseconds duration_ns) override;
  void sleep_until_notified(WakeSignal& signal, Nanoseconds timeout_ns) override;

  // Makes every current and later call of sleep_for throw TaskStopped. Not for signal handlers.
  void request_stop();

 private:
  std::mutex mutex_;
  std::condition_variable stop_condition_;
  bool is_stop_requested_ = false;
};

}  // namespace flatlog
