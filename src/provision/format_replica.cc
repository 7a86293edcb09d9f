#include "provision/format_replica.h"

#include <random>

#include "disk/linux_disk.h"
#include "node/replica.h"
#include "os/descriptor_limit.h"
#include "provision/external_files.h"
#include "provision/format_marker_file.h"
#include "storage/identity/marker.h"

namespace flatlog {

void check_replica_is_new(const std::filesystem::path& config_path, const Config& config, ReplicaId id) {
  const std::filesystem::path marker_path = get_marker_path(config.marker_directory, config.cluster_id, id);
  if (std::filesystem::exists(marker_path) &&
      Marker(*open_marker_page(config.marker_directory, config.cluster_id, id)).load_state()) {
    throw_error("replica {} has already run on this host ({} exists); {}", id, marker_path.string(),
                kUsedReplicaRemedy);
  }
  const ExternalFiles files(config_path, config.cluster_id, id);
  for (const std::filesystem::path& path : {files.directory_record, files.membership_record}) {
    if (!std::filesystem::exists(path)) continue;
    throw_error("replica {} has already run ({} exists); {}", id, path.string(), kUsedReplicaRemedy);
  }
  if (std::filesystem::exists(files.removal_record)) {
    throw_error("replica {} was removed from this cluster ({} exists); create a new cluster with `flatlog init`", id,
                files.removal_record.string());
  }
  if (std::filesystem::exists(files.format_record)) {
    throw_error(
        "replica {} was already formatted or restored ({} exists); mount its volume, or, {}. Delete that file only if "
        "the cluster has never served",
        id, files.format_record.string(), kUsedReplicaRemedy);
  }
  for (const NodeConfig& node : config.nodes) {
    if (node.is_observer || node.is_founding_member) continue;
    throw_error(
        "replica {} belongs to a cluster that has already run, because replica {} has founding_member = false; {}, and "
        "add that table after formatting",
        id, node.id, kUsedReplicaRemedy);
  }
}

void reserve_segment_descriptors(const Config& config, std::size_t replica_count) {
  constexpr std::size_t kSpareDescriptorCount = 32;  // For each replica's other files.
  raise_descriptor_limit(replica_count * (config.segment_count + kSpareDescriptorCount), "segment_count");
}

void format_replica(const Config& config, ReplicaId id, const std::optional<InitialSnapshot>& snapshot) {
  const NodeConfig& node = config.get_node(id);
  const LinuxDiskOptions options{.backend = config.disk_backend,
                                 .allow_volatile_storage = config.allow_volatile_storage};
  const std::unique_ptr<Disk> log_disk = open_linux_disk(node.data_directory, options);
  const std::unique_ptr<Disk> snapshot_disk =
      node.snapshot_directory == node.data_directory ? nullptr : open_linux_disk(node.snapshot_directory, options);
  reserve_segment_descriptors(config, 1);
  std::random_device device;
  StorageOptions storage_options =
      get_storage_options(config, id, std::uniform_int_distribution<std::uint64_t>()(device));
  // No replica of a restored cluster runs yet, so large writes delay no commit.
  if (snapshot) storage_options.transfer_size_bytes = std::max(storage_options.transfer_size_bytes, kMebibyte);
  format_storage(storage_options, *log_disk, snapshot_disk ? *snapshot_disk : *log_disk,
                 config.get_founding_membership(), snapshot);
  save_format_marker_file(config, id);
}

}  // namespace flatlog
