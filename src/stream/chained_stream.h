// The archives and the live log as one stream. Subscribers, audit readers and the event server all read through this.
#pragma once

#include "archive/archive_stream.h"
#include "stream/entry_stream.h"

namespace flatlog {

// It reads from the nodes. When none has the next entry, it reads the archives to their end, and then returns to the
// nodes. The checksum chain is verified across each change.
class ChainedStream {
 public:
  // `archive` may be null, and otherwise outlives the stream.
  ChainedStream(EntryStream live, ArchiveStream* archive = nullptr);  // NOLINT(google-explicit-constructor)
  // Without a cluster. It finishes at the end of the archives if last_index is kMaxIndex.
  ChainedStream(ArchiveStream& archive, const ReadPosition& position, Index last_index);

  // As EntryStream::read_entries, whose exceptions it throws only if the archives lack the next entry too. It also
  // throws as ArchiveStream::read_entries does, but ArchiveGap only without a cluster.
  Bytes read_entries(Nanoseconds timeout_ns);
  // As in EntryStream.
  void seek_after_entry(const EntryId& previous);
  // As in EntryStream. Throws Error without a cluster.
  std::optional<SnapshotInfo> download_snapshot(const SnapshotHandler& handle_snapshot);

  [[nodiscard]] bool is_finished() const { return is_archive_exhausted_ || previous_.index >= last_index_; }
  [[nodiscard]] const EntryId& get_previous_id() const { return previous_; }
  [[nodiscard]] Index get_next_index() const { return previous_.index + 1; }
  // Null without a cluster. Its position is not this stream's while the archives are read.
  [[nodiscard]] const EntryStream* get_live_stream() const { return live_ ? &*live_ : nullptr; }
  // Null without archives.
  [[nodiscard]] const ArchiveReader* get_archive() const { return archive_ ? &archive_->get_reader() : nullptr; }
  // See EntryStream. Returns nullopt while the archives are read.
  [[nodiscard]] std::optional<Index> get_first_available_index() const {
    return is_reading_archive_ ? std::nullopt : live_->get_first_available_index();
  }
  [[nodiscard]] Nanoseconds get_monotonic_ns() const;

 private:
  Bytes read_live_entries(Nanoseconds timeout_ns);
  Bytes read_only_archive();
  Bytes read_archive();
  // Both return no entries at a gap. The second also does at damage, because a node may have that entry.
  Bytes read_archive_until_gap();
  Bytes read_archive_until_error();

  std::optional<EntryStream> live_;
  ArchiveStream* archive_;
  EntryId previous_;
  Index last_index_;
  bool is_reading_archive_;
  bool is_archive_exhausted_ = false;  // Only without a cluster.
  Nanoseconds search_time_ns_ = 0;     // When the archives may next be searched before the nodes' final answer.
};

}  // namespace flatlog
