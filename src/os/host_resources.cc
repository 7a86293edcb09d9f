#include "os/host_resources.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>
#include <vector>

#include "base/units.h"
#include "os/file_descriptor.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;

// Returns the directories of the process's control group and its ancestors, in the version 2 hierarchy
// and in the version 1 hierarchy of `controller`. In a container, only the topmost ones may exist.
std::vector<fs::path> list_control_groups(const fs::path& root, std::string_view controller) {
  std::vector<fs::path> directories;
  std::ifstream file(root / "proc/self/cgroup");
  for (std::string id, controllers, name;
       std::getline(file, id, ':') && std::getline(file, controllers, ':') && std::getline(file, name);) {
    const bool has_controller =
        fmt::format(",{},", controllers).find(fmt::format(",{},", controller)) != std::string::npos;
    if (!controllers.empty() && !has_controller) continue;
    directories.push_back(root / "sys/fs/cgroup" / controllers);
    for (const fs::path& component : fs::path(name).relative_path()) {
      directories.push_back(directories.back() / component);
    }
  }
  return directories;
}

}  // namespace

std::string read_first_line(const fs::path& path) {
  std::ifstream file(path);
  std::string line;
  std::getline(file, line);
  return line;
}

fs::path find_block_device(const fs::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) throw_system_error("cannot inspect {}", path.native());
  std::error_code error;
  const fs::path device =
      fs::canonical(fmt::format("/sys/dev/block/{}:{}", major(status.st_dev), minor(status.st_dev)), error);
  if (error) return {};
  return fs::exists(device / "partition") ? device.parent_path() : device;
}

std::uint64_t read_available_memory_bytes(const fs::path& root) {
  std::ifstream memory_info(root / "proc/meminfo");
  for (std::string word; memory_info >> word && word != "MemAvailable:";) {
  }
  std::uint64_t available_kib = 0;
  memory_info >> available_kib;
  std::uint64_t available_bytes = available_kib * kKibibyte;
  for (const fs::path& group : list_control_groups(root, "memory")) {
    for (const char* name : {"memory.max", "memory.limit_in_bytes"}) {
      std::uint64_t limit_bytes = 0;
      if (std::ifstream(group / name) >> limit_bytes) available_bytes = std::min(available_bytes, limit_bytes);
    }
  }
  return available_bytes;
}

std::optional<double> read_cpu_quota(const fs::path& root) {
  std::optional<double> cpu_count;
  for (const fs::path& group : list_control_groups(root, "cpu")) {
    double quota_us = 0;
    double period_us = 0;
    // Without a quota, version 2 has "max" and version 1 has -1.
    const bool is_read = std::ifstream(group / "cpu.max") >> quota_us >> period_us ||
                         (std::ifstream(group / "cpu.cfs_quota_us") >> quota_us &&
                          std::ifstream(group / "cpu.cfs_period_us") >> period_us);
    if (is_read && quota_us > 0 && (!cpu_count || quota_us / period_us < *cpu_count)) cpu_count = quota_us / period_us;
  }
  return cpu_count;
}

}  // namespace flatlog
