// Decides whether a data directory is damaged. `serve` and `inspect` share it.
#pragma once

#include <optional>
#include <string>

#include "storage/identity/directory_record.h"
#include "storage/identity/marker.h"
#include "storage/log/log_scan.h"
#include "storage/snapshot/snapshot_slots.h"

namespace flatlog {

struct DirectoryContents {
  Disk& log_disk;
  const MetadataFile& metadata;
  const SegmentSet& segments;
  const SnapshotSlots& snapshots;
  const LogScan& scan;
};

struct DirectoryCheckResult {
  std::string damage;               // Empty if the directory is intact.
  bool is_marker_current = false;   // The directory is intact, and the marker is from its last run.
  bool replaces_directory = false;  // Its repair makes another directory obsolete, which may be on a missing volume.
};

// `record_store` may be null.
DirectoryCheckResult assess_directory(const StorageOptions& options, const DirectoryContents& contents,
                                      const std::optional<MarkerState>& marker,
                                      const DirectoryRecordStore* record_store);

}  // namespace flatlog
