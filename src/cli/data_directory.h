#pragma once

#include <algorithm>
#include <filesystem>

namespace flatlog {

// Returns whether `directory` exists and holds more than a new file system does.
inline bool has_files(const std::filesystem::path& directory) {
  return std::filesystem::is_directory(directory) &&
         std::ranges::any_of(std::filesystem::directory_iterator(directory),
                             [](const auto& entry) { return entry.path().filename() != "lost+found"; });
}

}  // namespace flatlog
