// Compiled with -mavx2. It must use no inline function with external linkage, because the linker could
// choose this file's copy for the whole program.
#include "base/checksum_avx2.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace flatlog {

std::uint64_t compute_checksum_avx2(const void* data, std::size_t size_bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(data, size_bytes, seed);
}

}  // namespace flatlog
