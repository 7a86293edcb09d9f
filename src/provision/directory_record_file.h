#pragma once

#include <filesystem>
#include <memory>

#include "config/config.h"
#include "storage/directory_record.h"

namespace flatlog {

// Returns the store of the file `.directory-CLUSTER-ID`, which is in $FLATLOG_STATE_DIRECTORY, or else beside
// `config_path`. Returns null for an observer, which counts in no quorum. Writes nothing.
std::unique_ptr<DirectoryRecordStore> open_directory_record_file(const std::filesystem::path& config_path,
                                                                 const Config& config, ReplicaId id);

}  // namespace flatlog
