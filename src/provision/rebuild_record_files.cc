#include "provision/rebuild_record_files.h"

#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <random>
#include <utility>
#include <vector>

#include "os/small_file.h"

namespace flatlog {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kExtension = ".rebuild";

using RecordBytes = std::array<std::byte, sizeof(RebuildRecord)>;

std::vector<fs::path> list_records(const fs::path& directory, const std::string& name_prefix) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != fs::directory_iterator(); entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name.starts_with(name_prefix) && name.ends_with(kExtension)) paths.push_back(entry->path());
  }
  return paths;
}

}  // namespace

// As for the marker, copies of one cluster on one machine differ in marker_directory.
RebuildRecordFiles::RebuildRecordFiles(fs::path directory, const Config& config, const NodeConfig& node)
    : directory_(std::move(directory)),
      name_prefix_(fmt::format("flatlog-{}-{}-{:016x}-", config.cluster_id, node.id,
                               compute_text_checksum(config.marker_directory))),
      data_directory_(node.data_directory) {}

std::string RebuildRecordFiles::get_pattern() const {
  return directory_ / fmt::format("{}*{}", name_prefix_, kExtension);
}

std::optional<RebuildRecord> RebuildRecordFiles::load_record() const {
  struct stat status{};
  const uid_t owner_id = stat(data_directory_.c_str(), &status) == 0 ? status.st_uid : 0;
  std::optional<RebuildRecord> newest_record;
  for (const fs::path& path : list_records(directory_, name_prefix_)) {
    if (lstat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode) || eaccess(path.c_str(), R_OK) != 0) continue;
    if (status.st_uid != 0 && status.st_uid != geteuid() && status.st_uid != owner_id) continue;
    RecordBytes bytes{};
    read_file_prefix(path, bytes);
    const auto record = decode_record<RebuildRecord>(bytes, compute_text_checksum(name_prefix_));
    if (record && (!newest_record || record->sequence > newest_record->sequence)) newest_record = record;
  }
  return newest_record;
}

fs::path RebuildRecordFiles::save_record(std::uint64_t salt_hash) {
  const std::vector<fs::path> old_paths = list_records(directory_, name_prefix_);
  std::random_device device;
  RebuildRecord record{.salt_hash = salt_hash,
                       .sequence = load_record().value_or(RebuildRecord{}).sequence + 1,
                       .id = std::uniform_int_distribution<std::uint64_t>(1)(device)};
  RecordBytes bytes{};
  encode_record(record, compute_text_checksum(name_prefix_), bytes);
  fs::path path = directory_ / fmt::format("{}{:016x}{}", name_prefix_, record.id, kExtension);
  // It holds no secret.
  replace_file(path, bytes, fs::perms{0644});
  for (const fs::path& old_path : old_paths) unlink(old_path.c_str());
  return path;
}

void remove_rebuild_records(ClusterId cluster_id) {
  for (const fs::path& path : list_records(kRebuildRecordDirectory, fmt::format("flatlog-{}-", cluster_id))) {
    unlink(path.c_str());
  }
}

}  // namespace flatlog
