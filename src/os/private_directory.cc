#include "os/private_directory.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/logging.h"
#include "os/mount_table.h"

namespace flatlog {
namespace {

constexpr mode_t kOtherUsers = S_IRWXG | S_IRWXO;

bool has_shared_entry(const std::filesystem::path& path) {
  return std::ranges::any_of(std::filesystem::directory_iterator(path), [](const auto& entry) {
    struct stat status{};
    return lstat(entry.path().c_str(), &status) == 0 && (status.st_mode & kOtherUsers) != 0;
  });
}

std::filesystem::path normalize_path(const std::filesystem::path& path) {
  return (std::filesystem::absolute(path) / "").parent_path();
}

void create_path(const std::filesystem::path& target, mode_t target_mode) {
  std::filesystem::path prefix;
  for (const std::filesystem::path& component : target) {
    prefix /= component;
    if (mkdir(prefix.c_str(), prefix == target ? target_mode : ACCESSPERMS) == 0) {
      sync_directory_entries(prefix.parent_path());
    } else if (errno != EEXIST) {
      throw_system_error("cannot create directory {}", prefix.native());
    }
  }
}

}  // namespace

FileDescriptor open_directory(const std::filesystem::path& path) {
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open()) throw_system_error("cannot open directory {}", path.native());
  return directory;
}

void sync_directory_entries(const std::filesystem::path& path) {
  if (fsync(open_directory(path).get()) != 0) throw_system_error("cannot sync directory {}", path.native());
}

std::filesystem::path find_existing_ancestor(const std::filesystem::path& path) {
  std::filesystem::path ancestor = std::filesystem::absolute(path);
  while (access(ancestor.c_str(), F_OK) != 0 && errno == ENOENT) ancestor = ancestor.parent_path();
  return ancestor;
}

void create_directories_durably(const std::filesystem::path& path) { create_path(normalize_path(path), ACCESSPERMS); }

void create_private_directory(const std::filesystem::path& path) {
  const std::filesystem::path target = normalize_path(path);
  check_volume_is_mounted(target);
  create_path(target, S_IRWXU);
}

void create_or_restrict_directory(const std::filesystem::path& path) {
  create_private_directory(path);
  const FileDescriptor directory = open_directory(path);
  struct stat status{};
  if (fstat(directory.get(), &status) != 0) throw_system_error("cannot read the mode of {}", path.native());
  if ((status.st_mode & kOtherUsers) == 0) return;
  const bool is_shared = (status.st_mode & S_ISVTX) != 0 || has_shared_entry(path);
  if (!is_shared && fchmod(directory.get(), status.st_mode & ALLPERMS & ~kOtherUsers) == 0) return;
  log_message(
      LogLevel::kWarning, "directory {} keeps mode {:04o}, which admits other users: {}", path.native(),
      status.st_mode & ALLPERMS,
      is_shared ? "it is sticky or has files that admit them; use a directory of its own" : describe_errno(errno));
}

}  // namespace flatlog
