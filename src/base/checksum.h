#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstdint>

#include "flatlog/types.h"

namespace flatlog {

// XXH3-64, the only checksum of the wire and disk formats.
inline std::uint64_t compute_checksum(Bytes bytes, std::uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace flatlog
