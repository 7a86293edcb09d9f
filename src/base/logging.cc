#include "base/logging.h"

#include <fmt/chrono.h>
#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <string>

namespace flatlog {
namespace {

std::atomic<LogSink> current_sink = try_print_log_message;

}  // namespace

void set_log_sink(LogSink sink) { current_sink = sink; }

LogSink get_log_sink() { return current_sink; }

void print_log_message(LogLevel level, std::string_view message) {
  constexpr std::array kLevelNames = {"INFO", "WARNING", "ERROR"};
  std::string text(message);
  std::ranges::replace_if(text, [](unsigned char character) { return character < ' '; }, ' ');
  const auto now = std::chrono::system_clock::now();
  const auto microseconds = std::chrono::duration_cast<std::chrono::microseconds>(now.time_since_epoch()).count();
  const std::string line =
      fmt::format("{:%FT%T}.{:06}Z {} {}\n", fmt::gmtime(std::chrono::system_clock::to_time_t(now)),
                  microseconds % 1'000'000, kLevelNames[static_cast<std::size_t>(level)], text);
  static_cast<void>(std::fputs(line.c_str(), stderr));
}

void try_print_log_message(LogLevel level, std::string_view message) {
  pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
  if (poll(&request, 1, 0) == 1 && request.revents == POLLOUT) print_log_message(level, message);
}

}  // namespace flatlog
