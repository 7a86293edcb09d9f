#include "storage/log/batch_reader.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace flatlog {
namespace {

constexpr std::size_t kReadAheadTransferCount = 8;  // Per chunk.

}  // namespace

BatchReader::BatchReader(const SegmentSet& segments, std::size_t transfer_size_bytes, ReadMode mode)
    : segments_(segments),
      transfer_size_bytes_(
          round_up(transfer_size_bytes, std::max(kDiskBufferAlignment, segments.get_block_size_bytes()))),
      read_ahead_(segments, mode == ReadMode::kReadAhead ? kReadAheadTransferCount * transfer_size_bytes_ : 0) {}

std::optional<BatchHeader> BatchReader::read_header(LogPosition position) {
  if (position % segments_.get_block_size_bytes() != 0) return std::nullopt;
  const Bytes block = read_range(position, segments_.get_block_size_bytes());
  const auto header = segments_.decode_batch_header(block, position % segments_.get_segment_size_bytes());
  return header && header->position == position ? header : std::nullopt;
}

std::optional<Batch> BatchReader::read_batch(LogPosition position) {
  const auto header = read_header(position);
  if (!header) return std::nullopt;
  const Bytes bytes = read_range(position, header->size_bytes);
  if (bytes.size() < header->size_bytes) return std::nullopt;
  const Bytes body = bytes.subspan(sizeof(BatchHeader));
  if (compute_checksum(body) != header->body_checksum) return std::nullopt;
  return Batch{*header, body.first(header->entry_bytes)};
}

std::optional<BatchHeader> BatchReader::find_header(LogPosition begin, LogPosition end) {
  for (LogPosition position = begin; position < end; position += segments_.get_block_size_bytes()) {
    if (const auto header = read_header(position)) return header;
  }
  return std::nullopt;
}

Bytes BatchReader::read_range(LogPosition position, std::size_t size_bytes) {
  CHECK_LE((position % segments_.get_segment_size_bytes()) + size_bytes, segments_.get_segment_size_bytes());
  const bool is_cached = position >= window_position_ && position - window_position_ < window_.size();
  window_ = is_cached ? window_.subspan(position - window_position_) : Bytes{};
  window_position_ = position;
  if (window_.size() < size_bytes && position < end_position_) extend_window(size_bytes);
  return window_.first(std::min(size_bytes, window_.size()));
}

void BatchReader::extend_window(std::size_t size_bytes) {
  const std::uint64_t offset = window_position_ % segments_.get_segment_size_bytes();
  const std::size_t cached_bytes = window_.size();
  const std::size_t end_bytes =
      std::min({cached_bytes + round_up(size_bytes - cached_bytes, transfer_size_bytes_),
                segments_.get_segment_size_bytes() - offset, end_position_ - window_position_});
  // The cached bytes move so that they end, and the next read starts, at an aligned address.
  const std::size_t lead_bytes = round_up(cached_bytes, kDiskBufferAlignment) - cached_bytes;
  AlignedBuffer old_buffer;
  if (buffer_.get_bytes().size() < lead_bytes + end_bytes) {
    old_buffer = std::exchange(buffer_, AlignedBuffer(lead_bytes + end_bytes + transfer_size_bytes_));
  }
  const MutableBytes target = buffer_.get_bytes().subspan(lead_bytes, end_bytes);
  if (cached_bytes > 0) std::memmove(target.data(), window_.data(), cached_bytes);
  window_ = target.first(cached_bytes);
  while (window_.size() < end_bytes) {
    const MutableBytes part =
        target.subspan(window_.size(), std::min(transfer_size_bytes_, end_bytes - window_.size()));
    const std::size_t read_bytes = read_ahead_.read_bytes(window_position_ + window_.size(), part, end_position_);
    if (read_bytes == 0) return;
    window_ = target.first(window_.size() + read_bytes);
  }
}

}  // namespace flatlog
