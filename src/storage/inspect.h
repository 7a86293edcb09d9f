// Offline, read-only verification of a data directory.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "storage/identity/marker.h"
#include "storage/storage.h"

namespace flatlog {

struct SegmentReport {
  std::string name;
  // "live", "free", "stale" (beyond the end of the log), "invalid" (no intact header) or "missing".
  std::string state;
  std::optional<std::uint64_t> sequence;
  std::optional<Index> first_index;
};

struct SnapshotReport {
  std::string name;
  SnapshotInfo info;
  bool is_intact = false;
  bool is_newest = false;  // Recovery would load it.
};

struct DirectoryReport {
  std::uint32_t format_version = 0;
  ClusterId cluster_id = 0;
  ReplicaId replica_id = 0;
  std::size_t block_size_bytes = 0;
  std::size_t segment_size_bytes = 0;
  std::uint64_t incarnation_id = 0;
  HardState hard_state;  // The recovery state is kDamaged or kUnverified.
  Membership founding_membership;
  std::vector<SegmentReport> segments;
  std::vector<SnapshotReport> snapshots;  // The slots that have an intact header.

  Index first_index = 1;   // Of the first readable entry, or last_id.index + 1.
  EntryId last_id;         // The last entry, or the snapshot's.
  Index commit_index = 0;  // A lower bound, from the snapshot and the entries' commit distances.
  std::uint64_t entry_count = 0;

  std::vector<std::string> problems;  // Why the replica would start as damaged. Empty if it would not.
  std::vector<std::string> warnings;  // Unreadable data that recovery does not need.
};

// What `serve` knows about a directory from its configuration and its host.
struct NodeContext {
  StorageOptions options;
  std::optional<MarkerState> marker;
  const DirectoryRecordStore* directory_record_store = nullptr;
};

// Verifies all snapshots and all retained entries, and passes each entry that is not cancelled or
// obsolete to `on_entry`, in index order. Throws Error if `log_disk` is not a data directory of this
// format version, or does not match `node`. An observer never clears its damaged flag, so for one the flag is no
// problem. Without `node`, the flag's value tells which kind of node wrote it.
DirectoryReport inspect_directory(Disk& log_disk, Disk& snapshot_disk,
                                  const std::function<void(const Entry&)>& on_entry = {},
                                  const std::optional<NodeContext>& node = {});

}  // namespace flatlog
