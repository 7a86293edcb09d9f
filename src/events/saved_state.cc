#include "events/saved_state.h"

#include "base/logging.h"
#include "session/checksum_output.h"

namespace flatlog::events {
namespace {

class FileOutput final : public SnapshotOutput {
 public:
  explicit FileOutput(ArchiveFile& file) : file_(file) {}

  void write_bytes(Bytes bytes) override { file_.append_bytes(bytes); }

 private:
  ArchiveFile& file_;
};

}  // namespace

void save_state(const std::filesystem::path& directory, ClusterId cluster_id, const ReplicatedState& state) try {
  const EntryId last_id = state.get_applied_id();
  const std::vector<ArchiveFileName> previous_names = list_archive_files(directory, ArchiveFileType::kSnapshot);
  ChecksumOutput checksum;
  state.save_snapshot(checksum);
  log_message(LogLevel::kInfo, "saving the state at index {}, which has {} bytes", last_id.index,
              checksum.get_size_bytes());
  ArchiveFile file(directory, {.type = ArchiveFileType::kSnapshot,
                               .origin = make_archive_origin(cluster_id, state.get_type().name),
                               .base_id = last_id,
                               .content_checksum = checksum.get_checksum()});
  FileOutput output(file);
  state.save_snapshot(output);
  file.publish_file();
  for (const ArchiveFileName& name : previous_names) {
    if (name.base_index != last_id.index) std::filesystem::remove(name.path);
  }
} catch (const std::exception& error) {
  remove_unpublished_file(directory);
  log_message(LogLevel::kWarning, "cannot save the state, so the next start needs an older snapshot: {}", error.what());
}

std::optional<ArchiveFileName> find_saved_state(const std::filesystem::path& directory, Index max_index) {
  remove_unpublished_file(directory);
  std::vector<ArchiveFileName> names = list_archive_files(directory, ArchiveFileType::kSnapshot);
  std::erase_if(names, [&](const ArchiveFileName& name) { return name.base_index > max_index; });
  return names.empty() ? std::nullopt : std::optional(names.back());
}

}  // namespace flatlog::events
