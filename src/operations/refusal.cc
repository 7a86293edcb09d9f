#include "operations/refusal.h"

#include <fmt/format.h>

#include <map>

namespace flatlog {
namespace {

const char* find_remedy(Status status, Reason reason) {
  static const std::map<Reason, const char*> reason_remedies = {
      {Reason::kSessionsFull,
       "all sessions, window slots or connections are in use; raise max_sessions, max_window_slots or max_connections"},
      {Reason::kLogFull,
       "the log is full until the next snapshot, or the leader waits for a voter; see `flatlog status`, retry, and "
       "consider a larger segment_count"},
      {Reason::kChangeInProgress,
       "another membership change or transfer has not finished; retry. If this persists, check that the voters can "
       "write to their state directories"},
      {Reason::kCommandTooLarge, "a command has at most 4096 bytes"},
      {Reason::kQueryFailed,
       "the state machine threw an exception or returned too large a result; the leader's log has the cause"},
      {Reason::kPermissionDenied,
       "the certificate lacks the role, which is account_admin for set-account, clearing for --force, load and "
       "deposit, "
       "and otherwise authorizer; pass another with --certificate"},
      {Reason::kFaultInjectionDisabled, "set fault_injection = true and restart the replica"},
      {Reason::kUnknownReplica, "the replica is not a member in the required role; see `flatlog status`"},
      {Reason::kReplicaIdUsed, "a new member needs an id above every id that the cluster has used"},
      {Reason::kReplicaNotCaughtUp,
       "a replica that the change needs is not running, not verified, behind or drained; see `flatlog status` and "
       "retry"},
      {Reason::kLearnerCertificate,
       "the learner's certificate cannot vote; run `flatlog admin issue-certificate --replica ID --voter`, copy both "
       "files to its host, and retry"},
      {Reason::kUpgradeIncomplete, "a node runs version 0.3, which would ignore this; finish the upgrade first"},
      {Reason::kRevocationsFull,
       "4096 names are revoked already; see \"Replace the CA\" in docs/operations/security.md"},
      {Reason::kMemberCountOutOfRange,
       "a cluster has 1 to 8 voters, and at most 9 members; a fixed membership has 1 or 2 voters and no learner, and "
       "never changes"},
  };
  if (reason_remedies.contains(reason)) return reason_remedies.at(reason);
  if (status == Status::kNotLeader)
    return "no leader answered before the timeout, and nothing was applied; see `flatlog status`";
  if (status == Status::kOutcomeUnknown)
    return "the request may or may not take effect; check the result before you repeat it";
  return "nothing was applied; retry";
}

}  // namespace

std::string explain_refusal(Status status, Reason reason) {
  const std::string name =
      reason == Reason::kNone ? get_name(status) : fmt::format("{} ({})", get_name(status), get_name(reason));
  return fmt::format("{}: {}", name, find_remedy(status, reason));
}

}  // namespace flatlog
