#pragma once

#include <filesystem>

namespace flatlog {

// Throws Error if `directory` is at or below a mount point of `fstab_path` on which nothing is mounted. What is written
// there would be hidden by the volume's older content after the next reboot.
void check_volume_is_mounted(const std::filesystem::path& directory,
                             const std::filesystem::path& fstab_path = "/etc/fstab");

}  // namespace flatlog
