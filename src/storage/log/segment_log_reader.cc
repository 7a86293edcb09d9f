#include "storage/log/segment_log_reader.h"

#include <algorithm>
#include <utility>

#include "base/logging.h"

namespace flatlog {

SegmentLogReader::SegmentLogReader(const SegmentSet& segments, LogState& log_state, const SnapshotStore& snapshots,
                                   std::size_t transfer_size_bytes, ReadMode mode)
    : segments_(segments),
      log_state_(log_state),
      snapshots_(snapshots),
      batch_reader_(segments, transfer_size_bytes, mode),
      max_output_bytes_(std::max(transfer_size_bytes, kMaxEntryBytes)) {}

LogReader::Result SegmentLogReader::read_entries(Index first_index, Index last_index) {
  CHECK_LE(first_index, last_index);
  const std::atomic<Index>& first_retained_index = log_state_.statistics.first_retained_index;
  if (first_index < first_retained_index) return {.status = ReadStatus::kNotRetained};
  const LogTail tail = log_state_.durable_tail.load();
  batch_reader_.set_end_position(tail.end_position);
  output_.clear();
  output_.reserve(max_output_bytes_);
  const bool is_sequential =
      first_index == next_index_ && first_index <= last_run_index_ && tail.run_position == last_run_position_;
  const bool needs_batch = std::exchange(is_batch_released_, false);
  const bool has_cursor = is_sequential && (!needs_batch || load_batch_at_index(batch_position_, first_index));
  if (has_cursor || seek_index(first_index, tail)) copy_entries(std::min(last_index, last_run_index_));
  if (output_.empty() || first_index < first_retained_index) {
    next_index_ = 0;
    return {.status = classify_failure(first_index)};
  }
  CHECK_GT(next_index_, first_index);
  CHECK_LE(next_index_ - 1, last_index);
  return {.entries = output_, .last_index = next_index_ - 1};
}

void SegmentLogReader::release_cache() {
  is_batch_released_ |= !std::exchange(unread_entries_, {}).empty();
  batch_reader_.release_cache();
}

// The entry at `index` is in the newest run that starts at or below it.
bool SegmentLogReader::seek_index(Index index, const LogTail& tail) {
  next_index_ = 0;
  last_run_index_ = kNoIndex;
  last_run_position_ = tail.run_position;
  LogPosition begin = tail.run_position;
  LogPosition end = tail.end_position;
  for (auto run = batch_reader_.read_header(begin); run && run->first_index > index;
       run = batch_reader_.read_header(begin)) {
    if (run->previous_run_position >= begin) return false;
    last_run_index_ = std::min(last_run_index_, run->first_index - 1);
    end = begin;
    begin = run->previous_run_position;
  }
  begin = std::max(begin, segments_.get_oldest_sequence() * segments_.get_segment_size_bytes());
  return begin < end && load_batch_at_index(search_run(index, begin, end), index);
}

bool SegmentLogReader::load_batch_at_index(LogPosition position, Index index) {
  next_index_ = 0;
  if (!load_batch(position)) return false;
  while (next_index_ < index && take_entry(unread_entries_)) ++next_index_;
  return next_index_ == index && !unread_entries_.empty();
}

// Returns the position of the last intact header in [begin, end) that starts at or below `index`, or `begin`.
LogPosition SegmentLogReader::search_run(Index index, LogPosition begin, LogPosition end) {
  const std::size_t block_size_bytes = segments_.get_block_size_bytes();
  while (end - begin > block_size_bytes) {
    const LogPosition middle = begin + ((end - begin) / block_size_bytes / 2 * block_size_bytes);
    const auto header = batch_reader_.find_header(middle, end);
    if (!header || header->first_index > index) {
      end = middle;
    } else if (header->last_index >= index) {
      return header->position;
    } else {
      begin = header->position;
    }
  }
  return begin;
}

bool SegmentLogReader::load_batch(LogPosition position) {
  const std::optional<Batch> batch = batch_reader_.read_batch(position);
  if (!batch || (next_index_ != 0 && batch->header.first_index != next_index_)) return false;
  next_index_ = batch->header.first_index;
  unread_entries_ = batch->entries;
  batch_position_ = position;
  next_position_ = batch->header.get_end_position();
  return true;
}

void SegmentLogReader::copy_entries(Index last_index) {
  while (next_index_ <= last_index && (!unread_entries_.empty() || load_batch(next_position_))) {
    const Bytes fitting = unread_entries_.first(std::min(unread_entries_.size(), max_output_bytes_ - output_.size()));
    Bytes rest = fitting;
    while (next_index_ <= last_index && take_entry(rest)) ++next_index_;
    output_.insert(output_.end(), fitting.data(), rest.data());
    unread_entries_ = unread_entries_.subspan(fitting.size() - rest.size());
    if (!unread_entries_.empty()) return;
  }
}

// An entry that the snapshot covers is dispensable, and a power loss during its segment's reuse can overwrite it.
ReadStatus SegmentLogReader::classify_failure(Index index) {
  std::atomic<Index>& first_retained_index = log_state_.statistics.first_retained_index;
  if (index < first_retained_index) return ReadStatus::kNotRetained;
  const Index snapshot_index = snapshots_.get_newest_info().last_id.index;
  if (index > snapshot_index) {
    ++log_state_.statistics.corrupt_read_count;
    return ReadStatus::kCorrupt;
  }
  const Index next_index = std::min(segments_.find_first_index_above(index), snapshot_index + 1);
  log_message(LogLevel::kWarning,
              "log entry {} is unreadable and covered by a snapshot; first_retained_index is now {}", index,
              next_index);
  raise_atomic(first_retained_index, next_index);
  return ReadStatus::kNotRetained;
}

}  // namespace flatlog
