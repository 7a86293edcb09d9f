#pragma once

#include <cstdint>

namespace flatlog {

// Returns a checksum of the code and initial data of the executable and, with `includes_libraries`, of every loaded
// shared library. If one of these files is unreadable, nothing shows that another process has the same code, so the
// result is random.
std::uint64_t compute_executable_id(bool includes_libraries);

}  // namespace flatlog
