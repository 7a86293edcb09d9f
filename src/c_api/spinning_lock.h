#pragma once

#include <mutex>

#include "base/units.h"
#include "os/linux_clock.h"

namespace flatlog {

// For a mutex whose holder makes a few system calls at most, which is shorter than a sleep and a wake-up.
inline std::unique_lock<std::mutex> spin_or_wait_for_mutex(std::mutex& mutex) {
  constexpr Nanoseconds kMaxSpinNs = 20 * kMicrosecond;
  std::unique_lock lock(mutex, std::try_to_lock);
  if (lock) return lock;
  const Nanoseconds end_ns = read_monotonic_ns() + kMaxSpinNs;
  while (!lock.try_lock() && read_monotonic_ns() < end_ns) continue;
  if (!lock) lock.lock();
  return lock;
}

}  // namespace flatlog
