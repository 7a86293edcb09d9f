#include "raft/commit_limit.h"

#include <algorithm>

namespace flatlog {

Index limit_commit_index(const RaftContext& context, const Replicator& replicator, Index index) {
  const ReplicatedLog& log = context.log;
  if (index <= log.get_commit_index()) return index;
  const Index intact_index = context.peers.get_quorum_value(
      [&](const Peer& peer) { return replicator.get_progress(peer).intact_match_index; });
  // Other entries commit, so that a new leader serves reads unless a command is pending.
  for (Index limit = std::max(intact_index, log.get_commit_index()); limit < index; ++limit) {
    const EntryHeader header = log.get_ring().get_entry(limit + 1).header;
    if (header.type == EntryType::kCommand || header.type == EntryType::kMembership) return limit;
  }
  return index;
}

}  // namespace flatlog
