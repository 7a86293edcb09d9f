#include "storage/log/batch_encoder.h"

#include <algorithm>

namespace flatlog {

BatchHeader encode_batch(const SegmentSet& segments, const BatchHeader& previous, const BatchContents& contents,
                         MutableBytes buffer) {
  const LogPosition position = previous.get_end_position();
  CHECK_LE(contents.first_index, contents.last_index);
  CHECK_LE(contents.durable_position, position);
  const std::size_t block_size_bytes = segments.get_block_size_bytes();
  const std::size_t remaining_bytes =
      segments.get_segment_size_bytes() - (position % segments.get_segment_size_bytes());
  std::size_t size_bytes = round_up(sizeof(BatchHeader) + contents.entry_bytes, block_size_bytes);
  CHECK_LE(size_bytes, remaining_bytes);
  // Any entry fits in the next batch, and positions have no gaps.
  if (remaining_bytes - size_bytes < get_min_batch_capacity(block_size_bytes)) size_bytes = remaining_bytes;
  CHECK_LE(size_bytes, buffer.size());
  const MutableBytes body = buffer.first(size_bytes).subspan(sizeof(BatchHeader));
  std::ranges::fill(body.subspan(contents.entry_bytes), std::byte{0});

  const bool starts_run = contents.first_index != previous.last_index + 1;
  BatchHeader header{
      .position = position,
      .size_bytes = static_cast<std::uint32_t>(size_bytes),
      .entry_bytes = static_cast<std::uint32_t>(contents.entry_bytes),
      .body_checksum = compute_checksum(body),
      .previous_checksum = previous.prefix.checksum,
      .write_generation = contents.write_generation,
      .durable_position = contents.durable_position,
      .first_index = contents.first_index,
      .last_index = contents.last_index,
      .log_start_index = contents.log_start_index,
      .run_position = starts_run ? position : previous.run_position,
      .previous_run_position = starts_run ? previous.run_position : previous.previous_run_position,
  };
  encode_record(header, segments.get_salt(), buffer);
  return header;
}

}  // namespace flatlog
