#include "provision/directory_record_file.h"

#include <array>
#include <cstdlib>
#include <utility>

#include "os/mount_table.h"
#include "os/small_file.h"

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

class DirectoryRecordFile final : public DirectoryRecordStore {
 public:
  DirectoryRecordFile(std::filesystem::path path, const std::string& mount_point)
      : path_(std::move(path)), mount_point_hash_(compute_checksum(std::as_bytes(std::span(mount_point)))) {}

  [[nodiscard]] std::string get_path() const override { return path_; }
  [[nodiscard]] std::uint64_t get_mount_point_hash() const override { return mount_point_hash_; }

  [[nodiscard]] std::optional<DirectoryRecord> load_record() const override {
    RecordBytes bytes{};
    if (!read_file_prefix(path_, bytes)) return std::nullopt;
    return decode_record<DirectoryRecord>(bytes, 0).value_or(DirectoryRecord{});
  }

  void save_record(const DirectoryRecord& record) override {
    RecordBytes bytes{};
    DirectoryRecord encoded = record;
    encode_record(encoded, 0, bytes);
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

 private:
  using RecordBytes = std::array<std::byte, sizeof(DirectoryRecord)>;

  std::filesystem::path path_;
  std::uint64_t mount_point_hash_;
};

}  // namespace

std::filesystem::path get_directory_record_path(const std::filesystem::path& config_path, ClusterId cluster_id,
                                                ReplicaId id) {
  return get_state_directory(config_path) / fmt::format(".directory-{}-{}", cluster_id, id);
}

std::unique_ptr<DirectoryRecordStore> open_directory_record_file(const std::filesystem::path& config_path,
                                                                 const Config& config, ReplicaId id) {
  const NodeConfig& node = config.get_node(id);
  if (node.is_observer) return nullptr;
  return std::make_unique<DirectoryRecordFile>(get_directory_record_path(config_path, config.cluster_id, id),
                                               find_mount_point(node.data_directory));
}

}  // namespace flatlog
