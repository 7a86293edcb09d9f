#pragma once

#include "raft/raft_context.h"

namespace flatlog {

// The most that one frame from outside the voters may add to the term. Elections need months to add as much.
inline constexpr Term kMaxNonVoterTermStep = Term{1} << 26;

// Returns whether `sender_id` may affect this replica with `frame`, which has at least the fixed size of its type.
// `live_leader_id` is 0 if this replica neither leads nor hears a leader.
bool is_sender_authorized(const RaftContext& context, ReplicaId sender_id, Bytes frame, ReplicaId live_leader_id);

// The further condition for a sender with a learner's certificate. It can only answer a leader that does not count it,
// and announce a later log.
bool is_learner_authorized(const RaftContext& context, ReplicaId sender_id, const PeerHeader& header, bool is_leader);

}  // namespace flatlog
