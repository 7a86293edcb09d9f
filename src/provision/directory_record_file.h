#pragma once

#include <filesystem>
#include <memory>

#include "config/config.h"
#include "provision/rebuild_record_files.h"
#include "storage/identity/directory_record.h"

namespace flatlog {

// The file `.directory-CLUSTER-ID` is in $FLATLOG_STATE_DIRECTORY, the package's state directory, or beside
// `config_path`.
std::filesystem::path get_directory_record_path(const std::filesystem::path& config_path, ClusterId cluster_id,
                                                ReplicaId id);

// Returns the store of that file, or null for an observer, which counts in no quorum. Writes nothing.
std::unique_ptr<DirectoryRecordStore> open_directory_record_file(
    const std::filesystem::path& config_path, const Config& config, ReplicaId id,
    const std::filesystem::path& rebuild_record_directory = kRebuildRecordDirectory);

}  // namespace flatlog
