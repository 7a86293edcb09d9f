#include "storage/log/salvage_reader.h"

#include <algorithm>
#include <functional>

#include "storage/files.h"

namespace flatlog {

SalvageReader::SalvageReader(Disk& disk, const DirectoryIdentity& identity, const StorageOptions& options)
    : buffer_(round_up(options.transfer_size_bytes, get_slot_size_bytes(disk))) {
  const AlignedBuffer header_buffer(get_slot_size_bytes(disk));
  for (std::size_t number = 0; number < options.segment_count; ++number) {
    std::unique_ptr<File> file = open_existing_file(disk, get_segment_name(number));
    const Bytes block = file ? header_buffer.read_file(*file, 0) : Bytes();
    if (block.size() < sizeof(BatchHeader)) continue;
    const auto header = load_struct<BatchHeader>(block);
    const bool is_free = header.prefix.magic == kBatchMagic && header.size_bytes == 0 && header.first_index == 0;
    if (is_free) continue;
    const bool is_intact = decode_record<BatchHeader>(block, identity.salt).has_value();
    remaining_segments_.push_back({std::move(file), header.position, is_intact ? header.first_index : kNoIndex});
  }
  std::ranges::sort(remaining_segments_, std::greater{}, &SegmentFile::position);
}

LogReader::Result SalvageReader::read_entries(Index first_index, Index last_index) {
  if (offset_ == 0) skip_segments_below(first_index);
  if (remaining_segments_.empty()) return {.status = ReadStatus::kNotRetained};
  const Bytes transfer = buffer_.read_file(*remaining_segments_.back().file, offset_);
  offset_ += transfer.size();
  unparsed_bytes_.insert(unparsed_bytes_.end(), transfer.begin(), transfer.end());
  const bool is_file_end = transfer.size() < buffer_.get_bytes().size();
  entries_.clear();
  take_intact_entries(is_file_end ? sizeof(EntryHeader) : kMaxEntryBytes, first_index, last_index);
  if (is_file_end) {
    remaining_segments_.pop_back();
    unparsed_bytes_.clear();
    offset_ = 0;
  }
  return {.entries = entries_};
}

// A segment has no needed entry if the next one starts at or below first_index.
void SalvageReader::skip_segments_below(Index first_index) {
  while (remaining_segments_.size() > 1 && remaining_segments_.back().first_index != kNoIndex &&
         remaining_segments_.end()[-2].first_index <= first_index) {
    remaining_segments_.pop_back();
  }
}

// After a batch header, padding or a corrupt entry, the next entry may start at any word.
void SalvageReader::take_intact_entries(std::size_t min_size_bytes, Index first_index, Index last_index) {
  Bytes bytes = unparsed_bytes_;
  while (bytes.size() >= min_size_bytes) {
    Bytes remaining = bytes;
    const std::optional<Entry> entry = take_entry(remaining);
    if (!entry || entry->header.payload_checksum != compute_payload_checksum(entry->payload)) {
      remaining = bytes.subspan(sizeof(std::uint64_t));
    } else if (entry->header.index >= first_index && entry->header.index <= last_index) {
      entries_.insert(entries_.end(), bytes.data(), remaining.data());
    }
    bytes = remaining;
  }
  unparsed_bytes_.erase(unparsed_bytes_.begin(), unparsed_bytes_.end() - std::ssize(bytes));
}

}  // namespace flatlog
