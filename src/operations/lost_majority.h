// Decides whether a cluster can still commit.
#pragma once

#include "operations/node_statuses.h"
#include "stream/remote_log.h"

namespace flatlog {

inline constexpr Nanoseconds kSurvivorStatusTimeoutNs = 2 * kSecond;

// Returns whether a replica that has answered is a voter of the latest membership, also if each silent replica of
// `config` that these logs lack has replaced one, and a replacement was unfinished. Replicas adopt only the seal of a
// voter. `recovered_membership` counts if it is later than those of `nodes`.
bool has_current_voter(const NodeStatuses& nodes, const Config& config, const Membership& recovered_membership = {});

// A copy of a cluster that can still commit would diverge from it. Throws Error if a majority answers `client`, or if
// one may be unreachable only from this host. Returns the statuses.
NodeStatuses check_cluster_has_stopped(AdminClient& client, RemoteLog& log);

}  // namespace flatlog
