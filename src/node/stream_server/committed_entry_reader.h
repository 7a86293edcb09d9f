#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "node/replica_view.h"
#include "stream/entry_stream.h"

namespace flatlog {

// Reads committed entries for one Task: from the ring, else from the log, and from other nodes if the log is corrupt.
class CommittedEntryReader {
 public:
  explicit CommittedEntryReader(const ReplicaView& replica);

  // Returns whole entries that follow `previous_id`, up to `last_index` at most, or none if they are not available now.
  // They are valid until the next call. Throws Error if the log is corrupt and no other node retains them.
  // Precondition: last_index is committed and durable, and at least that of the previous call.
  Bytes read_entries(const EntryId& previous_id, Index last_index);

 private:
  void open_stream(const EntryId& previous_id, Index last_index);
  Bytes read_stream();

  ReplicaView replica_;
  std::vector<std::byte> buffer_;
  std::unique_ptr<LogReader> log_reader_;
  std::optional<EntryStream> stream_;
};

}  // namespace flatlog
