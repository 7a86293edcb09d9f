#pragma once

#include <fmt/format.h>

#include "base/check.h"
#include "flatlog/backup.h"

namespace flatlog {

// Fails a command that has written all its files, if those cannot restore every entry that the nodes store.
inline void check_no_detached_entries(const BackupResult& backup) {
  if (backup.detached_directories.empty()) return;
  std::string commands;
  for (const std::filesystem::path& directory : backup.detached_directories) {
    commands += fmt::format("\n  flatlog read-archive --directory {}", directory.string());
  }
  throw_error(
      "the damaged nodes store later entries, but no intact one follows entry {}, so {}. To fill the hole, run "
      "`flatlog recover` with another survivor, or "
      "with a backup or archive in --from. Otherwise reconcile the later commands, which may be acknowledged:{}",
      backup.last_index,
      backup.last_index == 0 ? "nothing can be restored" : "the files that were written restore only up to it",
      commands);
}

}  // namespace flatlog
