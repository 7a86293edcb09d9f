// Converts one node's StatusDetails to the JSON of `flatlog status`.
#pragma once

#include "cli/cluster_connection.h"
#include "cli/common_options.h"

namespace flatlog {

// Returns a node's `version`, `settings`, `results`, `certificates`, `disks` and `archive`, which are null if it has
// no details. `type` supplies the names.
Json make_details_json(const NodeStatus& node, const StateMachineType& type);

}  // namespace flatlog
