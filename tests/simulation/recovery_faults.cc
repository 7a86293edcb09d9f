// The operator, and the faults of FaultSet::kWithRecoveryFaults.
#include <fmt/ranges.h>

#include <algorithm>

#include "simulation/fault_injector.h"

namespace flatlog {
namespace {

// A replica counts as reachable only if it can dial and start a pre-vote within the recovery timeout.
constexpr Nanoseconds kMinReachabilityTimeoutNs = 400 * kMillisecond;

}  // namespace

void FaultInjector::require_progress(std::string_view goal, const std::function<bool()>& condition, bool has_operator,
                                     const ReplicaIds& absent_ids) {
  const Scheduler& scheduler = cluster_.get_scheduler();
  const Nanoseconds deadline_ns = scheduler.get_now_ns() + kProgressTimeoutNs;
  while (!cluster_.wait_until(condition, 3 * cluster_.get_config().recovery_timeout_ns)) {
    if (scheduler.get_now_ns() >= deadline_ns) {
      throw Violation(fmt::format("no recovery: expected that {}{}", goal, cluster_.describe_nodes()));
    }
    if (has_operator) follow_status_advice(absent_ids);
  }
}

void FaultInjector::follow_status_advice(const ReplicaIds& absent_ids) {
  forget_repaired_disks();
  bool needs_permission = false;
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    const ReplicaStatus status = node.get_status();
    if (status.id == 0 || status.role == Role::kObserver || std::ranges::count(absent_ids, status.id) > 0) continue;
    if (is_blocked_by_moves(status, absent_ids)) {
      // The steps for kMovedReplica also require the files with which each replica last ran.
      if (restart_on_last_host()) return;
      for (const SimulatedNode& other : cluster_.get_nodes()) {
        if (may_be_superseded(other.get_id())) wipe_old_disk(other.get_id());
      }
      return send_permission(RequestType::kAllowMovedReplicas, absent_ids);
    }
    const std::size_t undamaged_count = get_undamaged_voter_ids(status.membership, absent_ids).size();
    if (status.wait_reason == WaitReason::kBareMajority) {
      needs_permission |= undamaged_count == status.membership.get_quorum_size();
    } else if (status.wait_reason == WaitReason::kFirstElection) {
      needs_permission |= has_sent_permission_ && undamaged_count < status.membership.count_voters();
    }
  }
  if (needs_permission) send_permission(RequestType::kAllowBareMajority, absent_ids);
}

bool FaultInjector::restart_on_last_host() {
  for (auto& [id, loss] : data_losses_) {
    if (!loss.last_host) continue;
    log_message(LogLevel::kInfo, "the operator starts node {} where it last ran", id);
    loss.min_durable_index = get_max_last_index() + 1;
    SimulatedNode& node = cluster_.get_node(id);
    node.return_to_host(*loss.last_host);
    loss.last_host.reset();
    node.start_process();
    return true;
  }
  return false;
}

ReplicaIds FaultInjector::get_undamaged_voter_ids(const Membership& membership, const ReplicaIds& absent_ids) const {
  ReplicaIds ids;
  for (const Member& member : membership.get_members()) {
    if (member.is_voter != 0 && std::ranges::count(absent_ids, member.id) == 0 &&
        cluster_.get_node(member.id).get_status().recovery_state != RecoveryState::kDamaged)
      ids.push_back(member.id);
  }
  return ids;
}

bool FaultInjector::lacks_intact_majority(const Membership& membership, const ReplicaIds& absent_ids) {
  forget_repaired_disks();
  ReplicaIds ids = get_undamaged_voter_ids(membership, absent_ids);
  if (!membership.is_fixed()) std::erase_if(ids, [this](ReplicaId id) { return may_have_old_disk(id); });
  return ids.size() < membership.get_quorum_size();
}

void FaultInjector::record_verified_moves() {
  std::erase_if(relocated_ids_, [this](ReplicaId id) {
    const SimulatedNode& node = cluster_.get_node(id);
    if (data_losses_.contains(id) || node.get_status().recovery_state != RecoveryState::kVerified) return false;
    VerifiedMove& move = verified_moves_[id];
    if (move.move_count != node.get_move_count()) move = {node.get_move_count(), get_max_last_index() + 2};
    return true;
  });
}

bool FaultInjector::has_incomplete_move(ReplicaId id) const {
  const VerifiedMove move = verified_moves_.contains(id) ? verified_moves_.at(id) : VerifiedMove();
  return (relocated_ids_.contains(id) && move.move_count != cluster_.get_node(id).get_move_count()) ||
         cluster_.get_history().get_commit_index() < move.end_index;
}

bool FaultInjector::is_blocked_by_moves(const ReplicaStatus& status, const ReplicaIds& absent_ids) {
  if (counts_moves_as_losses_) return false;
  if (status.wait_reason != WaitReason::kMovedReplica && status.wait_reason != WaitReason::kReturnedReplica)
    return false;
  record_verified_moves();
  const std::size_t quorum_size = status.membership.get_quorum_size();
  ReplicaIds ids = get_undamaged_voter_ids(status.membership, absent_ids);
  // A set of all voters needs no unmoved majority.
  if (ids.size() > quorum_size && ids.size() == status.membership.count_voters()) return false;
  std::erase_if(ids, [this](ReplicaId id) { return has_incomplete_move(id); });
  return !status.membership.is_fixed() && ids.size() < quorum_size;
}

bool FaultInjector::may_have_old_disk(ReplicaId id) const {
  const auto loss = data_losses_.find(id);
  return loss != data_losses_.end() && loss->second.may_be_undetected &&
         cluster_.get_node(id).get_status().recovery_state != RecoveryState::kDamaged;
}

void FaultInjector::wipe_old_disk(ReplicaId id) {
  if (!may_have_old_disk(id)) return;
  log_message(LogLevel::kInfo, "the operator empties the disk of node {}", id);
  SimulatedNode& node = cluster_.get_node(id);
  node.replace_disk({});
  data_losses_[id] = {.start_count = node.get_start_count()};
  node.start_process();
}

void FaultInjector::send_permission(RequestType type, const ReplicaIds& absent_ids) {
  forget_repaired_disks();
  ReplicaIds ids;
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    const ReplicaId id = node.get_id();
    if (may_have_old_disk(id)) {
      if (type == RequestType::kAllowMovedReplicas && may_be_superseded(id)) return;
    } else if (node.is_running() && !cluster_.get_config().get_node(id).is_observer &&
               std::ranges::count(absent_ids, id) == 0) {
      ids.push_back(id);
    }
  }
  if (type == RequestType::kAllowMovedReplicas) previous_hosts_.clear();
  log_message(LogLevel::kInfo, "the operator sends request {} to nodes {}", static_cast<int>(type), ids);
  has_sent_permission_ = true;
  const BareMajorityRequest request{.duration_ns = 10 * kSecond};
  cluster_.create_admin_client().send_to_nodes(ids, type, view_bytes(request), kAdminTimeoutNs);
}

// The assertions are true when they are made, but need not stay so while the permission lasts.
void FaultInjector::allow_bare_majority(SimulatedNode& /*node*/) {
  // A founder that misses the first election becomes damaged, which only omit_founder accounts for.
  if (cluster_.get_history().get_log_time_ns() == 0) return;
  send_permission(draw_chance(0.2) ? RequestType::kAllowMovedReplicas : RequestType::kAllowBareMajority);
}

// The cluster starts without one founder, and another one moves before that joins.
void FaultInjector::omit_founder() {
  if (get_min_voter_count() < 3 || cluster_.get_history().get_leader_count() > 0) return;
  SimulatedNode& founder = cluster_.get_node(1);
  founder.crash_process();
  relocated_ids_.insert(founder.get_id());
  data_losses_[founder.get_id()] = {.start_count = founder.get_start_count()};
  cluster_.advance_time(cluster_.get_config().election_timeout_ns);
  send_permission(RequestType::kAllowBareMajority);
  SimulatedNode& node = cluster_.get_node(2);
  if (wait_until_verified(node)) {
    move_with_disk(node);
    node.start_process();
    wait_until_verified(node);
  }
  schedule_restart(founder);
  if (draw_chance(0.7) && wait_until_verified(founder)) move_during_partition(node);
}

bool FaultInjector::wait_until_verified(const SimulatedNode& node) {
  return cluster_.wait_until([&] { return node.get_status().recovery_state == RecoveryState::kVerified; },
                             4 * cluster_.get_config().recovery_timeout_ns);
}

void FaultInjector::move_with_disk(SimulatedNode& node) {
  log_message(LogLevel::kInfo, "node {} moves with its disk", node.get_id());
  forget_repaired_disks();
  relocated_ids_.insert(node.get_id());
  node.crash_process();
  const HostImage host = node.move_to_new_host(node.get_disk().copy_image());
  // A host that a single voter has left is outside the fault bound.
  if (get_min_voter_count() > 1) previous_hosts_.emplace(node.get_id(), host);
}

// Up to two replicas move while a minority is cut off. Any replica of the majority then joins it on a previous host.
void FaultInjector::move_during_partition(SimulatedNode& /*node*/) {
  const ReplicaId leader_id = cluster_.find_leader();
  if (leader_id == 0 || get_min_voter_count() == 1) return;
  ReplicaIds ids = draw_voters(leader_id, get_min_voter_count() / 2 + 1);
  std::ranges::shuffle(ids, get_random());
  log_message(LogLevel::kInfo, "nodes {} are partitioned", ids);
  cluster_.partition_nodes(ids);
  for (const ReplicaId id : std::span(ids).first(std::min<std::size_t>(ids.size(), get_random()() % 3))) {
    move_with_disk(cluster_.get_node(id));
    cluster_.get_node(id).start_process();
  }
  cluster_.advance_time(cluster_.get_config().election_timeout_ns);
  allow_bare_majority(cluster_.get_node(leader_id));
  wait_until_verified(cluster_.get_node(ids.front()));
  hold_partition(ids, draw_duration_ns() / 2);
  const auto returning = std::ranges::find_if(ids, [this](ReplicaId id) { return previous_hosts_.contains(id); });
  if (returning == ids.end()) return;
  const auto host = previous_hosts_.extract(*returning);
  ids.erase(returning);
  partition_hosts(ids);
  return_to_host(cluster_.get_node(host.key()), host.mapped());
}

// Hosts get new disks and repeat their installation. `format` refuses a configuration that lists a later member.
void FaultInjector::format_again(SimulatedNode& /*node*/) {
  const ReplicaId leader_id = cluster_.find_leader();
  if (leader_id == 0 || has_requested_change_) return;
  ReplicaIds ids = draw_voters(leader_id, get_min_voter_count() / 2 + 1);
  std::ranges::shuffle(ids, get_random());
  hold_partition(ids, draw_duration_ns() / 2);
  while (data_losses_.size() < (get_min_voter_count() - 1) / 2 && ids.size() > 1) {
    SimulatedNode& node = cluster_.get_node(ids.back());
    if (!try_record_data_loss(node, false)) break;
    ids.pop_back();
    node.lose_power();
    node.format_disk();
    node.start_process();
  }
  cluster_.partition_nodes(ids);
  cluster_.advance_time(cluster_.get_config().election_timeout_ns);
  if (draw_chance(0.5)) send_permission(RequestType::kAllowMovedReplicas);
  hold_partition(ids, draw_uniform<Nanoseconds>(get_random(), 1, 4 * cluster_.get_config().recovery_timeout_ns));
}

// A replica reboots, alone, with its earliest saved disk, which may list fewer voters.
void FaultInjector::isolate_old_disk(SimulatedNode& node) {
  if (!old_images_.contains(node.get_id())) return;
  partition_hosts({node.get_id()});
  reboot_on_image(node, old_images_[node.get_id()]);
}

// All hosts lose power, and several return with disks from before a partition. The other faults end, because
// old + damaged + unreachable must not exceed a minority until those disks are repaired.
void FaultInjector::roll_back_several_disks(SimulatedNode& /*node*/) {
  const ReplicaId leader_id = cluster_.find_leader();
  const Nanoseconds timeout_ns = cluster_.get_config().recovery_timeout_ns;
  if (leader_id == 0 || timeout_ns < kMinReachabilityTimeoutNs) return;
  end_current_faults();
  const ReplicaIds ids = draw_voters(leader_id, get_min_voter_count() / 2 + 1);
  std::map<ReplicaId, DiskImage> images;
  for (const ReplicaId id : ids) images[id] = cluster_.get_node(id).get_disk().copy_image();
  ReplicaIds lagging_ids(certain_voter_ids_.begin(), certain_voter_ids_.end());
  for (const ReplicaId id : ids) std::erase(lagging_ids, id);
  cluster_.partition_nodes(lagging_ids);
  target_voter_count_ = std::max<std::size_t>(get_min_voter_count(), 5);
  for (int count = 0; count < 40 && get_min_voter_count() < 5; ++count) {
    change_membership(draw_node());
    cluster_.advance_time(timeout_ns / 16);
  }
  hold_partition(lagging_ids, draw_duration_ns() / 2);
  end_current_faults();
  forget_repaired_disks();
  if (get_min_voter_count() < 5 ||
      std::ranges::any_of(data_losses_, [](const auto& item) { return item.second.may_be_undetected; }))
    return;

  has_several_old_disks_ = true;
  const std::size_t max_loss_count = (get_min_voter_count() - 1) / 2;
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (node.get_start_count() == 0) continue;
    node.lose_power();
    if (images.contains(node.get_id()) && data_losses_.size() < max_loss_count && try_record_data_loss(node, true)) {
      node.replace_disk(images[node.get_id()]);
    }
  }
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (node.get_start_count() == 0) continue;
    node.start_process();
    if (!data_losses_.contains(node.get_id()) && std::ranges::count(lagging_ids, node.get_id()) == 0)
      node.pause_process(draw_uniform<Nanoseconds>(get_random(), 0, timeout_ns / 2));
  }
  if (data_losses_.size() < max_loss_count) cluster_.partition_nodes({draw_node().get_id()});
  for (const ReplicaId id : ids) wait_until_verified(cluster_.get_node(id));
  cluster_.get_network().unblock_all_links();
  require_progress("every voter with an old disk is repaired", [this] {
    forget_repaired_disks();
    return std::ranges::none_of(certain_voter_ids_, [this](ReplicaId id) { return may_have_old_disk(id); });
  });
  // No leader repairs a removed replica.
  for (const ReplicaId id : ids) wipe_old_disk(id);
  has_several_old_disks_ = false;
}

}  // namespace flatlog
