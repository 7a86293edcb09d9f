#pragma once

#include "operations/cluster_view.h"

namespace flatlog {

// Returns what stops the voters from committing, or would after one more failure, and which of them may be restarted.
std::vector<std::string> list_quorum_warnings(const ClusterView& view);

}  // namespace flatlog
