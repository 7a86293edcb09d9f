#pragma once

#include <vector>

#include "backup/archive_writer.h"
#include "flatlog/backup.h"
#include "stream/remote_log.h"

namespace flatlog {

struct SalvageResult {
  std::vector<std::byte> tail;  // The best entries after those that are known to be committed.
  std::vector<std::filesystem::path> detached_directories;  // See BackupResult. Relative to the writer's directory.
  Index corrupt_snapshot_index = 0;                         // See BackupResult.
};

// Continues the last entry of `writer` with the backups and archives in `source_directories`, with `log_ends`, and with
// the snapshots and the intact entries that the damaged nodes among them store after their damage. Appends those that
// are known to be committed.
SalvageResult salvage_entries(RemoteLog& log, const std::vector<LogEnd>& log_ends,
                              const std::vector<std::filesystem::path>& source_directories, ArchiveWriter& writer);

// Each of these three continues `writer` where no node can send its next entry, and returns whether it has.

// With the newest snapshot and the committed entries of `source_directories`.
bool append_source_entries(const std::vector<std::filesystem::path>& source_directories, const Config& config,
                           ArchiveWriter& writer);
// With a later snapshot that a node serves.
bool skip_to_published_snapshot(RemoteLog& log, const std::vector<LogEnd>& log_ends, ArchiveWriter& writer);
// With a later snapshot that an undamaged node has written after finding its log corrupt, and cannot publish without a
// majority. Throws Error if there is one, and `options` do not allow it.
bool skip_to_unconfirmed_snapshot(RemoteLog& log, const std::vector<LogEnd>& log_ends, const BackupOptions& options,
                                  ArchiveWriter& writer);

}  // namespace flatlog
