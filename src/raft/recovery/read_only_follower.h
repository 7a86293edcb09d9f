// A damaged replica before its repair. Its directory may only lack a volume, and other replicas may have the same
// fault, so it saves no term, vote or entry until the cluster has shown that it does not need this directory.
#pragma once

#include "raft/raft_context.h"

namespace flatlog {

// Refuses a request, so that its sender learns the recovery state and the incarnation id from the header.
void refuse_request(const RaftContext& context, const Peer& peer, Bytes frame);

// Returns whether `frame` comes from a leader that can repair this replica.
bool is_repair_permit(const RaftContext& context, Bytes frame);

// For a leader. Returns whether `peer` is damaged and has never been built, so that no volume can hold its data.
bool is_new_member(const RaftContext& context, const Peer& peer);

}  // namespace flatlog
