#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstdint>

#include "base/checksum_avx2.h"
#include "flatlog/types.h"

namespace flatlog {

// XXH3-64, the only checksum of the wire and disk formats.
inline std::uint64_t compute_checksum(Bytes bytes, std::uint64_t seed = 0) {
#ifdef __x86_64__
  constexpr std::size_t kMaxScalarBytes = 240;  // XXH3 uses no vector instructions up to this size.
  if (bytes.size() > kMaxScalarBytes && __builtin_cpu_supports("avx2")) {
    return compute_checksum_avx2(bytes.data(), bytes.size(), seed);
  }
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace flatlog
