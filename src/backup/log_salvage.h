#pragma once

#include <vector>

#include "backup/archive_writer.h"
#include "stream/remote_log.h"

namespace flatlog {

// Continues the last entry of `writer` with the backups and archives in `source_directories`, with `log_ends`, and with
// the intact entries that the damaged nodes among them store after their damage. Appends those that are known to be
// committed, and returns the best tail after them.
std::vector<std::byte> salvage_entries(RemoteLog& log, const std::vector<LogEnd>& log_ends,
                                       const std::vector<std::filesystem::path>& source_directories,
                                       ArchiveWriter& writer);

}  // namespace flatlog
