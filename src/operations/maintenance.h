// Taking one replica out of service and back. Each function throws Error, and can be called again.
#pragma once

#include "operations/cluster_operator.h"

namespace flatlog {

// Commits a lease, unless the other working, undrained voters would be no majority. Returns the leader, which is then
// another replica. A second call renews the lease.
ReplicaId drain_replica(ClusterOperator& cluster, ReplicaId id, Nanoseconds duration_ns);
void undrain_replica(ClusterOperator& cluster, ReplicaId id);

// Returns the index of the removal, which the leader refuses unless a majority of the remaining voters works.
Index remove_member(ClusterOperator& cluster, ReplicaId id);

// Waits until the node, or every voter if `id` is 0, is healthy and has applied what was committed before the call.
// Returns those nodes.
std::vector<ReplicaId> wait_until_healthy(ClusterOperator& cluster, ReplicaId id);

}  // namespace flatlog
