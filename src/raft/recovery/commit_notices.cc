#include "raft/recovery/commit_notices.h"

#include "raft/sender_authority.h"

namespace flatlog {

void CommitNotices::run_timer(ReplicaId leader_id) {
  next_notice_ns_ = context_.now_ns + context_.timing.commit_notice_interval_ns;
  const Peer* leader = context_.peers.find_peer(leader_id);
  if (leader == nullptr || context_.disk.is_read_only) return;
  const bool is_preferred = context_.log.get_membership().has_voter(context_.options.id) &&
                            context_.peers.get_local().placement.leader_priority > leader->placement.leader_priority;
  if (is_preferred || leader->header.has_flag(kUnresponsiveVoterFlag)) send_notices(*leader);
}

void CommitNotices::send_notices(const Peer& leader) {
  const CommitNotice notice{context_.make_header(PeerMessageType::kCommitNotice, sizeof(CommitNotice)),
                            context_.log.get_ring().get_entry_id(context_.log.get_commit_index())};
  for (const Peer* peer : context_.peers.get_voters()) {
    if (peer != &leader && !context_.is_local(*peer)) context_.host.send_frame(*peer, view_bytes(notice));
  }
}

void CommitNotices::record_response(ReplicaId sender_id) {
  if (context_.peers.find_peer(sender_id) != nullptr)
    context_.peers.get_or_add_peer(sender_id).notice_response_ns = context_.now_ns;
}

bool CommitNotices::probe_majority_without(const Peer& leader) {
  send_notices(leader);
  const PeerTable& peers = context_.peers;
  const auto is_reachable = [&](const Peer& peer) {
    const Nanoseconds age_ns = context_.now_ns - peer.notice_response_ns;
    return context_.is_local(peer) || (&peer != &leader && age_ns < context_.options.election_timeout_ns);
  };
  return peers.count_voters(is_reachable) >= peers.get_quorum_size();
}

InputStatus CommitNotices::handle_notice(ReplicaId sender_id, Bytes frame) {
  if (!is_sender_authorized(context_, sender_id, frame, 0)) return InputStatus::kRejected;
  Peer& peer = context_.peers.get_or_add_peer(sender_id);
  context_.record_announcement(peer, load_struct<CommitNotice>(frame).committed_id);
  const PeerHeader response = context_.make_header(PeerMessageType::kCommitNoticeResponse, sizeof(PeerHeader));
  context_.host.send_frame(peer, view_bytes(response));
  return InputStatus::kDone;
}

}  // namespace flatlog
