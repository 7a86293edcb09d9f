#include "raft/recovery/recovery_quorum.h"

#include "base/logging.h"

namespace flatlog {

void RecoveryQuorum::allow_bare_majority(Nanoseconds duration_ns, Permission permission) {
  permission_ = permission;
  permission_deadline_ns_ = context_.monotonic_ns + duration_ns;
  update_flags();
  log_message(LogLevel::kWarning, "replica {} accepts a bare majority for {} s", context_.options.id,
              duration_ns / kSecond);
}

void RecoveryQuorum::revoke_permissions() {
  permission_deadline_ns_ = 0;
  is_first_start_ = false;
  update_flags();
}

void RecoveryQuorum::update_flags() {
  next_flag_update_ns_ = context_.now_ns + context_.options.heartbeat_interval_ns;
  std::uint16_t flags = is_first_start_ ? kFirstStartFlag : 0;
  if (context_.monotonic_ns < permission_deadline_ns_) flags |= static_cast<std::uint16_t>(permission_);
  const std::size_t eligible_count = context_.peers.count_voters([&](const Peer& peer) { return is_eligible(peer); });
  // A replica that cannot campaign gets no responses, so what it knows of its peers is outdated.
  const bool has_asked_voters = context_.is_sending_requests() &&
                                context_.now_ns - context_.first_request_ns >= context_.options.recovery_timeout_ns;
  if (has_asked_voters && eligible_count <= context_.peers.get_quorum_size()) flags |= kIsolatedFlag;
  if (context_.now_ns - context_.start_ns < context_.options.recovery_timeout_ns) flags |= kRecentStartFlag;
  const auto is_silent = [&](const Peer& peer) {
    return peer.first_unanswered_ns != 0 &&
           context_.now_ns - peer.first_unanswered_ns >= context_.timing.commit_notice_interval_ns;
  };
  if (context_.peers.count_voters(is_silent) > 0) flags |= kUnresponsiveVoterFlag;
  context_.header_flags = flags;
}

std::uint16_t RecoveryQuorum::get_flags(const Peer& peer, std::uint16_t assumed_flags) const {
  return (context_.is_local(peer) ? context_.header_flags : peer.header.frame.reserved) | assumed_flags;
}

void RecoveryQuorum::start_round() {
  PerPeer<RoundMember> members{};
  const auto record_member = [&](const Peer& peer) {
    const RoundMember& previous = get_member(peer);
    const bool is_still_pending =
        previous.pending_since_ns != 0 && previous.incarnation_id == peer.header.incarnation_id;
    members[context_.peers.get_slot_index(peer)] = {belongs_in_set(peer), peer.header.incarnation_id,
                                                    is_still_pending ? previous.pending_since_ns : context_.now_ns,
                                                    is_available(peer)};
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

bool RecoveryQuorum::has_availability_changed() const {
  return context_.peers.count_voters([&](const Peer& peer) {
    return get_member(peer).is_available != is_available(peer) ||
           get_recorded_incarnation_id(peer) != peer.header.incarnation_id;
  }) > 0;
}

// An election would wait for that disk too, and only a leader's round outlasts its write. After the limit, the replicas
// report why they have no leader.
bool RecoveryQuorum::may_finish_write(const Peer& peer) const {
  constexpr int kRecoveryTimeoutCount = 4;
  return !peer.is_damaged() && context_.is_disk_stalled(peer) &&
         context_.now_ns - peer.first_unanswered_ns < kRecoveryTimeoutCount * context_.options.recovery_timeout_ns;
}

bool RecoveryQuorum::is_overdue(const Peer& peer) const {
  const RoundMember& member = get_member(peer);
  return !context_.is_local(peer) && member.pending_since_ns != 0 &&
         member.incarnation_id == peer.header.incarnation_id &&
         context_.now_ns - member.pending_since_ns >= context_.options.recovery_timeout_ns;
}

// Each further member tolerates one more old disk, so a slow voter is waited for. After the recovery timeout it counts
// as unreachable, even if it answers while it catches up, provided that the others are enough. So does an isolated
// voter, which could refuse every candidate without ever winning itself.
bool RecoveryQuorum::belongs_in_set(const Peer& peer) const {
  if (!is_eligible(peer)) return false;
  const auto is_required = [&](const Peer& voter) {
    return is_available(voter) && !(context_.is_local(voter) ? context_.disk.is_stalled : is_overdue(voter));
  };
  return is_required(peer) || !is_sufficient(select_voters(is_required));
}

bool RecoveryQuorum::has_moved(const Peer& peer) const {
  return !peer.is_verified() && context_.log.has_other_location(peer.id, peer.header.incarnation_id);
}

// Its directory has run on this host before, and the latest record names another location. So its disk is probably old.
bool RecoveryQuorum::has_returned(const Peer& peer) const {
  const std::uint64_t incarnation_id = peer.header.incarnation_id;
  if (peer.header.recovery_state == RecoveryState::kVerified) return peer.is_superseded();
  return has_moved(peer) && (incarnation_id & kNewLocationBit) == 0 &&
         !is_same_location(incarnation_id, context_.log.find_incarnation_id(peer.id));
}

// Old disks may list too few voters, and a header may be outdated. In this time, each reachable replica that has a
// later log starts a pre-vote or refuses one.
bool RecoveryQuorum::has_waited_for(const Peer& peer) const {
  if (context_.is_local(peer)) return true;
  return !peer.header.has_flag(kRecentStartFlag) && peer.first_response_ns != 0 &&
         context_.now_ns - peer.first_response_ns >= context_.options.recovery_timeout_ns;
}

bool RecoveryQuorum::knows_later_log(VoterSet set) const {
  if (context_.has_heard_later_log(context_.log.get_last_id())) return true;
  return (set & select_voters([](const Peer& peer) { return peer.knows_later_log; })).any();
}

RecoveryQuorum::SetClass RecoveryQuorum::classify_recovery_set(VoterSet set, std::uint16_t assumed_flags) const {
  const auto has_flag = [&](const Peer& peer, std::uint16_t flag) {
    return (get_flags(peer, assumed_flags) & flag) != 0;
  };
  const std::size_t quorum_size = context_.peers.get_quorum_size();
  const bool has_all_voters = set.count() == context_.peers.get_voters().size();
  // A newly formatted replica cannot tell a new cluster from one that it never heard of.
  const bool needs_all_voters = context_.has_founding_log() && !has_flag(context_.peers.get_local(), kCurrentDiskFlag);
  if (needs_all_voters && !has_all_voters) return SetClass::kInsufficient;
  // Every commit has needed, and will need, each of these voters.
  if (has_all_voters && context_.log.get_membership().is_fixed()) return SetClass::kSufficient;

  // The host that a replica has left may return as verified. A majority without both must hold the new record.
  const VoterSet unmoved =
      set & select_voters([&](const Peer& peer) { return !has_moved(peer) || has_flag(peer, kErasedHostsFlag); });
  const VoterSet current = select_voters([&](const Peer& peer) {
    if (peer.header.recovery_state == RecoveryState::kVerified) return !peer.is_superseded();
    return has_flag(peer, kCurrentDiskFlag) || (has_all_voters && has_flag(peer, kFirstStartFlag));
  });
  if ((unmoved & current).count() >= quorum_size) return SetClass::kSufficient;
  // If every voter stores the records, any majority includes one that has not returned.
  if (unmoved.count() < quorum_size && !has_all_voters) return SetClass::kInsufficient;
  return set.count() > quorum_size ? SetClass::kSufficientAfterWait : SetClass::kInsufficient;
}

bool RecoveryQuorum::is_set_complete(VoterSet set, VoterSet responders) const {
  if ((set & ~responders).any() || knows_later_log(set) || !is_sufficient_now(set)) return false;
  CHECK_GE(set.count(), context_.peers.get_quorum_size());  // No permission makes a minority sufficient.
  return true;
}

bool RecoveryQuorum::is_blocked_by_stalled_disk() const {
  const VoterSet eligible = select_voters([this](const Peer& peer) { return is_eligible(peer); });
  const VoterSet stalled = select_voters([this](const Peer& peer) { return context_.is_disk_stalled(peer); });
  return stalled.any() && !is_sufficient_now(eligible & ~stalled);
}

bool RecoveryQuorum::is_sufficient_now(VoterSet set) const {
  const SetClass set_class = classify_recovery_set(set);
  if (set_class != SetClass::kSufficientAfterWait) return set_class == SetClass::kSufficient;
  return is_sufficient(set & select_voters([this](const Peer& peer) { return has_waited_for(peer); }));
}

WaitReason RecoveryQuorum::get_wait_reason() const {
  const PeerTable& peers = context_.peers;
  if (context_.is_removed) return WaitReason::kRemoved;
  if (peers.get_local().is_damaged() || !context_.log.may_be_voter(context_.options.id))
    return WaitReason::kAwaitingRepair;
  // With a stalled disk this replica sends no request, so no peer fails to answer one. The others' requests arrive.
  const auto is_silent = [this](const Peer& peer) {
    return context_.disk.is_stalled && !context_.is_local(peer) &&
           context_.now_ns - peer.last_message_ns >= context_.options.recovery_timeout_ns;
  };
  const VoterSet set = select_voters([&](const Peer& peer) { return is_eligible(peer) && !is_silent(peer); });
  const auto count_members = [&](auto predicate) { return (set & select_voters(predicate)).count(); };
  if (count_members([](const Peer& peer) { return peer.is_verified(); }) >= peers.get_quorum_size()) {
    // A later log can show that this replica is superseded, so that its owner lacks the majority that this one counts.
    const auto stays_unelected = [this](const Peer& peer) {
      return peer.knows_later_log && peer.header.has_flag(kIsolatedFlag | kRemovedFlag) && has_waited_for(peer);
    };
    return count_members(stays_unelected) > 0 ? WaitReason::kLaterLog : WaitReason::kElection;
  }
  if (context_.lacks_recorded_membership(context_.log.get_last_id())) return WaitReason::kLaterLog;
  const auto prevents_election = [this](const Peer& peer) {
    return peer.knows_later_log && belongs_in_set(peer) &&
           (peer.header.is_disk_stalled != 0 || peer.header.has_flag(kIsolatedFlag | kRemovedFlag));
  };
  if (is_sufficient(set)) return count_members(prevents_election) > 0 ? WaitReason::kLaterLog : WaitReason::kElection;
  if (context_.has_heard_later_log(context_.log.get_last_id())) return WaitReason::kLaterLog;
  if (context_.has_founding_log() && set.count() < peers.get_voters().size()) return WaitReason::kFirstElection;
  if (set.count() < peers.get_quorum_size()) return WaitReason::kNoMajority;
  // A permission goes to every reachable replica, so none is advised while one of them seems to have an old disk.
  const bool has_returned_member = count_members([this](const Peer& peer) { return has_returned(peer); }) > 0;
  if (!has_returned_member && is_sufficient(set, kCurrentDiskFlag)) return WaitReason::kBareMajority;
  // A record that differs from a header shows a move only if neither is outdated.
  if (knows_later_log(set)) return WaitReason::kLaterLog;
  const auto has_outdated_header = [this](const Peer& peer) {
    return !context_.is_local(peer) && (has_moved(peer) || has_returned(peer)) &&
           context_.now_ns - peer.last_message_ns >= context_.options.election_timeout_ns;
  };
  if (count_members(has_outdated_header) > 0) return WaitReason::kElection;
  return has_returned_member ? WaitReason::kReturnedReplica : WaitReason::kMovedReplica;
}

}  // namespace flatlog
