#pragma once

#include <span>
#include <string>

#include "client/admin_client.h"

namespace flatlog {

// Returns why `nodes`, of which at least one has answered, have no leader, and what to run.
std::string advise_on_recovery(std::span<const NodeStatus> nodes);

}  // namespace flatlog
