// The evaluation of the state checksums that `flatlog admin checksum` has collected.
#pragma once

#include "operations/node_statuses.h"

namespace flatlog {

// Returns whether the node has details, and the last state check found no majority.
bool has_disputed_state(const NodeStatus& node);

// Throws Error with the operator's next step, unless `nodes` have equal checksums and include each voter that may have
// caused a dispute. `nodes` are not empty, and have the checksums of one index.
void check_state_checksums(const NodeStatuses& nodes, const Membership& membership);

}  // namespace flatlog
