// An empty file next to the configuration tells a cluster whose restore has not finished from one that is new.
#pragma once

#include <filesystem>
#include <fstream>

#include "base/check.h"
#include "os/private_directory.h"

namespace flatlog {

inline std::filesystem::path get_restore_intent_path(const std::filesystem::path& config_path) {
  return std::filesystem::absolute(config_path).parent_path() / ".restore-intent";
}

// Does nothing if the configuration's directory is read-only.
inline void save_restore_intent(const std::filesystem::path& config_path) {
  const std::filesystem::path path = get_restore_intent_path(config_path);
  if (std::ofstream(path)) sync_directory_entries(path.parent_path());
}

// Does nothing if the configuration's directory is read-only.
inline void remove_restore_intent(const std::filesystem::path& config_path) {
  const std::filesystem::path path = get_restore_intent_path(config_path);
  std::error_code error;
  if (std::filesystem::remove(path, error)) sync_directory_entries(path.parent_path());
}

inline void check_no_restore_intent(const std::filesystem::path& config_path) {
  const std::filesystem::path path = get_restore_intent_path(config_path);
  if (!std::filesystem::exists(path)) return;
  throw_error(
      "a restore of this cluster has not finished; run `flatlog restore`, or `flatlog recover` with a new "
      "--directory. For an empty cluster instead, delete {}",
      path.string());
}

}  // namespace flatlog
