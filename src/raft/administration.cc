// Leadership transfer, membership changes and cluster settings.
#include "base/logging.h"
#include "base/mutation.h"
#include "raft/raft.h"

namespace flatlog {
namespace {

// Automatic transfers are this many disk stall timeouts apart, in case every disk is slow.
constexpr int kAutomaticTransferIntervalFactor = 4;
constexpr std::size_t kCaughtUpLagDivisor = 64;  // Of the ring.

}  // namespace

bool Raft::is_caught_up(const Peer& peer) const {
  const Peer::Progress& progress = peer.progress;
  return peer.is_verified() && peer.header.is_disk_stalled == 0 && !progress.is_fetching &&
         now_ns_ - progress.verified_response_ns < options_.election_timeout_ns / 2 &&
         is_lag_below(progress.match_index, log_.get_ring().get_capacity_bytes() / kCaughtUpLagDivisor);
}

bool Raft::has_follower_quorum() const {
  const auto is_current_follower = [&](const Peer& peer) { return peer.id != options_.id && is_caught_up(peer); };
  return is_leader() && peers_.count_voters(is_current_follower) >= peers_.get_quorum_size();
}

Reason Raft::start_transfer(ReplicaId target_id) {
  if (is_transferring()) return Reason::kChangeInProgress;
  if (target_id != 0 && !log_.get_membership().has_voter(target_id)) return Reason::kUnknownReplica;
  if (target_id == options_.id) return Reason::kNone;
  const Peer* target = nullptr;
  for (const Peer* peer : peers_.get_voters()) {
    const bool is_eligible =
        target_id == 0 ? peer->id != options_.id && peer->header.is_log_full == 0 : peer->id == target_id;
    if (!is_eligible || !is_caught_up(*peer) || peer->has_diverged()) continue;
    if (target == nullptr || std::pair(peer->progress.match_index, peer->progress.last_response_ns) >
                                 std::pair(target->progress.match_index, target->progress.last_response_ns)) {
      target = peer;
    }
  }
  if (target == nullptr) return Reason::kReplicaNotCaughtUp;
  log_message(LogLevel::kInfo, "replica {} transfers leadership to replica {}", options_.id, target->id);
  transfer_target_id_ = target->id;
  transfer_deadline_ns_ = now_ns_ + options_.election_timeout_ns;
  next_timeout_now_ns_ = now_ns_;
  return Reason::kNone;
}

void Raft::run_transfer() {
  if (now_ns_ >= transfer_deadline_ns_) {
    log_message(LogLevel::kWarning, "replica {} abandons the transfer to replica {}", options_.id, transfer_target_id_);
    transfer_target_id_ = 0;
    return;
  }
  // Waiting for the commit as well lets this leader answer every command that it appended.
  const Peer& target = peers_.get_or_add_peer(transfer_target_id_);
  if (now_ns_ < next_timeout_now_ns_ ||
      std::min(target.progress.match_index, log_.get_commit_index()) < log_.get_last_index()) {
    return;
  }
  host_.send_frame(target, view_bytes(make_header(PeerMessageType::kTimeoutNow, sizeof(PeerHeader))));
  next_timeout_now_ns_ = now_ns_ + options_.heartbeat_interval_ns;
}

void Raft::stop_campaigning() {
  if (!is_stopping_ && is_leader()) next_timer_ns_ = now_ns_;
  is_stopping_ = true;
}

void Raft::transfer_if_unfit() {
  if (is_transferring()) return;
  // A removed replica, a learner or a diverged replica leads until its entries are committed.
  const bool is_unfit = (!log_.has_uncommitted_membership() && !log_.get_membership().has_voter(options_.id)) ||
                        peers_.get_local().has_diverged();
  const bool must_hand_over = is_unfit && log_.get_commit_index() >= term_start_index_;
  if (must_hand_over || is_stopping_) {
    // One transfer is attempted. Without a target, or after it failed, the others hold an election.
    if (transfer_deadline_ns_ + 2 * options_.heartbeat_interval_ns >= now_ns_ || start_transfer(0) != Reason::kNone) {
      become_follower(0);
    }
    return;
  }
  const EntryRing& ring = log_.get_ring();
  const bool is_ring_filling = ring.get_free_bytes() < ring.get_capacity_bytes() / 2;
  if ((disk_.is_stalled || disk_.is_log_full || is_ring_filling) && now_ns_ >= next_automatic_transfer_ns_ &&
      (disk_.is_log_full || disk_.durable_index < log_.get_commit_index()) && start_transfer(0) == Reason::kNone) {
    next_automatic_transfer_ns_ = now_ns_ + kAutomaticTransferIntervalFactor * options_.disk_stall_timeout_ns;
  }
}

Reason Raft::append_membership(const Membership& membership) {
  // One change at a time; can_serve already requires a committed entry of this term.
  if (log_.has_uncommitted_membership()) return Reason::kChangeInProgress;
  if (!has_room_for(sizeof(Membership))) return Reason::kRingFull;
  append_entry(EntryType::kMembership, view_bytes(membership));
  synchronize_membership();
  has_new_responses_ = true;
  // The recovery set of an unfinished round belongs to the previous membership.
  if (log_.get_commit_index() < rejoin_index_) start_rejoin_round();
  return Reason::kNone;
}

Reason Raft::add_learner(ReplicaId id, const Address& address) {
  Membership membership = log_.get_membership();
  const Member learner{id, 0, address};
  const Member* existing = membership.find_member(id);
  if (existing != nullptr && *existing == learner) return Reason::kNone;
  if (id <= membership.highest_used_id) return Reason::kReplicaIdUsed;
  if (membership.member_count == kMaxMembers) return Reason::kMemberCountOutOfRange;
  membership.add_member(learner);
  const Reason reason = append_membership(membership);
  if (reason == Reason::kNone) reset_progress(peers_.get_or_add_peer(id));
  return reason;
}

Reason Raft::promote_learner(ReplicaId id) {
  Membership membership = log_.get_membership();
  if (membership.find_member(id) == nullptr) return Reason::kUnknownReplica;
  if (membership.has_voter(id)) return Reason::kNone;
  if (membership.count_voters() >= kMaxVoters) return Reason::kMemberCountOutOfRange;
  if (!is_caught_up(peers_.get_or_add_peer(id))) return Reason::kReplicaNotCaughtUp;
  std::ranges::find(membership.members, id, &Member::id)->is_voter = 1;
  return append_membership(membership);
}

Reason Raft::remove_member(ReplicaId id) {
  Membership membership = log_.get_membership();
  if (membership.find_member(id) == nullptr) {
    return id != 0 && id <= membership.highest_used_id ? Reason::kNone : Reason::kUnknownReplica;
  }
  membership.remove_member(id);
  if (membership.count_voters() == 0) return Reason::kMemberCountOutOfRange;
  // Removing a working voter while others are down would stop the cluster.
  const std::size_t working_count = peers_.count_voters(
      [&](const Peer& peer) { return peer.id != id && (peer.id == options_.id || is_caught_up(peer)); });
  if (working_count < membership.get_quorum_size()) return Reason::kReplicaNotCaughtUp;
  return append_membership(membership);
}

std::optional<ClusterSettings> Raft::find_new_settings(const ClusterSettings& current) const {
  const bool is_first = current.state_machine_id == 0;
  ClusterSettings settings = options_.local_settings;
  auto& capacities = settings.state_machine.capacities;
  for (const Peer* peer : peers_.get_others()) {
    const ClusterSettings& reported = peer->progress.settings;
    if (reported.state_machine_id != settings.state_machine_id) {
      // A new cluster does not wait for a member that has another state machine or has stopped answering.
      if (is_first && (reported.state_machine_id != 0 || !is_answering(*peer))) continue;
      if (is_first && is_mutation_active("settings_before_all_reports")) continue;
      return std::nullopt;
    }
    settings.max_sessions = std::min(settings.max_sessions, reported.max_sessions);
    settings.max_window_slots = std::min(settings.max_window_slots, reported.max_window_slots);
    std::ranges::transform(capacities, reported.state_machine.capacities, capacities.begin(), std::ranges::min);
    if (!is_first && reported.state_machine.parameters != options_.local_settings.state_machine.parameters) {
      settings.state_machine.parameters = current.state_machine.parameters;
    }
  }
  settings.max_sessions = std::max(settings.max_sessions, current.max_sessions);
  settings.max_window_slots = std::max(settings.max_window_slots, current.max_window_slots);
  std::ranges::transform(capacities, current.state_machine.capacities, capacities.begin(), std::ranges::max);
  settings.state_machine_id = select_state_machine_id(current.state_machine_id);
  if (settings == current) return std::nullopt;
  return settings;
}

}  // namespace flatlog
