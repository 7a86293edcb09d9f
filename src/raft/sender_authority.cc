#include "raft/sender_authority.h"

namespace flatlog {

bool is_sender_authorized(const RaftContext& context, ReplicaId sender_id, Bytes frame, ReplicaId live_leader_id) {
  const Membership& latest = context.log.get_membership();
  const Membership& committed = context.log.get_committed_membership();
  if (latest.has_voter(sender_id) || committed.has_voter(sender_id)) return true;

  const auto header = load_struct<PeerHeader>(frame);
  Term term = header.term;
  if (PeerMessageType{header.frame.type} == PeerMessageType::kVoteRequest) {
    term = std::max(term, load_struct<VoteRequest>(frame).proposed_term);
  }
  // A leader that has removed itself finishes its term.
  if (sender_id == live_leader_id) return term <= context.state.term;
  const bool is_learner = latest.find_member(sender_id) != nullptr;
  // Before the first commit, the membership comes from a cluster.toml, which proves no removal.
  const bool is_removed = !is_learner && context.log.get_commit_index() != 0 && committed.has_removed(sender_id);
  if (is_removed || term > context.state.term + kMaxNonVoterTermStep) return false;
  // Entries that this log lacks may have made the sender a voter. A leader that is heard sends those entries.
  if (live_leader_id == 0) return true;
  return is_learner && live_leader_id == context.options.id && is_response(header.frame.type);
}

bool is_learner_authorized(const RaftContext& context, ReplicaId sender_id, const PeerHeader& header, bool is_leader) {
  // The key that a voter had as a learner stays valid, and must not acknowledge or vote in its name.
  if (context.log.may_be_voter(sender_id)) return false;
  return PeerMessageType{header.frame.type} == PeerMessageType::kCommitNotice ||
         (is_leader && is_response(header.frame.type));
}

}  // namespace flatlog
