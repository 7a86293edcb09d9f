#pragma once

#include <sys/types.h>

#include <optional>

namespace flatlog {

// Throws Error if the kernel or a sandbox does not offer find_remote_user_id.
void check_socket_owner_lookup();

// Returns the user who owns the other end of a TCP connection within this network namespace, or nothing if that end is
// closed. Throws Error if the kernel cannot be asked.
std::optional<uid_t> find_remote_user_id(int socket);

}  // namespace flatlog
