#pragma once

#include <array>
#include <future>

#include "storage/aligned_buffer.h"
#include "storage/log/segment_set.h"

namespace flatlog {

// Reads the log by position. Once reads are sequential, it keeps the next two chunks in flight, so that the
// disk works while the caller processes the bytes. Like any read, a chunk may come from a recycled segment.
class ReadAhead {
 public:
  // `chunk_size_bytes` is a multiple of the block size. 0 makes every read synchronous.
  ReadAhead(const SegmentSet& segments, std::size_t chunk_size_bytes)
      : segments_(segments), chunk_size_bytes_(chunk_size_bytes) {}
  ~ReadAhead() { discard_chunks(); }
  ReadAhead(const ReadAhead&) = delete;
  ReadAhead& operator=(const ReadAhead&) = delete;

  // Fills a prefix of `output`, which ends within the segment of `position`, and returns its size. Returns 0
  // if the segment is absent or too short. Reads nothing at or above `end_position`.
  std::size_t read_bytes(LogPosition position, MutableBytes output, LogPosition end_position);

 private:
  struct Chunk {
    AlignedBuffer buffer;
    Bytes unread;                   // Empty if the chunk is unused.
    std::future<std::size_t> read;  // Valid until it was waited for.
  };

  std::size_t read_synchronously(LogPosition position, MutableBytes output);
  // Returns false if its read failed or was short.
  bool wait_for_first_chunk();
  std::size_t copy_from_chunk(MutableBytes output);
  void start_reads(LogPosition end_position);
  void discard_chunks();

  const SegmentSet& segments_;
  std::size_t chunk_size_bytes_;
  std::array<Chunk, 2> chunks_;  // Consecutive, from next_position_.
  LogPosition next_position_ = 0;
  std::size_t sequential_bytes_ = 0;
};

}  // namespace flatlog
