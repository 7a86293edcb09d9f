#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "storage/log/batch_reader.h"

namespace flatlog {

using EntryCallback = std::function<void(const Entry&)>;

// Turns batches in disk order into the log that follows a snapshot. It holds an entry back until a
// later entry's commit_distance covers it or the log ends, so it never delivers a cancelled entry.
class EntryReplayer {
 public:
  EntryReplayer(const EntryId& snapshot_id, EntryCallback on_entry)
      : snapshot_id_(snapshot_id), on_entry_(std::move(on_entry)), delivered_id_(snapshot_id) {}

  // Returns false, and changes nothing, if `batch` is malformed or continues a log that is not on this disk.
  [[nodiscard]] bool add_batch(const Batch& batch);
  // Delivers the remaining entries.
  void finish_replay() { deliver_entries(get_last_index()); }

  [[nodiscard]] Index get_delivered_index() const { return delivered_id_.index; }
  // Includes the entries that are held back.
  [[nodiscard]] EntryId get_last_id() const { return get_entry_id(get_last_index()); }
  // Whether the entries on disk up to the snapshot's index are not those that the snapshot covers.
  [[nodiscard]] bool is_history_obsolete() const { return is_history_obsolete_; }

 private:
  struct PendingEntry {
    EntryId id;
    std::uint64_t end_offset = 0;  // In the stream of all pending bytes.
  };

  [[nodiscard]] Index get_last_index() const { return delivered_id_.index + pending_entries_.size(); }
  [[nodiscard]] EntryId get_entry_id(Index index) const;
  [[nodiscard]] bool can_follow_log(const Batch& batch, const Entry& first_entry) const;
  void cancel_entries(Index first_index);
  void deliver_entries(Index last_index);

  EntryId snapshot_id_;
  EntryCallback on_entry_;
  EntryId delivered_id_;
  Index last_disk_index_ = 0;
  bool is_history_obsolete_ = false;
  std::deque<PendingEntry> pending_entries_;
  std::vector<std::byte> pending_bytes_;
  std::uint64_t buffer_offset_ = 0;  // Stream offset of pending_bytes_[0].
  std::uint64_t delivered_offset_ = 0;
};

}  // namespace flatlog
