// Assertions that stay enabled in release builds, and formatted errors.
#pragma once

#include <fmt/core.h>

#include <utility>

#include "flatlog/types.h"

namespace flatlog {

// Prints the failed condition and aborts.
[[noreturn]] void fail_check(const char* condition, const char* file, int line);

template <typename... Args>
[[noreturn]] void throw_error(fmt::format_string<Args...> format, Args&&... args) {
  throw Error(fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace flatlog

#define CHECK(condition) \
  (__builtin_expect(static_cast<bool>(condition), 1) ? void() : ::flatlog::fail_check(#condition, __FILE__, __LINE__))
