// The part of `flatlog status` that describes sites and the preferred leader.
#pragma once

#include <string>

#include "cli/common_options.h"
#include "protocol/placement.h"

namespace flatlog {

// Adds `sites`, `leader_priorities` and `preferred_leader_id`. The arguments are the leader's.
void add_sites_json(Json& report, const ReplicaStatus& status, const Placements& placements);
// Returns whole lines, or nothing if no voter has a site and the leader is preferred.
std::string format_sites(const Json& report);

}  // namespace flatlog
