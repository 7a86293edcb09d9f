#include "os/private_directory.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "os/mount_table.h"

namespace flatlog {

FileDescriptor open_directory(const std::filesystem::path& path) {
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open()) throw_system_error("cannot open directory {}", path.native());
  return directory;
}

void sync_directory_entries(const std::filesystem::path& path) {
  if (fsync(open_directory(path).get()) != 0) throw_system_error("cannot sync directory {}", path.native());
}

void create_private_directory(const std::filesystem::path& path) {
  const std::filesystem::path target = (std::filesystem::absolute(path) / "").parent_path();
  check_volume_is_mounted(target);
  std::filesystem::path prefix;
  for (const std::filesystem::path& component : target) {
    prefix /= component;
    if (mkdir(prefix.c_str(), prefix == target ? S_IRWXU : ACCESSPERMS) == 0) {
      sync_directory_entries(prefix.parent_path());
    } else if (errno != EEXIST) {
      throw_system_error("cannot create directory {}", prefix.native());
    }
  }
}

}  // namespace flatlog
