#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <map>
#include <set>

#include "base/logging.h"
#include "cli/admin_session.h"
#include "cli/certificate_commands.h"
#include "cli/commands.h"
#include "cli/member_commands.h"
#include "cli/operation_commands.h"
#include "cli/seal_commands.h"
#include "client/recovery_advice.h"
#include "operations/state_comparison.h"
#include "os/linux_clock.h"

namespace flatlog {
namespace {

constexpr std::uint32_t kMillion = 1'000'000;
constexpr Nanoseconds kObserverStallTimeoutNs = 3 * kSecond;
constexpr Nanoseconds kDetailsTimeoutNs = 10 * kSecond;

Membership find_newest_membership(const NodeStatuses& nodes) {
  const auto get_rank = [](const NodeStatus& node) { return node.status.membership.get_rank(); };
  return std::ranges::max_element(nodes, {}, get_rank)->status.membership;
}

struct BareMajorityArguments {
  std::uint32_t duration_ms = 60'000;
  bool are_previous_hosts_erased = false;
};

void allow_bare_majority(AdminSession& session, const BareMajorityArguments& arguments) {
  // The answers also name the members that the file lacks.
  NodeStatuses nodes = session.get_client().get_statuses(session.get_timeout_ns());
  const std::string first_error = nodes.front().error;
  const Membership membership = find_newest_membership(nodes);
  std::erase_if(nodes,
                [](const NodeStatus& node) { return !has_answered(node) || node.status.role == Role::kObserver; });
  if (nodes.empty()) throw_error("no replica answers ({}); see `flatlog status`", first_error);
  const auto awaits_moved_replica = [](const NodeStatus& node) {
    return node.status.wait_reason == WaitReason::kMovedReplica ||
           node.status.wait_reason == WaitReason::kReturnedReplica;
  };
  if (!arguments.are_previous_hosts_erased && std::ranges::any_of(nodes, awaits_moved_replica))
    log_message(LogLevel::kWarning, "this permission does not count moved replicas: {}", advise_on_recovery(nodes));
  const BareMajorityRequest request{arguments.duration_ms * kMillisecond};
  std::vector<ReplicaId> ids = session.send_to_nodes(nodes, RequestType::kAllowBareMajority, request);
  if (arguments.are_previous_hosts_erased) {
    ids = session.send_to_nodes(nodes, RequestType::kAllowMovedReplicas, request);
  }
  std::vector<ReplicaId> missed_ids;
  for (const Member& member : membership.get_members()) {
    if (member.is_voter != 0 && std::ranges::count(ids, member.id) == 0) missed_ids.push_back(member.id);
  }
  if (!missed_ids.empty())
    log_message(LogLevel::kWarning, "voters {} do not answer, and lack the permission", fmt::join(missed_ids, ", "));
  session.print_result(
      {{"replicas", ids}, {"unreachable_voters", missed_ids}, {"duration_ms", arguments.duration_ms}},
      fmt::format("Replicas {} accept a bare majority for {} ms. Repeat this for a replica that starts later.",
                  fmt::join(ids, ", "), arguments.duration_ms));
}

void add_bare_majority_subcommand(CLI::App& admin) {
  auto arguments = std::make_shared<BareMajorityArguments>();
  CLI::App* command =
      add_admin_subcommand(admin, "allow-bare-majority",
                           "Recover with exactly a majority; this asserts that none of their disks was rolled back",
                           [arguments](AdminSession& session) { allow_bare_majority(session, *arguments); });
  add_decimal_option(*command, "--duration-ms", arguments->duration_ms, "How long the permission lasts", 1)
      ->capture_default_str();
  command->add_flag("--previous-hosts-erased", arguments->are_previous_hosts_erased,
                    "Also count moved replicas; this asserts that no host that they left has their marker or data");
}

void adopt_wall_clocks(AdminSession& session, bool is_cancellation) {
  const LeaderReply reply =
      session.send_to_leader(RequestType::kAdoptWallClocks, WallClockRequest{is_cancellation ? 1U : 0U});
  // The status is published up to a heartbeat interval after the reply.
  NodeStatuses nodes = session.wait_until("the leader's status", [&](const NodeStatuses& all_nodes) {
    const auto leader = std::ranges::find(all_nodes, find_serving_leader(all_nodes), &NodeStatus::id);
    return leader != all_nodes.end() && leader->status.applied_index >= reply.index;
  });
  const StatusDetails details =
      session.fetch_details(*std::ranges::find(nodes, find_serving_leader(nodes), &NodeStatus::id));
  const Nanoseconds slowdown_ns = details.log_time_slowdown_ns;
  std::string text = is_cancellation ? "Log time runs at full speed." : "Log time has reached the wall clocks.";
  if (slowdown_ns >= kSecond) {
    text = fmt::format(
        "Log time is {} s ahead of the wall clocks, and never decreases. It runs at half speed for {} s, during which "
        "timeouts last twice as long; --cancel ends that.",
        slowdown_ns / kSecond, 2 * (slowdown_ns / kSecond));
  }
  session.print_result({{"index", reply.index}, {"log_time_ns", details.log_time_ns}, {"slowdown_ns", slowdown_ns}},
                       text);
}

void add_wall_clock_subcommand(CLI::App& admin) {
  auto is_cancellation = std::make_shared<bool>(false);
  add_admin_subcommand(admin, "adopt-wall-clocks",
                       "Bring log time to a majority's wall clocks; a step forward expires holds and cannot be undone",
                       [is_cancellation](AdminSession& session) { adopt_wall_clocks(session, *is_cancellation); })
      ->add_flag("--cancel", *is_cancellation, "Let log time that was slowed run at full speed again");
}

// Throws Error if a node can never pass the checkpoint at `index`, and reports each stalled disk that delays it once.
void check_awaited_nodes(AdminSession& session, const NodeStatuses& nodes, Index index, bool awaits_snapshots,
                         std::set<ReplicaId>& stalled_ids) {
  for (const NodeStatus& node : nodes) {
    if ((awaits_snapshots ? node.status.snapshot_index : node.status.state_checksum_index) >= index) continue;
    if (session.has_diverged(node)) {
      throw_error(
          "node {} has diverged, and passes no checkpoint; see \"Diverged results\" in docs/operations/runbook.md",
          node.id);
    }
    if (has_stalled_disk(node.status) && stalled_ids.insert(node.id).second) {
      log_message(LogLevel::kWarning, "waiting for node {}, whose disk is stalled; stop it to omit it", node.id);
    }
  }
}

// Returns whether `node` needs a snapshot, which a dispute about the state may refuse for good.
bool is_rebuild_refused(AdminSession& session, const NodeStatus& node, NodeStatus leader) {
  if (node.status.recovery_state != RecoveryState::kDamaged &&
      node.status.commit_index + 1 >= leader.status.first_retained_index)
    return false;
  session.get_client().fetch_details(std::span(&leader, 1), std::min(kSecond, session.get_timeout_ns()));
  return has_disputed_state(leader);
}

// Waits until `is_complete` holds for the answering nodes that apply the entry at `index`, and returns them. Those are
// the observers and the leader's members, unless they lack an entry that they need and are cut off or refused a
// snapshot. `is_complete` may raise `index`.
NodeStatuses wait_for_checkpoint(AdminSession& session, const char* goal, const Index& index, bool awaits_snapshots,
                                 const std::function<bool(const NodeStatuses&)>& is_complete) {
  struct Progress {
    Index commit_index = 0;
    Nanoseconds time_ns = 0;  // When commit_index was first reported.
  };
  std::map<ReplicaId, Progress> observer_progress;
  const auto is_partitioned = [&](const ReplicaStatus& status) {
    if (status.role != Role::kObserver) return status.leader_id == 0;
    // An observer never knows a leader.
    const Nanoseconds now_ns = read_monotonic_ns();
    Progress& progress = observer_progress[status.id];
    if (progress.time_ns == 0 || progress.commit_index != status.commit_index) progress = {status.commit_index, now_ns};
    return now_ns - progress.time_ns >= kObserverStallTimeoutNs;
  };
  NodeStatuses active_nodes;
  std::map<ReplicaId, std::string_view> omission_causes;
  std::set<ReplicaId> stalled_ids;
  session.wait_until(goal, [&](const NodeStatuses& nodes) {
    const auto leader = std::ranges::find(nodes, find_serving_leader(nodes), &NodeStatus::id);
    if (leader == nodes.end()) return false;
    active_nodes.clear();
    omission_causes.clear();
    for (const NodeStatus& node : nodes) {
      if (!has_answered(node)) continue;
      if (node.status.role != Role::kObserver && leader->status.membership.find_member(node.id) == nullptr) continue;
      // An embedded state machine's snapshot also needs a later result record.
      const Index required_index =
          std::max(index, awaits_snapshots && node.status.is_saving_snapshot != 0 ? leader->status.commit_index : 0);
      if (node.status.commit_index < required_index && is_partitioned(node.status)) {
        omission_causes[node.id] = "it is behind and receives no entries";
      } else if (node.status.commit_index < required_index && is_rebuild_refused(session, node, *leader)) {
        omission_causes[node.id] = "it needs a snapshot, and none is served while the voters' states differ";
      } else {
        active_nodes.push_back(node);
      }
    }
    check_awaited_nodes(session, active_nodes, index, awaits_snapshots, stalled_ids);
    return !active_nodes.empty() && is_complete(active_nodes);
  });
  for (const auto& [id, cause] : omission_causes)
    log_message(LogLevel::kWarning, "node {} is omitted, because {}", id, cause);
  return active_nodes;
}

void save_snapshots(AdminSession& session) {
  const Index index = session.send_to_leader(RequestType::kCheckpoint, CheckpointRequest{.saves_snapshot = 1}).index;
  const NodeStatuses nodes = wait_for_checkpoint(
      session, "the snapshots", index, /*awaits_snapshots=*/true, [index](const NodeStatuses& active) {
        return std::ranges::all_of(active,
                                   [index](const NodeStatus& node) { return node.status.snapshot_index >= index; });
      });
  std::vector<ReplicaId> ids;
  for (const NodeStatus& node : nodes) ids.push_back(node.id);
  session.print_result({{"index", index}, {"replicas", ids}},
                       fmt::format("Nodes {} have a snapshot at or above index {}.", fmt::join(ids, ", "), index));
}

// Returns whether a node has passed the latest checkpoint from `index` on without a checksum, as by installing a
// snapshot.
bool is_checkpoint_skipped(AdminSession& session, NodeStatuses nodes, Index index) {
  for (const NodeStatus& node : nodes) index = std::max(index, node.status.state_checksum_index);
  std::erase_if(nodes, [&](const NodeStatus& node) { return node.status.state_checksum_index >= index; });
  session.get_client().fetch_details(nodes, std::min(kSecond, session.get_timeout_ns()));
  return std::ranges::any_of(nodes, [&](const NodeStatus& node) {
    return node.status.snapshot_index >= index || (node.details && node.details->skipped_checkpoint_index >= index);
  });
}

void compare_checksums(AdminSession& session) {
  const auto append_checkpoint = [&] {
    return session.send_to_leader(RequestType::kCheckpoint, CheckpointRequest{}).index;
  };
  Index index = append_checkpoint();
  // Another checkpoint may follow this one, so any common index at or above it will do.
  NodeStatuses nodes = wait_for_checkpoint(
      session, "the state checksums", index, /*awaits_snapshots=*/false, [&](const NodeStatuses& active) {
        if (is_checkpoint_skipped(session, active, index)) index = append_checkpoint();
        return std::ranges::all_of(active, [&](const NodeStatus& node) {
          return node.status.state_checksum_index >= index &&
                 node.status.state_checksum_index == active.front().status.state_checksum_index;
        });
      });
  const ReplicaStatus& first = nodes.front().status;
  Json checksums = Json::array();
  std::string text = fmt::format("State checksums at index {}:", first.state_checksum_index);
  for (const NodeStatus& node : nodes) {
    const std::string checksum = fmt::format("{:016x}", node.status.state_checksum);
    checksums.push_back({{"id", node.id}, {"state_checksum", checksum}});
    text += fmt::format("\n{:>4}  {}", node.id, checksum);
  }
  const bool is_equal = std::ranges::all_of(
      nodes, [&](const NodeStatus& node) { return node.status.state_checksum == first.state_checksum; });
  session.print_result({{"index", first.state_checksum_index}, {"equal", is_equal}, {"replicas", checksums}}, text);
  session.get_client().fetch_details(nodes, std::min(kDetailsTimeoutNs, session.get_timeout_ns()));
  check_state_checksums(nodes, find_newest_membership(nodes));
}

void add_fault_subcommand(CLI::App& admin) {
  struct FaultArguments {
    ReplicaId id = 0;
    std::uint32_t disk_delay_us = 0;
    std::uint32_t network_delay_us = 0;
    std::uint32_t network_loss_ppm = 0;
    bool is_partitioned = false;
    std::string disk_error = "none";
  };
  static const std::map<std::string, std::uint64_t> error_numbers = {{"none", 0}, {"EIO", EIO}, {"ENOSPC", ENOSPC}};
  auto fault = std::make_shared<FaultArguments>();
  const auto inject_fault = [fault](AdminSession& session) {
    const FaultSettings settings{fault->disk_delay_us * kMicrosecond, fault->network_delay_us * kMicrosecond,
                                 fault->network_loss_ppm, fault->is_partitioned ? 1U : 0U,
                                 error_numbers.at(fault->disk_error)};
    const NodeStatus node{fault->id, session.get_config().get_node(fault->id).address};
    session.send_to_nodes(std::span(&node, 1), RequestType::kSetFaults, settings);
    session.print_result({{"replica", fault->id}}, fmt::format("Replaced the faults of replica {}.", fault->id));
  };
  CLI::App* command = add_admin_subcommand(
      admin, "inject-fault", "Replace a replica's injected faults; without a fault, clear them", inject_fault);
  add_replica_option(*command, fault->id, "The replica")->required();
  add_decimal_option(*command, "--disk-delay-us", fault->disk_delay_us, "Added to each durable write");
  add_decimal_option(*command, "--network-delay-us", fault->network_delay_us, "Added to each peer message");
  add_decimal_option(*command, "--network-loss-ppm", fault->network_loss_ppm, "Peer messages lost per million", 0,
                     kMillion);
  command->add_flag("--partition", fault->is_partitioned, "Silently drop all peer traffic");
  command->add_option("--disk-error", fault->disk_error, "Fail each write with this error")
      ->check(CLI::IsMember(error_numbers));
}

}  // namespace

void add_admin_command(CLI::App& app) {
  constexpr std::uint32_t kCheckpointTimeoutMs = 600'000;
  CLI::App* admin = app.add_subcommand("admin", "Operate a running cluster")->require_subcommand(1);
  add_operation_subcommands(*admin);
  add_member_subcommands(*admin);
  add_bare_majority_subcommand(*admin);
  add_seal_subcommands(*admin);
  add_wall_clock_subcommand(*admin);
  add_admin_subcommand(*admin, "snapshot", "Save a snapshot on every reachable node", save_snapshots,
                       kCheckpointTimeoutMs);
  add_admin_subcommand(*admin, "checksum", "Compare the reachable nodes' states at one index", compare_checksums,
                       kCheckpointTimeoutMs);
  add_fault_subcommand(*admin);
  add_certificate_subcommands(*admin);
}

}  // namespace flatlog
