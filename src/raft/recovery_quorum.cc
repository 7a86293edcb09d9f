#include "raft/recovery_quorum.h"

#include "base/logging.h"

namespace flatlog {

void RecoveryQuorum::allow_bare_majority(Nanoseconds duration_ns) {
  bare_majority_deadline_ns_ = context_.now_ns + duration_ns;
  log_message(LogLevel::kWarning, "replica {} accepts a bare majority for {} s", context_.options.id,
              duration_ns / kSecond);
}

void RecoveryQuorum::start_round() {
  PerPeer<RoundMember> members{};
  const auto record_member = [&](const Peer& peer) {
    const RoundMember& previous = get_member(peer);
    const bool is_still_pending =
        previous.pending_since_ns != 0 && previous.incarnation_id == peer.header.incarnation_id;
    members[context_.peers.get_slot_index(peer)] = {belongs_in_set(peer), peer.header.incarnation_id,
                                                    is_still_pending ? previous.pending_since_ns : context_.now_ns};
  };
  record_member(context_.peers.get_local());
  for (const Peer* peer : context_.peers.get_others()) record_member(*peer);
  members_ = members;
}

std::uint64_t RecoveryQuorum::get_recorded_incarnation_id(const Peer& peer) const {
  return get_member(peer).incarnation_id;
}

bool RecoveryQuorum::has_set_changed() const {
  return context_.peers.count_voters([&](const Peer& peer) {
    const RoundMember& member = get_member(peer);
    return member.is_in_set != belongs_in_set(peer) ||
           (member.is_in_set && member.incarnation_id != peer.header.incarnation_id);
  }) > 0;
}

bool RecoveryQuorum::is_overdue(const Peer& peer) const {
  const RoundMember& member = get_member(peer);
  return !context_.is_local(peer) && member.pending_since_ns != 0 &&
         member.incarnation_id == peer.header.incarnation_id &&
         context_.now_ns - member.pending_since_ns >= context_.options.recovery_timeout_ns;
}

// Each further member tolerates one more old disk, so a slow voter is waited for. After the recovery timeout it counts
// as unreachable, even if it answers while it catches up, provided that the others are enough.
bool RecoveryQuorum::belongs_in_set(const Peer& peer) const {
  if (!is_eligible(peer)) return false;
  const auto is_timely = [&](const Peer& voter) { return is_eligible(voter) && !is_overdue(voter); };
  return !is_overdue(peer) || context_.peers.count_voters(is_timely) < get_min_set_size();
}

// Such a voter's disk is known to be old, whatever an operator asserts.
bool RecoveryQuorum::has_returned_voter() const {
  return context_.peers.count_voters([&](const Peer& peer) {
    return peer.is_superseded() && peer.header.recovery_state == RecoveryState::kVerified &&
           context_.is_answering(peer);
  }) > 0;
}

// With one or two voters, a majority is all of them, and no larger set exists. That is safe only if no other replica
// can have become a voter in entries that these disks lack. Two voters both store the addition of a learner, so one
// intact disk lists it. A single voter's old disk lists nothing, and only cluster.toml shows that the cluster has
// grown.
bool RecoveryQuorum::is_bare_majority_allowed() const {
  if (context_.now_ns < bare_majority_deadline_ns_ && !has_returned_voter()) return true;
  const Membership& membership = context_.log.get_membership();
  const std::size_t voter_count = context_.peers.get_voters().size();
  if (voter_count > 2 || membership.member_count > voter_count) return false;
  return voter_count == 2 || is_first_start_ || context_.options.highest_configured_id <= membership.highest_used_id;
}

std::size_t RecoveryQuorum::get_min_set_size() const {
  const std::size_t quorum_size = context_.peers.get_quorum_size();
  if (is_bare_majority_allowed()) return quorum_size;
  // A newly formatted replica cannot tell a new cluster from one that it never heard of.
  if (context_.log.get_last_index() == 0) return std::max(quorum_size + 1, context_.peers.get_voters().size());
  return quorum_size + 1;
}

WaitReason RecoveryQuorum::get_wait_reason() const {
  const PeerTable& peers = context_.peers;
  if (peers.get_local().is_damaged() || !context_.log.get_membership().has_voter(context_.options.id)) {
    return WaitReason::kAwaitingRepair;
  }
  const std::size_t set_size = peers.count_voters([&](const Peer& peer) { return is_eligible(peer); });
  const std::size_t verified_count =
      peers.count_voters([&](const Peer& peer) { return peer.is_verified() && context_.is_answering(peer); });
  if (verified_count >= peers.get_quorum_size() || set_size >= get_min_set_size()) return WaitReason::kElection;
  if (context_.log.get_last_index() == 0) return WaitReason::kFirstElection;
  return set_size < peers.get_quorum_size() || has_returned_voter() ? WaitReason::kNoMajority
                                                                    : WaitReason::kBareMajority;
}

}  // namespace flatlog
