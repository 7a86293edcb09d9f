#pragma once

#include <atomic>
#include <cstdint>

#include "flatlog/types.h"

namespace flatlog {

// Ends the sleep of one thread early.
class WakeSignal {
 public:
  // Ends the current or the next wait_for. Does not block, and makes a system call only if the thread waits.
  void notify_waiter();
  // May also return early without a notification. A Task uses Clock::sleep_until_notified instead.
  void wait_for(Nanoseconds timeout_ns);

 private:
  enum class State : std::uint32_t { kIdle, kWaiting, kNotified };

  std::atomic<State> state_ = State::kIdle;
};

}  // namespace flatlog
