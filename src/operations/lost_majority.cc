#include "operations/lost_majority.h"

#include <fmt/format.h>

#include <set>
#include <tuple>

#include "backup/hidden_nodes.h"

namespace flatlog {
namespace {

// A restart lowers a node's commit index, so each log that reaches the highest one counts. Ids are never reused, so a
// later membership has a higher id, or else fewer members, or else more voters.
const Membership& find_latest_membership(const NodeStatuses& nodes, const std::set<ReplicaId>& superseded_ids) {
  Index commit_index = 0;
  for (const NodeStatus& node : nodes) commit_index = std::max(commit_index, node.status.commit_index);
  const auto get_rank = [&](const NodeStatus& node) {
    const Membership& membership = node.status.membership;
    return std::tuple(!superseded_ids.contains(node.id), node.status.last_index >= std::max<Index>(commit_index, 1),
                      membership.highest_used_id, kMaxMembers - membership.get_members().size(),
                      membership.count_voters());
  };
  return std::ranges::max_element(nodes, {}, get_rank)->status.membership;
}

// Returns the replicas whose uncommitted entries contradict an applied entry, or end in an earlier term than another's.
std::set<ReplicaId> find_superseded_replicas(const NodeStatuses& nodes, RemoteLog& log) {
  LogEndSet logs;
  for (const NodeStatus& node : nodes) {
    if (has_answered(node) && node.status.role != Role::kObserver)
      log.read_node({.id = node.id, .address = node.address}, logs);
  }
  Term last_term = 0;
  for (const LogEnd& log_end : logs.log_ends) last_term = std::max(last_term, log_end.last_id.term);
  std::set<ReplicaId> ids;
  for (const LogEnd& log_end : logs.log_ends) {
    for (Bytes entries = log_end.entries; const std::optional<Entry> entry = take_entry(entries);) {
      const auto has_applied_other_entry = [id = entry->get_id()](const NodeStatus& node) {
        return node.status.applied_index == id.index && node.status.log_checksum != id.checksum;
      };
      if (log_end.last_id.term < last_term || std::ranges::any_of(nodes, has_applied_other_entry))
        ids.insert(log_end.node_id);
    }
  }
  return ids;
}

void check_majority_is_lost(const NodeStatuses& nodes, RemoteLog& log) {
  const Membership& membership = find_latest_membership(nodes, find_superseded_replicas(nodes, log));
  const std::size_t voter_count = std::ranges::count_if(nodes, [&](const NodeStatus& node) {
    // The seal stops a voter whose stalled disk recovers.
    return has_answered(node) && membership.has_voter(node.id) &&
           node.status.recovery_state != RecoveryState::kDamaged && !has_stalled_disk(node.status);
  });
  if (voter_count < membership.get_quorum_size() && find_serving_leader(nodes) == 0) return;
  throw_error(
      "the cluster has not lost its majority, and can continue; see `flatlog status`, or copy it with `flatlog "
      "backup`");
}

}  // namespace

bool has_current_voter(const NodeStatuses& nodes, const Config& config, const Membership& recovered_membership) {
  const auto get_rank = [](const NodeStatus& node) { return node.status.membership.get_rank(); };
  const Membership& membership = std::ranges::max(std::ranges::max_element(nodes, {}, get_rank)->status.membership,
                                                  recovered_membership, {}, &Membership::get_rank);
  const auto is_voter = [&](const NodeStatus& node) {
    return has_answered(node) && membership.has_voter(node.id) && node.status.wait_reason != WaitReason::kRemoved;
  };
  const auto is_observer = [&](ReplicaId id) {
    return std::ranges::any_of(config.nodes,
                               [id](const NodeConfig& node) { return node.id == id && node.is_observer; });
  };
  // Each such replica may have replaced a voter after the end of these logs.
  const auto may_have_joined = [&](const NodeStatus& node) {
    return !has_answered(node) && !is_observer(node.id) && !membership.has_voter(node.id) &&
           !membership.has_removed(node.id);
  };
  // A replacement passes through an even count, and the voter that it removes may never receive that entry.
  const bool may_be_replacing = membership.count_voters() % 2 == 0 && !membership.is_fixed();
  return std::ranges::count_if(nodes, is_voter) >
         std::ranges::count_if(nodes, may_have_joined) + (may_be_replacing ? 1 : 0);
}

NodeStatuses check_cluster_has_stopped(AdminClient& client, RemoteLog& log) {
  log.enable_backup_slots();
  NodeStatuses nodes = client.get_statuses(kSurvivorStatusTimeoutNs);
  check_majority_is_lost(nodes, log);
  std::vector<NodeConfig> answering_nodes;
  for (const NodeStatus& node : nodes) {
    if (has_answered(node)) answering_nodes.push_back({.id = node.id, .address = node.address});
  }
  if (const std::vector<ReplicaId> ids = check_no_node_is_hidden(log, answering_nodes); !ids.empty()) {
    throw_error(
        "nodes {} run version 0.3, or version 0.4 beside 24 or more nodes, and cannot report all nodes that they "
        "reach; "
        "restart them with this version. If one has a stalled disk, see \"Lost site\" in docs/operations/runbook.md "
        "first",
        fmt::join(ids, ","));
  }
  return nodes;
}

}  // namespace flatlog
