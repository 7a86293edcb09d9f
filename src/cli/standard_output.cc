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

// Like a blocking write(2) of all bytes, also on a descriptor that another process has made non-blocking.
template <int kDescriptor>
ssize_t write_all_bytes(void* /*cookie*/, const char* bytes, std::size_t size_bytes) {
  std::size_t offset = 0;
  while (offset < size_bytes) {
    const ssize_t count = write(kDescriptor, bytes + offset, size_bytes - offset);
    if (count >= 0) {
      offset += count;
    } else if (errno == EAGAIN) {
      pollfd request{.fd = kDescriptor, .events = POLLOUT};
      std::ignore = poll(&request, 1, -1);
    } else if (errno != EINTR) {
      break;
    }
  }
  // A lost diagnostic must not end the command, as the exception of a failed fmt::print would.
  return static_cast<ssize_t>(kDescriptor == STDERR_FILENO ? size_bytes : offset);
}

template <int kDescriptor>
FILE* open_blocking_stream(int buffering) {
  FILE* stream = fopencookie(nullptr, "w", {.write = write_all_bytes<kDescriptor>});
  CHECK(stream != nullptr && std::setvbuf(stream, nullptr, buffering, BUFSIZ) == 0);
  return stream;
}

}  // namespace

void prepare_standard_streams() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) CHECK(open("/dev/null", O_RDONLY) == descriptor);
  }
  stdout = open_blocking_stream<STDOUT_FILENO>(isatty(STDOUT_FILENO) != 0 ? _IOLBF : _IOFBF);
  stderr = open_blocking_stream<STDERR_FILENO>(_IONBF);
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
