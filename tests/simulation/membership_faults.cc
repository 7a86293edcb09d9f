// Membership changes, and what the injector can be certain of about the voters.
#include <algorithm>

#include "simulation/fault_injector.h"

namespace flatlog {

// Each step follows the membership of the current leader, which need not be committed. So steps overlap, and a removal
// may follow a promotion that is lost.
void FaultInjector::change_membership(SimulatedNode& node) {
  const ReplicaId leader_id = cluster_.find_leader();
  if (leader_id == 0) return;
  const Membership membership = cluster_.get_node(leader_id).get_status().membership;
  if (membership.is_fixed()) return;
  if (fault_set_ == FaultSet::kWithRecoveryFaults && membership.count_voters() == target_voter_count_) {
    target_voter_count_ = draw_uniform<std::size_t>(get_random(), 1, draw_chance(0.6) ? 3 : kMaxVoters);
  }
  const auto members = membership.get_members();
  const auto unsettled =
      std::ranges::find_if(members, [this](const Member& member) { return !certain_voter_ids_.contains(member.id); });
  const ReplicaId spare_id = membership.highest_used_id + 1;
  const bool has_spare =
      spare_id <= cluster_.get_nodes().size() && !cluster_.get_config().get_node(spare_id).is_observer;
  if (unsettled != members.end() && draw_chance(0.8)) {
    request_change(removal_targets_.contains(unsettled->id) ? RequestType::kRemoveMember : RequestType::kPromoteLearner,
                   unsettled->id);
  } else if (members.size() > target_voter_count_) {
    if (membership.find_member(node.get_id()) != nullptr && try_record_removal(node))
      request_change(RequestType::kRemoveMember, node.get_id());
  } else if (has_spare) {
    if (cluster_.get_node(spare_id).get_start_count() == 0) cluster_.get_node(spare_id).start_process();
    request_change(RequestType::kAddLearner, spare_id);
  }
}

void FaultInjector::request_change(RequestType type, ReplicaId id) {
  has_requested_change_ |= type != RequestType::kFixMembership;
  start_admin_fiber([this, type,
                     request = MemberRequest{id, cluster_.get_config().get_node(id).address}](AdminClient& admin) {
    const LeaderReply reply = admin.send_to_leader(type, view_bytes(request), kAdminTimeoutNs);
    log_message(LogLevel::kInfo, "membership request {} for node {}: {} {}", static_cast<int>(type), request.id,
                get_name(reply.status), get_name(reply.reason));
    if (reply.status == Status::kOk && type == RequestType::kPromoteLearner && !removal_targets_.contains(request.id)) {
      certain_voter_ids_.insert(request.id);
      update_history_limits();
    }
    if (draw_chance(fault_set_ == FaultSet::kWithRecoveryFaults ? 0.1 : 0.3)) return;
    cluster_.get_scheduler().schedule_after(draw_duration_ns() / 4, [this] {
      if (!is_stopped_) change_membership(draw_node());
    });
  });
}

bool FaultInjector::try_record_removal(SimulatedNode& node) {
  forget_repaired_disks();
  const std::size_t voter_count = get_min_voter_count() - certain_voter_ids_.count(node.get_id());
  if (has_several_old_disks_ || !tolerates_losses(data_losses_.size(), voter_count)) return false;
  record_removal(node);
  update_history_limits();
  return true;
}

void FaultInjector::record_removal(SimulatedNode& node) {
  has_requested_change_ = true;
  removal_targets_.insert(node.get_id());
  certain_voter_ids_.erase(node.get_id());
  // The cluster may outgrow the capacities of its current process.
  node.allow_error_exit("but this replica has");
}

void FaultInjector::update_history_limits() {
  History& history = cluster_.get_history();
  history.set_min_quorum_size(get_min_voter_count() / 2 + 1);
  if (fast_clock_ids_.size() > get_min_voter_count() / 2) history.allow_outage_steps();
}

// The leader is cut off just before the request arrives, so the entry may never commit.
void FaultInjector::interrupt_removal(SimulatedNode& node) {
  const ReplicaId leader_id = cluster_.find_leader();
  if (leader_id == 0 || !certain_voter_ids_.contains(node.get_id()) || !try_record_removal(node)) return;
  partition_hosts({leader_id});
  start_admin_fiber([leader_id, request = MemberRequest{.id = node.get_id()}](AdminClient& admin) {
    admin.send_to_node(leader_id, RequestType::kRemoveMember, view_bytes(request), kAdminTimeoutNs);
  });
}

void FaultInjector::freeze_membership(SimulatedNode& /*node*/) {
  if (draw_chance(0.3)) request_change(RequestType::kFixMembership, 1);
}

}  // namespace flatlog
