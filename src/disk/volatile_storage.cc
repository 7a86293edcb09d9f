#include "disk/volatile_storage.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "io/disk.h"
#include "os/file_descriptor.h"

namespace flatlog {
namespace {

auto get_filesystem_type(const std::filesystem::path& path) {
  struct statfs status{};
  if (statfs(path.c_str(), &status) != 0) throw_system_error("cannot inspect the filesystem of {}", path.native());
  return status.f_type;
}

bool has_volatile_option(const std::filesystem::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_MNT_ID, &status) != 0) {
    throw_system_error("cannot find the mount of {}", path.native());
  }
  std::ifstream mounts("/proc/thread-self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    if (!line.starts_with(fmt::format("{} ", status.stx_mnt_id))) continue;
    const std::string options = fmt::format(",{},", line.substr(line.rfind(' ') + 1));
    return options.find(",volatile,") != std::string::npos || options.find(",fsync=volatile,") != std::string::npos;
  }
  throw_error("/proc does not list the overlay of {}; use a directory on a volume", path.native());
}

// The path of the upper layer is usually outside a container's mount namespace, so this observes its behavior: a
// filesystem with a device behind it can drop a synced page from memory.
bool keeps_synced_pages_in_memory(const std::filesystem::path& directory) {
  // After a kill, the prefix makes the leftover one of flatlog's own files.
  std::string path = directory / "metadata.probe-XXXXXX";
  const FileDescriptor file(mkostemp(path.data(), O_CLOEXEC));
  const std::array<std::byte, kDiskBufferAlignment> page{std::byte{1}};
  if (!file.is_open() || unlink(path.c_str()) != 0 || write(file.get(), page.data(), page.size()) < 0 ||
      fdatasync(file.get()) != 0) {
    throw_system_error("cannot write {}", path);
  }
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  void* const mapping = mmap(nullptr, page.size(), PROT_READ, MAP_SHARED, file.get(), 0);
  unsigned char residency = 0;
  if (mapping == MAP_FAILED || mincore(mapping, page.size(), &residency) != 0) {
    throw_system_error("cannot inspect the pages of {}", path);
  }
  munmap(mapping, page.size());
  return (residency & 1U) != 0;
}

}  // namespace

bool is_memory_filesystem(const std::filesystem::path& path) {
  const auto type = get_filesystem_type(path);
  return type == TMPFS_MAGIC || type == RAMFS_MAGIC;
}

bool is_temporary_filesystem(const std::filesystem::path& path) {
  return is_memory_filesystem(path) || get_filesystem_type(path) == OVERLAYFS_SUPER_MAGIC;
}

bool is_volatile_storage(const std::filesystem::path& directory) {
  if (get_filesystem_type(directory) != OVERLAYFS_SUPER_MAGIC) return is_memory_filesystem(directory);
  return has_volatile_option(directory) ||
         (access(directory.c_str(), W_OK) == 0 && keeps_synced_pages_in_memory(directory));
}

}  // namespace flatlog
