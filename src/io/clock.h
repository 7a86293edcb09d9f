#pragma once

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
  // Tasks and startup only.
  virtual void sleep_for(Nanoseconds duration_ns) = 0;
};

}  // namespace flatlog
