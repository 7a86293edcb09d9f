#pragma once

#include "archive/archive_reader.h"
#include "session/replicated_state.h"

namespace flatlog {

// Brings the new `state` to `last_index`, or to the end of `reader` if that is kMaxIndex.
inline void replay_archive(const ArchiveReader& reader, Index last_index, ReplicatedState& state) {
  const EntryId base_id = reader.load_snapshot(last_index, [&](SnapshotInput& input) { state.load_snapshot(input); });
  ProgressLog progress("replaying the entries");
  reader.read_entries(base_id.index + 1, last_index, base_id, [&](const Entry& entry) {
    state.apply_entry(entry);
    progress.add_bytes(get_entry_size(entry.payload.size()));
  });
  if (state.get_applied_id().index == 0) throw_error("there is no entry to restore; the first entry has index 1");
}

}  // namespace flatlog
