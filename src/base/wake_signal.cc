#include "base/wake_signal.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>

#include "base/units.h"

namespace flatlog {

void WakeSignal::notify_waiter() {
  if (state_.exchange(State::kNotified) == State::kWaiting) syscall(SYS_futex, &state_, FUTEX_WAKE_PRIVATE, 1);
}

void WakeSignal::wait_for(Nanoseconds timeout_ns) {
  const timespec timeout{.tv_sec = timeout_ns / kSecond, .tv_nsec = timeout_ns % kSecond};
  if (state_.exchange(State::kWaiting) != State::kNotified) {
    syscall(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, State::kWaiting, &timeout);
  }
  state_.exchange(State::kIdle);  // Not a store: the caller must see what preceded a notification that this consumes.
}

}  // namespace flatlog
