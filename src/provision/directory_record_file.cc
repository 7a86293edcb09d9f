#include "provision/directory_record_file.h"

#include <array>
#include <cstdlib>
#include <utility>

#include "base/logging.h"
#include "disk/volatile_storage.h"
#include "os/mount_table.h"
#include "os/small_file.h"
#include "provision/cpu_map.h"

namespace flatlog {
namespace {

constexpr const char* kStateDirectoryVariable = "FLATLOG_STATE_DIRECTORY";
// The package's directory is often the mount point of the data volume, so its unit sets the variable to the second.
constexpr const char* kPackageDirectory = "/var/lib/flatlog";
constexpr const char* kPackageStateDirectory = "/var/lib/flatlog-state";

std::filesystem::path get_state_directory(const std::filesystem::path& config_path) {
  const char* variable = secure_getenv(kStateDirectoryVariable);
  if (variable != nullptr && *variable != '\0') return std::filesystem::absolute(variable);
  const std::filesystem::path directory = std::filesystem::absolute(config_path).parent_path();
  std::error_code error;
  const bool is_packaged = std::filesystem::equivalent(directory, kPackageDirectory, error) &&
                           std::filesystem::is_directory(kPackageStateDirectory, error);
  return is_packaged ? kPackageStateDirectory : directory;
}

using RecordBytes = std::array<std::byte, sizeof(DirectoryRecord)>;

class DirectoryRecordFile final : public DirectoryRecordStore {
 public:
  DirectoryRecordFile(std::filesystem::path path, RebuildRecordFiles rebuild_files, const std::string& mount_point,
                      bool requires_persistent_record)
      : path_(std::move(path)),
        rebuild_files_(std::move(rebuild_files)),
        mount_point_hash_(compute_text_checksum(mount_point)),
        requires_persistent_record_(requires_persistent_record) {}

  [[nodiscard]] std::string get_path() const override { return path_; }
  [[nodiscard]] std::uint64_t get_mount_point_hash() const override { return mount_point_hash_; }

  [[nodiscard]] std::optional<DirectoryRecord> load_record() const override {
    RecordBytes bytes{};
    if (!read_file_prefix(path_, bytes)) return std::nullopt;
    return decode_record<DirectoryRecord>(bytes, 0).value_or(DirectoryRecord{});
  }

  void save_record(const DirectoryRecord& record) override {
    RecordBytes bytes{};
    DirectoryRecord encoded_record = record;
    encode_record(encoded_record, 0, bytes);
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
    // The record of an earlier run shows that the state directory has outlasted the data directory.
    if (requires_persistent_record_ && !load_record() && is_temporary_filesystem(path_.parent_path())) {
      throw_error(
          "the data directory is on no mounted volume, and its rebuild cannot be recorded: {} is in memory or in a "
          "container's layer, and {}; mount the volume, set {} to a persistent directory, or set "
          "allow_volatile_storage = true for tests",
          path_.native(), failure, kStateDirectoryVariable);
    }
    log_message(LogLevel::kWarning, "{}, so only {} records the rebuild", failure, path_.native());
  }

 private:
  std::filesystem::path path_;
  RebuildRecordFiles rebuild_files_;
  std::uint64_t mount_point_hash_;
  bool requires_persistent_record_;
};

}  // namespace

std::filesystem::path get_directory_record_path(const std::filesystem::path& config_path, ClusterId cluster_id,
                                                ReplicaId id) {
  return get_state_directory(config_path) / fmt::format(".directory-{}-{}", cluster_id, id);
}

std::unique_ptr<DirectoryRecordStore> open_directory_record_file(
    const std::filesystem::path& config_path, const Config& config, ReplicaId id,
    const std::filesystem::path& rebuild_record_directory) {
  const NodeConfig& node = config.get_node(id);
  if (node.is_observer) return nullptr;
  const std::filesystem::path mount_point = find_mount_point(node.data_directory);
  // A container with a whole cluster has no volume to miss.
  const bool requires_persistent_record =
      mount_point == "/" && is_alone_on_host(config, node) && !config.allow_volatile_storage;
  return std::make_unique<DirectoryRecordFile>(get_directory_record_path(config_path, config.cluster_id, id),
                                               RebuildRecordFiles(rebuild_record_directory, config, node), mount_point,
                                               requires_persistent_record);
}

}  // namespace flatlog
