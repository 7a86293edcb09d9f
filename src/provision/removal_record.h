#pragma once

#include <filesystem>

#include "flatlog/types.h"

namespace flatlog {

// An empty file beside the directory record shows that a replica was removed, also after a rollback of its volume.
class RemovalRecord {
 public:
  RemovalRecord(const std::filesystem::path& config_path, ClusterId cluster_id, ReplicaId id);

  // Returns whether the file exists, and logs a warning if so.
  bool load_record();
  // Makes one attempt per process, and logs a failure. Blocks.
  void save_record();

 private:
  std::filesystem::path path_;
  bool needs_save_ = true;
};

}  // namespace flatlog
