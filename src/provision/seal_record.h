#pragma once

#include <filesystem>

#include "flatlog/types.h"
#include "node/control/seal_state.h"

namespace flatlog {

// A file beside the directory record holds a replica's seal generation, so that saving it needs no write to the log's
// disk, and a rollback of that disk keeps it.
class SealRecord {
 public:
  // Loads the generation into `state`, which outlives this object. Throws Error if the file is corrupt.
  SealRecord(const std::filesystem::path& config_path, ClusterId cluster_id, ReplicaId id, SealState& state);

  // Call repeatedly. Saves a new generation. After a failure, which it logs once, it retries every second. Blocks.
  void save_generation(Nanoseconds now_ns);

 private:
  std::filesystem::path path_;
  SealState& state_;
  Nanoseconds retry_time_ns_ = 0;  // 0 unless the last attempt has failed.
};

}  // namespace flatlog
