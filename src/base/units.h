#pragma once

#include <cstddef>

#include "flatlog/types.h"

namespace flatlog {

inline constexpr Nanoseconds kMicrosecond = 1'000;
inline constexpr Nanoseconds kMillisecond = 1'000'000;
inline constexpr Nanoseconds kSecond = 1'000'000'000;

inline constexpr std::size_t kKibibyte = 1024;
inline constexpr std::size_t kMebibyte = 1024 * kKibibyte;
inline constexpr std::size_t kGibibyte = 1024 * kMebibyte;
inline constexpr std::size_t kCacheLineBytes = 64;

}  // namespace flatlog
