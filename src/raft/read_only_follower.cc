// A damaged replica before its repair. Its directory may only lack a volume, and other replicas may have the same
// fault, so it saves no term, vote or entry until the cluster has shown that it does not need this directory.
#include "raft/raft.h"

namespace flatlog {

// Requests are answered, so that their senders learn the recovery state and the incarnation id from the header.
void Raft::handle_frame_read_only(const Peer& peer, const PeerHeader& header, Bytes frame) {
  const PeerMessageType type{header.frame.type};
  if (type == PeerMessageType::kPreVoteRequest || type == PeerMessageType::kVoteRequest) {
    const PeerMessageType response_type =
        type == PeerMessageType::kVoteRequest ? PeerMessageType::kVoteResponse : PeerMessageType::kPreVoteResponse;
    const VoteResponse refusal{.header = make_header(response_type, sizeof(VoteResponse)),
                               .proposed_term = load_struct<VoteRequest>(frame).proposed_term,
                               .candidate_incarnation_id = header.incarnation_id};
    host_.send_frame(peer, view_bytes(refusal));
  }
  if (type != PeerMessageType::kAppendRequest) return;
  // Without a stream id, the response acknowledges nothing.
  const AppendResponse response{.header = make_header(PeerMessageType::kAppendResponse, sizeof(AppendResponse)),
                                .status = AppendStatus::kBusy};
  host_.send_frame(peer, view_bytes(response));

  // The leader's state alone proves too little: it stays verified after its followers have restarted without their
  // volumes. A round for this incarnation was committed after this start, by a quorum that holds every earlier commit.
  const auto request = load_struct<AppendRequest>(frame);
  if (header.term < state_.term || header.recovery_state != RecoveryState::kVerified || request.rejoin_index == 0 ||
      request.recipient_incarnation_id != state_.incarnation_id) {
    return;
  }
  is_repair_allowed_ = true;
  become_follower(peer.id);
  reset_election_deadline();
}

}  // namespace flatlog
