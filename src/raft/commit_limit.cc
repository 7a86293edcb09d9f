#include "raft/commit_limit.h"

#include <algorithm>

namespace flatlog {
namespace {

// A damaged voter is rebuilt only after a commit. The leader admits no command in this state, so this concerns only
// those that it admitted before it learned of the deletion.
bool does_rebuild_need_deleted_files(const RaftContext& context) {
  const auto has_deleted_file = [&](const Peer& peer) {
    return context.is_local(peer) ? context.disk.has_deleted_file : peer.header.is_log_full == kLogHasDeletedFile;
  };
  const auto awaits_rebuild = [&](const Peer& peer) { return context.is_answering(peer) && peer.is_damaged(); };
  const auto is_intact = [&](const Peer& peer) {
    return context.is_answering(peer) && !peer.is_damaged() && !has_deleted_file(peer);
  };
  const PeerTable& peers = context.peers;
  return peers.count_voters(awaits_rebuild) > 0 && peers.count_voters(is_intact) < peers.get_quorum_size();
}

}  // namespace

Index limit_commit_index(const RaftContext& context, const Replicator& replicator, Index index) {
  const ReplicatedLog& log = context.log;
  if (index <= log.get_commit_index()) return index;
  const Index intact_index = context.peers.get_quorum_value(
      [&](const Peer& peer) { return replicator.get_progress(peer).intact_match_index; });
  if (index <= intact_index || does_rebuild_need_deleted_files(context)) return index;
  // Other entries commit, so that elections, reads and backups work.
  for (Index limit = std::max(intact_index, log.get_commit_index()); limit < index; ++limit) {
    const EntryType type = log.get_ring().get_entry(limit + 1).header.type;
    if (type == EntryType::kCommand || type == EntryType::kMembership) return limit;
  }
  return index;
}

}  // namespace flatlog
