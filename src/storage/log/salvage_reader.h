#pragma once

#include <vector>

#include "storage/aligned_buffer.h"
#include "storage/log/segment_set.h"

namespace flatlog {

// See Storage::create_salvage_reader. It opens the files again, because recovery frees the segments after the damage
// in memory, and a repair may replace their files. It finds entries by their own checksums, so it needs neither whole
// files, nor intact batch headers, nor the salt of a lost metadata file.
class SalvageReader final : public LogReader {
 public:
  SalvageReader(Disk& disk, const DirectoryIdentity& identity, const StorageOptions& options);

  Result read_entries(Index first_index, Index last_index) override;

 private:
  struct SegmentFile {
    std::unique_ptr<File> file;
    LogPosition position = 0;      // Unverified if first_index is kNoIndex.
    Index first_index = kNoIndex;  // kNoIndex unless the first batch header is intact.
  };

  void skip_segments_below(Index first_index);
  // Consumes unparsed_bytes_ until fewer than `min_size_bytes` remain.
  void take_intact_entries(std::size_t min_size_bytes, Index first_index, Index last_index);

  std::vector<SegmentFile> remaining_segments_;  // The newest first.
  std::uint64_t offset_ = 0;                     // In the last of remaining_segments_.
  AlignedBuffer buffer_;
  std::vector<std::byte> unparsed_bytes_;  // They end at offset_.
  std::vector<std::byte> entries_;
};

}  // namespace flatlog
