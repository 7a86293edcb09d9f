#pragma once

#include <filesystem>

namespace flatlog {

// Throws Error if nothing is mounted on the innermost mount point of `fstab_path` that contains `directory`. What is
// written there would be hidden by the volume's older content after the next reboot.
void check_volume_is_mounted(const std::filesystem::path& directory,
                             const std::filesystem::path& fstab_path = "/etc/fstab");

// Returns the innermost mount point that contains the absolute `path`, which need not exist.
std::filesystem::path find_mount_point(const std::filesystem::path& path);

}  // namespace flatlog
