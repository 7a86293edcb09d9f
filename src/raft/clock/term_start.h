#pragma once

#include "raft/candidate.h"

namespace flatlog {

// Returns the first anchor of the leader that `ballot` has elected. Its clock is not ahead of any clock that gave a
// command in the log its timestamp, unless the wall clocks must measure an outage.
ClockAnchor make_first_anchor(const RaftContext& context, const Ballot& ballot);

}  // namespace flatlog
