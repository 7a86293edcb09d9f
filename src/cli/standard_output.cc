#include "cli/standard_output.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <mutex>
#include <system_error>
#include <thread>

#include "base/check.h"
#include "os/linux_clock.h"
#include "os/stop_signals.h"

namespace flatlog {
namespace {

// A write that takes longer has a reader that stopped reading.
constexpr Nanoseconds kWriteTimeoutNs = kSecond;

std::atomic<int>& get_write_error() {
  static constinit std::atomic<int> error_number = 0;
  return error_number;
}

std::mutex& get_signal_mutex() {
  static constinit std::mutex mutex;
  return mutex;
}

// Returns false if another thread still writes after kWriteTimeoutNs.
bool lock_standard_output() {
  LinuxClock clock;
  const Nanoseconds deadline_ns = clock.get_monotonic_ns() + kWriteTimeoutNs;
  while (ftrylockfile(stdout) != 0) {
    if (clock.get_monotonic_ns() >= deadline_ns) return false;
    clock.sleep_for(100 * kMicrosecond);
  }
  return true;
}

}  // namespace

void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) CHECK(open("/dev/null", O_RDONLY) == descriptor);
  }
}

void flush_standard_output() {
  if (std::fflush(stdout) != 0) get_write_error() = errno;
}

bool is_output_blocked(int descriptor) {
  pollfd request{.fd = descriptor, .events = POLLOUT};
  return poll(&request, 1, 0) == 0;
}

void check_standard_output() {
  flush_standard_output();
  if (std::ferror(stdout) == 0) return;
  const int error_number = get_write_error();
  throw_error("cannot write to standard output{}; the output is incomplete, but what the command did remains in effect",
              error_number == 0 ? "" : ": " + std::generic_category().message(error_number));
}

void write_standard_output(std::string_view lines) {
  pollfd request{.fd = STDOUT_FILENO};
  if (lines.empty() && poll(&request, 1, 0) > 0 && (request.revents & POLLERR) != 0) std::raise(SIGPIPE);
  flockfile(stdout);
  if (std::fwrite(lines.data(), 1, lines.size(), stdout) != lines.size()) get_write_error() = errno;
  flush_standard_output();
  funlockfile(stdout);
  check_standard_output();
}

void exit_on_stop_signal(StopOutcome outcome, std::function<void()> clean_up) {
  std::thread([signals = StopSignals(), outcome, clean_up = std::move(clean_up)] {
    const int signal_number = signals.receive_signal();
    const std::scoped_lock lock(get_signal_mutex());
    if (clean_up) clean_up();
    if (lock_standard_output() && outcome == StopOutcome::kSuccess) std::_Exit(std::ferror(stdout) == 0 ? 0 : 1);
    signals.end_process(signal_number);
  }).detach();
}

void wait_for_signal_handling() { const std::scoped_lock lock(get_signal_mutex()); }

}  // namespace flatlog
