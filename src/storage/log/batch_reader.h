#pragma once

#include <limits>
#include <optional>

#include "storage/aligned_buffer.h"
#include "storage/log/read_ahead.h"
#include "storage/log/segment_set.h"

namespace flatlog {

struct Batch {
  BatchHeader header;
  Bytes entries;  // Valid until the next call to the BatchReader.
};

// Blocking reads of batches by position. A segment may be recycled during a read.
class BatchReader {
 public:
  BatchReader(const SegmentSet& segments, std::size_t transfer_size_bytes, ReadMode mode = ReadMode::kSynchronous);

  // Nothing at or above `position` is read or cached, because the writer may still change it.
  void set_end_position(LogPosition position) { end_position_ = position; }

  // Both return nullopt unless an intact header, or batch, starts at `position`.
  std::optional<BatchHeader> read_header(LogPosition position);
  std::optional<Batch> read_batch(LogPosition position);

  // Returns the first intact header in [begin, end).
  std::optional<BatchHeader> find_header(LogPosition begin, LogPosition end);

  // Invalidates the last Batch.
  void release_cache() {
    window_ = {};
    buffer_ = AlignedBuffer();
  }

 private:
  // Returns fewer bytes if the segment is absent or the range passes the end position.
  Bytes read_range(LogPosition position, std::size_t size_bytes);
  void extend_window(std::size_t size_bytes);

  const SegmentSet& segments_;
  std::size_t transfer_size_bytes_;
  ReadAhead read_ahead_;
  LogPosition end_position_ = std::numeric_limits<LogPosition>::max();
  AlignedBuffer buffer_;
  Bytes window_;  // The cached part of buffer_.
  LogPosition window_position_ = 0;
};

}  // namespace flatlog
