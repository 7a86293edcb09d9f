// The part of `flatlog status` that comes from StatusDetails: what can be wrong while the cluster serves.
#pragma once

#include <optional>
#include <string>

#include "cli/cluster_connection.h"
#include "cli/common_options.h"

namespace flatlog {

std::optional<std::string> get_version(const NodeStatus& node);

// Returns a node's `version`, `settings`, `results`, `certificates`, `disks` and `archive`, which are null if it has
// no details. `type` is null unless the state machine is built in.
Json make_details_json(const NodeStatus& node, const StateMachineType* type);

// Adds the cluster's `settings`, `declines`, `archive` and `warnings` to `report`, whose nodes have their details.
void add_health_json(Json& report, std::int64_t now_s);

// Returns the lines for what add_health_json added.
std::string format_health(const Json& report);

}  // namespace flatlog
