#include "provision/directory_location.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "os/private_directory.h"
#include "os/small_file.h"
#include "provision/cpu_map.h"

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

// A bind mount has the same mount point whether or not its source has a volume.
std::optional<std::uint64_t> compute_mount_point_hash(const fs::path& directory) {
  const fs::path mount_point = find_mount_point(directory);
  if (find_filesystem_location(mount_point).path.has_relative_path()) return std::nullopt;
  return compute_text_checksum(mount_point);
}

bool is_filesystem_root(const FilesystemLocation& location) { return !location.path.has_relative_path(); }

}  // namespace

DirectoryLocation::Directory::Directory(fs::path configured_path)
    : path(std::move(configured_path)),
      location(find_filesystem_location(path)),
      path_hash(compute_text_checksum((fs::absolute(path) / "").lexically_normal())),
      location_hash(compute_location_hash(path, location)) {}

DirectoryLocation::DirectoryLocation(const fs::path& config_path, const Config& config, const NodeConfig& node)
    : id_(node.id),
      config_path_(config_path),
      data_(node.data_directory),
      snapshots_(node.snapshot_directory),
      directory_hash_(compute_directory_hash(data_.path)),
      inode_hash_(compute_inode_hash(data_.path)),
      mount_point_hash_(compute_mount_point_hash(data_.path)),
      is_local_cluster_(is_local_cluster(config_path, config, node)) {}

DirectoryLocation::Change DirectoryLocation::find_data_change(const SavedLocations& saved) const {
  if (is_filesystem_root(data_.location)) return Change::kSafe;
  if (!saved.location) {
    return saved.directory && saved.directory->directory_hash == mount_point_hash_ ? Change::kSafe : Change::kUnknown;
  }
  if (saved.location->location_hash == data_.location_hash) return Change::kSafe;
  return saved.paths && saved.paths->data_path_hash != data_.path_hash ? Change::kOtherPath : Change::kOtherVolume;
}

DirectoryLocation::Change DirectoryLocation::find_snapshot_change(const SavedLocations& saved) const {
  if (snapshots_.path == data_.path || is_filesystem_root(snapshots_.location)) return Change::kSafe;
  if (!saved.paths) return Change::kUnknown;
  if (saved.paths->snapshot_location_hash == snapshots_.location_hash) return Change::kSafe;
  return saved.paths->snapshot_path_hash != snapshots_.path_hash ? Change::kOtherPath : Change::kOtherVolume;
}

JoinMark DirectoryLocation::read_join_mark(const SavedLocations& saved) const {
  const fs::path path = data_.path / kJoinMarkName;
  if (!fs::exists(path) || is_mark_outdated(path, saved.path)) return JoinMark::kNone;
  return fs::is_empty(path) ? JoinMark::kJoin : JoinMark::kAbandonVolume;
}

void DirectoryLocation::check_change(const Directory& directory, Change change, JoinMark mark,
                                     const SavedLocations& saved, bool is_new_member) const {
  if (change == Change::kSafe || (change == Change::kUnknown && (is_new_member || is_local_cluster_))) return;
  const bool is_other_volume = change == Change::kOtherVolume;
  if (mark >= (is_other_volume ? JoinMark::kAbandonVolume : JoinMark::kJoin)) return;
  throw_error(
      "replica {0} is not rebuilt in {1}, because its volume may not be mounted: {2} {3}; mount the volume, or, if "
      "this is the intended directory{5}, run `flatlog format --join{6} --config {4} --replica {0}`, and start again",
      id_, directory.path.native(), saved.path.native(),
      change == Change::kUnknown ? "does not show where it last ran"
                                 : "shows that it last ran on another volume or in another directory",
      config_path_.native(), is_other_volume ? " and the previous one will never return to that path" : "",
      is_other_volume ? " --abandon-volume" : "");
}

void DirectoryLocation::check_rebuild(const SavedLocations& saved, bool is_new_member) const {
  check_change(data_, find_data_change(saved), read_join_mark(saved), saved, is_new_member);
}

void DirectoryLocation::check_snapshot_repair(const SavedLocations& saved, bool has_snapshot_file,
                                              bool is_new_member) const {
  const Change change = find_snapshot_change(saved);
  // Files below the mount point of the recorded volume may be leftovers of the move to that volume.
  if (has_snapshot_file && change != Change::kOtherVolume) return;
  check_change(snapshots_, change, read_join_mark(saved), saved, is_new_member);
}

void DirectoryLocation::check_join(const SavedLocations& saved) const {
  check_change(data_, find_data_change(saved), JoinMark::kJoin, saved, /*is_new_member=*/false);
  check_change(snapshots_, find_snapshot_change(saved), JoinMark::kJoin, saved, /*is_new_member=*/false);
}

void DirectoryLocation::remove_join_mark() const {
  if (unlink((data_.path / kJoinMarkName).c_str()) == 0) sync_directory_entries(data_.path);
}

std::uint64_t compute_inode_hash(const fs::path& directory) { return compute_text_checksum(describe_inode(directory)); }

void save_join_mark(const fs::path& data_directory, JoinMark mark) {
  create_private_directory(data_directory);
  const std::string_view content = mark == JoinMark::kAbandonVolume ? "abandon-volume\n" : "";
  replace_file(data_directory / kJoinMarkName, std::as_bytes(std::span(content)));
}

}  // namespace flatlog
