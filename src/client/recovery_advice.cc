#include "client/recovery_advice.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <tuple>
#include <vector>

namespace flatlog {
namespace {

// Of two replicas that know the same commits, the one whose reason is later in this list gives the safer advice.
constexpr std::array kReasonOrder{WaitReason::kFirstElection, WaitReason::kNoMajority,      WaitReason::kBareMajority,
                                  WaitReason::kMovedReplica,  WaitReason::kReturnedReplica, WaitReason::kElection};

// A replica with an old disk or an outdated membership may ask for a command that loses what another one holds.
// One that has a stalled disk or has diverged does not campaign, so it knows less about its peers.
auto get_rank(const ReplicaStatus* status, bool has_diverged) {
  return std::tuple(status->wait_reason != WaitReason::kRemoved, status->wait_reason != WaitReason::kAwaitingRepair,
                    status->wait_reason != WaitReason::kLaterLog, status->commit_index,
                    !has_stalled_disk(*status) && !has_diverged, std::ranges::find(kReasonOrder, status->wait_reason));
}

// Returns an empty string unless the replicas that wait for their first election hold different restored states.
std::string describe_restored_states(const std::vector<const ReplicaStatus*>& statuses) {
  std::map<std::pair<Index, std::uint64_t>, std::vector<ReplicaId>> ids_by_state;
  for (const ReplicaStatus* status : statuses) {
    if (status->wait_reason != WaitReason::kFirstElection || status->last_index == 0) continue;
    ids_by_state[{status->last_index, status->log_checksum}].push_back(status->id);
  }
  if (ids_by_state.size() < 2) return {};
  std::vector<std::string> groups;
  groups.reserve(ids_by_state.size());
  for (const auto& [state, ids] : ids_by_state) {
    groups.push_back(fmt::format("index {} on replicas {}", state.first + 1, fmt::join(ids, ", ")));
  }
  return fmt::format(
      "the replicas were restored to different indexes or from different files: as `restore` printed, the new log "
      "starts at {}. Stop all nodes, run `flatlog init` again, and restore every replica with the same --from and --to",
      fmt::join(groups, ", and at "));
}

// Returns an empty string unless replicas were removed, and none of the latest voters that they know answers.
std::string describe_lost_voters(const std::vector<const ReplicaStatus*>& statuses) {
  const auto get_membership_rank = [](const ReplicaStatus* status) { return status->membership.get_rank(); };
  const Membership& membership = std::ranges::max(statuses, {}, get_membership_rank)->membership;
  const auto is_removed = [&](const ReplicaStatus* status) {
    return status->wait_reason == WaitReason::kRemoved || membership.has_removed(status->id);
  };
  if (!std::ranges::all_of(statuses, is_removed)) return {};
  std::vector<ReplicaId> ids;
  for (const Member& member : membership.get_members()) {
    if (member.is_voter != 0 && std::ranges::count(statuses, member.id, &ReplicaStatus::id) == 0) {
      ids.push_back(member.id);
    }
  }
  if (ids.empty()) return {};
  return fmt::format(
      "each replica that answers was removed from the cluster, and the voters {} do not answer; start or reconnect "
      "them, or use a cluster.toml with the current members. Keep the files of each removed replica, since they may be "
      "the only copy. If the voters' disks are gone, see \"Lost site\" in docs/operations/runbook.md",
      fmt::join(ids, ", "));
}

// Returns a cause that no other remedy would end, or an empty string.
std::string describe_overriding_cause(const std::vector<const ReplicaStatus*>& statuses) {
  const bool is_sealed = std::ranges::count(statuses, WaitReason::kSealed, &ReplicaStatus::wait_reason) > 0;
  if (is_sealed) return get_explanation(WaitReason::kSealed);
  const std::string lost_voters = describe_lost_voters(statuses);
  return lost_voters.empty() ? describe_restored_states(statuses) : lost_voters;
}

WaitReason select_reason(const std::vector<const ReplicaStatus*>& statuses, const ReplicaStatus& reference) {
  const WaitReason reason = reference.wait_reason;
  if (reason == WaitReason::kAwaitingRepair) return reason;
  const auto is_removed_voter = [&](const ReplicaStatus* status) {
    return status->wait_reason == WaitReason::kRemoved && reference.membership.has_voter(status->id);
  };
  if (std::ranges::any_of(statuses, is_removed_voter)) return WaitReason::kRemoved;
  // A replica whose disk is stalled does not know that the others wait for it.
  const bool may_be_awaited = reason == WaitReason::kElection || has_stalled_disk(reference);
  return may_be_awaited && std::ranges::count(statuses, WaitReason::kLaterLog, &ReplicaStatus::wait_reason) > 0
             ? WaitReason::kLaterLog
             : reason;
}

bool has_answering_majority(std::span<const NodeStatus> nodes, const Membership& membership) {
  const std::size_t voter_count = std::ranges::count_if(nodes, [&](const NodeStatus& node) {
    return node.reachability == Reachability::kAnswered && membership.has_voter(node.status.id);
  });
  return voter_count >= membership.get_quorum_size();
}

}  // namespace

std::string advise_on_recovery(std::span<const NodeStatus> nodes) {
  std::vector<const ReplicaStatus*> statuses;
  for (const NodeStatus& node : nodes) {
    if (node.reachability == Reachability::kAnswered && node.status.wait_reason != WaitReason::kNone) {
      statuses.push_back(&node.status);
    }
  }
  const auto is_answering_replica = [](const NodeStatus& node) {
    return node.reachability == Reachability::kAnswered && node.status.role != Role::kObserver;
  };
  if (std::ranges::none_of(nodes, is_answering_replica)) {
    return "no replica answers; check that `flatlog serve` runs for each, and that this client can reach them";
  }
  if (statuses.empty()) return "the leader does not answer this client, or has not started to serve";
  if (std::string cause = describe_overriding_cause(statuses); !cause.empty()) return cause;
  const auto has_diverged = [&](const ReplicaStatus* status) {
    return std::ranges::any_of(nodes, [&](const NodeStatus& node) {
      return &node.status == status && node.details && node.details->result_state >= ResultState::kOutvoted;
    });
  };
  const ReplicaStatus& reference = *std::ranges::max(
      statuses, {}, [&](const ReplicaStatus* status) { return get_rank(status, has_diverged(status)); });
  WaitReason reason = select_reason(statuses, reference);
  if (reason == WaitReason::kElection && has_diverged(&reference) &&
      !has_answering_majority(nodes, reference.membership))
    reason = WaitReason::kNoMajority;
  std::string advice = get_explanation(reason);
  if (reason == WaitReason::kBareMajority && reference.membership.count_voters() <= kMaxFixedVoters) {
    advice +=
        ". One or two voters need this after every reboot; see \"One or two voters\" in docs/operations/runbook.md";
  }
  std::set<ReplicaId> moved_ids;
  for (const PeerStatus& peer : reference.peers) {
    // The flag follows from the peer's last header, which is empty if the replica has never heard it.
    if ((peer.flags & PeerStatus::kMovedFlag) != 0 && peer.is_answering != 0) moved_ids.insert(peer.id);
  }
  if (!moved_ids.empty() && (reason == WaitReason::kMovedReplica || reason == WaitReason::kReturnedReplica)) {
    advice += fmt::format(". Replicas on another host or directory: {}", fmt::join(moved_ids, ", "));
  }
  std::set<ReplicaId> stalled_ids;
  std::set<ReplicaId> damaged_ids;
  for (const ReplicaStatus* status : statuses) {
    if (status->recovery_state == RecoveryState::kDamaged && reference.membership.has_voter(status->id)) {
      damaged_ids.insert(status->id);
    }
    if (has_stalled_disk(*status)) stalled_ids.insert(status->id);
  }
  if (!stalled_ids.empty()) advice += fmt::format(". Replicas with a stalled disk: {}", fmt::join(stalled_ids, ", "));
  if (reason == WaitReason::kNoMajority && !damaged_ids.empty()) {
    advice += fmt::format(
        ". Damaged voters: {}; check that their volumes are mounted. See \"Missing volume\" and \"Lost site\" in "
        "docs/operations/runbook.md",
        fmt::join(damaged_ids, ", "));
  }
  return advice;
}

}  // namespace flatlog
