// After a rollback of the executable, replaces the state that the later executable has computed.
#pragma once

#include "node/replica_view.h"

namespace flatlog {

// Does nothing unless code that came after `code_id` has computed the newest snapshot. Then it selects the previous
// snapshot or the whole log, or downloads a snapshot, if that code has not computed them. If none exists, the snapshot
// stays. Blocks for a bounded time; for StorageOptions::review_snapshot.
void repair_rollback(const ReplicaView& replica, const CodeId& code_id, SnapshotReplacer& replacer);

}  // namespace flatlog
