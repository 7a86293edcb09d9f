// Tells a data directory from its copies, and an empty one from the mount point of a missing volume.
#pragma once

#include <filesystem>
#include <optional>

#include "config/config.h"
#include "os/mount_table.h"
#include "storage/disk_format.h"

namespace flatlog {

// Where a replica last ran. Unlike the directory's hash, it is equal after the directory is deleted, and on a new disk
// at the same mount point. It differs below an unmounted volume.
struct LocationRecord {
  static constexpr std::uint32_t kMagic = 0x4f4c4c46;  // "FLLO"

  RecordPrefix prefix;
  std::uint64_t location_hash = 0;
};

// Describes the data directory of `node` as it is at construction. It need not exist.
class DirectoryLocation {
 public:
  DirectoryLocation(const std::filesystem::path& config_path, const Config& config, const NodeConfig& node);

  [[nodiscard]] std::uint64_t get_directory_hash() const { return directory_hash_; }
  [[nodiscard]] std::uint64_t get_inode_hash() const { return inode_hash_; }
  [[nodiscard]] LocationRecord get_record() const { return {.location_hash = location_hash_}; }
  // Throws Error unless the directory was marked after the last start, or no volume can be missing there. `record` is
  // from the file `record_path`.
  void check_rebuild(const std::optional<LocationRecord>& record, const std::filesystem::path& record_path,
                     bool is_new_member) const;
  // A mark allows one rebuild, because a volume may cover it later.
  void remove_join_mark() const;

 private:
  ReplicaId id_;
  std::filesystem::path config_path_;
  std::filesystem::path directory_;
  FilesystemLocation location_;
  std::uint64_t location_hash_;
  std::uint64_t directory_hash_;
  std::uint64_t inode_hash_;
  bool is_local_cluster_;
};

// Durably allows one rebuild in `data_directory`, which it creates if that is missing.
void save_join_mark(const std::filesystem::path& data_directory);

}  // namespace flatlog
