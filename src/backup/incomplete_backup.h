#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <filesystem>

#include "archive/archive_file.h"

namespace flatlog {

// Returns `directory` as an absolute path without a trailing separator.
inline std::filesystem::path normalize_backup_path(const std::filesystem::path& directory) {
  const std::filesystem::path path = std::filesystem::absolute(directory).lexically_normal();
  return path.has_filename() ? path : path.parent_path();
}

// Returns where this process writes the backup `directory` until it is complete.
inline std::filesystem::path get_incomplete_backup_path(const std::filesystem::path& directory) {
  return fmt::format("{}{}{}", normalize_backup_path(directory).string(), kIncompleteBackupInfix, getpid());
}

}  // namespace flatlog
