// Converts one node's StatusDetails to the JSON of `flatlog status`.
#pragma once

#include <optional>
#include <string>

#include "cli/cluster_connection.h"
#include "cli/common_options.h"

namespace flatlog {

std::optional<std::string> get_version(const NodeStatus& node);

// Returns a node's `version`, `settings`, `results`, `certificates`, `disks` and `archive`, which are null if it has
// no details. `type` supplies the names, and may be null.
Json make_details_json(const NodeStatus& node, const StateMachineType* type);

}  // namespace flatlog
