// The requests of the admin channel.
#include "node/sequencer/admission.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kMaxBareMajorityDurationNs = 24 * 3600 * kSecond;

}  // namespace

void Admission::admit_member_request(const Requester& requester, const MemberRequest& request) {
  const Index previous_last_index = log_.get_last_index();
  Reason reason = Reason::kNone;
  if (requester.type == RequestType::kTransferLeadership) {
    reason = raft_.start_transfer(request.id);
  } else if (requester.type == RequestType::kAddLearner) {
    const bool has_address = request.address.port != 0 && !request.address.get_host().empty();
    reason = has_address ? raft_.add_learner(request.id, request.address) : Reason::kMalformedFrame;
  } else if (requester.type == RequestType::kPromoteLearner) {
    reason = raft_.promote_learner(request.id);
  } else if (requester.type == RequestType::kFixMembership) {
    reason = raft_.freeze_membership();
  } else {
    reason = raft_.remove_member(request.id);
  }
  if (reason != Reason::kNone) {
    replies_.send_reply(requester, reason < Reason::kMalformedFrame ? Status::kBusy : Status::kInvalidRequest, reason);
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
  if (reason == Reason::kChangeInProgress) return replies_.send_reply(requester, Status::kBusy, reason);
  if (reason != Reason::kNone) return replies_.send_reply(requester, Status::kInvalidRequest, reason);
  defer_appended(requester, raft_.append_entry(EntryType::kNoOp));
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
