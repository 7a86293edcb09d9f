#include "bench/cluster_access.h"

#include <fmt/core.h>

#include <algorithm>

#include "bench/progress.h"
#include "client/admin_client.h"
#include "client/endpoint.h"
#include "config/config_file.h"
#include "os/linux_clock.h"

namespace flatlog::bench {
namespace {

constexpr Nanoseconds kOwnClusterTimeoutNs = 300 * kSecond;
constexpr Nanoseconds kSharedClusterTimeoutNs = 10 * kSecond;
constexpr Nanoseconds kCheckpointTimeoutNs = 300 * kSecond;

template <typename Field>
bool are_all_equal(const std::vector<ReplicaStatus>& statuses, Field field) {
  return std::ranges::adjacent_find(statuses, std::not_equal_to(), field) == statuses.end();
}

}  // namespace

ClusterAccess::ClusterAccess(const std::filesystem::path& config_path, BenchCluster* started_cluster)
    : own_cluster(started_cluster),
      config(load_config(config_path)),
      client(config_path),
      client_network(create_client_network(config, "client")),
      admin_network(create_client_network(config, "admin")),
      subscriber_network(create_client_network(config, "subscriber")),
      monitor(config, *client_network, events) {}

bool ClusterAccess::wait_for_cluster(const std::function<bool()>& condition, Nanoseconds timeout_ns) const {
  return wait_until(
      [&] {
        if (own_cluster != nullptr) own_cluster->throw_if_node_exited();
        return condition();
      },
      timeout_ns);
}

std::string ClusterAccess::describe_nodes() const {
  LinuxClock clock;
  std::string text;
  for (const NodeStatus& node : AdminClient(config, *client_network, clock, Channel::kClient).get_statuses(kSecond)) {
    const ReplicaStatus& status = node.status;
    text += fmt::format("\nnode {}: ", node.id);
    text += node.reachability != Reachability::kAnswered
                ? node.error
                : fmt::format("{}, {}, term {}, applied_index {}, state_checksum_index {}", get_name(status.role),
                              get_recovery_state_name(status), status.term, status.applied_index,
                              status.state_checksum_index);
  }
  return own_cluster != nullptr ? text + own_cluster->read_log_tails() : text;
}

ReplicaStatus ClusterAccess::wait_for_leader(Index min_applied_index) const {
  const Nanoseconds timeout_ns = own_cluster != nullptr ? kOwnClusterTimeoutNs : kSharedClusterTimeoutNs;
  const Nanoseconds start_ns = read_monotonic_ns();
  std::optional<ReplicaStatus> leader;
  const auto has_current_leader = [&] {
    leader = find_leader(monitor.get_statuses_since(start_ns));
    return leader && leader->applied_index >= min_applied_index;
  };
  if (!wait_for_cluster(has_current_leader, timeout_ns) || !leader) {
    throw_error("no leader served for {} s; start a majority of the replicas:{}", timeout_ns / kSecond,
                describe_nodes());
  }
  return *leader;
}

std::vector<ReplicaId> ClusterAccess::wait_for_catch_up() const {
  const Index commit_index = wait_for_leader().commit_index;
  std::vector<ReplicaId> ids;
  const auto are_nodes_caught_up = [&] {
    const std::vector<ReplicaStatus> statuses = monitor.get_recent_statuses();
    const std::optional<ReplicaStatus> leader = find_leader(statuses);
    ids.clear();
    for (const ReplicaStatus& status : statuses) {
      if (leader && is_caught_up(status, *leader, commit_index)) ids.push_back(status.id);
    }
    return leader && ids.size() == (own_cluster != nullptr ? config.nodes.size() : statuses.size());
  };
  wait_for_cluster(are_nodes_caught_up, own_cluster != nullptr ? kOwnClusterTimeoutNs : kSharedClusterTimeoutNs);
  return ids;
}

Index ClusterAccess::commit_checkpoint(const CheckpointRequest& request) const {
  LinuxClock clock;
  const LeaderReply reply =
      AdminClient(config, *admin_network, clock)
          .send_to_leader(RequestType::kCheckpoint, view_bytes(request), kSharedClusterTimeoutNs * 6);
  if (reply.status != Status::kOk) {
    throw_error("a checkpoint ended with {} ({}):{}", get_name(reply.status), get_name(reply.reason), describe_nodes());
  }
  return reply.index;
}

void ClusterAccess::save_snapshots() const {
  const Index index = commit_checkpoint({.saves_snapshot = 1});
  const auto are_saved = [&] {
    const auto is_saved = [&](const ReplicaStatus& status) { return status.snapshot_index >= index; };
    return std::cmp_equal(std::ranges::count_if(monitor.get_recent_statuses(), is_saved), config.nodes.size());
  };
  if (!wait_for_cluster(are_saved, kCheckpointTimeoutNs)) {
    throw_error("not all nodes saved a snapshot at index {}:{}", index, describe_nodes());
  }
}

// A state checksum covers the log and result checksums at its index, so it suffices where other clients keep
// the applied indexes apart.
Checkpoint ClusterAccess::compare_nodes(Verification& verification) const {
  const std::vector<ReplicaId> ids = wait_for_catch_up();
  if (own_cluster != nullptr && ids.size() < config.nodes.size()) {
    verification.add_error("not all nodes caught up:" + describe_nodes());
  }
  const Index index = commit_checkpoint({});
  std::vector<ReplicaStatus> statuses;
  const auto are_comparable = [&] {
    statuses = monitor.get_recent_statuses();
    std::erase_if(statuses, [&](const ReplicaStatus& status) { return std::ranges::count(ids, status.id) == 0; });
    return !statuses.empty() && statuses.front().state_checksum_index >= index &&
           are_all_equal(statuses, &ReplicaStatus::state_checksum_index) &&
           (own_cluster == nullptr ||
            (statuses.size() == ids.size() && are_all_equal(statuses, &ReplicaStatus::applied_index)));
  };
  if (!wait_for_cluster(are_comparable, kCheckpointTimeoutNs)) {
    verification.add_error(
        fmt::format("not all nodes computed a state checksum at index {}:{}", index, describe_nodes()));
  }
  compare_checksums(statuses, verification);
  return {index, statuses.size()};
}

}  // namespace flatlog::bench
