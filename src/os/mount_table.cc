#include "os/mount_table.h"

#include <fcntl.h>
#include <mntent.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <fstream>
#include <memory>
#include <optional>
#include <sstream>

#include "base/check.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;

bool contains_path(const fs::path& ancestor, const fs::path& path) {
  return std::mismatch(ancestor.begin(), ancestor.end(), path.begin(), path.end()).first == ancestor.end();
}

fs::path remove_trailing_slash(const fs::path& path) { return (path / "").parent_path(); }

struct ListedMount {
  fs::path mount_point;
  bool may_cover_itself = false;  // When it is mounted, it may show the directory that it covers.
};

// Returns the innermost mount other than the root that contains `path`, or an empty one. It accesses none of them,
// because an unreachable network filesystem would block.
ListedMount find_listed_mount(const fs::path& path, const fs::path& fstab_path) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> table(setmntent(fstab_path.c_str(), "r"), &endmntent);
  std::array<char, PATH_MAX> line{};
  ListedMount innermost;
  for (mntent entry{}; table && getmntent_r(table.get(), &entry, line.data(), line.size()) != nullptr;) {
    const fs::path mount_point = remove_trailing_slash(entry.mnt_dir);
    if (!mount_point.has_relative_path() || !contains_path(mount_point, path) ||
        !contains_path(innermost.mount_point, mount_point)) {
      continue;
    }
    const bool is_subvolume = hasmntopt(&entry, "subvol") != nullptr || hasmntopt(&entry, "subvolid") != nullptr;
    innermost = {mount_point, is_subvolume || remove_trailing_slash(entry.mnt_fsname) == mount_point};
  }
  return innermost;
}

// Returns whether `real_path` shows its parent's own subdirectory. A bind mount onto itself does not change that.
bool is_in_parent_mount(const fs::path& real_path) {
  FilesystemLocation covered_location = find_filesystem_location(real_path.parent_path());
  covered_location.path /= real_path.filename();
  return !covered_location.device.empty() && covered_location == find_filesystem_location(real_path);
}

fs::path find_real_path(const fs::path& path) {
  std::error_code error;  // The caller reports an inaccessible directory.
  return remove_trailing_slash(fs::weakly_canonical(fs::absolute(path), error));
}

// systemd binds a unit's StateDirectory= onto itself, so a mount root alone proves no volume.
bool is_unmounted(const ListedMount& mount) {
  struct statx status{};
  if (statx(AT_FDCWD, mount.mount_point.c_str(), 0, 0, &status) != 0) return errno == ENOENT;
  if ((status.stx_attributes_mask & ~status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) return true;
  std::error_code error;
  const fs::path mount_point = fs::canonical(mount.mount_point, error);
  return !error && !mount.may_cover_itself && is_in_parent_mount(mount_point);
}

// The kernel writes a space, tab, newline or backslash as a backslash and three octal digits.
fs::path decode_mountinfo_path(const std::string& field) {
  constexpr std::size_t kDigitCount = 3;
  constexpr int kOctalBase = 8;
  std::string path;
  for (std::size_t offset = 0; offset < field.size(); ++offset) {
    if (field[offset] != '\\') {
      path += field[offset];
      continue;
    }
    path += static_cast<char>(std::stoi(field.substr(offset + 1, kDigitCount), nullptr, kOctalBase));
    offset += kDigitCount;
  }
  return path;
}

// Returns the id of the mount that holds `path`, or its nearest accessible ancestor.
std::optional<std::uint64_t> find_mount_id(fs::path path) {
  for (struct statx status{};; path = path.parent_path()) {
    if (statx(AT_FDCWD, path.c_str(), 0, STATX_MNT_ID, &status) == 0) return status.stx_mnt_id;
    if (!path.has_relative_path()) return std::nullopt;
  }
}

}  // namespace

void check_volume_is_mounted(const fs::path& directory, const fs::path& fstab_path) {
  const fs::path named_path = fs::absolute(directory).lexically_normal();
  std::error_code error;  // The caller reports an inaccessible directory.
  for (const fs::path& path : {named_path, fs::weakly_canonical(named_path, error)}) {
    const ListedMount mount = find_listed_mount(path, fstab_path);
    if (mount.mount_point.empty() || !is_unmounted(mount)) continue;
    throw_error(
        "directory {} belongs on the volume {}, which is not mounted; mount it, or remove it from {} if it is gone",
        directory.native(), mount.mount_point.native(), fstab_path.native());
  }
}

FilesystemLocation find_filesystem_location(const fs::path& path) {
  const fs::path real_path = find_real_path(path);
  const std::optional<std::uint64_t> mount_id = find_mount_id(real_path);
  std::ifstream mounts("/proc/thread-self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    std::uint64_t id = 0;
    std::uint64_t parent_id = 0;
    std::string device;
    std::string root;
    std::string mount_point;
    if (!(std::istringstream(line) >> id >> parent_id >> device >> root >> mount_point) || id != mount_id) continue;
    const fs::path relative_path = real_path.lexically_relative(decode_mountinfo_path(mount_point));
    return {device, remove_trailing_slash((decode_mountinfo_path(root) / relative_path).lexically_normal())};
  }
  return {.path = real_path};
}

fs::path find_mount_point(const fs::path& path) {
  fs::path mount_point = find_real_path(path);
  while (mount_point.has_relative_path() && is_in_parent_mount(mount_point)) mount_point = mount_point.parent_path();
  return mount_point;
}

}  // namespace flatlog
