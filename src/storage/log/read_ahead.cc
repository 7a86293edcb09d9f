#include "storage/log/read_ahead.h"

#include <algorithm>
#include <utility>

namespace flatlog {

std::size_t ReadAhead::read_bytes(LogPosition position, MutableBytes output, LogPosition end_position) {
  if (position != next_position_) discard_chunks();
  if (!wait_for_first_chunk()) discard_chunks();
  const std::size_t size_bytes =
      chunks_[0].unread.empty() ? read_synchronously(position, output) : copy_from_chunk(output);
  next_position_ = position + size_bytes;
  sequential_bytes_ += size_bytes;
  // The threshold keeps a search from reading ahead.
  if (chunk_size_bytes_ != 0 && sequential_bytes_ > chunk_size_bytes_ / 2) start_reads(end_position);
  return size_bytes;
}

std::size_t ReadAhead::read_synchronously(LogPosition position, MutableBytes output) {
  const Segment* segment = segments_.find_segment(position);
  if (segment == nullptr) return 0;
  return read_or_fill_zeros(*segment->file, position % segments_.get_segment_size_bytes(), output) < output.size()
             ? 0
             : output.size();
}

bool ReadAhead::wait_for_first_chunk() {
  Chunk& chunk = chunks_[0];
  try {
    return !chunk.read.valid() || chunk.read.get() == chunk.unread.size();
  } catch (const UnreadableBlock&) {
    return false;
  }
}

std::size_t ReadAhead::copy_from_chunk(MutableBytes output) {
  Chunk& chunk = chunks_[0];
  const std::size_t size_bytes = std::min(output.size(), chunk.unread.size());
  copy_bytes(output, chunk.unread.first(size_bytes));
  chunk.unread = chunk.unread.subspan(size_bytes);
  if (chunk.unread.empty()) std::swap(chunks_[0], chunks_[1]);
  return size_bytes;
}

void ReadAhead::start_reads(LogPosition end_position) {
  LogPosition position = next_position_;
  for (Chunk& chunk : chunks_) {
    if (chunk.unread.empty()) {
      const Segment* segment = segments_.find_segment(position);
      if (segment == nullptr || position >= end_position) return;
      if (chunk.buffer.get_bytes().empty()) chunk.buffer = AlignedBuffer(chunk_size_bytes_);
      const std::uint64_t offset = position % segments_.get_segment_size_bytes();
      const MutableBytes target = chunk.buffer.get_bytes().first(
          std::min({chunk_size_bytes_, segments_.get_segment_size_bytes() - offset, end_position - position}));
      chunk.read = segment->file->start_read(offset, target);
      chunk.unread = target;
    }
    position += chunk.unread.size();
  }
}

void ReadAhead::discard_chunks() {
  for (Chunk& chunk : chunks_) {
    if (chunk.read.valid()) std::exchange(chunk.read, {}).wait();
    chunk.unread = {};
  }
  sequential_bytes_ = 0;
}

}  // namespace flatlog
