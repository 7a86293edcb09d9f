#include "provision/directory_location.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "os/private_directory.h"
#include "os/small_file.h"
#include "provision/cpu_map.h"
#include "storage/identity/directory_record.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;

// Earlier versions accept any file whose name starts with "metadata".
constexpr const char* kJoinMarkName = "metadata.join";

// Only the path tells a clone of the block device from its original.
std::string describe_inode(const fs::path& directory) {
  struct statx status{};
  // Opening the directory reports the error.
  if (statx(AT_FDCWD, directory.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) return {};
  return fmt::format("{} {}.{} {}", status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec,
                     fs::canonical(directory).native());
}

// The filesystem's id may change by itself, as that of XFS does with its device number. The write generation then
// identifies the directory.
std::uint64_t compute_directory_hash(const fs::path& directory) {
  struct statvfs filesystem{};
  if (statvfs(directory.c_str(), &filesystem) != 0) return 0;
  return compute_text_checksum(fmt::format("{} {}", filesystem.f_fsid, describe_inode(directory)));
}

// The layout of `flatlog init` on one host. A volume that holds the data also holds the configuration, and if it is
// missing, no replica is left to lead a rebuild.
bool is_local_cluster(const fs::path& config_path, const Config& config, const NodeConfig& node) {
  std::error_code error;
  return is_whole_cluster_on_host(config, node) &&
         fs::equivalent(node.data_directory.parent_path(), fs::absolute(config_path).parent_path(), error);
}

// A path within a filesystem can repeat on another one, as on /srv and on a volume whose /flatlog is bound onto
// /srv/flatlog. The mount point then differs, or, if the bind's source is a mount point too, the kind of filesystem.
std::uint64_t compute_location_hash(const fs::path& directory, const FilesystemLocation& location) {
  const bool is_on_root_filesystem = location.device == find_filesystem_location("/").device;
  return compute_text_checksum(
      fmt::format("{} {} {}", is_on_root_filesystem, find_mount_point(directory).native(), location.path.native()));
}

// A start removes only the mark that it sees. One that a volume has covered since is older than the record.
bool is_mark_outdated(const fs::path& mark_path, const fs::path& record_path) {
  std::error_code error;  // Either file may be missing, and then has the lowest time.
  const fs::file_time_type record_time = fs::last_write_time(record_path, error);
  // After a step of the clock, the record would otherwise outdate every new mark.
  return record_time <= fs::file_time_type::clock::now() && fs::last_write_time(mark_path, error) < record_time;
}

}  // namespace

DirectoryLocation::DirectoryLocation(const fs::path& config_path, const Config& config, const NodeConfig& node)
    : id_(node.id),
      config_path_(config_path),
      directory_(node.data_directory),
      location_(find_filesystem_location(directory_)),
      location_hash_(compute_location_hash(directory_, location_)),
      directory_hash_(compute_directory_hash(directory_)),
      inode_hash_(compute_text_checksum(describe_inode(directory_))),
      is_local_cluster_(is_local_cluster(config_path, config, node)) {}

void DirectoryLocation::check_rebuild(const std::optional<LocationRecord>& record, const fs::path& record_path,
                                      bool is_new_member) const {
  const bool is_volume_root = !location_.path.has_relative_path();
  const fs::path mark_path = directory_ / kJoinMarkName;
  if (is_volume_root || (fs::exists(mark_path) && !is_mark_outdated(mark_path, record_path))) return;
  if (record ? record->location_hash == location_hash_ : is_new_member || is_local_cluster_) return;
  throw_error(
      "replica {0} is not rebuilt in {1}, because its volume may not be mounted: {2} {3}; mount the volume, or, if "
      "this is the intended directory, run `flatlog format --join --config {4} --replica {0}`, and start again",
      id_, directory_.native(), record_path.native(),
      record ? "shows that it last ran on another volume or in another directory" : "does not show where it last ran",
      config_path_.native());
}

void DirectoryLocation::remove_join_mark() const {
  if (unlink((directory_ / kJoinMarkName).c_str()) == 0) sync_directory_entries(directory_);
}

void save_join_mark(const fs::path& data_directory) {
  create_private_directory(data_directory);
  replace_file(data_directory / kJoinMarkName, {});
}

}  // namespace flatlog
