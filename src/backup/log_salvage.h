#pragma once

#include <vector>

#include "backup/archive_writer.h"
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

// Makes `writer` continue after a later snapshot that an undamaged node has written, also if no majority has confirmed
// it. Returns false if there is none.
bool skip_to_unconfirmed_snapshot(RemoteLog& log, const std::vector<LogEnd>& log_ends, ArchiveWriter& writer);

}  // namespace flatlog
