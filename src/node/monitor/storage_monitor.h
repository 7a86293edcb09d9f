#pragma once

#include <string>

#include "base/agent.h"
#include "node/replica_view.h"
#include "node/snapshot/snapshotter.h"

namespace flatlog {

// Keeps the directory such that the next start can use it: it begins the repair of a damaged one, reports and restores
// deleted files, and rereads the files at Config::scrub_bytes_per_s, so that corruption is repaired while the node
// still has its state in memory.
class StorageMonitor final : public Task {
 public:
  StorageMonitor(const ReplicaView& replica, Snapshotter& snapshotter) : replica_(replica), snapshotter_(snapshotter) {}

  void run_step() override;

 private:
  void begin_repair_if_allowed();
  // Runs the checks that become due meanwhile, because the log writer may wait for one.
  void monitor_files_for(Nanoseconds duration_ns);
  void pace_read(std::size_t size_bytes);
  [[nodiscard]] bool is_check_due() const;
  void check_files();
  // Returns whether it has copied a file.
  bool restore_snapshot_files();
  void save_min_ring_size();
  [[nodiscard]] bool has_deleted_file() const { return replica_.tasks.files.has_deleted_file; }

  ReplicaView replica_;
  Snapshotter& snapshotter_;
  std::size_t unpaced_bytes_ = 0;  // Read since the last sleep.
  Nanoseconds check_time_ns_ = 0;
  Nanoseconds min_ring_retry_time_ns_ = 0;  // 0 until save_min_ring_size fails.
};

}  // namespace flatlog
