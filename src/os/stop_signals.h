#pragma once

#include <csignal>
#include <cstdlib>
#include <ctime>
#include <initializer_list>

#include "base/units.h"

namespace flatlog {

// SIGINT and SIGTERM, received synchronously. The constructor blocks them in the calling thread, and so
// in the threads that it starts later.
class StopSignals {
 public:
  StopSignals() {
    sigemptyset(&signals_);
    sigaddset(&signals_, SIGINT);
    sigaddset(&signals_, SIGTERM);
    set_mask(SIG_BLOCK);
  }

  // `how` is SIG_BLOCK or SIG_UNBLOCK.
  void set_mask(int how) const { pthread_sigmask(how, &signals_, nullptr); }

  // Returns whether one arrived within `timeout_ns`.
  [[nodiscard]] bool wait_for_signal(Nanoseconds timeout_ns) const {
    const timespec timeout{.tv_sec = timeout_ns / kSecond, .tv_nsec = timeout_ns % kSecond};
    return sigtimedwait(&signals_, nullptr, &timeout) > 0;
  }

  // Blocks until one arrives, and returns its number.
  [[nodiscard]] int receive_signal() const {
    int signal_number = 0;
    sigwait(&signals_, &signal_number);
    return signal_number;
  }

  // Ends the process with the default action of `signal_number`, so that its parent sees the cause.
  [[noreturn]] void end_process(int signal_number) const {
    constexpr int kSignalExitStatusBase = 128;
    set_mask(SIG_UNBLOCK);
    std::raise(signal_number);
    std::_Exit(kSignalExitStatusBase + signal_number);  // The signal is ignored, as it is for process 1.
  }

 private:
  sigset_t signals_{};
};

// Makes a write to a pipe without a reader, or beyond `ulimit -f`, fail instead of ending the process.
inline void ignore_write_signals() {
  for (const int signal_number : {SIGPIPE, SIGXFSZ}) static_cast<void>(std::signal(signal_number, SIG_IGN));
}

}  // namespace flatlog
