#pragma once

#include <filesystem>

#include "os/file_descriptor.h"

namespace flatlog {

FileDescriptor open_directory(const std::filesystem::path& path);

// Makes the creation and renaming of the entries of `path` durable.
void sync_directory_entries(const std::filesystem::path& path);

// Returns `path` as an absolute path if it exists, and otherwise its nearest parent that does.
std::filesystem::path find_existing_ancestor(const std::filesystem::path& path);

// Durably creates `path` and its missing parents with the default mode.
void create_directories_durably(const std::filesystem::path& path);

// Durably creates `path` with mode 0700, and its missing parents with the default mode. An existing
// directory is left unchanged. Throws Error if its volume is not mounted.
void create_private_directory(const std::filesystem::path& path);

// The same for a directory of data, but it also withdraws the access of other users to an existing one. It logs a
// warning instead if it may not, or if users share the directory: it has the sticky bit, or an entry that admits them.
void create_or_restrict_directory(const std::filesystem::path& path);

}  // namespace flatlog
