#include "operations/lost_majority.h"

#include <fmt/format.h>

#include <set>
#include <tuple>

#include "stream/remote_log.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kStatusTimeoutNs = 2 * kSecond;
// Election timeouts until no node follows a leader that has lost its majority: it steps down, its followers time out,
// and their observers cease to be current.
constexpr int kLeaderExpiryTimeoutCount = 10;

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
    return has_answered(node) && membership.has_voter(node.id) && node.status.recovery_state != RecoveryState::kDamaged;
  });
  if (voter_count < membership.get_quorum_size() && find_serving_leader(nodes) == 0) return;
  throw_error(
      "the cluster has not lost its majority, and can continue; see `flatlog status`, or copy it with `flatlog "
      "backup`");
}

// A replica handles no message until it has saved a new term, and an observer fetches nothing while its ring is full.
[[noreturn]] void throw_stalled_disk(ReplicaId id) {
  throw_error(
      "node {} cannot report whether there is a leader, because its disk is stalled or its log is full; retry after "
      "its "
      "write completes or its volume has space. "
      "If the other replicas are certain to be lost, use `flatlog backup --lost-replicas`, `flatlog init` and `flatlog "
      "restore` instead",
      id);
}

// A replica that was removed or cannot save its vote keeps an old leader_id, so that alone proves nothing.
bool follows_leader(const NodeStatus& node, const NodeStatuses& nodes, RemoteLog& log) {
  if (!has_answered(node)) return false;
  if (const ReplicaStatus& status = node.status; status.role != Role::kObserver) {
    if (status.leader_id == 0) return false;
    const auto leader = std::ranges::find(nodes, status.leader_id, &NodeStatus::id);
    if (leader != nodes.end() && has_answered(*leader)) return leader->status.role == Role::kLeader;
    if (status.last_index == 0) return true;  // It is never current.
    const auto* const peer = std::ranges::find(status.peers, status.leader_id, &PeerStatus::id);
    if (peer != status.peers.end()) return peer->is_answering != 0;
  }
  try {
    // An observer never knows a leader, and a lagging replica's membership may lack it.
    const LogEnd log_end = log.query_node({.id = node.id, .address = node.address});
    return StreamTiming(log.get_config()).is_current(log_end.staleness_ns);
  } catch (const StreamFailure&) {
    return false;  // create_backup reports it if the log is needed.
  }
}

// An observer that is catching up is not current. If it is ahead of all other answering nodes, its source is elsewhere.
void check_observer_has_no_source(const NodeStatuses& nodes, AdminClient& client, const Config& config) {
  const NodeStatus& latest = *std::ranges::max_element(nodes, {}, [](const NodeStatus& node) {
    return std::pair(node.status.commit_index, node.status.role != Role::kObserver);
  });
  if (latest.status.role != Role::kObserver) return;
  LinuxClock().sleep_for(kLeaderExpiryTimeoutCount * config.election_timeout_ns);
  for (const NodeStatus& node : client.get_statuses(kStatusTimeoutNs)) {
    if (node.id != latest.id || !has_answered(node)) continue;
    if (node.status.last_index > latest.status.last_index) {
      throw_error(
          "observer {} still receives entries from a node that does not answer; run `flatlog status` on the observer's "
          "host, and check the network and the addresses in --config",
          node.id);
    }
    if (node.status.durable_index < node.status.last_index) throw_stalled_disk(node.id);
  }
}

}  // namespace

// A copy of a cluster that can still commit would diverge from it, and the majority may be unreachable only from this
// host. Returns the last statuses.
NodeStatuses check_cluster_has_stopped(const Config& config, AdminClient& client) {
  RemoteLog log(config);
  const Nanoseconds deadline_ns = read_monotonic_ns() + (kLeaderExpiryTimeoutCount * config.election_timeout_ns);
  for (;;) {
    const bool has_timed_out = read_monotonic_ns() >= deadline_ns;
    NodeStatuses nodes = client.get_statuses(kStatusTimeoutNs);
    check_majority_is_lost(nodes, log);
    const auto follower =
        std::ranges::find_if(nodes, [&](const NodeStatus& node) { return follows_leader(node, nodes, log); });
    const auto stalled_node = std::ranges::find_if(nodes, has_stalled_disk, &NodeStatus::status);
    if (follower == nodes.end() && stalled_node == nodes.end()) {
      check_observer_has_no_source(nodes, client, config);
      return nodes;
    }
    if (has_timed_out) {
      if (follower == nodes.end()) throw_stalled_disk(stalled_node->id);
      throw_error(
          "node {} still follows a leader, so the cluster has not lost its majority; run `flatlog status` on that "
          "node's host, and check the network and the addresses in --config",
          follower->id);
    }
    LinuxClock().sleep_for(StreamTiming(config).heartbeat_interval_ns);
  }
}

}  // namespace flatlog
