#pragma once

#include <fmt/format.h>

#include "base/check.h"
#include "flatlog/backup.h"

namespace flatlog {

inline bool is_backup_complete(const BackupResult& backup) {
  return backup.detached_directories.empty() && backup.corrupt_snapshot_index == 0;
}

// Fails a command that has written all its files, if those cannot restore every entry that the nodes store.
inline void check_backup_is_complete(const BackupResult& backup) {
  if (is_backup_complete(backup)) return;
  std::string details;
  if (backup.corrupt_snapshot_index != 0) {
    details = fmt::format("\n  a corrupt snapshot shows that entries {} to {} were committed", backup.last_index + 1,
                          backup.corrupt_snapshot_index);
  }
  for (const std::filesystem::path& directory : backup.detached_directories) {
    details += fmt::format("\n  flatlog read-archive --directory {}", directory.string());
  }
  throw_error(
      "the damaged nodes store later entries, but no intact one follows entry {}, so {}. To fill the hole, run "
      "`flatlog recover` with another survivor, or "
      "with a backup or archive in --from. Otherwise reconcile the later commands, which may be acknowledged:{}",
      backup.last_index,
      backup.last_index == 0 ? "nothing can be restored" : "the files that were written restore only up to it",
      details);
}

}  // namespace flatlog
