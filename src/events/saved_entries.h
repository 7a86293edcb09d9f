// The log entries after an instance's snapshot, in the format of an archive. With them, a start after a kill needs only
// the entries after the stored events from the cluster.
#pragma once

#include <optional>

#include "archive/archive_file.h"

namespace flatlog::events {

// Consecutive entries in wire format.
struct EntryBatch {
  void append_entry(const Entry& entry);
  [[nodiscard]] std::size_t get_memory_bytes() const { return bytes.empty() ? 0 : sizeof(*this) + bytes.capacity(); }

  EntryId previous_id;
  std::vector<std::byte> bytes;
};

// In all of this file, `directory` is the instance's.
std::filesystem::path get_entry_directory(const std::filesystem::path& directory);
// Deletes the files that have no entry above `snapshot_index`, except the newest. An EntryWriter may run meanwhile.
void remove_saved_entries(const std::filesystem::path& directory, Index snapshot_index);

class EntryWriter {
 public:
  EntryWriter(const std::filesystem::path& directory, ClusterId cluster_id)
      : entry_directory_(get_entry_directory(directory)), cluster_id_(cluster_id) {}

  // Durably appends `batches`, which follow each other and those of the previous call. After a failure, which includes
  // that of check_free_space, it logs a warning and deletes all entries, so that the events have the space.
  void write_batches(std::span<const EntryBatch> batches);

 private:
  void start_file(const EntryId& previous_id);

  std::filesystem::path entry_directory_;
  ClusterId cluster_id_;
  std::optional<ArchiveFile> file_;
  std::uint64_t max_file_bytes_ = 0;
  bool has_failed_ = false;
};

}  // namespace flatlog::events
