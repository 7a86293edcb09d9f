#include "provision/directory_record_file.h"

#include <array>
#include <utility>

#include "base/logging.h"
#include "disk/volatile_storage.h"
#include "os/small_file.h"
#include "provision/directory_location.h"
#include "provision/external_files.h"

namespace flatlog {
namespace {

// Version 0.3 reads and writes only the first record, and version 0.4 the first two.
constexpr std::size_t kPathRecordOffset = sizeof(DirectoryRecord) + sizeof(LocationRecord);
using RecordBytes = std::array<std::byte, kPathRecordOffset + sizeof(PathRecord)>;

SavedLocations load_locations(const std::filesystem::path& path) {
  RecordBytes bytes{};
  read_file_prefix(path, bytes);
  return {path, decode_record<DirectoryRecord>(bytes, 0),
          decode_record<LocationRecord>(Bytes(bytes).subspan(sizeof(DirectoryRecord)), 0),
          decode_record<PathRecord>(Bytes(bytes).subspan(kPathRecordOffset), 0)};
}

class DirectoryRecordFile final : public DirectoryRecordStore {
 public:
  DirectoryRecordFile(std::filesystem::path path, RebuildRecordFiles rebuild_files, DirectoryLocation location)
      : path_(std::move(path)), rebuild_files_(std::move(rebuild_files)), location_(std::move(location)) {}

  [[nodiscard]] std::string get_path() const override { return path_; }
  [[nodiscard]] std::uint64_t get_directory_hash() const override { return location_.get_directory_hash(); }
  [[nodiscard]] std::uint64_t get_inode_hash() const override { return location_.get_inode_hash(); }
  [[nodiscard]] std::uint64_t get_state_inode_hash() const override { return state_inode_hash_; }

  [[nodiscard]] std::optional<DirectoryRecord> load_record() const override {
    RecordBytes bytes{};
    if (!read_file_prefix(path_, bytes)) return std::nullopt;
    return decode_record<DirectoryRecord>(bytes, 0).value_or(DirectoryRecord{});
  }

  void save_record(const DirectoryRecord& record) override {
    RecordBytes bytes{};
    DirectoryRecord encoded_record = record;
    encode_record(encoded_record, 0, bytes);
    LocationRecord location_record = location_.get_record();
    encode_record(location_record, 0, MutableBytes(bytes).subspan(sizeof(DirectoryRecord)));
    PathRecord path_record = location_.get_path_record();
    encode_record(path_record, 0, MutableBytes(bytes).subspan(kPathRecordOffset));
    save_bytes(bytes);
    location_.remove_join_mark();
  }

  void check_rebuild_location(bool is_new_member) const override {
    location_.check_rebuild(load_locations(path_), is_new_member);
  }

  void check_snapshot_location(bool has_snapshot_file, bool is_new_member) const override {
    location_.check_snapshot_repair(load_locations(path_), has_snapshot_file, is_new_member);
  }

  [[nodiscard]] std::string get_rebuild_path() const override { return rebuild_files_.get_pattern(); }
  [[nodiscard]] std::optional<RebuildRecord> load_rebuild_record() const override {
    return rebuild_files_.load_record();
  }

  void save_rebuilt_salt_hash(std::uint64_t salt_hash) override {
    std::string failure;
    try {
      const std::filesystem::path path = rebuild_files_.save_record(salt_hash);
      if (!is_temporary_filesystem(path)) return;
      failure = fmt::format("{} is temporary", path.native());
    } catch (const Error& error) {
      failure = error.what();
    }
    log_message(LogLevel::kWarning, "{}, so only {} records the rebuild", failure, path_.native());
  }

 private:
  void save_bytes(const RecordBytes& bytes) {
    if (overwrite_file(path_, bytes)) return;
    try {
      // It holds no secret, and `chown -R DIRECTORY/*` skips it.
      replace_file(path_, bytes, std::filesystem::perms{0644});
    } catch (const Error& error) {
      throw_error(
          "{}; a replica is rebuilt only if it can record its data directory there, so make that directory writable, "
          "or set {} to a persistent directory outside the replica's volumes",
          error.what(), kStateDirectoryVariable);
    }
  }

  std::filesystem::path path_;
  std::uint64_t state_inode_hash_ = compute_inode_hash(path_.parent_path());
  RebuildRecordFiles rebuild_files_;
  DirectoryLocation location_;
};

}  // namespace

std::unique_ptr<DirectoryRecordStore> open_directory_record_file(
    const std::filesystem::path& config_path, const Config& config, ReplicaId id,
    const std::filesystem::path& rebuild_record_directory) {
  const NodeConfig& node = config.get_node(id);
  if (node.is_observer) return nullptr;
  return std::make_unique<DirectoryRecordFile>(ExternalFiles(config_path, config.cluster_id, id).directory_record,
                                               RebuildRecordFiles(rebuild_record_directory, config, node),
                                               DirectoryLocation(config_path, config, node));
}

void check_join_location(const std::filesystem::path& config_path, const Config& config, ReplicaId id) {
  DirectoryLocation(config_path, config, config.get_node(id))
      .check_join(load_locations(ExternalFiles(config_path, config.cluster_id, id).directory_record));
}

}  // namespace flatlog
