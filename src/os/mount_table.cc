#include "os/mount_table.h"

#include <fcntl.h>
#include <mntent.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <memory>

#include "base/check.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;

bool contains_path(const fs::path& ancestor, const fs::path& path) {
  return std::mismatch(ancestor.begin(), ancestor.end(), path.begin(), path.end()).first == ancestor.end();
}

// Returns the innermost mount point other than the root that contains `path`, or an empty path. It accesses none of
// them, because an unreachable network filesystem would block.
fs::path find_listed_mount_point(const fs::path& path, const fs::path& fstab_path) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> table(setmntent(fstab_path.c_str(), "r"), &endmntent);
  std::array<char, PATH_MAX> line{};
  fs::path innermost;
  for (mntent entry{}; table && getmntent_r(table.get(), &entry, line.data(), line.size()) != nullptr;) {
    const fs::path mount_point = (fs::path(entry.mnt_dir) / "").parent_path();
    if (mount_point.has_relative_path() && contains_path(mount_point, path) && contains_path(innermost, mount_point))
      innermost = mount_point;
  }
  return innermost;
}

bool is_unmounted(const fs::path& mount_point) {
  struct statx status{};
  if (statx(AT_FDCWD, mount_point.c_str(), 0, 0, &status) != 0) return errno == ENOENT;
  return (status.stx_attributes_mask & ~status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

}  // namespace

void check_volume_is_mounted(const fs::path& directory, const fs::path& fstab_path) {
  const fs::path named_path = fs::absolute(directory).lexically_normal();
  std::error_code error;  // The caller reports an inaccessible directory.
  for (const fs::path& path : {named_path, fs::weakly_canonical(named_path, error)}) {
    const fs::path mount_point = find_listed_mount_point(path, fstab_path);
    if (mount_point.empty() || !is_unmounted(mount_point)) continue;
    throw_error(
        "directory {} belongs on the volume {}, which is not mounted; mount it, or remove it from {} if it is gone",
        directory.native(), mount_point.native(), fstab_path.native());
  }
}

fs::path find_mount_point(const fs::path& path) {
  std::error_code error;  // The caller reports an inaccessible directory.
  fs::path ancestor = (fs::weakly_canonical(path, error) / "").parent_path();
  while (ancestor.has_relative_path() && is_unmounted(ancestor)) ancestor = ancestor.parent_path();
  return ancestor;
}

}  // namespace flatlog
