// The archives and the live log as one stream.
#pragma once

#include "archive/archive_stream.h"
#include "stream/log_stream.h"

namespace flatlog {

// It reads from the nodes. When none has the next entry, it reads the archives to their end, and then returns to the
// nodes. The checksum chain is verified across each change.
class ChainedStream final : public LogStream {
 public:
  // `archive` may be null, and otherwise outlives the stream.
  explicit ChainedStream(EntryStream live, ArchiveStream* archive = nullptr);
  // Without a cluster. It finishes at the end of the archives if last_index is kMaxIndex.
  ChainedStream(ArchiveStream& archive, const ReadPosition& position, Index last_index);

  // As EntryStream::read_entries, whose exceptions it throws only if the archives lack the next entry too. It also
  // throws as ArchiveStream::read_entries does, but ArchiveGap only without a cluster.
  Bytes read_entries(Nanoseconds timeout_ns) override;
  void seek_after_entry(const EntryId& previous) override;
  std::optional<SnapshotInfo> download_snapshot(const SnapshotHandler& handle_snapshot) override;

  [[nodiscard]] LogStreamStatus get_status() const override;
  [[nodiscard]] const ArchiveReader* get_archive() const override {
    return archive_ == nullptr ? nullptr : &archive_->get_reader();
  }
  [[nodiscard]] Nanoseconds get_monotonic_ns() const override;

 private:
  [[nodiscard]] bool is_finished() const { return is_archive_exhausted_ || previous_.index >= last_index_; }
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
