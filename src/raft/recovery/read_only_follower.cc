#include "raft/recovery/read_only_follower.h"

namespace flatlog {

void refuse_request(const RaftContext& context, const Peer& peer, Bytes frame) {
  const auto header = load_struct<PeerHeader>(frame);
  const PeerMessageType type{header.frame.type};
  if (type == PeerMessageType::kPreVoteRequest || type == PeerMessageType::kVoteRequest) {
    const VoteResponse refusal{.header = context.make_header(get_response_type(type), sizeof(VoteResponse)),
                               .proposed_term = load_struct<VoteRequest>(frame).proposed_term,
                               .candidate_incarnation_id = header.incarnation_id};
    context.host.send_frame(peer, view_bytes(refusal));
  } else if (type == PeerMessageType::kAppendRequest) {
    // Without a stream id, the response acknowledges nothing.
    const AppendResponse refusal{.header = context.make_header(get_response_type(type), sizeof(AppendResponse)),
                                 .status = AppendStatus::kBusy};
    context.host.send_frame(peer, view_bytes(refusal));
  }
}

// The leader's state alone proves too little: it stays verified after its followers have restarted without their
// volumes. A round for this incarnation was committed after this start, by a quorum that holds every earlier commit.
bool is_repair_permit(const RaftContext& context, Bytes frame) {
  if (PeerMessageType{load_struct<FrameHeader>(frame).type} != PeerMessageType::kAppendRequest) return false;
  const auto request = load_struct<AppendRequest>(frame);
  return request.header.term >= context.state.term && request.header.recovery_state == RecoveryState::kVerified &&
         request.rejoin_index != 0 && request.recipient_incarnation_id == context.state.incarnation_id;
}

// A founder can acknowledge entries before its first record, but no voter becomes a learner.
bool is_new_member(const RaftContext& context, const Peer& peer) {
  return peer.header.recovery_state == RecoveryState::kDamaged && !context.log.may_be_voter(peer.id) &&
         context.log.find_incarnation_id(peer.id) == 0;
}

}  // namespace flatlog
