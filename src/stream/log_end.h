// The end of one node's log, which may hold acknowledged commands that the node does not know to be committed.
#pragma once

#include <vector>

#include "stream/stream_connection.h"

namespace flatlog {

struct LogEnd {
  ReplicaId node_id = 0;
  Index commit_index = 0;
  bool is_up_to_date = false;  // The node leads, or follows a leader.
  // The entries above commit_index, verified except for the first one's header checksum.
  std::vector<std::byte> entries;
  EntryId last_id;  // Of `entries`; zeros if it is empty.
};

// Reads the answer to the kReadUncommitted request of `connection`. Throws StreamFailure.
LogEnd read_log_end(StreamConnection& connection);

// Returns the entries above `committed_id` of the most up-to-date log that contains that entry, by the comparison of
// Raft's election (section 5.4.1 of the paper). The result points into `log_ends`.
Bytes select_uncommitted_entries(const std::vector<LogEnd>& log_ends, const EntryId& committed_id);

}  // namespace flatlog
