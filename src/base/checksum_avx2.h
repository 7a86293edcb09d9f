#pragma once

#include <cstddef>
#include <cstdint>

namespace flatlog {

// XXH3-64 for x86-64. Precondition: the processor supports AVX2.
std::uint64_t compute_checksum_avx2(const void* data, std::size_t size_bytes, std::uint64_t seed);

}  // namespace flatlog
