// The read-only part of recovery.
#pragma once

#include <string>
#include <vector>

#include "storage/identity/metadata_file.h"
#include "storage/log/entry_replayer.h"
#include "storage/log/segment_set.h"

namespace flatlog {

struct LogScan {
  BatchHeader last_batch;  // Value-initialized if the log is empty.
  EntryId last_id;         // The last entry replayed, or the snapshot's.
  Index log_start_index = 1;
  // The segments that belong to the log are [first_sequence, end_sequence).
  std::uint64_t first_sequence = 0;
  std::uint64_t end_sequence = 0;
  std::vector<BatchHeader> segment_tails;  // The last batch of each full segment that was read.
  std::string damage;                      // Why durable data is known to be missing; empty if it is not.
};

// Whether a scan may skip unreadable batches after `previous`. If `previous` reaches the snapshot's index, those
// batches hold later entries or cancel some of its own.
inline bool can_skip_corruption(const BatchHeader& previous, Index snapshot_index) {
  return previous.last_index < snapshot_index;
}

std::string describe_lost_range(LogPosition end_position, LogPosition durable_position);

using TailCallback = std::function<void(const LogScan& scan, Index commit_index)>;

// Passes the entries that follow `snapshot_id` to `on_entry`. Reads from the segment that holds the
// snapshot's index to the first invalid batch. `on_tail` follows the entries up to `commit_index`, which some entry's
// commit_distance covers, and precedes the others.
LogScan scan_log(const SegmentSet& segments, const MetadataRecord& record, const EntryId& snapshot_id,
                 std::size_t transfer_size_bytes, const EntryCallback& on_entry, const TailCallback& on_tail = {});

// Returns why durable data is known to be missing, or an empty string. It tells corruption from a torn
// tail by searching for a batch header past the end of `scan` that shows that more of the log was durable.
std::string find_damage_without_marker(const SegmentSet& segments, const MetadataFile& metadata, const LogScan& scan,
                                       std::size_t transfer_size_bytes);

}  // namespace flatlog
