#pragma once

#include <filesystem>

#include "os/file_descriptor.h"

namespace flatlog {

FileDescriptor open_directory(const std::filesystem::path& path);

// Makes the creation and renaming of the entries of `path` durable.
void sync_directory_entries(const std::filesystem::path& path);

// Durably creates `path` with mode 0700, and its missing parents with the default mode. An existing
// directory is left unchanged. Throws Error if its volume is not mounted.
void create_private_directory(const std::filesystem::path& path);

}  // namespace flatlog
