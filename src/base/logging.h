// Diagnostic messages. Formatting does not allocate, so hot threads may log rare events.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>
#include <utility>

namespace flatlog {

enum class LogLevel : std::uint8_t { kInfo, kWarning, kError };

inline constexpr std::size_t kMaxLogMessageBytes = 1000;

using LogSink = void (*)(LogLevel level, std::string_view message);

// Replaces the process-wide sink. The default is try_print_log_message; a server installs a queue.
void set_log_sink(LogSink sink);
LogSink get_log_sink();

// Writes one line with the time to standard error. Control characters become spaces.
void print_log_message(LogLevel level, std::string_view message);
// The same, but drops the message if standard error is full or closed, so that it does not stop a library's thread.
void try_print_log_message(LogLevel level, std::string_view message);

template <typename... Args>
void log_message(LogLevel level, fmt::format_string<Args...> format, Args&&... args) {
  std::array<char, kMaxLogMessageBytes> buffer;
  const auto result = fmt::format_to_n(buffer.data(), buffer.size(), format, std::forward<Args>(args)...);
  get_log_sink()(level, {buffer.data(), std::min(result.size, buffer.size())});
}

}  // namespace flatlog
