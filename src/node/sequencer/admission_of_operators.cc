// The requests of the admin channel.
#include "node/sequencer/admission.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kMaxBareMajorityDurationNs = 24 * 3600 * kSecond;
constexpr Nanoseconds kMaxDrainDurationNs = kSecond * 3600 * 24 * 365;
constexpr std::uint8_t kOperatorRecordFeatureLevel = 3;

bool has_other_drained_voter(const Membership& membership, const DrainLeases& leases, Nanoseconds log_time_ns,
                             ReplicaId id) {
  return std::ranges::any_of(membership.get_members(), [&](const Member& member) {
    return member.id != id && member.is_voter != 0 && is_drained(leases, member.id, log_time_ns);
  });
}

}  // namespace

void Admission::refuse_request(const Requester& requester, Reason reason) {
  replies_.send_reply(requester, reason < Reason::kMalformedFrame ? Status::kBusy : Status::kInvalidRequest, reason);
}

void Admission::admit_member_request(const Requester& requester, const MemberRequest& request) {
  const Index previous_last_index = log_.get_last_index();
  Reason reason = Reason::kNone;
  if (requester.type == RequestType::kTransferLeadership) {
    reason = raft_.start_transfer(request.id);
  } else if (requester.type == RequestType::kAddLearner) {
    const bool has_address = request.address.port != 0 && !request.address.get_host().empty();
    reason = has_address ? raft_.add_learner(request.id, request.address) : Reason::kMalformedFrame;
  } else if (requester.type == RequestType::kPromoteLearner) {
    reason = check_promotion_beside_drains(request.id);
    if (reason == Reason::kNone) reason = raft_.promote_learner(request.id);
  } else if (requester.type == RequestType::kFixMembership) {
    reason = raft_.freeze_membership();
  } else {
    reason = check_removal_beside_drains(request.id);
    if (reason == Reason::kNone) reason = raft_.remove_member(request.id);
  }
  if (reason != Reason::kNone) {
    refuse_request(requester, reason);
  } else if (requester.type == RequestType::kTransferLeadership) {
    replies_.send_reply(requester, Status::kOk, Reason::kNone, log_.get_commit_index());
  } else if (log_.get_last_index() > previous_last_index) {
    replies_.defer_reply(requester, log_.get_last_index());
  } else if (reserve_space(requester, 0)) {
    // This log has the change already. Only a new commit shows that no later leader has reversed it.
    defer_appended(requester, raft_.append_entry(EntryType::kNoOp));
  }
}

void Admission::admit_wall_clock_request(const Requester& requester, const WallClockRequest& request) {
  if (!reserve_space(requester, 0)) return;
  const Reason reason = raft_.adopt_wall_clocks(request.is_cancellation != 0);
  if (reason != Reason::kNone) return refuse_request(requester, reason);
  defer_appended(requester, raft_.append_entry(EntryType::kNoOp));
}

// A leader serves only after it has applied the records of earlier terms.
bool Admission::has_unapplied_operator_record() const {
  return operator_record_id_.term == raft_.get_vote_state().term &&
         operator_record_id_.index > state_.get_applied_id().index;
}

bool Admission::has_available_voters(ReplicaId id, std::size_t quorum_size) const {
  ReplicaStatus status;
  raft_.fill_status(status);
  return count_available_voters(status, state_.get_operator_records().get_drain_leases(), raft_.get_log_time_ns(),
                                id) >= quorum_size;
}

// Raft would count a drained voter that has not been stopped yet.
Reason Admission::check_removal_beside_drains(ReplicaId id) const {
  const Membership& membership = log_.get_membership();
  if (!membership.has_voter(id)) return Reason::kNone;
  if (has_unapplied_operator_record()) return Reason::kChangeInProgress;
  const DrainLeases& leases = state_.get_operator_records().get_drain_leases();
  return !has_other_drained_voter(membership, leases, raft_.get_log_time_ns(), id) ||
                 has_available_voters(id, (membership.count_voters() - 1) / 2 + 1)
             ? Reason::kNone
             : Reason::kReplicaNotCaughtUp;
}

// A drained member may be stopped at any time, and a promotion can raise the quorum. Raft checks that the learner
// works.
Reason Admission::check_promotion_beside_drains(ReplicaId id) const {
  const Membership& membership = log_.get_membership();
  if (membership.find_member(id) == nullptr || membership.has_voter(id)) return Reason::kNone;
  if (has_unapplied_operator_record()) return Reason::kChangeInProgress;
  const DrainLeases& leases = state_.get_operator_records().get_drain_leases();
  const bool is_learner_drained = is_drained(leases, id, raft_.get_log_time_ns());
  if (!is_learner_drained && !has_other_drained_voter(membership, leases, raft_.get_log_time_ns(), id))
    return Reason::kNone;
  const std::size_t quorum_size = ((membership.count_voters() + 1) / 2) + 1;
  return has_available_voters(id, is_learner_drained ? quorum_size : quorum_size - 1) ? Reason::kNone
                                                                                      : Reason::kReplicaNotCaughtUp;
}

void Admission::admit_drain_request(const Requester& requester, const DrainRequest& request) {
  const Membership& membership = log_.get_membership();
  const auto id = static_cast<ReplicaId>(request.replica_id);
  DrainLease lease{.replica_id = id};
  Reason reason = Reason::kNone;
  if (request.duration_ns > 0) {
    lease.deadline_ns = raft_.get_log_time_ns() + std::min(request.duration_ns, kMaxDrainDurationNs);
    if (membership.has_voter(id) && !has_available_voters(id, membership.get_quorum_size()))
      reason = Reason::kReplicaNotCaughtUp;
  }
  if (id != request.replica_id || membership.find_member(id) == nullptr) reason = Reason::kUnknownReplica;
  if (log_.has_uncommitted_membership()) reason = Reason::kChangeInProgress;
  append_operator_record(requester, encode_operator_record(lease), reason);
}

void Admission::admit_revocation(const Requester& requester, const CertificateStamp& revocation) {
  Reason reason = revocation.name_hash == 0 ? Reason::kMalformedFrame : Reason::kNone;
  if (!state_.get_operator_records().has_room_for(revocation)) reason = Reason::kRevocationsFull;
  append_operator_record(requester, encode_operator_record(revocation), reason);
}

// A voter that has not been heard does not prevent a record, because a revocation cannot wait for a failed host. Nor
// does a learner, whose key may be the one to revoke.
void Admission::append_operator_record(const Requester& requester, const EntryHeader& record, Reason reason) {
  if (has_unapplied_operator_record()) reason = Reason::kChangeInProgress;
  for (const Peer* peer : raft_.get_peers().get_voters()) {
    if (peer->header.incarnation_id != 0 && peer->header.feature_level < kOperatorRecordFeatureLevel)
      reason = Reason::kUpgradeIncomplete;
  }
  if (reason != Reason::kNone) return refuse_request(requester, reason);
  if (!reserve_space(requester, 0)) return;
  operator_record_id_ = {raft_.append_entry(record, {}), raft_.get_vote_state().term};
  defer_appended(requester, operator_record_id_.index);
}

void Admission::admit_local_request(const Requester& requester, Bytes payload) {
  if (requester.type != RequestType::kSetFaults) {
    const Nanoseconds duration_ns = load_struct<BareMajorityRequest>(payload).duration_ns;
    raft_.allow_bare_majority(std::clamp<Nanoseconds>(duration_ns, 0, kMaxBareMajorityDurationNs),
                              requester.type == RequestType::kAllowMovedReplicas
                                  ? Permission::kCurrentDiskAndErasedHosts
                                  : Permission::kCurrentDisk);
  } else if (replica_.config.fault_injection) {
    faults_.store(load_struct<FaultSettings>(payload));
  } else {
    return replies_.send_reply(requester, Status::kInvalidRequest, Reason::kFaultInjectionDisabled);
  }
  replies_.send_reply(requester, Status::kOk);
}

}  // namespace flatlog
