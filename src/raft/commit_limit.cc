#include "raft/commit_limit.h"

#include <algorithm>

namespace flatlog {
namespace {

bool has_intact_quorum(const RaftContext& context) {
  const auto has_deleted_file = [&](const Peer& peer) {
    return context.is_local(peer) ? context.disk.has_deleted_file : peer.header.is_log_full == kLogHasDeletedFile;
  };
  const auto is_intact = [&](const Peer& peer) {
    return context.is_answering(peer) && !peer.is_damaged() && !has_deleted_file(peer);
  };
  return context.peers.count_voters(is_intact) >= context.peers.get_quorum_size();
}

}  // namespace

Index limit_commit_index(const RaftContext& context, const Replicator& replicator, Index index) {
  const ReplicatedLog& log = context.log;
  if (index <= log.get_commit_index()) return index;
  const Index intact_index = context.peers.get_quorum_value(
      [&](const Peer& peer) { return replicator.get_progress(peer).intact_match_index; });
  if (index <= intact_index) return index;
  // A damaged voter is rebuilt, and a new leader serves reads, only after a commit. ReplyRouter does not acknowledge
  // the commands that this commits, and the leader admits no others.
  const bool needs_deleted_files = !has_intact_quorum(context);
  const auto awaits_rebuild = [&](const Peer& peer) { return context.is_answering(peer) && peer.is_damaged(); };
  if (needs_deleted_files && context.peers.count_voters(awaits_rebuild) > 0) return index;
  // Other entries commit, so that elections, reads and backups work.
  for (Index limit = std::max(intact_index, log.get_commit_index()); limit < index; ++limit) {
    const EntryHeader header = log.get_ring().get_entry(limit + 1).header;
    if (needs_deleted_files && header.term < context.state.term) continue;
    if (header.type == EntryType::kCommand || header.type == EntryType::kMembership) return limit;
  }
  return index;
}

}  // namespace flatlog
