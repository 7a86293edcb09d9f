#pragma once

#include "base/wake_signal.h"
#include "flatlog/types.h"

namespace flatlog {

// Thrown by Clock::sleep_for when the replica stops, to unwind a Task. Never catch it in a Task.
struct TaskStopped {};

class Clock {
 public:
  virtual ~Clock() = default;
  [[nodiscard]] virtual Nanoseconds get_monotonic_ns() const = 0;
  // Time since the Unix epoch. It may jump.
  [[nodiscard]] virtual Nanoseconds get_wall_ns() const = 0;
  // Startup only. The monotonic clock minus that of the host, which differ in a time namespace.
  [[nodiscard]] virtual Nanoseconds read_namespace_offset_ns() const { return 0; }
  // Tasks and startup only.
  virtual void sleep_for(Nanoseconds duration_ns) = 0;
  // Like sleep_for, but a notification of `signal` may end it early. Keep `timeout_ns` short: a stop does not end it.
  virtual void sleep_until_notified(WakeSignal& /*signal*/, Nanoseconds timeout_ns) { sleep_for(timeout_ns); }
};

}  // namespace flatlog
