// Tells a data directory from its copies, and an empty one from the mount point of a missing volume.
#pragma once

#include <filesystem>
#include <optional>

#include "config/config.h"
#include "os/mount_table.h"
#include "storage/identity/directory_record.h"

namespace flatlog {

// Where a replica last ran. Unlike the directory's hash, it is equal after the directory is deleted, and on a new disk
// at the same mount point. It differs below an unmounted volume.
struct LocationRecord {
  static constexpr std::uint32_t kMagic = 0x4f4c4c46;  // "FLLO"

  RecordPrefix prefix;
  std::uint64_t location_hash = 0;
};

// Follows the LocationRecord, from version 0.5 on.
struct PathRecord {
  static constexpr std::uint32_t kMagic = 0x41504c46;  // "FLPA"

  RecordPrefix prefix;
  // Of the configured paths. Only at an unchanged path can another location hide the recorded one.
  std::uint64_t data_path_hash = 0;
  std::uint64_t snapshot_path_hash = 0;
  std::uint64_t snapshot_location_hash = 0;
};

// The valid records of the file `path`.
struct SavedLocations {
  std::filesystem::path path;
  std::optional<DirectoryRecord> directory;
  std::optional<LocationRecord> location;
  std::optional<PathRecord> paths;
};

enum class JoinMark : std::uint8_t { kNone, kJoin, kAbandonVolume };

// Describes the directories of `node` as they are at construction. They need not exist.
class DirectoryLocation {
 public:
  DirectoryLocation(const std::filesystem::path& config_path, const Config& config, const NodeConfig& node);

  [[nodiscard]] std::uint64_t get_directory_hash() const { return directory_hash_; }
  [[nodiscard]] std::uint64_t get_inode_hash() const { return inode_hash_; }
  [[nodiscard]] LocationRecord get_record() const { return {.location_hash = data_.location_hash}; }
  [[nodiscard]] PathRecord get_path_record() const {
    return {.data_path_hash = data_.path_hash,
            .snapshot_path_hash = snapshots_.path_hash,
            .snapshot_location_hash = snapshots_.location_hash};
  }
  // These two throw Error unless the data directory was marked after the last start, or no volume can be missing.
  void check_rebuild(const SavedLocations& saved, bool is_new_member) const;
  void check_snapshot_repair(const SavedLocations& saved, bool has_snapshot_file, bool is_new_member) const;
  // Throws Error if JoinMark::kJoin would allow no rebuild.
  void check_join(const SavedLocations& saved) const;
  // A mark allows one rebuild, because a volume may cover it later.
  void remove_join_mark() const;

 private:
  struct Directory {
    explicit Directory(std::filesystem::path configured_path);

    std::filesystem::path path;
    FilesystemLocation location;
    std::uint64_t path_hash;
    std::uint64_t location_hash;
  };

  // How a directory differs from the one of the last run. kSafe also holds for the root of any filesystem.
  enum class Change : std::uint8_t { kSafe, kUnknown, kOtherPath, kOtherVolume };

  [[nodiscard]] Change find_data_change(const SavedLocations& saved) const;
  [[nodiscard]] Change find_snapshot_change(const SavedLocations& saved) const;
  [[nodiscard]] JoinMark read_join_mark(const SavedLocations& saved) const;
  // Throws Error unless `mark` or `is_new_member` allows `change`.
  void check_change(const Directory& directory, Change change, JoinMark mark, const SavedLocations& saved,
                    bool is_new_member) const;

  ReplicaId id_;
  std::filesystem::path config_path_;
  Directory data_;
  Directory snapshots_;
  std::uint64_t directory_hash_;
  std::uint64_t inode_hash_;
  std::optional<std::uint64_t> mount_point_hash_;  // As version 0.3 recorded it. Empty inside a bind mount.
  bool is_local_cluster_;
};

// Differs in each copy of `directory`, and after a rename.
std::uint64_t compute_inode_hash(const std::filesystem::path& directory);

// Durably allows one rebuild in `data_directory`, which it creates if that is missing.
void save_join_mark(const std::filesystem::path& data_directory, JoinMark mark = JoinMark::kJoin);

}  // namespace flatlog
