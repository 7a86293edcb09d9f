#pragma once

#include <cstdint>

namespace flatlog {

// Returns a random, nonzero number that identifies this process. A child gets its own, however it was forked, and even
// if it has its parent's process id in another PID namespace. Thread-safe. Only a process's first call is slow.
std::uint64_t get_process_token() noexcept;

}  // namespace flatlog
