// What /proc and /sys say about the resources of this process. `root` replaces "/" in tests.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

namespace flatlog {

// Returns "" if the file is missing.
std::string read_first_line(const std::filesystem::path& path);

// Returns the sysfs directory of the whole disk under the existing `path`, or an empty path if it has none.
std::filesystem::path find_block_device(const std::filesystem::path& path);

// Returns MemAvailable, or the lowest limit of the control group and its ancestors if that is less.
std::uint64_t read_available_memory_bytes(const std::filesystem::path& root = "/");

// Returns the lowest CPU quota of the control group and its ancestors, in CPUs.
std::optional<double> read_cpu_quota(const std::filesystem::path& root = "/");

}  // namespace flatlog
