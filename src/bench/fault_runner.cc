#include "bench/fault_runner.h"

#include <algorithm>
#include <csignal>
#include <tuple>

#include "bench/abusive_clients.h"
#include "bench/progress.h"
#include "bench/sampling.h"
#include "client/admin_client.h"

namespace flatlog::bench {
namespace {

constexpr Nanoseconds kTargetTimeoutNs = 30 * kSecond;
constexpr Nanoseconds kAdminTimeoutNs = 30 * kSecond;
constexpr Nanoseconds kRecoveryTimeoutNs = 600 * kSecond;
constexpr Nanoseconds kMaxSleepNs = 100 * kMillisecond;
constexpr Nanoseconds kThreadStallIntervalNs = 100 * kMillisecond;

void sleep_until(Nanoseconds time_ns, const std::stop_token& stop) {
  while (read_monotonic_ns() < time_ns && !stop.stop_requested()) {
    sleep_for(std::min(time_ns - read_monotonic_ns(), kMaxSleepNs));
  }
}

bool ends_process(const Fault& fault) {
  return fault.kind == FaultKind::kKill || fault.kind == FaultKind::kWipe || fault.kind == FaultKind::kRestart;
}

bool is_pause(const Fault& fault) { return fault.kind == FaultKind::kPause; }

bool uses_fault_settings(const Fault& fault) {
  return fault.kind == FaultKind::kPartition || fault.kind == FaultKind::kSlowDisk ||
         fault.kind == FaultKind::kNetworkDelay;
}

FaultSettings combine_faults(const std::vector<Fault>& faults) {
  FaultSettings settings;
  for (const Fault& fault : faults) {
    if (fault.kind == FaultKind::kPartition) settings.is_partitioned = 1;
    if (fault.kind == FaultKind::kSlowDisk) settings.disk_delay_ns += fault.delay_ns;
    if (fault.kind == FaultKind::kNetworkDelay) settings.network_delay_ns += fault.delay_ns;
  }
  return settings;
}

// Orders the candidates for a fault: unfaulted, then recovering, then faulted, and least recently faulted first.
std::tuple<bool, bool, Nanoseconds> rank_candidate(const ClusterEvents& events, ReplicaId id) {
  bool is_faulted = false;
  bool is_recovering = false;
  Nanoseconds last_start_ns = 0;
  for (const FaultRecord& record : events.faults) {
    if (record.replica_id != id) continue;
    is_faulted |= record.heal_time_ns == 0;
    is_recovering |= record.interval.end_ns == kEndOfTime;
    last_start_ns = record.interval.start_ns;
  }
  return {is_faulted, is_recovering, last_start_ns};
}

}  // namespace

FaultRunner::FaultRunner(const FaultEnvironment& environment, const Workload& workload, Nanoseconds start_ns)
    : environment_(environment), seed_(workload.seed), end_ns_(start_ns + workload.get_duration_ns()) {
  for (const NodeConfig& node : environment.config.nodes) settings_mutexes_.try_emplace(node.id);
  for (const Fault& fault : workload.faults) {
    threads_.start_thread("bench-fault", {}, [this, fault, start_ns](const std::stop_token& stop) {
      run_fault(fault, start_ns + fault.start_ns, stop);
    });
  }
}

void FaultRunner::run_fault(const Fault& fault, Nanoseconds start_ns, const std::stop_token& stop) {
  sleep_until(start_ns, stop);
  std::vector<std::size_t> indexes;
  wait_until([&] { return stop.stop_requested() || !(indexes = begin_fault(fault)).empty(); }, kTargetTimeoutNs);
  if (stop.stop_requested()) return;
  if (indexes.empty()) {
    throw_error("the {} at at_s = {} found no {} without an active fault; add replicas or space the faults out",
                get_name(fault.kind), static_cast<double>(fault.start_ns) / kSecond, get_name(fault.target));
  }
  const auto update_record = [&](std::size_t index, const auto& update) {
    return environment_.events.update_events([&](ClusterEvents& events) { return update(events.faults[index]); });
  };
  const std::vector<FaultRecord> records = environment_.events.copy_events().faults;
  const Nanoseconds heal_time_ns = std::min(records[indexes.front()].interval.start_ns + fault.duration_ns, end_ns_);
  if (fault.kind == FaultKind::kSessionStorm) {
    const Nanoseconds duration_ns = run_session_storm(environment_.client, kStormSessionCount);
    update_record(indexes.front(), [&](FaultRecord& current) { current.session_open_duration_ns = duration_ns; });
  }
  const auto is_over = [&] { return stop.stop_requested() || read_monotonic_ns() >= heal_time_ns; };
  for (const std::size_t index : indexes) inject_fault(fault, records[index].replica_id, is_over);
  sleep_until(heal_time_ns, stop);
  if (stop.stop_requested()) return;
  for (const std::size_t index : indexes) {
    update_record(index, [](FaultRecord& current) { current.heal_time_ns = read_monotonic_ns(); });
    heal_fault(fault, records[index].replica_id);
  }
  for (const std::size_t index : indexes) {
    const bool has_recovered = wait_for_recovery(records[index].replica_id, stop);
    update_record(index, [&](FaultRecord& current) {
      current.has_recovered = has_recovered;
      current.interval.end_ns = read_monotonic_ns();
    });
  }
}

// Returns the indexes of the new FaultRecords, one for each node, or none if there is no target now.
std::vector<std::size_t> FaultRunner::begin_fault(const Fault& fault) {
  const std::optional<ReplicaStatus> leader = find_leader(environment_.monitor.get_recent_statuses());
  return environment_.events.update_events([&](ClusterEvents& events) {
    std::vector<std::size_t> indexes;
    for (const ReplicaId id : select_targets(fault, events, leader ? leader->id : 0)) {
      indexes.push_back(events.faults.size());
      events.faults.push_back({fault, id, {read_monotonic_ns()}});
    }
    return indexes;
  });
}

// The leader comes last, so that no replica of its site can succeed it between the injections.
std::vector<ReplicaId> FaultRunner::select_targets(const Fault& fault, const ClusterEvents& events,
                                                   ReplicaId leader_id) const {
  const std::optional<ReplicaId> target_id = select_target(fault, events, leader_id);
  if (!target_id) return {};
  std::vector<ReplicaId> ids;
  for (const NodeConfig& node : environment_.config.nodes) {
    if (fault.targets_site() && node.id != *target_id && node.site == environment_.config.get_node(*target_id).site)
      ids.push_back(node.id);
  }
  ids.push_back(*target_id);
  return ids;
}

std::optional<ReplicaId> FaultRunner::select_target(const Fault& fault, const ClusterEvents& events,
                                                    ReplicaId leader_id) const {
  if (fault.target == FaultTarget::kLeader || fault.target == FaultTarget::kLeaderSite) {
    // A leader that was just stopped still has a recent status.
    const auto has_stopped_leader = [&](const FaultRecord& record) {
      return record.replica_id == leader_id && ends_process(record.fault) && record.interval.end_ns == kEndOfTime;
    };
    if (leader_id == 0 || std::ranges::any_of(events.faults, has_stopped_leader)) return std::nullopt;
    return leader_id;
  }
  std::optional<ReplicaId> best_id;
  for (const NodeConfig& node : environment_.config.nodes) {
    if (node.id == leader_id || node.is_observer != (fault.target == FaultTarget::kObserver)) continue;
    if (fault.targets_site() && (leader_id == 0 || node.site == environment_.config.get_node(leader_id).site)) continue;
    const auto rank = rank_candidate(events, node.id);
    if (!std::get<0>(rank) && (!best_id || rank < rank_candidate(events, *best_id))) best_id = node.id;
  }
  return best_id;
}

void FaultRunner::inject_fault(const Fault& fault, ReplicaId id, const std::function<bool()>& is_over) {
  BenchCluster& cluster = environment_.cluster;
  if (is_pause(fault)) cluster.signal_node(id, SIGSTOP);
  if (ends_process(fault)) cluster.stop_node(id, fault.kind == FaultKind::kRestart ? SIGTERM : SIGKILL);
  if (fault.kind == FaultKind::kWipe) cluster.wipe_node(id);
  if (uses_fault_settings(fault)) send_fault_settings(id);
  if (fault.kind == FaultKind::kTransfer) transfer_leadership(id);
  if (fault.kind == FaultKind::kThreadStall) stall_threads(fault, id, is_over);
  if (fault.kind == FaultKind::kFlood) flood_leader(environment_.client, is_over);
  if (fault.kind == FaultKind::kStopReading) {
    send_without_reading(environment_.network, environment_.config.get_node(id), is_over);
  }
}

void FaultRunner::stall_threads(const Fault& fault, ReplicaId id, const std::function<bool()>& is_over) {
  if (!environment_.config.fault_injection) throw_error(R"(kind = "thread_stall" needs fault_injection = true)");
  FastRandom random(seed_ + static_cast<std::uint64_t>(fault.start_ns));
  for (Nanoseconds time_ns = read_monotonic_ns(); !is_over(); sleep_until(time_ns += kThreadStallIntervalNs, {})) {
    environment_.cluster.stall_node_thread(id, fault.delay_ns, random.draw_word());
  }
}

void FaultRunner::heal_fault(const Fault& fault, ReplicaId id) {
  const std::vector<Fault> remaining = get_unhealed_faults(id);
  if (is_pause(fault) && std::ranges::none_of(remaining, is_pause)) environment_.cluster.signal_node(id, SIGCONT);
  if (ends_process(fault)) environment_.cluster.restart_node(id);
  if (uses_fault_settings(fault) || (ends_process(fault) && std::ranges::any_of(remaining, uses_fault_settings))) {
    send_fault_settings(id);
  }
}

std::vector<Fault> FaultRunner::get_unhealed_faults(ReplicaId id) const {
  std::vector<Fault> faults;
  for (const FaultRecord& record : environment_.events.copy_events().faults) {
    if (record.replica_id == id && record.heal_time_ns == 0) faults.push_back(record.fault);
  }
  return faults;
}

// A stopped node gets no request: it starts without faults, and heal_fault sends the remaining ones.
void FaultRunner::send_fault_settings(ReplicaId id) {
  const std::scoped_lock lock(settings_mutexes_.at(id));
  AdminClient admin(environment_.config, environment_.admin_network, clock_);
  NodeReply reply;
  const auto send_settings = [&] {
    const std::vector<Fault> faults = get_unhealed_faults(id);
    if (std::ranges::any_of(faults, ends_process)) return true;
    reply = admin.send_to_node(id, RequestType::kSetFaults, view_bytes(combine_faults(faults)), kAdminTimeoutNs);
    if (reply.reachability == Reachability::kAnswered && !reply.is_ok()) {
      throw_error("node {} refused a fault with {}; it needs fault_injection = true", id,
                  get_name(reply.header.reason));
    }
    return reply.is_ok();
  };
  if (!wait_until(send_settings, kAdminTimeoutNs)) throw_error("cannot set the faults of node {}: {}", id, reply.error);
}

void FaultRunner::transfer_leadership(ReplicaId id) {
  AdminClient admin(environment_.config, environment_.admin_network, clock_);
  const LeaderReply reply =
      admin.send_to_leader(RequestType::kTransferLeadership, view_bytes(MemberRequest{}), kAdminTimeoutNs);
  if (reply.status != Status::kOk) {
    throw_error("replica {} did not transfer leadership: {} ({})", id, get_name(reply.status), get_name(reply.reason));
  }
}

// The target has recovered once it has applied what a serving leader had committed one poll earlier.
bool FaultRunner::wait_for_recovery(ReplicaId id, const std::stop_token& stop) const {
  Nanoseconds round_start_ns = read_monotonic_ns();
  const Nanoseconds deadline_ns = round_start_ns + kRecoveryTimeoutNs;
  std::optional<Index> required_index;
  for (; !stop.stop_requested() && read_monotonic_ns() < deadline_ns; sleep_for(StatusMonitor::kPollIntervalNs / 4)) {
    const std::vector<ReplicaStatus> statuses = environment_.monitor.get_statuses_since(round_start_ns);
    const std::optional<ReplicaStatus> leader = find_leader(statuses);
    const auto target = std::ranges::find(statuses, id, &ReplicaStatus::id);
    if (!leader || target == statuses.end()) continue;
    if (required_index && is_caught_up(*target, *leader, *required_index)) return true;
    required_index = leader->commit_index;
    round_start_ns = read_monotonic_ns();
  }
  return false;
}

}  // namespace flatlog::bench
