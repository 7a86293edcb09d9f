#pragma once

#include <cstdint>

namespace flatlog {

// Returns a checksum of the code and initial data of the executable, and of the shared library that contains
// `address`, if one does. Other libraries differ between hosts that run the same program.
std::uint64_t compute_executable_id(const void* address);

}  // namespace flatlog
