// Recognizes directories whose data does not survive a reboot.
#pragma once

#include <filesystem>

namespace flatlog {

// Returns whether the existing `path` is directly on tmpfs or ramfs.
bool is_memory_filesystem(const std::filesystem::path& path);

// Also true on any overlay, such as a container's writable layer.
bool is_temporary_filesystem(const std::filesystem::path& path);

// True in memory, and for a writable directory on an overlay that ignores syncs or whose upper layer is in memory. On
// an overlay, it briefly creates a file in `directory`.
bool is_volatile_storage(const std::filesystem::path& directory);

}  // namespace flatlog
