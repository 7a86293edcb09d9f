#include "storage/log/entry_replayer.h"

#include <algorithm>

namespace flatlog {
namespace {

// Returns the first entry if the others form a chain from it that matches the batch header.
std::optional<Entry> verify_batch_entries(const Batch& batch) {
  Bytes bytes = batch.entries;
  const std::optional<Entry> first_entry = take_entry(bytes);
  if (!first_entry || first_entry->header.index != batch.header.first_index) return std::nullopt;
  EntryId last_id = first_entry->get_id();
  while (const auto entry = take_entry(bytes)) {
    if (!verify_entry(*entry, last_id)) return std::nullopt;
    last_id = entry->get_id();
  }
  return bytes.empty() && last_id.index == batch.header.last_index ? first_entry : std::nullopt;
}

}  // namespace

bool EntryReplayer::add_batch(const Batch& batch) {
  const std::optional<Entry> first_entry = verify_batch_entries(batch);
  if (!first_entry || !can_follow_log(batch, *first_entry)) return false;

  const Index first_index = batch.header.first_index;
  cancel_entries(first_index);
  bool is_chained = first_index == get_last_index() + 1 && verify_entry(*first_entry, get_entry_id(first_index - 1));
  if (!is_chained && first_index <= snapshot_id_.index + 1) is_history_obsolete_ = true;
  Index commit_index = 0;
  for (Bytes bytes = batch.entries; const auto entry = take_entry(bytes);) {
    if (is_chained) {
      pending_bytes_.insert(pending_bytes_.end(), entry->payload.data() - sizeof(EntryHeader), bytes.data());
      pending_entries_.push_back({entry->get_id(), buffer_offset_ + pending_bytes_.size()});
      commit_index = std::max(commit_index, entry->header.index - entry->header.commit_distance);
    } else if (entry->get_id() == snapshot_id_) {
      is_chained = true;
      is_history_obsolete_ = false;
    }
  }
  last_disk_index_ = batch.header.last_index;
  deliver_entries(commit_index);
  return true;
}

EntryId EntryReplayer::get_entry_id(Index index) const {
  CHECK_GE(index, delivered_id_.index);
  CHECK_LE(index, get_last_index());
  return index == delivered_id_.index ? delivered_id_ : pending_entries_[index - delivered_id_.index - 1].id;
}

bool EntryReplayer::can_follow_log(const Batch& batch, const Entry& first_entry) const {
  const Index previous_index = batch.header.first_index - 1;
  if (batch.header.log_start_index > snapshot_id_.index + 1) return false;
  if (previous_index > std::max(last_disk_index_, snapshot_id_.index)) return false;
  if (previous_index < delivered_id_.index) return delivered_id_ == snapshot_id_;
  // A log that diverged before the snapshot is skipped, not refused: a later batch cancels it.
  if (previous_index == snapshot_id_.index || previous_index > get_last_index()) return true;
  return verify_entry(first_entry, get_entry_id(previous_index));
}

void EntryReplayer::cancel_entries(Index first_index) {
  while (!pending_entries_.empty() && pending_entries_.back().id.index >= first_index) pending_entries_.pop_back();
  const std::uint64_t end_offset = pending_entries_.empty() ? delivered_offset_ : pending_entries_.back().end_offset;
  pending_bytes_.resize(end_offset - buffer_offset_);
}

void EntryReplayer::deliver_entries(Index last_index) {
  Bytes bytes = Bytes(pending_bytes_).subspan(delivered_offset_ - buffer_offset_);
  while (delivered_id_.index < last_index) {
    const std::optional<Entry> entry = take_entry(bytes);
    if (!entry) break;
    CHECK_EQ(entry->header.index, delivered_id_.index + 1);
    on_entry_(*entry);
    delivered_id_ = pending_entries_.front().id;
    delivered_offset_ = pending_entries_.front().end_offset;
    pending_entries_.pop_front();
  }
  const std::size_t delivered_bytes = delivered_offset_ - buffer_offset_;
  if (delivered_bytes >= bytes.size()) {
    pending_bytes_.erase(pending_bytes_.begin(), pending_bytes_.begin() + static_cast<std::ptrdiff_t>(delivered_bytes));
    buffer_offset_ = delivered_offset_;
  }
}

}  // namespace flatlog
