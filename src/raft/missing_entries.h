// A leader that fails has sent its last entries to only some followers. They pass those on to its successor, whose log
// could otherwise not win. The result is the same as if the leader's own requests had reached the successor earlier, so
// the rules for votes and commits need no change.
#pragma once

#include "raft/raft_context.h"

namespace flatlog {

// Sends one frame of the entries that follow `last_id`, if this log continues it.
void send_missing_entries(RaftContext& context, const Peer& recipient, const EntryId& last_id);

// Appends those of `entries` that continue the log in the term of its last entry. It stops before an entry that changes
// the voters or their incarnations, which a ballot must not. Returns whether it has appended any.
bool append_missing_entries(RaftContext& context, Bytes entries);

}  // namespace flatlog
