// Which log writes give way to the writes of other replicas on the same device. See journal/follower-faults.md.
#pragma once

#include "node/replica_view.h"

namespace flatlog {

// Returns for how long replica `id` may prolong the write of the batch around `middle_index`. If that entry is
// committed, the majority is ahead of this replica and does not wait for it. The result is below the
// timeout after which a disk counts as stalled, and far below on a leader, which also transfers leadership if its
// backlog grows.
inline Nanoseconds get_yield_timeout_ns(const Config& config, ReplicaId id, const PublishedState& published,
                                        Index middle_index) {
  constexpr Nanoseconds kLeaderTimeoutDivisor = 50;
  constexpr Nanoseconds kFollowerTimeoutDivisor = 2;
  if (published.commit_index.load(std::memory_order_relaxed) < middle_index) return 0;
  const bool is_leader = published.leader_notice.load().leader_id == id;
  return config.disk_stall_timeout_ns / (is_leader ? kLeaderTimeoutDivisor : kFollowerTimeoutDivisor);
}

}  // namespace flatlog
