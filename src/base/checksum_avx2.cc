// Compiled with -mavx2. It must use no inline function with external linkage, because the linker could
// choose this file's copy for the whole program.
#include "base/checksum_avx2.h"

#include <immintrin.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace flatlog {

std::uint64_t compute_checksum_avx2(const void* data, std::size_t size_bytes, std::uint64_t seed) {
  const std::uint64_t checksum = XXH3_64bits_withSeed(data, size_bytes, seed);
  // GCC 12 omits this, and the caller's SSE instructions then add about 200 ns to each call on Intel processors.
  _mm256_zeroupper();
  return checksum;
}

}  // namespace flatlog
