#include "events/saved_entries.h"

#include "base/logging.h"
#include "events/saved_state.h"
#include "os/private_directory.h"

namespace flatlog::events {
namespace {

constexpr std::uint64_t kMaxFileBytes = 64 * kMebibyte;
constexpr std::uint64_t kMinFilesPerVolume = 256;

// Omits the files that are deleted meanwhile.
std::uint64_t count_entry_bytes(const std::filesystem::path& entry_directory) {
  std::uint64_t size_bytes = 0;
  for (const ArchiveFileName& name : list_archive_files(entry_directory, ArchiveFileType::kEntries)) {
    std::error_code error;
    const std::uint64_t file_size_bytes = std::filesystem::file_size(name.path, error);
    if (!error) size_bytes += file_size_bytes;
  }
  return size_bytes;
}

}  // namespace

void EntryBatch::append_entry(const Entry& entry) {
  const std::size_t size_bytes = get_entry_size(entry.payload.size());
  bytes.resize(bytes.size() + size_bytes);
  const MutableBytes destination = MutableBytes(bytes).last(size_bytes);
  store_struct(destination, entry.header);
  copy_bytes(destination.subspan(sizeof(EntryHeader)), entry.payload);
}

std::filesystem::path get_entry_directory(const std::filesystem::path& directory) { return directory / "entries"; }

void remove_saved_entries(const std::filesystem::path& directory, Index snapshot_index) {
  const std::filesystem::path entry_directory = get_entry_directory(directory);
  if (!std::filesystem::is_directory(entry_directory)) return;
  const std::vector<ArchiveFileName> names = list_archive_files(entry_directory, ArchiveFileType::kEntries);
  for (std::size_t index = 1; index < names.size() && names[index].base_index <= snapshot_index; ++index) {
    std::filesystem::remove(names[index - 1].path);
  }
}

void EntryWriter::write_batches(std::span<const EntryBatch> batches) try {
  if (batches.empty()) return;
  if (!file_ || file_->get_position() >= max_file_bytes_) start_file(batches.front().previous_id);
  CHECK(file_.has_value());
  std::uint64_t size_bytes = count_entry_bytes(entry_directory_);
  for (const EntryBatch& batch : batches) size_bytes += batch.bytes.size();
  check_free_space(entry_directory_, size_bytes);
  for (const EntryBatch& batch : batches) file_->append_bytes(batch.bytes);
  file_->sync_content();
  has_failed_ = false;
} catch (const std::exception& error) {
  if (!std::exchange(has_failed_, true)) {
    log_message(LogLevel::kWarning,
                "cannot keep the entries after the saved state, so a start after a kill needs them from a node: {}",
                error.what());
  }
  file_.reset();
  std::error_code ignored_error;
  std::filesystem::remove_all(entry_directory_, ignored_error);
}

void EntryWriter::start_file(const EntryId& previous_id) {
  create_private_directory(entry_directory_);
  max_file_bytes_ = std::min(kMaxFileBytes, std::filesystem::space(entry_directory_).capacity / kMinFilesPerVolume);
  // A killed process may have stored entries without their events. The new file must be the newest by its name.
  for (const ArchiveFileName& name : list_archive_files(entry_directory_, ArchiveFileType::kEntries)) {
    if (name.base_index > previous_id.index) std::filesystem::remove(name.path);
  }
  const ArchiveHeader header{
      .type = ArchiveFileType::kEntries, .origin = make_archive_origin(cluster_id_, ""), .base_id = previous_id};
  file_.emplace(entry_directory_, header).publish_file();
}

}  // namespace flatlog::events
