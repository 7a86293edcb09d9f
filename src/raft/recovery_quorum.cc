// The second way to form a quorum, for when fewer than a majority of voters are verified: every
// undamaged voter that answers must take part, and they must be more than a majority.
#include "base/logging.h"
#include "base/mutation.h"
#include "raft/raft.h"

namespace flatlog {

bool Raft::is_answering(const Peer& peer) const {
  if (peer.id == options_.id) return true;
  return peer.first_unanswered_ns == 0 || now_ns_ - peer.first_unanswered_ns < options_.recovery_timeout_ns;
}

bool Raft::belongs_in_recovery_set(const Peer& peer) const { return !peer.is_damaged() && is_answering(peer); }

// Such a voter's disk is known to be old, whatever an operator asserts.
bool Raft::has_returned_voter() const {
  return peers_.count_voters([&](const Peer& peer) {
    return peer.is_superseded && peer.header.recovery_state == RecoveryState::kVerified && is_answering(peer);
  }) > 0;
}

// With one or two voters, a majority is all of them, and no larger set exists. That is safe only if no other replica
// can have become a voter in entries that these disks lack. Two voters both store the addition of a learner, so one
// intact disk lists it. A single voter's old disk lists nothing, and only cluster.toml shows that the cluster has
// grown.
bool Raft::is_bare_majority_allowed() const {
  if (now_ns_ < bare_majority_deadline_ns_ && !has_returned_voter()) return true;
  const Membership& membership = log_.get_membership();
  const std::size_t voter_count = peers_.get_voters().size();
  if (voter_count > 2 || membership.member_count > voter_count) return false;
  return voter_count == 2 || is_first_start_ || options_.highest_configured_id <= membership.highest_used_id;
}

std::size_t Raft::get_min_recovery_set_size() const {
  const std::size_t quorum_size = peers_.get_quorum_size();
  if (is_bare_majority_allowed() || is_mutation_active("bare_majority")) {
    return quorum_size;
  }
  // A newly formatted replica cannot tell a new cluster from one that it never heard of.
  if (log_.get_last_index() == 0) return std::max(quorum_size + 1, peers_.get_voters().size());
  return quorum_size + 1;
}

void Raft::allow_bare_majority(Nanoseconds duration_ns) {
  bare_majority_deadline_ns_ = now_ns_ + duration_ns;
  has_new_responses_ = true;
  log_message(LogLevel::kWarning, "replica {} accepts a bare majority for {} s", options_.id, duration_ns / kSecond);
}

void Raft::fix_recovery_set() {
  const auto record = [&](Peer& peer) {
    peer.is_in_recovery_set = belongs_in_recovery_set(peer);
    peer.recorded_incarnation_id = peer.header.incarnation_id;
  };
  record(peers_.get_local());
  for (Peer* peer : peers_.get_others()) record(*peer);
}

bool Raft::has_recovery_set_changed() const {
  return peers_.count_voters([&](const Peer& peer) {
    return peer.is_in_recovery_set != belongs_in_recovery_set(peer) ||
           (peer.is_in_recovery_set && peer.recorded_incarnation_id != peer.header.incarnation_id);
  }) > 0;
}

WaitReason Raft::get_wait_reason() const {
  if (options_.is_observer || leader_id_ != 0) return WaitReason::kNone;
  if (peers_.get_local().is_damaged() || !log_.get_membership().has_voter(options_.id)) {
    return WaitReason::kAwaitingRepair;
  }
  const std::size_t quorum_size = peers_.get_quorum_size();
  const std::size_t set_size = peers_.count_voters([&](const Peer& peer) { return belongs_in_recovery_set(peer); });
  const std::size_t verified_count =
      peers_.count_voters([&](const Peer& peer) { return peer.is_verified() && is_answering(peer); });
  if (verified_count >= quorum_size || set_size >= get_min_recovery_set_size()) return WaitReason::kElection;
  if (log_.get_last_index() == 0) return WaitReason::kFirstElection;
  return set_size < quorum_size || has_returned_voter() ? WaitReason::kNoMajority : WaitReason::kBareMajority;
}

}  // namespace flatlog
