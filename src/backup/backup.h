#pragma once

#include "flatlog/backup.h"
#include "stream/remote_log.h"

namespace flatlog {

// Like the public function, for the cluster of `log`.
BackupResult create_backup(RemoteLog& log, const std::filesystem::path& directory, const BackupOptions& options);

}  // namespace flatlog
