// What subscribers, audit readers and the event server read their entries from.
#pragma once

#include "archive/archive_reader.h"
#include "stream/entry_stream.h"

namespace flatlog {

// As of the last read or seek.
struct LogStreamStatus {
  EntryId previous;  // The entry before the next one.
  bool is_finished = false;
  bool is_served = false;  // By a node or an archive.
  // These four are as in EntryStream. They are empty without a cluster.
  Index commit_index = 0;
  Nanoseconds up_to_date_time_ns = 0;
  std::optional<Index> first_available_index;
  ReplicaId source_id = 0;
};

// The contracts are those of EntryStream.
class LogStream {
 public:
  virtual ~LogStream() = default;

  virtual Bytes read_entries(Nanoseconds timeout_ns) = 0;
  virtual void seek_after_entry(const EntryId& previous) = 0;
  // Throws Error without a cluster.
  virtual std::optional<SnapshotInfo> download_snapshot(const SnapshotHandler& handle_snapshot) = 0;

  [[nodiscard]] virtual LogStreamStatus get_status() const = 0;
  // Null without archives. A read lists them again, so use the result only between a failed read and the next one.
  [[nodiscard]] virtual const ArchiveReader* get_archive() const = 0;
  [[nodiscard]] virtual Nanoseconds get_monotonic_ns() const = 0;
};

}  // namespace flatlog
