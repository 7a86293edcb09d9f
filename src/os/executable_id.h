#pragma once

#include <cstdint>

namespace flatlog {

// Returns a checksum of the code and initial data of the executable. The result is random if nothing shows that another
// process computes the same results: the file is unreadable, or the state machine `is_embedded`, and may depend on
// libraries, files or chance.
std::uint64_t compute_executable_id(bool is_embedded);

// Returns a checksum of the code and initial data of the executable, or 0 with a warning if its file is unreadable.
std::uint64_t compute_executable_checksum();
// The same for the readable files of all shared libraries that are loaded now.
std::uint64_t compute_library_checksum();

}  // namespace flatlog
