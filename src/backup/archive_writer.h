#pragma once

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

  [[nodiscard]] const EntryId& get_last_id() const { return last_id_; }

  // Precondition: `entries` are verified, and follow get_last_id().
  void append_entries(Bytes entries);
  // Stores a snapshot above get_last_id(), and continues after it.
  void append_snapshot(const SnapshotInfo& info, SnapshotInput& content);
  void sync_entries();

 private:
  void start_file();

  std::filesystem::path directory_;
  FileDescriptor lock_;
  ArchiveOrigin origin_;
  std::uint64_t file_size_bytes_;
  EntryId last_id_;
  std::optional<ArchiveFile> file_;
};

}  // namespace flatlog
