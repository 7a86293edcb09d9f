#pragma once

#include <sys/types.h>

#include <optional>

namespace flatlog {

// Returns the user who owns the other end of a TCP connection within this network namespace, or nothing if that end is
// closed. Throws Error if the kernel cannot be asked.
std::optional<uid_t> find_remote_user_id(int socket);

}  // namespace flatlog
