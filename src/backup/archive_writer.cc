#include "backup/archive_writer.h"

#include <fcntl.h>
#include <unistd.h>

#include <numeric>

#include "archive/archive_reader.h"
#include "base/logging.h"
#include "os/private_directory.h"
#include "protocol/entry_chain.h"

namespace flatlog {
namespace {

// Returns zeros if the header is unreadable. Damage to a final file must not also cost the entries that are still to be
// archived.
EntryId read_base_id(const ArchiveFileName& name) {
  try {
    return ArchiveFile(name, ArchiveFile::Access::kRead).get_header().base_id;
  } catch (const Error& error) {
    log_message(LogLevel::kWarning, "{}", error.what());
    return {};
  }
}

// Returns the number of `names` before a file that continues `term`, or of all. A binary search, because a term can
// last for months. The result is the lowest such number unless it meets a gap or an unreadable header.
std::size_t count_files_before_continuation(std::span<const ArchiveFileName> names, Term term) {
  std::size_t end_index = names.size();
  for (std::size_t begin_index = 0; begin_index < end_index;) {
    const std::size_t middle_index = std::midpoint(begin_index, end_index);
    if (read_base_id(names[middle_index]).term == term) {
      end_index = middle_index;
    } else {
      begin_index = middle_index + 1;
    }
  }
  return end_index;
}

Index find_missing_snapshot_index(const std::filesystem::path& directory, std::span<const ArchiveFileName> names,
                                  std::span<const ArchiveFileName> gap_names) {
  const std::vector<ArchiveFileName> snapshots = list_archive_files(directory, ArchiveFileType::kSnapshot);
  const std::vector<ArchiveFileName> pending = list_archive_files(directory, ArchiveFileType::kPendingSnapshot);
  const Index snapshot_index = snapshots.empty() ? 0 : snapshots.back().base_index;
  Index index = pending.empty() ? 0 : pending.back().base_index;
  // If the .pending file or the snapshot was deleted, the oldest file or the first one after a gap still shows the
  // need.
  const auto check_file = [&](const ArchiveFileName& name) {
    if (name.base_index > std::max(index, snapshot_index) && is_index_only(read_base_id(name))) index = name.base_index;
  };
  check_file(names.front());
  for (const ArchiveFileName& gap_name : gap_names) {
    const auto name = std::ranges::upper_bound(names, gap_name.base_index, {}, &ArchiveFileName::base_index);
    if (name != names.end()) check_file(*name);
  }
  return index > snapshot_index ? index : 0;
}

// A crash can separate the creation of the newest file from the trailer of the previous one.
void complete_rollover(const ArchiveFileName& previous_name) {
  try {
    if (ArchiveFile(previous_name, ArchiveFile::Access::kRead).has_trailer()) return;
    ArchiveFile(previous_name, ArchiveFile::Access::kReadWrite).write_trailer();
  } catch (const Error& error) {
    log_message(LogLevel::kWarning, "{}", error.what());
  }
}

// Durably copies the file at `path`, which is corrupt at `damaged_index`, to a subdirectory beside it. Returns the
// path of the copy.
std::filesystem::path copy_damaged_file(const std::filesystem::path& path, Index damaged_index) {
  const std::filesystem::path directory = path.parent_path() / fmt::format("{:020}.damaged", damaged_index);
  std::filesystem::path copy_path = directory / path.filename();
  create_private_directory(directory);
  std::error_code error;
  std::filesystem::copy_file(path, copy_path, std::filesystem::copy_options::overwrite_existing, error);
  if (error) {
    std::filesystem::remove(copy_path);  // It may have filled the volume.
    throw_error("cannot copy {} to {}: {}; check the free space", path.string(), directory.string(), error.message());
  }
  const FileDescriptor copy(open(copy_path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!copy.is_open() || fsync(copy.get()) != 0) throw_system_error("cannot sync {}", copy_path.native());
  sync_directory_entries(directory);
  return copy_path;
}

// Damage can begin or end inside `stored`, so either part suffices: the checksum, or the fields from the term to the
// payload's checksum. `stored` may also be payload bytes of a torn entry, and then extend beyond `entries`.
bool starts_with_same_entry(Bytes entries, const EntryHeader& stored) {
  const auto is_range_equal = [&](std::size_t begin_offset, std::size_t end_offset) {
    return end_offset <= entries.size() &&
           std::ranges::equal(entries.first(end_offset).subspan(begin_offset),
                              view_bytes(stored).first(end_offset).subspan(begin_offset));
  };
  return is_range_equal(0, sizeof(stored.checksum)) ||
         is_range_equal(offsetof(EntryHeader, term), offsetof(EntryHeader, commit_distance));
}

}  // namespace

ArchiveWriter::ArchiveWriter(const std::filesystem::path& directory, const ArchiveOrigin& origin,
                             std::uint64_t file_size_bytes)
    : directory_(directory),
      lock_(lock_directory(directory)),
      origin_(origin),
      file_size_bytes_(file_size_bytes),
      gap_names_(list_archive_files(directory, ArchiveFileType::kGap)) {
  remove_unpublished_file(directory);
  const std::vector<ArchiveFileName> names = list_archive_files(directory, ArchiveFileType::kEntries);
  if (names.empty()) return;
  ArchiveFile& file = file_.emplace(names.back(), ArchiveFile::Access::kReadWrite);
  if (file.get_header().origin.cluster_id != origin.cluster_id) {
    throw_error("{} archives cluster {:016x}, not {:016x}; use a new directory for each cluster", directory.string(),
                file.get_header().origin.cluster_id, origin.cluster_id);
  }
  EntryFileReader reader(file);
  const std::uint64_t synced_size_bytes = file.get_header().synced_size_bytes;
  std::vector<std::byte> unsynced_entries;
  bool is_damaged = false;
  try {
    while (const std::optional<Entry> entry = reader.read_entry()) {
      if (reader.get_verified_bytes() <= synced_size_bytes) continue;
      std::ranges::copy(reader.get_entry_bytes(*entry), std::back_inserter(unsynced_entries));
    }
  } catch (const Error&) {
    if (reader.get_verified_bytes() < synced_size_bytes) throw;
    // A power loss can leave a hole before intact entries.
    is_damaged = true;
  }
  last_id_ = reader.get_last_id();
  if (file.has_trailer()) {
    file_.reset();  // The trailer shows that its successor is missing, until that is written again.
  } else {
    unverified_headers_ = reader.find_unverified_headers();
    if (is_damaged || !unverified_headers_.empty()) {
      damaged_size_bytes_ = std::filesystem::file_size(file.get_path()) - sizeof(ArchiveHeader);
    } else {
      file.truncate_content(reader.get_verified_bytes());
    }
    // After a failed sync, Linux keeps the pages readable and marks them as clean, so a later sync would skip them.
    file.seek_to_position(synced_size_bytes);
    if (!unsynced_entries.empty()) file.append_bytes(unsynced_entries);
    file.sync_content();
  }
  sync_directory_entries(directory);
  if (names.size() > 1 && synced_size_bytes == 0) complete_rollover(names[names.size() - 2]);
  sync_entries();
  missing_snapshot_index_ = find_missing_snapshot_index(directory, names, gap_names_);
}

TermStart ArchiveWriter::read_last_term_start() const {
  if (last_id_.term == 0) return {};
  std::vector<ArchiveFileName> names = list_archive_files(directory_, ArchiveFileType::kEntries);
  for (; !names.empty(); names.pop_back()) {
    names.resize(count_files_before_continuation(names, last_id_.term));
    if (names.empty()) break;
    try {
      ArchiveFile file(names.back(), ArchiveFile::Access::kRead);
      EntryId previous = file.get_header().base_id;
      if (previous.term == last_id_.term) continue;
      EntryFileReader reader(file);
      while (reader.read_entry() && reader.get_last_id().term < last_id_.term) previous = reader.get_last_id();
      if (reader.get_last_id().term != last_id_.term) return {};
      if (!is_index_only(previous)) return {reader.get_last_id(), previous.term};
    } catch (const Error& error) {
      log_message(LogLevel::kWarning, "{}", error.what());
    }
  }
  return {};
}

Index ArchiveWriter::find_gap_index() {
  std::erase_if(gap_names_, [](const ArchiveFileName& name) { return !std::filesystem::exists(name.path); });
  return gap_names_.empty() ? 0 : gap_names_.front().base_index + 1;
}

bool ArchiveWriter::is_file_full() const {
  return file_ && file_->get_position() >= std::max(file_size_bytes_, damaged_size_bytes_);
}

void ArchiveWriter::start_file_if_full() {
  if (is_file_full()) start_file({});
}

void ArchiveWriter::append_entries(Bytes entries) {
  if (entries.empty()) return;
  if (!file_ || is_file_full()) start_file(entries);
  // A write would extend a truncated file with zeros.
  if (file_->get_position() == file_->get_header().synced_size_bytes) file_->check_path();
  // The histories may diverge inside the damage, which only a later entry reveals.
  if (!unverified_headers_.empty() && repair_copy_path_.empty()) {
    repair_copy_path_ = copy_damaged_file(file_->get_path(), last_id_.index + 1);
  }
  check_overwritten_entries(entries);
  file_->append_bytes(entries);
  while (const std::optional<Entry> entry = take_entry(entries)) last_id_ = entry->get_id();
  if (repair_copy_path_.empty() || !unverified_headers_.empty()) return;
  sync_entries();
  std::filesystem::remove(repair_copy_path_);
  std::error_code error;
  std::filesystem::remove(std::exchange(repair_copy_path_, {}).parent_path(), error);
}

void ArchiveWriter::check_overwritten_entries(Bytes entries) {
  CHECK(file_.has_value());
  const std::uint64_t start_position = file_->get_position();
  std::size_t common_size_bytes = 0;
  for (Bytes remaining = entries; !unverified_headers_.empty() && take_entry(remaining);) {
    const std::size_t size_bytes = entries.size() - remaining.size();
    const auto end = unverified_headers_.lower_bound(start_position + size_bytes);
    if (end == unverified_headers_.begin()) continue;
    for (const auto& [position, header] : std::ranges::subrange(unverified_headers_.begin(), end)) {
      if (starts_with_same_entry(entries.subspan(position - start_position), header)) continue;
      throw_conflict(entries.first(common_size_bytes), header.index);
    }
    unverified_headers_.erase(unverified_headers_.begin(), end);
    common_size_bytes = size_bytes;
  }
}

void ArchiveWriter::throw_conflict(Bytes common_entries, Index conflict_index) {
  CHECK(file_.has_value());
  const ArchiveFileName name{file_->get_path(), file_->get_header().base_id.index};
  if (!common_entries.empty()) file_->append_bytes(common_entries);
  sync_entries();
  // They may have repaired the damage. The conflict is recorded where the next run continues.
  ArchiveFile file(name, ArchiveFile::Access::kRead);
  EntryFileReader reader(file);
  try {
    while (reader.read_entry()) last_id_ = reader.get_last_id();
  } catch (const Error& error) {
    log_message(LogLevel::kWarning, "{}", error.what());
  }
  publish_empty_file(ArchiveFileType::kConflict);
  throw_error(
      "the cluster's log differs from entry {} in {}, so the cluster was rolled back to old disks or that entry is "
      "corrupt; keep this archive, and use a new directory. {} is that file before its repair",
      conflict_index, name.path.string(), repair_copy_path_.string());
}

void ArchiveWriter::append_snapshot(const SnapshotInfo& info, SnapshotInput& content) {
  store_snapshot(info, content);
  sync_entries();
  file_.reset();
  last_id_ = info.last_id;
  start_file({});
}

void ArchiveWriter::store_snapshot(const SnapshotInfo& info, SnapshotInput& content) try {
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
  if (info.last_id.index < missing_snapshot_index_) return;
  missing_snapshot_index_ = 0;
  for (const ArchiveFileName& name : list_archive_files(directory_, ArchiveFileType::kPendingSnapshot)) {
    std::filesystem::remove(name.path);
  }
} catch (const std::exception&) {
  remove_unpublished_file(directory_);  // It may have filled the volume.
  throw;
}

void ArchiveWriter::skip_to_index(Index index) {
  CHECK(index > last_id_.index + 1);
  sync_entries();
  if (file_ && file_->get_position() < damaged_size_bytes_) {
    const std::filesystem::path copy_path = copy_damaged_file(file_->get_path(), last_id_.index + 1);
    log_message(LogLevel::kWarning,
                "{} is corrupt at entry {}, where a gap starts; to restore its later entries, add --from {}",
                file_->get_path().string(), last_id_.index + 1, copy_path.parent_path().string());
  }
  publish_empty_file(ArchiveFileType::kGap);
  if (file_) {
    // Entries after unsynced damage are part of the gap.
    file_->truncate_content(file_->get_position());
    file_->sync_content();
    file_->write_trailer();
  }
  file_.reset();
  gap_names_ = list_archive_files(directory_, ArchiveFileType::kGap);
  start_at_index(index);
}

void ArchiveWriter::start_at_index(Index index) {
  last_id_ = {.index = index - 1};
  missing_snapshot_index_ = last_id_.index;
}

void ArchiveWriter::record_conflict() {
  sync_entries();
  publish_empty_file(ArchiveFileType::kConflict);
}

bool ArchiveWriter::has_conflict() const {
  return std::ranges::count(list_archive_files(directory_, ArchiveFileType::kConflict), last_id_.index,
                            &ArchiveFileName::base_index) > 0;
}

void ArchiveWriter::publish_empty_file(ArchiveFileType type) const {
  ArchiveFile(directory_, {.type = type, .origin = origin_, .base_id = last_id_}).publish_file();
}

void ArchiveWriter::store_uncommitted_entries(Bytes entries) {
  if (entries.empty()) return;
  if (!file_) start_file({});
  ArchiveFile file(directory_, {.type = ArchiveFileType::kUncommitted, .origin = origin_, .base_id = last_id_});
  file.append_bytes(entries);
  file.publish_file();
}

void ArchiveWriter::sync_entries() {
  if (file_ && file_->get_position() != file_->get_header().synced_size_bytes) file_->sync_content();
  if (file_) file_->check_path();
  if (!is_index_only(last_id_)) synced_index_ = last_id_.index;
}

void ArchiveWriter::record_backup_end(Index last_index) {
  sync_entries();
  file_.reset();
  for (const ArchiveFileName& name : list_archive_files(directory_, ArchiveFileType::kEntries)) {
    ArchiveFile(name, ArchiveFile::Access::kReadWrite).save_backup_last_index(last_index);
  }
}

// `entries` are the first that the file will get, if they follow a gap.
void ArchiveWriter::start_file(Bytes entries) {
  sync_entries();
  ArchiveHeader header{.type = ArchiveFileType::kEntries,
                       .origin = origin_,
                       .base_id = last_id_,
                       .content_checksum = backup_last_index_};
  if (is_index_only(last_id_)) {
    if (missing_snapshot_index_ != 0) publish_empty_file(ArchiveFileType::kPendingSnapshot);
    header.version = kArchiveVersionAfterGap;
    header.content_checksum = compute_checksum(entries.first(sizeof(EntryHeader)));
  }
  std::optional<ArchiveFile> previous_file = std::exchange(file_, ArchiveFile(directory_, header));
  file_->publish_file();
  damaged_size_bytes_ = 0;
  unverified_headers_.clear();
  repair_copy_path_.clear();
  // Afterwards, so that a crash leaves a complete archive.
  if (previous_file) previous_file->write_trailer();
}

}  // namespace flatlog
