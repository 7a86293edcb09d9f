#include "runtime/host_status.h"

#include <filesystem>
#include <system_error>

namespace flatlog {
namespace {

DiskSpace read_disk_space(const std::filesystem::path& directory) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(directory, error);
  return error ? DiskSpace{} : DiskSpace{.free_bytes = space.available, .size_bytes = space.capacity};
}

}  // namespace

HostStatus read_host_status(const NodeConfig& node, CertificateExpiries& certificates, const Clock& clock) {
  return {.data_disk = read_disk_space(node.data_directory),
          .snapshot_disk = read_disk_space(node.snapshot_directory),
          .certificates = certificates.get_status(clock.get_wall_ns() / kSecond)};
}

}  // namespace flatlog
