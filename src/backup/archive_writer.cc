#include "backup/archive_writer.h"

#include "archive/archive_reader.h"

namespace flatlog {

ArchiveWriter::ArchiveWriter(const std::filesystem::path& directory, const ArchiveOrigin& origin,
                             std::uint64_t file_size_bytes)
    : directory_(directory), lock_(lock_directory(directory)), origin_(origin), file_size_bytes_(file_size_bytes) {
  const std::vector<ArchiveFileName> names = list_archive_files(directory, ArchiveFileType::kEntries);
  if (names.empty()) return;
  ArchiveFile& file = file_.emplace(names.back(), ArchiveFile::Access::kReadWrite);
  if (file.get_header().origin.cluster_id != origin.cluster_id) {
    throw_error("{} archives cluster {:016x}, not {:016x}; use a new directory for each cluster", directory.string(),
                file.get_header().origin.cluster_id, origin.cluster_id);
  }
  EntryFileReader reader(file);
  while (reader.read_entry()) {
  }
  last_id_ = reader.get_last_id();
  file.truncate_content(reader.get_verified_bytes());
}

void ArchiveWriter::append_entries(Bytes entries) {
  if (entries.empty()) return;
  if (!file_ || file_->get_position() >= file_size_bytes_) start_file();
  file_->append_bytes(entries);
  while (const std::optional<Entry> entry = take_entry(entries)) last_id_ = entry->get_id();
}

void ArchiveWriter::append_snapshot(const SnapshotInfo& info, SnapshotInput& content) {
  ArchiveFile file(directory_, {.type = ArchiveFileType::kSnapshot,
                                .origin = origin_,
                                .base_id = info.last_id,
                                .content_checksum = info.checksum});
  std::vector<std::byte> buffer(kMebibyte);
  while (file.get_position() < info.size_bytes) {
    buffer.resize(std::min<std::uint64_t>(buffer.size(), info.size_bytes - file.get_position()));
    content.read_bytes(buffer);
    file.append_bytes(buffer);
  }
  file.publish_file();
  last_id_ = info.last_id;
  start_file();
}

void ArchiveWriter::sync_entries() {
  if (file_ && file_->get_position() != file_->get_header().synced_size_bytes) file_->sync_content();
}

void ArchiveWriter::start_file() {
  sync_entries();
  file_.emplace(directory_, ArchiveHeader{.type = ArchiveFileType::kEntries, .origin = origin_, .base_id = last_id_});
  file_->publish_file();
}

}  // namespace flatlog
