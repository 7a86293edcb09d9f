#include "provision/format_replica.h"

#include <random>

#include "disk/linux_disk.h"
#include "replica/replica.h"

namespace flatlog {

void format_replica(const Config& config, ReplicaId id, const std::optional<InitialSnapshot>& snapshot) {
  const NodeConfig& node = config.get_node(id);
  const LinuxDiskOptions options{.backend = config.disk_backend,
                                 .allow_volatile_storage = config.allow_volatile_storage};
  const std::unique_ptr<Disk> log_disk = open_linux_disk(node.data_directory, options);
  const std::unique_ptr<Disk> snapshot_disk =
      node.snapshot_directory == node.data_directory ? nullptr : open_linux_disk(node.snapshot_directory, options);
  std::random_device device;
  format_storage(get_storage_options(config, id, std::uniform_int_distribution<std::uint64_t>()(device)), *log_disk,
                 snapshot_disk ? *snapshot_disk : *log_disk, config.get_founding_membership(), snapshot);
}

}  // namespace flatlog
