#pragma once

#include <vector>

#include "storage/log/batch_reader.h"
#include "storage/log/log_state.h"

namespace flatlog {

// Needs no index in memory: it follows the links between runs and searches one run by position.
class SegmentLogReader final : public LogReader {
 public:
  SegmentLogReader(const SegmentSet& segments, LogState& log_state, const SnapshotStore& snapshots,
                   std::size_t transfer_size_bytes, ReadMode mode = ReadMode::kSynchronous);

  Result read_entries(Index first_index, Index last_index) override;
  void release_cache() override;

 private:
  bool seek_index(Index index, const LogTail& tail);
  LogPosition search_run(Index index, LogPosition begin, LogPosition end);
  bool load_batch_at_index(LogPosition position, Index index);
  bool load_batch(LogPosition position);
  void copy_entries(Index last_index);
  ReadStatus classify_failure(Index index);

  const SegmentSet& segments_;
  LogState& log_state_;
  const SnapshotStore& snapshots_;
  BatchReader batch_reader_;
  std::size_t max_output_bytes_;
  std::vector<std::byte> output_;

  Index next_index_ = 0;  // 0 if the cursor is invalid.
  Bytes unread_entries_;  // Of the current batch, from next_index_.
  LogPosition batch_position_ = 0;
  bool is_batch_released_ = false;  // unread_entries_ must be read again from batch_position_.
  LogPosition next_position_ = 0;
  Index last_run_index_ = 0;           // A later run replaces the entries above it.
  LogPosition last_run_position_ = 0;  // The newest run that last_run_index_ accounts for.
};

}  // namespace flatlog
