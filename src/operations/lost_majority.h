// Decides whether a cluster can still commit.
#pragma once

#include "operations/node_statuses.h"

namespace flatlog {

inline constexpr Nanoseconds kSurvivorStatusTimeoutNs = 2 * kSecond;

// A copy of a cluster that can still commit would diverge from it. Throws Error if a majority answers `client`, or if
// one may be unreachable only from this host. Returns the statuses. With TLS, it needs the `subscriber` certificate.
NodeStatuses check_cluster_has_stopped(const Config& config, AdminClient& client);

}  // namespace flatlog
