// The part of `flatlog status` that comes from StatusDetails: what can be wrong while the cluster serves.
#pragma once

#include <string>

#include "cli/common_options.h"

namespace flatlog {

// Adds the cluster's `settings`, `declines`, `archive` and `warnings` to `report`, whose nodes have their details.
void add_health_json(Json& report, std::int64_t now_s);

// Returns the lines for what add_health_json added.
std::string format_health(const Json& report);

}  // namespace flatlog
