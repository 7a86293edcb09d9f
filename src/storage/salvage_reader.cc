#include "storage/salvage_reader.h"

#include <algorithm>
#include <functional>

namespace flatlog {

SalvageReader::SalvageReader(Disk& disk, const DirectoryIdentity& identity, const StorageOptions& options)
    : segments_(disk, identity, options.segment_count),
      buffer_(round_up(options.transfer_size_bytes, segments_.get_block_size_bytes())) {
  segments_.load_headers();
  for (const Segment& segment : segments_.get_segments()) {
    const bool is_free = segment.is_header_intact && segment.sequence == kNoSequence;
    if (segment.file && !is_free) remaining_segments_.push_back(&segment);
  }
  std::ranges::sort(remaining_segments_, std::greater{},
                    [](const Segment* segment) { return segment->sequence.load(); });
}

LogReader::Result SalvageReader::read_entries(Index first_index, Index last_index) {
  // A segment has no needed entry if the next one starts at or below first_index.
  while (offset_ == 0 && remaining_segments_.size() > 1 && remaining_segments_.end()[-2]->first_index <= first_index) {
    remaining_segments_.pop_back();
  }
  if (remaining_segments_.empty()) return {.status = ReadStatus::kNotRetained};
  entries_.clear();
  read_transfer(*remaining_segments_.back()->file, first_index, last_index);
  if (offset_ >= segments_.get_segment_size_bytes()) {
    remaining_segments_.pop_back();
    offset_ = 0;
  }
  return {.entries = entries_};
}

// Takes the batches that start within one transfer from offset_.
void SalvageReader::read_transfer(File& file, Index first_index, Index last_index) {
  const std::uint64_t start_offset = offset_;
  const Bytes transfer = buffer_.read_file(file, start_offset);
  const std::uint64_t end_offset = std::min(start_offset + transfer.size(), segments_.get_segment_size_bytes());
  if (transfer.empty()) offset_ = segments_.get_segment_size_bytes();
  while (offset_ < end_offset) {
    Bytes bytes = transfer.subspan(offset_ - start_offset);
    const std::optional<BatchHeader> header = segments_.decode_batch_header(bytes, offset_);
    if (header && header->last_index >= first_index) {
      AlignedBuffer batch;
      if (header->size_bytes > bytes.size()) {
        batch = AlignedBuffer(header->size_bytes);
        batch.read_file(file, offset_);
        bytes = batch.get_bytes();
      }
      append_intact_entries(bytes.subspan(sizeof(BatchHeader), header->entry_bytes),
                            std::max(first_index, header->first_index), std::min(last_index, header->last_index));
    }
    offset_ += header ? header->size_bytes : segments_.get_block_size_bytes();
  }
}

// A batch with a wrong checksum still has intact entries. After a corrupt one, the next may start at any word.
void SalvageReader::append_intact_entries(Bytes bytes, Index first_index, Index last_index) {
  while (bytes.size() >= sizeof(EntryHeader)) {
    Bytes remaining = bytes;
    const std::optional<Entry> entry = take_entry(remaining);
    if (!entry || entry->header.payload_checksum != compute_payload_checksum(entry->payload)) {
      remaining = bytes.subspan(sizeof(std::uint64_t));
    } else if (entry->header.index >= first_index && entry->header.index <= last_index) {
      entries_.insert(entries_.end(), bytes.data(), remaining.data());
    }
    bytes = remaining;
  }
}

}  // namespace flatlog
