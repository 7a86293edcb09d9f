// The names of protocol values in JSON, logs and metrics.
#include <array>

#include "protocol/admin_messages.h"
#include "protocol/result_record.h"

namespace flatlog {
namespace {

template <typename Enum, std::size_t kCount>
const char* find_name(Enum value, const std::array<const char*, kCount>& names, std::size_t first_value = 0) {
  const std::size_t index = static_cast<std::size_t>(value) - first_value;
  return index < kCount ? names[index] : "unknown";
}

}  // namespace

const char* get_name(Status status) noexcept {
  return find_name(status, std::array{"ok", "busy", "not_leader", "outcome_unknown", "session_expired",
                                      "result_discarded", "invalid_request"});
}

const char* get_name(Reason reason) noexcept {
  if (reason < Reason::kMalformedFrame) {
    return find_name(reason, std::array{"none", "ring_full", "window_full", "sessions_full", "log_full", "queue_full",
                                        "change_in_progress"});
  }
  return find_name(reason,
                   std::array{"malformed_frame", "command_too_large", "sequence_reused", "mark_above_sequence",
                              "window_size_out_of_range", "session_of_other_identity", "permission_denied",
                              "fault_injection_disabled", "unknown_replica", "replica_id_used", "replica_not_caught_up",
                              "member_count_out_of_range", "query_failed", "learner_certificate", "upgrade_incomplete",
                              "revocations_full", "result_too_large", "command_skipped"},
                   static_cast<std::size_t>(Reason::kMalformedFrame));
}

const char* get_name(Role role) noexcept { return find_name(role, kRoleNames); }

const char* get_name(RecoveryState state) noexcept {
  return find_name(state, std::array{"verified", "unverified", "damaged"});
}

const char* get_name(ResultState state) noexcept {
  return find_name(state, std::array{"consistent", "disputed", "outvoted", "diverged"});
}

const char* get_recovery_state_name(const ReplicaStatus& status) noexcept {
  return status.role == Role::kObserver ? "none" : get_name(status.recovery_state);
}

const char* get_name(WaitReason reason) noexcept {
  return find_name(reason,
                   std::array{"none", "election", "no_majority", "bare_majority", "first_election", "awaiting_repair",
                              "moved_replica", "returned_replica", "later_log", "removed", "sealed"});
}

const char* get_explanation(WaitReason reason) noexcept {
  switch (reason) {
    case WaitReason::kNone:
      return "";
    case WaitReason::kElection:
      return "an election is in progress, which takes recovery_timeout_ms if most hosts have rebooted";
    case WaitReason::kNoMajority:
      return "fewer than a majority of voters are reachable, undamaged and able to write; start or reconnect "
             "the others, or repair a stalled disk";
    case WaitReason::kBareMajority:
      return "only a bare majority is reachable and undamaged, and some of it restarted without its marker; start any "
             "other voter, or, if no reachable replica has an old disk, run `flatlog admin allow-bare-majority`";
    case WaitReason::kFirstElection:
      return "the first election needs every founding member, undamaged; run `flatlog serve` for each. Only if the "
             "cluster has never served, first run `flatlog format` or `restore` for each, or do without one by "
             "`flatlog admin allow-bare-majority`";
    case WaitReason::kAwaitingRepair:
      return "this replica is damaged or not a voter, and waits for a leader that the other replicas elect; if most "
             "are damaged, check that their volumes are mounted";
    case WaitReason::kMovedReplica:
      return "too few reachable voters are known to be on their last host; start any other voter. Or, if none has an "
             "old disk or runs twice, move their markers and data aside on all previous hosts, and run `flatlog admin "
             "allow-bare-majority --previous-hosts-erased`";
    case WaitReason::kReturnedReplica:
      return "a voter seems to be on a host or directory that it had left, with an old disk; stop it there, and run "
             "`flatlog serve` where it last ran, or start the other voters. See \"Moved replica\" in "
             "docs/operations/runbook.md";
    case WaitReason::kLaterLog:
      return "the replica with the latest log cannot be elected; repair its disk if that is stalled, and start or "
             "reconnect the voters that it lists. See \"Later log\" in docs/operations/runbook.md";
    case WaitReason::kRemoved:
      return "a replica was removed from the cluster, or a higher id was added before it, and a log that still lists "
             "it is outdated; use a cluster.toml with the current members, and start those. Keep the files of each "
             "removed replica until a leader serves, since they may be the only copy. See \"Removed replica\" in "
             "docs/operations/runbook.md";
    case WaitReason::kSealed:
      return "`flatlog recover` or `admin seal` has sealed this cluster, so that a new one can replace it; use the new "
             "cluster's cluster.toml. Only if no new cluster has accepted a command or will, run `flatlog admin "
             "unseal`. See \"Lost site\" in docs/operations/runbook.md";
  }
  return "unknown";
}

}  // namespace flatlog
