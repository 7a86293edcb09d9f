#pragma once

#include "stream/entry_stream.h"

namespace flatlog {

// Returns the options for the download of an archive's snapshot, whose index is from `first_index` to `last_index`.
inline EntryStreamOptions make_archive_snapshot_options(Index first_index, Index last_index, Nanoseconds timeout_ns) {
  return {.first_index = first_index,
          .last_index = last_index,
          .unavailable_timeout_ns = timeout_ns,
          .max_interruption_count = 0,  // The attempts delay on_progress and a reload of cluster.toml.
          .retention_timeout_ns = timeout_ns,
          .is_backup = true};  // A restore starts from this snapshot, so it needs a backup's state check.
}

}  // namespace flatlog
