#include "operations/maintenance.h"

#include <fmt/format.h>

#include "base/check.h"

namespace flatlog {
namespace {

std::string explain_refused_drain(const ClusterView& view, ReplicaId id) {
  std::string causes;
  for (const ReplicaId other_id : view.list_voters()) {
    if (other_id == id || (view.is_working(other_id) && !view.is_drained(other_id))) continue;
    causes += fmt::format("; voter {} is {}", other_id, view.is_drained(other_id) ? "drained" : "not working");
  }
  return fmt::format("do not stop replica {}: commits need {} of the {} voters{}", id,
                     view.get_membership().get_quorum_size(), view.get_membership().count_voters(), causes);
}

bool is_other_undrained_voter(const ClusterView& view, ReplicaId other_id, ReplicaId id) {
  return other_id != id && view.get_membership().has_voter(other_id) && !view.is_drained(other_id);
}

std::size_t get_drain_quorum_size(const Membership& membership, ReplicaId id) {
  return membership.has_voter(id) ? membership.get_quorum_size() : 0;
}

// Concurrent drains may each have counted the other's replica in their probes, and the leader a stalled disk instead.
void wait_for_undrained_quorum(ClusterOperator& cluster, ReplicaId id, Index probe_index) {
  cluster.wait_for_view([&](const ClusterView& view) -> std::string {
    const std::size_t stored_count = std::ranges::count_if(view.get_leader().peers, [&](const PeerStatus& peer) {
      return is_other_undrained_voter(view, peer.id, id) && peer.match_index >= probe_index;
    });
    if (stored_count >= get_drain_quorum_size(view.get_membership(), id)) return {};
    return fmt::format("{}. Only {} undrained voters have stored index {}, so run `flatlog admin undrain --replica {}`",
                       explain_refused_drain(view, id), stored_count, probe_index, id);
  });
}

}  // namespace

ReplicaId drain_replica(ClusterOperator& cluster, ReplicaId id, Nanoseconds duration_ns) {
  CHECK_GT(duration_ns, 0);
  const Index probe_index = cluster.probe_disks(
      [id](const ClusterView& view, ReplicaId each) { return is_other_undrained_voter(view, each, id); },
      [id](const Membership& membership) { return get_drain_quorum_size(membership, id); });
  try {
    cluster.send_record(RequestType::kDrainReplica, DrainRequest{id, duration_ns});
  } catch (const RefusalError& error) {
    if (error.get_reason() != Reason::kReplicaNotCaughtUp) throw;
    throw RefusalError(error.get_status(), error.get_reason(), explain_refused_drain(cluster.wait_for_view(), id));
  }
  wait_for_undrained_quorum(cluster, id, probe_index);
  ReplicaId leader_id = 0;
  cluster.run_steps([&](const ClusterView& view) {
    leader_id = view.get_leader().id;
    if (leader_id != id) return true;
    std::vector<ReplicaId> other_ids = view.list_voters();
    std::erase(other_ids, id);
    leader_id = cluster.transfer_leadership(view.select_successor(other_ids));
    return true;
  });
  return leader_id;
}

void undrain_replica(ClusterOperator& cluster, ReplicaId id) {
  cluster.send_record(RequestType::kDrainReplica, DrainRequest{.replica_id = id});
}

Index remove_member(ClusterOperator& cluster, ReplicaId id) {
  cluster.probe_disks(
      [id](const ClusterView& view, ReplicaId each) { return is_other_undrained_voter(view, each, id); },
      [id](const Membership& membership) {
        return membership.has_voter(id) ? ((membership.count_voters() - 1) / 2) + 1 : 0;
      });
  return cluster.send_to_leader(RequestType::kRemoveMember, MemberRequest{id}).index;
}

std::vector<ReplicaId> wait_until_healthy(ClusterOperator& cluster, ReplicaId id) {
  const auto list_nodes = [id](const ClusterView& view) { return id == 0 ? view.list_voters() : std::vector{id}; };
  const auto is_observer = [id](const NodeConfig& node) { return node.id == id && node.is_observer; };
  std::optional<Index> index;
  cluster.wait_for_view();
  cluster.probe_disks(
      [&](const ClusterView& view, ReplicaId each) { return std::ranges::count(list_nodes(view), each) > 0; });
  return list_nodes(cluster.wait_for_view([&](const ClusterView& view) {
    if (id != 0 && view.get_membership().find_member(id) == nullptr &&
        std::ranges::none_of(cluster.get_config().nodes, is_observer)) {
      throw_error("node {} is neither a member nor a configured observer; see `flatlog status`", id);
    }
    index = index.value_or(view.get_leader().commit_index);
    std::vector<std::string> problems;
    for (const ReplicaId node_id : list_nodes(view)) problems.push_back(view.describe_problem(node_id, *index));
    std::erase(problems, "");
    return fmt::to_string(fmt::join(problems, "; "));
  }));
}

}  // namespace flatlog
