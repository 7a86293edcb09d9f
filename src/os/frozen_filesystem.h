#pragma once

#include <filesystem>

#include "flatlog/types.h"

namespace flatlog {

// Returns whether the filesystem of `directory` stays frozen, as by fsfreeze, for `timeout_ns`. Modifies nothing.
// No signal ends a thread that writes to such a filesystem, so a child process makes the attempt, and remains until
// the thaw. Returns false if that process cannot be started.
bool is_filesystem_frozen(const std::filesystem::path& directory, Nanoseconds timeout_ns);

}  // namespace flatlog
