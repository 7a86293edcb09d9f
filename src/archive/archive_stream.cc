#include "archive/archive_stream.h"

#include "base/units.h"
#include "protocol/entry_chain.h"

namespace flatlog {
namespace {

constexpr std::size_t kBatchBytes = 256 * kKibibyte;

[[noreturn]] void throw_conflict(Index index) {
  throw LogConflict(fmt::format(
      "the archived entry {} does not have the checksum of the position, so one of them is of another history; use the "
      "archive of this cluster, or reconcile the commands that were read up to that index",
      index));
}

}  // namespace

void ArchiveStream::open_cursor(const EntryId& previous) {
  cursor_.reset();
  reader_ =
      ArchiveReader(directories_, make_archive_origin(reader_.get_cluster_id(), reader_.get_state_machine_name()));
  cursor_.emplace(reader_, previous.index + 1, previous).ignore_uncommitted_files();
  last_id_ = previous;
}

Bytes ArchiveStream::read_entries(const EntryId& previous, Index last_index) {
  entries_.clear();
  entries_.reserve(kBatchBytes + kMaxEntryBytes);
  try {
    if (!cursor_ || previous != last_id_) open_cursor(previous);
    while (last_id_.index < last_index && entries_.size() < kBatchBytes) {
      const std::optional<Entry> entry = cursor_->read_entry();
      if (!entry) break;
      if (last_id_.term == 0 && last_id_.checksum != 0 && !verify_entry(*entry, last_id_)) {
        throw_conflict(last_id_.index);
      }
      const Bytes bytes = cursor_->get_entry_bytes(*entry);
      entries_.insert(entries_.end(), bytes.begin(), bytes.end());
      last_id_ = entry->get_id();
    }
  } catch (const Error&) {
    cursor_.reset();
    if (entries_.empty()) throw;  // Otherwise the next call repeats the error.
  } catch (...) {
    cursor_.reset();
    throw;
  }
  if (entries_.empty()) cursor_.reset();
  return entries_;
}

void ArchiveStream::check_position(const EntryId& previous) const {
  if (!is_index_only(previous)) return;
  const EntryId id = std::ranges::max(reader_.find_last_ids(previous.index), {}, &EntryId::index);
  if (id.index < previous.index) {
    throw_error("index {} was requested, but the files end before index {}", previous.index + 1, id.index + 1);
  }
  if (previous.checksum != 0 && previous.checksum != id.checksum) throw_conflict(id.index);
}

bool ArchiveStream::starts_before(Index base_index, Nanoseconds timestamp_ns) const {
  ArchiveCursor cursor(reader_, base_index + 1, EntryId{.index = base_index});
  cursor.ignore_uncommitted_files();
  try {
    const std::optional<Entry> entry = cursor.read_entry();
    return entry && entry->header.timestamp_ns < timestamp_ns;
  } catch (const IncompleteArchive&) {
    return false;  // The scan then starts at an earlier file, and reports the damage if it needs this one.
  }
}

TimeBound ArchiveStream::find_time(Nanoseconds timestamp_ns) {
  const std::vector<Index> base_indexes = reader_.get_base_indexes();
  const auto later_file = std::partition_point(base_indexes.begin() + 1, base_indexes.end(),
                                               [&](Index index) { return starts_before(index, timestamp_ns); });
  const Index base_index = *std::prev(later_file);
  TimeBound bound{.previous = {.index = base_index}, .is_proven = base_index == 0};
  for (;;) {
    Bytes entries;
    try {
      entries = read_entries(bound.previous, kMaxIndex);
    } catch (const ArchiveGap&) {
      const Index index = reader_.find_entry_above(bound.previous.index + 1);
      if (index == kMaxIndex) return bound;
      bound = {.previous = {.index = index - 1}, .is_proven = false};
      continue;
    }
    if (entries.empty()) return bound;
    while (const std::optional<Entry> entry = take_entry(entries)) {
      if (entry->header.timestamp_ns >= timestamp_ns) return {bound.previous, bound.is_proven, true};
      bound = {entry->get_id()};
    }
  }
}

}  // namespace flatlog
