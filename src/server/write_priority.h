// Which log writes give way to the writes of other replicas on the same device. See journal/follower-faults.md.
#pragma once

#include "stream/replica_view.h"

namespace flatlog {

// Returns for how long replica `id` may prolong the write of the batch around `middle_index`. If that entry is
// committed, the majority is ahead of this replica and does not wait for it. A leader yields only briefly, because it
// transfers leadership if a write stalls or its backlog grows.
inline Nanoseconds get_yield_timeout_ns(const Config& config, ReplicaId id, const PublishedState& published,
                                        Index middle_index) {
  constexpr Nanoseconds kLeaderTimeoutDivisor = 50;
  constexpr Nanoseconds kFollowerTimeoutNs = 2 * kSecond;
  if (published.commit_index.load(std::memory_order_relaxed) < middle_index) return 0;
  const bool is_leader = published.leader_notice.load().leader_id == id;
  return is_leader ? config.disk_stall_timeout_ns / kLeaderTimeoutDivisor : kFollowerTimeoutNs;
}

}  // namespace flatlog
