#include "storage/log/log_scan.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <vector>

namespace flatlog {
namespace {

// A batch that an earlier start left beyond the end of its log is not part of the log.
bool is_of_expected_generation(const BatchHeader& header, const MetadataRecord& record) {
  return header.position < record.generation_position || header.write_generation == record.write_generation;
}

bool is_next_batch(const BatchHeader& header, const BatchHeader& previous, const MetadataRecord& record) {
  return header.previous_checksum == previous.prefix.checksum && is_of_expected_generation(header, record);
}

// Returns the first intact batch from `position` to the end of its segment, if that starts at or below the snapshot's
// index + 1. The log needs nothing that precedes such a batch.
std::optional<Batch> skip_covered_corruption(const SegmentSet& segments, const MetadataRecord& record,
                                             Index snapshot_index, LogPosition position, BatchReader& reader) {
  const LogPosition end_position = round_up(position + 1, segments.get_segment_size_bytes());
  while (const std::optional<BatchHeader> header = reader.find_header(position, end_position)) {
    if (header->first_index > snapshot_index + 1 || !is_of_expected_generation(*header, record)) break;
    if (auto batch = reader.read_batch(header->position)) return batch;
    position = header->get_end_position();
  }
  return std::nullopt;
}

// Returns the batch that continues the log after `previous`.
std::optional<Batch> read_next_batch(const SegmentSet& segments, const MetadataRecord& record, Index snapshot_index,
                                     const BatchHeader& previous, BatchReader& reader) {
  const std::optional<Batch> batch = reader.read_batch(previous.get_end_position());
  if (!batch && can_skip_corruption(previous, snapshot_index)) {
    return skip_covered_corruption(segments, record, snapshot_index, previous.get_end_position(), reader);
  }
  return batch && is_next_batch(batch->header, previous, record) ? batch : std::nullopt;
}

// Returns the first intact batch of the newest segment that leaves no entry above the snapshot in an older one.
std::optional<Batch> read_start_batch(const SegmentSet& segments, const MetadataRecord& record, Index snapshot_index,
                                      BatchReader& reader) {
  std::vector<LogPosition> positions;
  for (const Segment& segment : segments.get_segments()) {
    if (segment.first_index <= snapshot_index + 1 && is_of_expected_generation(segment.first_batch, record)) {
      positions.push_back(segment.first_batch.position);
    }
  }
  std::ranges::sort(positions, std::greater{});
  for (const LogPosition position : positions) {
    if (auto batch = skip_covered_corruption(segments, record, snapshot_index, position, reader)) return batch;
  }
  return std::nullopt;
}

void set_segment_range(const SegmentSet& segments, LogPosition start_position, LogScan& scan) {
  const std::size_t segment_size_bytes = segments.get_segment_size_bytes();
  scan.end_sequence = (scan.last_batch.position / segment_size_bytes) + 1;
  scan.first_sequence = start_position / segment_size_bytes;
  while (scan.first_sequence > 0 && segments.find_segment((scan.first_sequence - 1) * segment_size_bytes) != nullptr) {
    --scan.first_sequence;
  }
}

void replay_batches(const SegmentSet& segments, const MetadataRecord& record, Index snapshot_index, BatchReader& reader,
                    EntryReplayer& replayer, LogScan& scan) {
  std::optional<Batch> batch = read_start_batch(segments, record, snapshot_index, reader);
  if (!batch) return;
  const BatchHeader start_header = batch->header;
  do {
    if (!replayer.add_batch(*batch)) {
      scan.damage = fmt::format("the batch at log position {} with first_index={} does not continue the log",
                                batch->header.position, batch->header.first_index);
      break;
    }
    scan.last_batch = batch->header;
    if (scan.last_batch.get_end_position() % segments.get_segment_size_bytes() == 0) {
      scan.segment_tails.push_back(scan.last_batch);
    }
    batch = read_next_batch(segments, record, snapshot_index, scan.last_batch, reader);
  } while (batch);
  if (scan.last_batch.size_bytes == 0) return;
  // Of a last batch that the snapshot covers, the log needs only the header.
  while (scan.damage.empty() && can_skip_corruption(scan.last_batch, snapshot_index)) {
    const std::optional<BatchHeader> header = reader.read_header(scan.last_batch.get_end_position());
    if (!header || header->last_index > snapshot_index || !is_next_batch(*header, scan.last_batch, record)) break;
    scan.last_batch = *header;
  }

  set_segment_range(segments, start_header.position, scan);
  scan.log_start_index = std::max(record.log_start_index, scan.last_batch.log_start_index);
  // The older segments were not read, and their last writes may have been lost while in flight.
  if (scan.last_batch.durable_position < start_header.position) {
    scan.log_start_index = std::max(scan.log_start_index, start_header.first_index);
  }
}

std::string find_missing_file(const SegmentSet& segments, const MetadataRecord& record) {
  const std::size_t file_count = std::min(record.segment_count, segments.get_segments().size());
  for (std::size_t number = 0; number < file_count; ++number) {
    const Segment& segment = segments.get_segments()[number];
    if (!segment.file) return fmt::format("{} is missing or too short", segment.name);
  }
  return {};
}

// A power loss leaves a segment's first header entirely old or entirely new. So if the log ends with a full segment,
// one without an intact header is no torn tail, and may have continued the log.
std::string find_erased_segment(const SegmentSet& segments, const MetadataRecord& record, LogPosition end_position) {
  const Segment* next_segment = segments.find_segment(end_position);
  if (end_position % segments.get_segment_size_bytes() != 0) return {};
  if (next_segment != nullptr && next_segment->is_header_intact) return {};
  for (const Segment& segment : segments.get_segments() | std::views::take(record.segment_count)) {
    if (segment.is_header_intact || segment.is_header_discarded) continue;
    return fmt::format("{} has no intact header, and may have held the log from position {}", segment.name,
                       end_position);
  }
  return {};
}

// Returns the highest durable_position of this generation's headers in `segment`, from `offset` on.
LogPosition find_durable_position(const SegmentSet& segments, const Segment& segment, std::uint64_t offset,
                                  std::uint64_t write_generation, const AlignedBuffer& buffer) {
  LogPosition durable_position = 0;
  for (; offset < segments.get_segment_size_bytes(); offset += buffer.get_bytes().size()) {
    const Bytes bytes = buffer.read_file(*segment.file, offset);
    for (std::size_t start = 0; start < bytes.size(); start += segments.get_block_size_bytes()) {
      const auto header = segments.decode_batch_header(bytes.subspan(start), offset + start);
      if (header && header->write_generation == write_generation) {
        durable_position = std::max(durable_position, header->durable_position);
      }
    }
  }
  return durable_position;
}

// Returns whether the device cannot read the batch that may start at `offset`, which is then no torn tail.
bool is_batch_unreadable(const SegmentSet& segments, const Segment& segment, std::uint64_t offset,
                         LogPosition position) {
  try {
    const AlignedBuffer block(segments.get_block_size_bytes());
    segment.file->read_at(offset, block.get_bytes());
    const auto header = segments.decode_batch_header(block.get_bytes(), offset);
    if (header && header->position == position)
      segment.file->read_at(offset, AlignedBuffer(header->size_bytes).get_bytes());
    return false;
  } catch (const UnreadableBlock&) {
    return true;
  }
}

}  // namespace

std::string describe_lost_range(LogPosition end_position, LogPosition durable_position) {
  return fmt::format("the log is unreadable at position {}, but was durable up to position {}", end_position,
                     durable_position);
}

LogScan scan_log(const SegmentSet& segments, const MetadataRecord& record, const EntryId& snapshot_id,
                 std::size_t transfer_size_bytes, const EntryCallback& on_entry, const TailCallback& on_tail) {
  LogScan scan{.last_id = snapshot_id, .log_start_index = snapshot_id.index + 1};
  if (record.log_start_index > snapshot_id.index + 1) {
    scan.damage = fmt::format("the log starts at index {}, but the newest intact snapshot ends at index {}",
                              record.log_start_index, snapshot_id.index);
    return scan;
  }
  BatchReader reader(segments, transfer_size_bytes);
  EntryReplayer replayer(snapshot_id, on_entry);
  replay_batches(segments, record, snapshot_id.index, reader, replayer, scan);
  scan.last_id = replayer.get_last_id();
  if (on_tail) on_tail(scan, replayer.get_delivered_index());
  replayer.finish_replay();
  if (replayer.is_history_obsolete()) scan.log_start_index = snapshot_id.index + 1;

  if (scan.damage.empty()) scan.damage = find_missing_file(segments, record);
  return scan;
}

std::string find_damage_without_marker(const SegmentSet& segments, const MetadataFile& metadata, const LogScan& scan,
                                       std::size_t transfer_size_bytes) {
  if (!scan.damage.empty()) return scan.damage;
  if (metadata.has_corrupt_record()) return "a metadata record is corrupt";
  const LogPosition end_position = scan.last_batch.get_end_position();
  const std::uint64_t end_sequence = end_position / segments.get_segment_size_bytes();
  const AlignedBuffer buffer(round_up(transfer_size_bytes, segments.get_block_size_bytes()));
  for (const Segment& segment : segments.get_segments()) {
    const bool is_free_or_older = segment.sequence == kNoSequence || segment.sequence < end_sequence;
    if (!segment.file || (segment.is_header_intact && is_free_or_older)) continue;
    const std::uint64_t offset =
        segment.sequence == end_sequence ? end_position % segments.get_segment_size_bytes() : 0;
    const bool may_hold_next_batch =
        segment.sequence == end_sequence ||
        (!segment.is_header_intact && end_position % segments.get_segment_size_bytes() == 0);
    if (may_hold_next_batch && is_batch_unreadable(segments, segment, offset, end_position)) {
      return fmt::format("the device cannot read the log at position {}", end_position);
    }
    const LogPosition durable_position =
        find_durable_position(segments, segment, offset, metadata.get_record().write_generation, buffer);
    if (durable_position > end_position) return describe_lost_range(end_position, durable_position);
  }
  return find_erased_segment(segments, metadata.get_record(), end_position);
}

}  // namespace flatlog
