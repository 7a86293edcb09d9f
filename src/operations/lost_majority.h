// Decides whether a cluster can still commit.
#pragma once

#include "operations/node_statuses.h"

namespace flatlog {

NodeStatuses check_cluster_has_stopped(const Config& config, AdminClient& client);

}  // namespace flatlog
