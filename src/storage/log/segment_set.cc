#include "storage/log/segment_set.h"

#include <algorithm>
#include <charconv>
#include <mutex>
#include <ranges>

#include "base/progress_log.h"
#include "storage/files.h"

namespace flatlog {
namespace {

// Not zero, because thin-provisioned devices may leave zero blocks unallocated.
constexpr std::byte kUnusedFill{0xa5};

// Everything else, including earlier versions, takes it for a corrupt BatchHeader.
struct DiscardedHeader {
  static constexpr std::uint32_t kMagic = 0x48444c46;  // "FLDH"

  RecordPrefix prefix;
};

}  // namespace

std::string get_segment_name(std::size_t file_number) { return fmt::format("segment-{:04}", file_number); }

SegmentSet::SegmentSet(Disk& disk, const DirectoryIdentity& identity, std::size_t segment_count)
    : disk_(disk),
      block_size_bytes_(identity.block_size_bytes),
      segment_size_bytes_(identity.segment_size_bytes),
      salt_(identity.salt),
      sequence_index_(segment_count) {
  for (std::size_t number = 0; number < segment_count; ++number)
    segments_.emplace_back().name = get_segment_name(number);
}

void SegmentSet::load_headers() {
  const AlignedBuffer buffer(block_size_bytes_);
  for (Segment& segment : segments_) {
    std::unique_ptr<File> file = open_existing_file(disk_, segment.name);
    if (!file || file->get_size_bytes() < segment_size_bytes_) continue;
    segment.file = std::move(file);
    const Bytes block = buffer.read_file(*segment.file, 0);
    segment.is_header_intact = decode_record<BatchHeader>(block, salt_).has_value();
    segment.is_header_discarded = decode_record<DiscardedHeader>(block, salt_).has_value();
    if (const auto header = decode_batch_header(block, 0)) {
      segment.first_batch = *header;
      segment.set_contents(header->position / segment_size_bytes_, header->first_index);
    }
  }
  for (Segment& segment : segments_) {
    if (segment.file && !segment.is_header_intact) load_later_header(segment);
  }
  rebuild_sequence_index();
}

// Of two files with one sequence, the first one counts.
void SegmentSet::rebuild_sequence_index() {
  for (const Segment& segment : std::views::reverse(segments_)) {
    if (segment.sequence != kNoSequence) sequence_index_[segment.sequence % sequence_index_.size()] = &segment;
  }
}

void SegmentSet::assign_sequence(Segment& segment, std::uint64_t sequence) {
  segment.sequence = sequence;
  sequence_index_[sequence % sequence_index_.size()] = &segment;
}

// A snapshot may cover the batches before the first intact header. A free segment can have leftovers with the sequence
// number of a live one.
void SegmentSet::load_later_header(Segment& segment) const {
  const auto header = find_intact_header(segment, segment_size_bytes_);
  if (!header || find_segment(header->position) != nullptr) return;
  segment.first_batch = *header;
  segment.set_contents(header->position / segment_size_bytes_, header->first_index);
}

std::optional<BatchHeader> SegmentSet::find_intact_header(const Segment& segment, std::uint64_t end_offset) const {
  const AlignedBuffer buffer(round_up(kMebibyte, block_size_bytes_));
  for (std::uint64_t offset = 0; offset < end_offset; offset += buffer.get_bytes().size()) {
    const Bytes bytes = buffer.read_file(*segment.file, offset);
    for (std::size_t start = 0; start < bytes.size() && offset + start < end_offset; start += block_size_bytes_) {
      if (const auto header = decode_batch_header(bytes.subspan(start), offset + start)) return header;
    }
  }
  return std::nullopt;
}

std::optional<std::uint64_t> SegmentSet::read_sequence(const Segment& segment, std::uint64_t end_offset) const {
  const AlignedBuffer buffer(block_size_bytes_);
  const Bytes block = buffer.read_file(*segment.file, 0);
  const bool is_header_intact = decode_record<BatchHeader>(block, salt_).has_value();
  const auto header = is_header_intact ? decode_batch_header(block, 0) : find_intact_header(segment, end_offset);
  if (header) return header->position / segment_size_bytes_;
  return is_header_intact ? std::optional(kNoSequence) : std::nullopt;
}

bool SegmentSet::try_restore_first_header(const Segment& segment, LogPosition durable_position,
                                          HeaderFault fault) const {
  const std::uint64_t sequence = segment.sequence;
  if (sequence != kNoSequence && sequence * segment_size_bytes_ >= durable_position) return false;
  const AlignedBuffer buffer(block_size_bytes_);
  const Bytes block = buffer.read_file(*segment.file, 0);
  if (block.size() < block_size_bytes_ || (fault == HeaderFault::kCorrupt && decode_record<BatchHeader>(block, salt_)))
    return true;

  const std::unique_lock lock(first_header_lock_, std::try_to_lock);
  if (!lock || segment.sequence != sequence) return false;
  if (sequence == kNoSequence) {
    write_record(*segment.file, 0, block_size_bytes_, BatchHeader{}, salt_);
  } else if (segment.first_batch.position == sequence * segment_size_bytes_) {
    store_struct(buffer.get_bytes(), segment.first_batch);
    segment.file->write_at(0, block);
    segment.file->sync_data();
  } else {
    return true;  // The header was already corrupt at startup, so its content is unknown.
  }
  log_message(LogLevel::kWarning, "rewrote the first header of {}/{}, which another process or the device had changed",
              disk_.get_path(), segment.name);
  return true;
}

void SegmentSet::retain_segments(std::uint64_t first_sequence, std::uint64_t end_sequence) {
  CHECK_LE(first_sequence, end_sequence);
  for (Segment& segment : segments_) {
    if (segment.sequence < first_sequence || segment.sequence >= end_sequence) {
      segment.set_contents(kNoSequence, kNoIndex);
    }
  }
  rebuild_sequence_index();
}

void SegmentSet::prepare_free_segments(const StorageOptions& options) {
  ProgressLog progress(
      "creating the log in " + disk_.get_path(),
      (segments_.size() - std::ranges::count_if(segments_, &Segment::is_header_intact)) * segment_size_bytes_);
  for (Segment& segment : segments_) {
    const bool has_free_header = segment.is_header_intact && segment.first_batch.size_bytes == 0;
    if (segment.sequence != kNoSequence || has_free_header) continue;
    if (!segment.is_header_intact) {
      write_whole_file(segment, options);
      progress.add_bytes(segment_size_bytes_);
    }
    write_record(*segment.file, 0, block_size_bytes_, BatchHeader{}, salt_);
  }
  disk_.sync_directory();
}

void SegmentSet::discard_corrupt_headers() {
  const AlignedBuffer buffer(block_size_bytes_);
  for (const Segment& segment : segments_) {
    if (segment.sequence == kNoSequence || segment.is_header_intact || segment.is_header_discarded) continue;
    try {
      segment.file->read_at(0, buffer.get_bytes());
    } catch (const UnreadableBlock&) {
      continue;
    }
    // A read error may have been transient.
    if (decode_record<BatchHeader>(buffer.get_bytes(), salt_)) continue;
    DiscardedHeader header;
    encode_record(header, salt_, buffer.get_bytes());
    segment.file->write_at(0, buffer.get_bytes());
    segment.file->sync_data();
  }
}

void SegmentSet::sync_files() {
  for (const Segment& segment : segments_) {
    if (segment.file) segment.file->sync_data();
  }
}

std::optional<std::size_t> SegmentSet::find_file_number(std::string_view name) const {
  const std::string_view digits = name.substr(name.rfind('-') + 1);
  std::size_t number = segments_.size();
  std::from_chars(std::to_address(digits.begin()), std::to_address(digits.end()), number);
  return number < segments_.size() && segments_[number].name == name ? std::optional(number) : std::nullopt;
}

const Segment* SegmentSet::find_segment(LogPosition position) const {
  const std::uint64_t sequence = position / segment_size_bytes_;
  const Segment* indexed = sequence_index_[sequence % sequence_index_.size()];
  if (indexed != nullptr && indexed->sequence == sequence) return indexed;
  for (const Segment& segment : segments_) {
    if (segment.sequence == sequence) return &segment;
  }
  return nullptr;
}

std::uint64_t SegmentSet::get_oldest_sequence() const {
  std::uint64_t oldest_sequence = kNoSequence;
  for (const Segment& segment : segments_) oldest_sequence = std::min(oldest_sequence, segment.sequence.load());
  return oldest_sequence;
}

Index SegmentSet::find_first_index_above(Index index) const {
  Index lowest_index = kNoIndex;
  for (const Segment& segment : segments_) {
    const Index first_index = segment.first_index;
    if (first_index > index) lowest_index = std::min(lowest_index, first_index);
  }
  return lowest_index;
}

std::uint64_t SegmentSet::find_first_needed_sequence(Index snapshot_index, LogPosition durable_position) const {
  const std::uint64_t durable_end_sequence = round_up(durable_position, segment_size_bytes_) / segment_size_bytes_;
  std::uint64_t first_sequence = 0;
  for (const Segment& segment : segments_) {
    // In this order, a concurrent recycling cannot pair a new sequence with an old first_index.
    const std::uint64_t sequence = segment.sequence;
    if (sequence < durable_end_sequence && segment.first_index <= snapshot_index + 1) {
      first_sequence = std::max(first_sequence, sequence);
    }
  }
  return first_sequence;
}

SegmentCounts SegmentSet::count_segments_above(Index index) const {
  const auto is_above = [index](Index first_index) { return first_index > index && first_index != kNoIndex; };
  return {static_cast<std::size_t>(std::ranges::count_if(segments_, is_above, &Segment::first_index)),
          segments_.size()};
}

std::optional<BatchHeader> SegmentSet::decode_batch_header(Bytes bytes, std::uint64_t offset) const {
  const auto header = decode_record<BatchHeader>(bytes, salt_);
  if (!header || header->position % segment_size_bytes_ != offset || header->size_bytes % block_size_bytes_ != 0 ||
      header->size_bytes > segment_size_bytes_ - offset ||
      sizeof(BatchHeader) + header->entry_bytes > header->size_bytes || header->first_index == 0 ||
      header->first_index > header->last_index) {
    return std::nullopt;
  }
  return header;
}

void SegmentSet::check_free_space() {
  std::uint64_t needed_bytes = 0;
  for (const Segment& segment : segments_) {
    if (segment.file) continue;
    const std::unique_ptr<File> file = open_existing_file(disk_, segment.name);
    needed_bytes += segment_size_bytes_ - std::min(segment_size_bytes_, file ? file->get_size_bytes() : 0);
  }
  if (needed_bytes > disk_.get_free_bytes()) {
    throw_error(
        "{} has {} free bytes, but segment_count={} and segment_size_bytes={} need {} more; free disk space or "
        "lower segment_count",
        disk_.get_path(), disk_.get_free_bytes(), segments_.size(), segment_size_bytes_, needed_bytes);
  }
}

void SegmentSet::write_whole_file(Segment& segment, const StorageOptions& options) {
  CHECK_EQ(segment.sequence.load(), kNoSequence);
  segment.file = disk_.open_file(segment.name);
  const std::size_t transfer_bytes = round_up(options.transfer_size_bytes, block_size_bytes_);
  const std::size_t sync_bytes = kTransfersPerSync * transfer_bytes;
  const std::size_t step_bytes = std::min(segment_size_bytes_, options.may_share_disk ? transfer_bytes : sync_bytes);
  const AlignedBuffer buffer(step_bytes, kUnusedFill);
  for (std::uint64_t offset = 0; offset < segment_size_bytes_; offset += step_bytes) {
    segment.file->write_at(offset, buffer.get_bytes().first(std::min(step_bytes, segment_size_bytes_ - offset)));
    const std::uint64_t end_offset = offset + step_bytes;
    if (end_offset % sync_bytes == 0 || end_offset >= segment_size_bytes_) segment.file->sync_data();
    if (options.pace_preparation) options.pace_preparation(step_bytes);
  }
}

}  // namespace flatlog
