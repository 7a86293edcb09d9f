#pragma once

#include <map>
#include <optional>

#include "archive/archive_file.h"
#include "storage/storage.h"

namespace flatlog {

// Appends to the archive in one directory. A crash at any point leaves a valid archive that has every
// synced entry. All methods throw Error.
class ArchiveWriter {
 public:
  // Creates or locks `directory`, and removes an interrupted write from its end.
  ArchiveWriter(const std::filesystem::path& directory, const ArchiveOrigin& origin, std::uint64_t file_size_bytes);

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  // Has only an index until the first entry after a gap is appended.
  [[nodiscard]] const EntryId& get_last_id() const { return last_id_; }
  // Returns the start of the last entry's term, or zeros if no intact file has it. Reads up to one file.
  [[nodiscard]] TermStart read_last_term_start() const;
  // Of the last entry at the time of the last sync_entries, or of the construction.
  [[nodiscard]] Index get_synced_index() const { return synced_index_; }
  // The last index of the newest gap if no snapshot is at or above it, and otherwise 0.
  [[nodiscard]] Index get_missing_snapshot_index() const { return missing_snapshot_index_; }
  // The first index of the oldest gap whose file exists, or 0.
  [[nodiscard]] Index find_gap_index();

  // Precondition: `entries` are verified, and follow get_last_id(). Records a conflict and throws if they would
  // overwrite a different entry.
  void append_entries(Bytes entries);
  // A reader takes a full last file for a sign that its successor is missing.
  void start_file_if_full();
  // Stores a snapshot above get_last_id(), and continues after it.
  void append_snapshot(const SnapshotInfo& info, SnapshotInput& content);
  // Stores a snapshot, and leaves get_last_id() unchanged.
  void store_snapshot(const SnapshotInfo& info, SnapshotInput& content);
  // Durably records a gap, and continues at `index`.
  void skip_to_index(Index index);
  // Begins an empty archive at `index`, the first of a restored cluster's log.
  void start_at_index(Index index);
  // Durably records that the cluster's log does not continue get_last_id(). A further entry makes that obsolete.
  void record_conflict();
  [[nodiscard]] bool has_conflict() const;
  // Stores verified entries that follow get_last_id() and are not known to be committed.
  void store_uncommitted_entries(Bytes entries);
  // Also fails if the newest file is no longer in the directory.
  void sync_entries();
  // Marks each later .entries file as part of an incomplete backup, until record_backup_end.
  void start_backup() { backup_last_index_ = kUnknownBackupLastIndex; }
  // Records in each .entries file that the directory is a backup up to `last_index`. It is the last call.
  void record_backup_end(Index last_index);

 private:
  [[nodiscard]] bool is_file_full() const;
  void check_overwritten_entries(Bytes entries);
  // `common_entries` follow get_last_id(), and are known to be those of the archive's history.
  [[noreturn]] void throw_conflict(Bytes common_entries, Index conflict_index);
  void start_file(Bytes entries);
  void publish_empty_file(ArchiveFileType type) const;

  std::filesystem::path directory_;
  FileDescriptor lock_;
  ArchiveOrigin origin_;
  std::uint64_t file_size_bytes_;
  EntryId last_id_;
  Index synced_index_ = 0;
  Index missing_snapshot_index_ = 0;
  Index backup_last_index_ = 0;  // For the header of a new .entries file.
  std::vector<ArchiveFileName> gap_names_;
  std::optional<ArchiveFile> file_;
  // The content size of file_ if it was opened with identifiable entries after unsynced damage, and otherwise 0. They
  // may be the only copies, so appends overwrite them with equal bytes instead of truncating them.
  std::uint64_t damaged_size_bytes_ = 0;
  // Of those entries that no append has reached, by content position.
  std::map<std::uint64_t, EntryHeader> unverified_headers_;
  std::filesystem::path repair_copy_path_;  // Of file_ before the first append, until appends have matched all those.
};

}  // namespace flatlog
