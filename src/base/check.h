// Assertions that stay enabled in release builds, and formatted errors.
#pragma once

#include <fmt/core.h>

#include <utility>

#include "flatlog/types.h"

namespace flatlog {

// Prints the failed condition and aborts.
[[noreturn]] void fail_check(const char* condition, const char* file, int line);

// Out of line, so that a comparison on the hot path stays one branch.
template <typename Left, typename Right>
[[noreturn, gnu::cold, gnu::noinline]] void fail_comparison(const char* condition, Left left, Right right,
                                                            const char* file, int line) {
  fail_check(fmt::format("{} ({} and {})", condition, left, right).c_str(), file, line);
}

template <typename... Args>
[[noreturn]] void throw_error(fmt::format_string<Args...> format, Args&&... args) {
  throw Error(fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace flatlog

#define CHECK(condition) \
  (__builtin_expect(static_cast<bool>(condition), 1) ? void() : ::flatlog::fail_check(#condition, __FILE__, __LINE__))

// These compare two integers of any signedness, evaluate each once, and print both if the comparison fails.
#define FLATLOG_CHECK_COMPARISON(compare, text, left, right)                       \
  [](auto left_value, auto right_value) {                                          \
    if (__builtin_expect(compare(left_value, right_value), 1)) return;             \
    ::flatlog::fail_comparison(text, left_value, right_value, __FILE__, __LINE__); \
  }(left, right)
#define CHECK_EQ(left, right) FLATLOG_CHECK_COMPARISON(std::cmp_equal, #left " == " #right, left, right)
#define CHECK_NE(left, right) FLATLOG_CHECK_COMPARISON(std::cmp_not_equal, #left " != " #right, left, right)
#define CHECK_LT(left, right) FLATLOG_CHECK_COMPARISON(std::cmp_less, #left " < " #right, left, right)
#define CHECK_LE(left, right) FLATLOG_CHECK_COMPARISON(std::cmp_less_equal, #left " <= " #right, left, right)
#define CHECK_GT(left, right) FLATLOG_CHECK_COMPARISON(std::cmp_greater, #left " > " #right, left, right)
#define CHECK_GE(left, right) FLATLOG_CHECK_COMPARISON(std::cmp_greater_equal, #left " >= " #right, left, right)
