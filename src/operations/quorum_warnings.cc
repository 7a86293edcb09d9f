#include "operations/quorum_warnings.h"

#include "operations/status_text.h"

namespace flatlog {
namespace {

using Warnings = std::vector<std::string>;

// A writer that waits for a free segment also counts as a stalled disk.
bool has_full_log(const ReplicaStatus& status) { return status.log_free_bytes == 0; }

std::string describe_impairment(const ClusterView& view, ReplicaId id) {
  const NodeStatus* node = view.find_node(id);
  if (node == nullptr) return "is unreachable";
  const ReplicaStatus& status = node->status;
  if (has_stalled_disk(status)) return has_full_log(status) ? "has a full log" : "has a stalled disk";
  if (status.recovery_state != RecoveryState::kVerified) return fmt::format("is {}", get_recovery_state_name(status));
  if (!has_deleted_file(*node)) return "lags, has no log space or is cut off from the leader";
  return view.is_partitioned(id) ? "has a deleted file and is cut off from the leader" : "has a deleted file";
}

void check_stalled_disks(const ClusterView& view, Warnings& warnings) {
  for (const NodeStatus& node : view.get_nodes()) {
    if (!has_answered(node) || view.is_observer(node.id) || !has_stalled_disk(node.status)) continue;
    warnings.push_back(fmt::format("replica {} cannot vote, because its {}", node.id,
                                   has_full_log(node.status) ? "log is full" : "disk is stalled"));
  }
}

void check_fault_tolerance(const ClusterView& view, Warnings& warnings) {
  std::vector<std::string> causes;
  for (const ReplicaId id : view.list_voters()) {
    if (!view.is_working(id)) causes.push_back(fmt::format("voter {} {}", id, describe_impairment(view, id)));
  }
  if (causes.empty()) return;
  const std::size_t working_count = view.list_working_voters().size();
  const bool tolerates_failure = working_count > view.get_membership().get_quorum_size();
  warnings.push_back(
      fmt::format("only {} of {} voters store new entries ({}){}", working_count, view.list_voters().size(),
                  fmt::join(causes, "; "),
                  tolerates_failure ? "" : ", so one more failure ends all commits. Do not stop a working voter"));
}

void check_sites(const ClusterView& view, Warnings& warnings) {
  for (const SiteStatus& site : list_sites(view.get_leader(), view.get_leader_details().placements)) {
    if (!site.is_critical) continue;
    const bool holds_half = 2 * site.voter_ids.size() >= view.list_voters().size();
    warnings.push_back(fmt::format(
        "the loss of site {} would stop the cluster: it has {} of the {} working voters. {}", site.name,
        site.working_voter_count, view.list_working_voters().size(),
        holds_half ? "Place less than half of the voters in each site" : "Restore the voters of the other sites"));
  }
}

// A restarted voter is damaged, and only a majority of the others can rebuild it.
bool has_spare_voter(const ClusterView& view) {
  if (!view.has_leader()) return false;
  const std::size_t voter_count = std::ranges::count_if(view.list_voters(), [&](ReplicaId id) {
    const NodeStatus* node = view.find_node(id);
    return view.is_working(id) ||
           (node != nullptr && has_deleted_file(*node) && node->status.recovery_state == RecoveryState::kVerified &&
            !has_stalled_disk(node->status) && !view.is_partitioned(id));
  });
  return voter_count > view.get_membership().get_quorum_size();
}

void check_deleted_files(const ClusterView& view, Warnings& warnings) {
  NodesByValue nodes;
  bool may_include_voter = false;
  for (const NodeStatus& node : view.get_nodes()) {
    if (!has_deleted_file(node)) continue;
    nodes["deleted"].push_back(node.id);
    may_include_voter |= !view.has_leader() || view.get_membership().has_voter(node.id);
  }
  if (nodes.empty()) return;
  const char* advice = "and then restart one such node at a time";
  if (may_include_voter && !has_spare_voter(view)) {
    advice = view.has_leader() && view.list_voters().size() <= kMaxFixedVoters
                 ? "and restore it as a new cluster. Do not restart such a voter: no majority could rebuild it"
                 : "and restart no such voter until there is a leader and a working majority without it";
  }
  warnings.push_back(fmt::format(
      "files in use were {}, and are lost at a stop. Undo a rename or a mount. Otherwise run `flatlog backup`, {}",
      describe_values(nodes), advice));
}

void check_unconfirmed_results(const ClusterView& view, Warnings& warnings) {
  const std::vector<DetailedNode> replicas = view.list_detailed_nodes(NodeSet::kReplicas);
  // A restart loses deleted files. check_deleted_files says when that is safe.
  const bool is_restart_safe = std::ranges::none_of(replicas, [](const DetailedNode& replica) {
    return replica.details.result_state != ResultState::kConsistent && replica.details.has_deleted_file != 0;
  });
  for (const DetailedNode& leader : replicas) {
    const std::uint64_t awaited_id = leader.details.awaited_voter_id;
    if (awaited_id == 0) continue;
    const bool has_diverged = std::ranges::any_of(replicas, [&](const DetailedNode& replica) {
      return replica.id == awaited_id && replica.details.result_state == ResultState::kDiverged;
    });
    if (has_diverged) {
      warnings.push_back(fmt::format(
          "leader {} refuses all commands and queries: too many voters have diverged for a majority to confirm its "
          "results{}",
          leader.id, is_restart_safe ? ". Restart them with the previous executable, one at a time" : ""));
      continue;
    }
    warnings.push_back(fmt::format(
        "leader {} refuses all commands and queries: it waits for voter {} to confirm its results, because others have "
        "diverged. Start or reconnect that voter{}",
        leader.id, awaited_id, is_restart_safe ? ", or restart the diverged ones with the previous executable" : ""));
  }
}

void check_result_states(const ClusterView& view, Warnings& warnings) {
  NodesByValue states;
  for (const DetailedNode& node : view.list_detailed_nodes()) {
    const ResultState state = node.details.result_state;
    if (state != ResultState::kConsistent) states[get_name(state)].push_back(node.id);
  }
  if (states.empty()) return;
  warnings.push_back(
      fmt::format("the state machine's results differ between nodes ({}), and these answer no client. See "
                  "\"Diverged results\" in docs/operations/runbook.md",
                  describe_values(states)));
}

}  // namespace

std::vector<std::string> list_quorum_warnings(const ClusterView& view) {
  Warnings warnings;
  if (view.has_leader()) {
    check_fault_tolerance(view, warnings);
    check_sites(view, warnings);
  } else {
    check_stalled_disks(view, warnings);
  }
  check_deleted_files(view, warnings);
  check_unconfirmed_results(view, warnings);
  check_result_states(view, warnings);
  return warnings;
}

}  // namespace flatlog
