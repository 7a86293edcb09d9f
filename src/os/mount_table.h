#pragma once

#include <filesystem>
#include <string>

namespace flatlog {

// Throws Error if no volume is mounted on the innermost mount point of `fstab_path` that contains `directory`. What is
// written there would be hidden by the volume's older content after the next reboot.
void check_volume_is_mounted(const std::filesystem::path& directory,
                             const std::filesystem::path& fstab_path = "/etc/fstab");

// It is equal in all mount namespaces, so a bind mount of a service manager or a container does not change it.
struct FilesystemLocation {
  std::string device;          // "major:minor", which a reboot can change. Empty if /proc does not list the mount.
  std::filesystem::path path;  // From the root of the filesystem.

  bool operator==(const FilesystemLocation&) const = default;
};

// `path` need not exist.
FilesystemLocation find_filesystem_location(const std::filesystem::path& path);
// Returns the innermost mount point that contains `path`, which need not exist. It ignores bind mounts onto themselves.
std::filesystem::path find_mount_point(const std::filesystem::path& path);

}  // namespace flatlog
