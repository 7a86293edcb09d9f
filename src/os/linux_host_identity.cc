#include "os/linux_host_identity.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <string>

#include "base/checksum.h"
#include "os/file_descriptor.h"
#include "os/host_resources.h"

namespace flatlog {

HostIdentity read_host_identity(const std::filesystem::path& data_directory,
                                const std::filesystem::path& marker_directory, const std::filesystem::path& root) {
  const auto compute_hash = [&](const std::string& text) {
    const std::string input = fmt::format("{} {}", text, marker_directory.native());
    return compute_checksum(std::as_bytes(std::span(input)));
  };
  struct statx status{};
  if (statx(AT_FDCWD, data_directory.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    throw_system_error("cannot examine data_directory={}", data_directory.native());
  }
  const std::string machine_id = read_first_line(root / "etc/machine-id");
  // A clone of the volume preserves the inode, so the host name must match too. A container has no machine id, and may
  // get a new name at each start.
  const std::string host_name = machine_id.empty() ? "" : read_first_line(root / "proc/sys/kernel/hostname");
  return {.machine_hash = machine_id.empty() ? 0 : compute_hash(machine_id),
          .directory_hash = compute_hash(fmt::format("{} {} {}.{}", host_name, status.stx_ino, status.stx_btime.tv_sec,
                                                     status.stx_btime.tv_nsec))};
}

}  // namespace flatlog
