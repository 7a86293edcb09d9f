#pragma once

#include <filesystem>

#include "config/config.h"
#include "storage/identity/metadata_file.h"

namespace flatlog {

// The metadata file is the last one that `format` or `serve` creates.
inline bool is_formatted(const NodeConfig& node) {
  return std::filesystem::exists(node.data_directory / kMetadataFileName);
}

}  // namespace flatlog
