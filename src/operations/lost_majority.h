// Decides whether a cluster can still commit.
#pragma once

#include "operations/node_statuses.h"
#include "stream/remote_log.h"

namespace flatlog {

inline constexpr Nanoseconds kSurvivorStatusTimeoutNs = 2 * kSecond;

// A copy of a cluster that can still commit would diverge from it. Throws Error if a majority answers `client`, or if
// one may be unreachable only from this host. Returns the statuses.
NodeStatuses check_cluster_has_stopped(AdminClient& client, RemoteLog& log);

}  // namespace flatlog
