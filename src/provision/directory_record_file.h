#pragma once

#include <filesystem>
#include <memory>

#include "config/config.h"
#include "provision/rebuild_record_files.h"
#include "storage/identity/directory_record.h"

namespace flatlog {

// Returns the store of ExternalFiles::directory_record, or null for an observer, which counts in no quorum. Writes
// nothing.
std::unique_ptr<DirectoryRecordStore> open_directory_record_file(
    const std::filesystem::path& config_path, const Config& config, ReplicaId id,
    const std::filesystem::path& rebuild_record_directory = kRebuildRecordDirectory);

// Throws Error if that file shows that a directory of the replica was on another volume, which may hide it later.
void check_join_location(const std::filesystem::path& config_path, const Config& config, ReplicaId id);

}  // namespace flatlog
