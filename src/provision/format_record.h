// An empty file next to the configuration tells a replica whose volume is not mounted from one that is new.
#pragma once

#include <fmt/format.h>

#include <filesystem>
#include <fstream>

#include "flatlog/types.h"
#include "os/private_directory.h"

namespace flatlog {

inline std::filesystem::path get_format_record_path(const std::filesystem::path& config_path, ClusterId cluster_id,
                                                    ReplicaId id) {
  return std::filesystem::absolute(config_path).parent_path() / fmt::format(".formatted-{}-{}", cluster_id, id);
}

// Does nothing if the configuration's directory is read-only.
inline void save_format_record(const std::filesystem::path& config_path, ClusterId cluster_id, ReplicaId id) {
  const std::filesystem::path path = get_format_record_path(config_path, cluster_id, id);
  if (std::ofstream(path)) sync_directory_entries(path.parent_path());
}

}  // namespace flatlog
