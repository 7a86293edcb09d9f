// A replica with a deleted file keeps its entries until its process ends, and is then damaged. That suffices for
// consensus, but not for the promise that an acknowledged command is in the files of a majority.
#pragma once

#include "raft/replicator.h"

namespace flatlog {

// Returns how far the leader may commit when a quorum, with any deleted files, has stored the log up to `index`.
Index limit_commit_index(const RaftContext& context, const Replicator& replicator, Index index);

}  // namespace flatlog
