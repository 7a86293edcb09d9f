// Creation and validation of a data directory.
#pragma once

#include <optional>

#include "storage/identity/metadata_file.h"

namespace flatlog {

// Throws Error for options that no directory on `log_disk` can have.
void check_options(const StorageOptions& options, const Disk& log_disk);

// Throws Error if the directory that has `metadata` does not match `options`.
void check_directory(const StorageOptions& options, const Disk& disk, const MetadataFile& metadata);

// Throws Error if the path of `disk` no longer leads to its directory.
void check_directory_path(const Disk& disk);

// Opens the directory's metadata. If it has none, returns that of a new, damaged directory, without a file. Writes
// nothing. Throws Error if the directory does not match `options`.
MetadataFile open_metadata(const StorageOptions& options, Disk& log_disk);

// Returns a nonzero value that depends on the options' seed and ids, and on `input`.
std::uint64_t derive_random_id(const StorageOptions& options, std::uint64_t input);

}  // namespace flatlog
