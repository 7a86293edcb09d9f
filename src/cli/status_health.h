// The part of `flatlog status` that comes from StatusDetails.
#pragma once

#include <string>

#include "cli/common_options.h"
#include "operations/cluster_health.h"

namespace flatlog {

// Returns the fields `settings`, `declines`, `archive` and `warnings`.
Json make_health_json(const ClusterHealth& health);

// Returns whole lines.
std::string format_health(const ClusterView& view, const ClusterHealth& health);

}  // namespace flatlog
