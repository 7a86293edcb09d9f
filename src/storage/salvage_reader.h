#pragma once

#include <vector>

#include "storage/aligned_buffer.h"
#include "storage/segment_set.h"

namespace flatlog {

// See Storage::create_salvage_reader. It opens the files again, because recovery frees the segments after the damage
// in memory, and a repair may replace their files.
class SalvageReader final : public LogReader {
 public:
  SalvageReader(Disk& disk, const DirectoryIdentity& identity, const StorageOptions& options);

  Result read_entries(Index first_index, Index last_index) override;

 private:
  void read_transfer(File& file, Index first_index, Index last_index);
  void append_intact_entries(Bytes bytes, Index first_index, Index last_index);

  SegmentSet segments_;
  std::vector<const Segment*> remaining_segments_;  // The newest first.
  std::uint64_t offset_ = 0;                        // In the last of remaining_segments_.
  AlignedBuffer buffer_;
  std::vector<std::byte> entries_;
};

}  // namespace flatlog
