#include "events/saved_state.h"

#include "base/logging.h"
#include "events/saved_entries.h"
#include "session/checksum_output.h"

namespace flatlog::events {
namespace {

constexpr std::uint64_t kReservedBytes = 64 * kMebibyte;
constexpr std::uint64_t kMinReservesPerVolume = 16;

class FileOutput final : public SnapshotOutput {
 public:
  explicit FileOutput(ArchiveFile& file) : file_(file) {}

  void write_bytes(Bytes bytes) override {
    checksum_.write_bytes(bytes);
    file_.append_bytes(bytes);
  }

  [[nodiscard]] std::uint64_t get_checksum() const { return checksum_.get_checksum(); }

 private:
  ChecksumOutput checksum_;
  ArchiveFile& file_;
};

}  // namespace

void check_free_space(const std::filesystem::path& directory, std::uint64_t size_bytes) {
  const std::filesystem::space_info space = std::filesystem::space(directory);
  if (space.available < size_bytes + std::min(kReservedBytes, space.capacity / kMinReservesPerVolume)) {
    throw_error("the volume has only free_bytes={} for size_bytes={}", space.available, size_bytes);
  }
}

void replace_saved_state(const std::filesystem::path& directory, ClusterId cluster_id, std::string_view state_machine,
                         const EntryId& last_id, const std::function<void(SnapshotOutput&)>& write_content) try {
  const std::vector<ArchiveFileName> previous_names = list_archive_files(directory, ArchiveFileType::kSnapshot);
  ArchiveFile file(directory, {.type = ArchiveFileType::kSnapshot,
                               .origin = make_archive_origin(cluster_id, state_machine),
                               .base_id = last_id});
  FileOutput output(file);
  write_content(output);
  file.set_content_checksum(output.get_checksum());
  file.publish_file();
  for (const ArchiveFileName& name : previous_names) {
    if (name.base_index != last_id.index) std::filesystem::remove(name.path);
  }
  remove_saved_entries(directory, last_id.index);
} catch (const std::exception&) {
  remove_unpublished_file(directory);
  throw;
}

void log_failed_save(std::string_view cause) {
  log_message(LogLevel::kWarning, "cannot save the state, so the next start needs an older snapshot: {}", cause);
}

void save_state(const std::filesystem::path& directory, ClusterId cluster_id, const ReplicatedState& state) try {
  log_message(LogLevel::kInfo, "saving the state at index {}", state.get_applied_id().index);
  replace_saved_state(directory, cluster_id, state.get_type().name, state.get_applied_id(),
                      [&](SnapshotOutput& output) { state.save_snapshot(output); });
} catch (const std::exception& error) {
  log_failed_save(error.what());
}

std::optional<ArchiveFileName> find_saved_state(const std::filesystem::path& directory, Index max_index) {
  remove_unpublished_file(directory);
  std::vector<ArchiveFileName> names = list_archive_files(directory, ArchiveFileType::kSnapshot);
  std::erase_if(names, [&](const ArchiveFileName& name) { return name.base_index > max_index; });
  return names.empty() ? std::nullopt : std::optional(names.back());
}

}  // namespace flatlog::events
