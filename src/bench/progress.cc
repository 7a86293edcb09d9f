#include "bench/progress.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <csignal>
#include <thread>

#include "base/check.h"
#include "base/units.h"
#include "os/linux_clock.h"

namespace flatlog::bench {
namespace {

constexpr Nanoseconds kPollIntervalNs = 5 * kMillisecond;
constexpr Nanoseconds kBarIntervalNs = 200 * kMillisecond;
constexpr Nanoseconds kLineIntervalNs = 5 * kSecond;
constexpr int kBarWidth = 24;

std::atomic<int>& get_interrupt_signal() {
  static constinit std::atomic<int> signal_number = 0;
  return signal_number;
}

}  // namespace

void install_interrupt_handler() {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    CHECK(std::signal(signal_number, [](int received) { get_interrupt_signal() = received; }) != SIG_ERR);
  }
}

void throw_if_interrupted() {
  if (const int signal_number = get_interrupt_signal()) throw_error("interrupted by signal {}", signal_number);
}

void sleep_for(Nanoseconds duration_ns) { std::this_thread::sleep_for(std::chrono::nanoseconds(duration_ns)); }

bool wait_until(const std::function<bool()>& condition, Nanoseconds timeout_ns) {
  const Nanoseconds start_ns = read_monotonic_ns();
  while (!condition()) {
    throw_if_interrupted();
    if (read_monotonic_ns() - start_ns >= timeout_ns) return false;
    sleep_for(kPollIntervalNs);
  }
  return true;
}

ProgressBar::ProgressBar(std::string title)
    : title_(std::move(title)),
      is_terminal_(isatty(STDERR_FILENO) != 0),
      start_ns_(read_monotonic_ns()),
      last_print_ns_(start_ns_) {
  fmt::print(stderr, "{}{}", title_, is_terminal_ ? "" : "\n");
}

ProgressBar::~ProgressBar() {
  if (!is_terminal_) return;
  const double elapsed_s = static_cast<double>(read_monotonic_ns() - start_ns_) / kSecond;
  std::fprintf(stderr, "\r\033[K%s (%.1f s)\n", title_.c_str(), elapsed_s);
}

void ProgressBar::show_progress(double fraction, const std::string& detail) {
  const Nanoseconds now_ns = read_monotonic_ns();
  if (now_ns - last_print_ns_ < (is_terminal_ ? kBarIntervalNs : kLineIntervalNs)) return;
  last_print_ns_ = now_ns;
  fraction = std::clamp(fraction, 0.0, 1.0);
  if (is_terminal_) {
    const std::string bar(static_cast<std::size_t>(fraction * kBarWidth), '#');
    fmt::print(stderr, "\r\033[K{} [{:<{}}] {:3.0f}% {}", title_, bar, kBarWidth, fraction * 100, detail);
  } else {
    fmt::print(stderr, "  {:3.0f}% {}\n", fraction * 100, detail);
  }
}

}  // namespace flatlog::bench
