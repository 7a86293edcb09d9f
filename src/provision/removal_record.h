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
  // Call repeatedly. Makes one attempt per second until one succeeds, and logs the first failure. Blocks.
  void save_record(Nanoseconds now_ns);
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
  bool needs_save_ = true;
  Nanoseconds retry_time_ns_ = 0;  // 0 until an attempt has failed.
};

}  // namespace flatlog
