#pragma once

#include "base/progress_log.h"
#include "node/replica_view.h"
#include "session/replicated_state.h"

namespace flatlog {

// For an `operation` of a Task, which the node's stop must end. `total_bytes` is 0 if it is unknown.
inline ProgressLog create_progress_log(const ReplicaView& replica, std::string_view operation,
                                       std::uint64_t total_bytes) {
  return ProgressLog(fmt::format("replica {} {}", replica.id, operation), total_bytes,
                     [&clock = replica.clock] { clock.sleep_for(0); });
}

inline void load_state(const ReplicaView& replica, SnapshotReader& reader, ReplicatedState& state) {
  reader.enable_read_ahead();
  try {
    state.load_snapshot(reader, reader.read_term_starts(),
                        create_progress_log(replica, "loads its snapshot", reader.get_info().size_bytes));
  } catch (const SnapshotUnreadable&) {
    throw;
  } catch (const std::exception&) {
    // The cause may be a chunk of another save, which only the checksum of the whole content reveals.
    reader.verify_remainder();
    throw;
  }
  reader.verify_remainder();
}

}  // namespace flatlog
