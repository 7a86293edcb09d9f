#pragma once

#include <filesystem>
#include <string_view>
#include <utility>

namespace flatlog {

// Creates a private directory in `parent`, named `name_prefix` plus a random suffix, and returns its absolute
// path. Throws Error on failure.
std::filesystem::path create_unique_directory(const std::filesystem::path& parent, std::string_view name_prefix);

// The destructor deletes the directory at `path`, if there is one, with its contents.
class ScopedDirectory {
 public:
  explicit ScopedDirectory(std::filesystem::path path) : path_(std::move(path)) {}
  ~ScopedDirectory();
  ScopedDirectory(const ScopedDirectory&) = delete;
  ScopedDirectory& operator=(const ScopedDirectory&) = delete;

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace flatlog
