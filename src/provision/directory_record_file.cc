#include "provision/directory_record_file.h"

#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <utility>

#include "base/logging.h"
#include "disk/volatile_storage.h"
#include "os/mount_table.h"
#include "os/private_directory.h"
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

RecordBytes encode_directory_record(DirectoryRecord record) {
  RecordBytes bytes{};
  encode_record(record, 0, bytes);
  return bytes;
}

std::uint64_t compute_text_hash(const std::string& text) { return compute_checksum(std::as_bytes(std::span(text))); }

class DirectoryRecordFile final : public DirectoryRecordStore {
 public:
  DirectoryRecordFile(std::filesystem::path path, std::filesystem::path rebuild_path, const std::string& mount_point,
                      bool requires_persistent_record)
      : path_(std::move(path)),
        rebuild_path_(std::move(rebuild_path)),
        mount_point_hash_(compute_text_hash(mount_point)),
        requires_persistent_record_(requires_persistent_record) {}

  [[nodiscard]] std::string get_path() const override { return path_; }
  [[nodiscard]] std::uint64_t get_mount_point_hash() const override { return mount_point_hash_; }

  [[nodiscard]] std::optional<DirectoryRecord> load_record() const override {
    RecordBytes bytes{};
    if (!read_file_prefix(path_, bytes)) return std::nullopt;
    return decode_record<DirectoryRecord>(bytes, 0).value_or(DirectoryRecord{});
  }

  void save_record(const DirectoryRecord& record) override {
    const RecordBytes bytes = encode_directory_record(record);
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

  [[nodiscard]] std::string get_rebuild_path() const override { return rebuild_path_; }

  [[nodiscard]] std::optional<std::uint64_t> load_rebuilt_salt_hash() const override {
    // Any user can create a file of that name.
    struct stat status{};
    if (lstat(rebuild_path_.c_str(), &status) != 0 || status.st_uid != geteuid()) return std::nullopt;
    RecordBytes bytes{};
    read_file_prefix(rebuild_path_, bytes);
    const auto record = decode_record<DirectoryRecord>(bytes, 0);
    return record ? std::optional(record->salt_hash) : std::nullopt;
  }

  void save_rebuilt_salt_hash(std::uint64_t salt_hash) override {
    std::string failure;
    try {
      replace_file(rebuild_path_, encode_directory_record({.salt_hash = salt_hash}));
      if (load_rebuilt_salt_hash() && !is_temporary_filesystem(rebuild_path_)) return;
      failure = fmt::format("{} is temporary or belongs to another user", rebuild_path_.native());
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

  void remove_rebuild_record() override {
    if (unlink(rebuild_path_.c_str()) != 0) throw_system_error("cannot remove {}", rebuild_path_.native());
    sync_directory_entries(rebuild_path_.parent_path());
  }

 private:
  std::filesystem::path path_;
  std::filesystem::path rebuild_path_;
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
  // The path tells copies of one cluster on one machine apart.
  const std::string rebuild_name =
      fmt::format("flatlog-{}-{}-{:016x}.rebuild", config.cluster_id, id, compute_text_hash(node.data_directory));
  const std::filesystem::path mount_point = find_mount_point(node.data_directory);
  // A container with a whole cluster has no volume to miss.
  const bool requires_persistent_record =
      mount_point == "/" && is_alone_on_host(config, node) && !config.allow_volatile_storage;
  return std::make_unique<DirectoryRecordFile>(get_directory_record_path(config_path, config.cluster_id, id),
                                               rebuild_record_directory / rebuild_name, mount_point,
                                               requires_persistent_record);
}

}  // namespace flatlog
