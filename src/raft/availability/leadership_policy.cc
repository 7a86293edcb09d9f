#include "raft/availability/leadership_policy.h"

#include "base/logging.h"

namespace flatlog {
namespace {

// Returns whether the committed entries of this term that the local disk lacks span more than two slow writes.
bool has_write_backlog(const RaftContext& context) {
  const ReplicatedLog& log = context.log;
  if (context.disk.durable_index >= log.get_commit_index()) return false;
  const EntryHeader first = log.get_ring().get_header(context.disk.durable_index + 1);
  const EntryHeader last = log.get_ring().get_header(log.get_commit_index());
  return first.term == context.state.term &&
         last.timestamp_ns - first.timestamp_ns > 2 * context.options.disk_stall_timeout_ns;
}

}  // namespace

LeadershipPolicy::LeadershipPolicy(RaftContext& context, const Replicator& replicator, const HealthModel& health,
                                   ProgressMonitor& monitor, const MemberReports& reports,
                                   const LeadershipTransfer& transfer, Nanoseconds election_duration_ns)
    : context_(context),
      replicator_(replicator),
      health_(health),
      monitor_(monitor),
      reports_(reports),
      transfer_(transfer),
      // The first responses take a round trip, as the votes did.
      first_quorum_check_ns_(context.now_ns + context.options.election_timeout_ns + election_duration_ns) {}

LeadershipAction LeadershipPolicy::select_action(bool has_committed_in_term, bool can_serve) {
  using enum LeadershipAction::Kind;
  full_log_timer_count_ = context_.disk.is_log_full ? full_log_timer_count_ + 1 : 0;
  // A transfer would wait for a commit. If the successor's log cannot win, the others hold an ordinary election.
  if (const Peer* successor = monitor_.has_progress_timed_out() ? find_successor_with_healthy_majority() : nullptr) {
    log_message(LogLevel::kWarning, "replica {} asks replica {} to campaign, because {}", context_.options.id,
                successor->id,
                monitor_.is_quorum_stalled() ? "every majority that it reaches has a voter that cannot store entries"
                                             : "its entries do not reach a majority in time");
    monitor_.record_step_down();
    return {kStepDown, successor};
  }

  // The heartbeats of a leader that cannot receive would prevent every election (dissertation, section 6.2).
  if (can_serve) first_quorum_check_ns_ = 0;
  if (context_.now_ns >= first_quorum_check_ns_ && !monitor_.has_responding_quorum()) {
    log_message(LogLevel::kWarning, "replica {} has no quorum for {} ms", context_.options.id,
                context_.options.election_timeout_ns / kMillisecond);
    return {kStepDown};
  }

  // The exit that follows a step-down would end the pending replies as outcome_unknown.
  const bool is_finishing_replies = context_.is_stopping && check_reply_progress();
  preference_.run_timer();
  if (transfer_.is_active()) return {kContinue};
  if (must_hand_over(has_committed_in_term)) {
    // One transfer is attempted. Without a target, or after it failed, the others hold an election.
    const Peer* target = transfer_.has_just_failed() ? nullptr : find_transfer_target(0, ApplyHealth::kBacklogged);
    if (target != nullptr) return {kTransfer, target};
    return {is_finishing_replies ? kContinue : kStepDown};
  }

  // The successor's probes show whether only this replica's connections have stalled.
  if (const Peer* successor = monitor_.have_deliveries_stopped() ? find_successor_with_healthy_majority() : nullptr)
    return {kOffer, successor};

  const Peer* target = select_faster_voter();
  if (target == nullptr && can_serve) target = select_preferred_voter();
  return {target == nullptr ? kContinue : kTransfer, target};
}

template <typename Predicate, typename Getter>
const Peer* LeadershipPolicy::find_best_voter(Predicate is_suitable, Getter get_rank) const {
  const Peer* best = nullptr;
  for (const Peer* peer : context_.peers.get_voters()) {
    const PeerHealth health = health_.get_health(*peer);
    if (context_.is_local(*peer) || !health.can_lead() || !is_suitable(*peer, health)) continue;
    if (best == nullptr || get_rank(*peer) > get_rank(*best)) best = peer;
  }
  return best;
}

// A new leader serves nothing until it has applied its backlog.
const Peer* LeadershipPolicy::find_transfer_target(ReplicaId target_id, ApplyHealth max_apply) const {
  const auto is_suitable = [&](const Peer& peer, const PeerHealth& health) {
    // The entries in flight to a distant voter are no lag. Its last sample is up to two round trips old.
    const Progress& progress = replicator_.get_progress(peer);
    const bool lags_by_round_trip =
        health.log == LogHealth::kKeepingUp &&
        context_.now_ns - progress.reached_target_ns < 3 * progress.pacer.get_min_round_trip_ns();
    const bool is_caught_up = health.log == LogHealth::kCaughtUp || (target_id != 0 && lags_by_round_trip);
    return (target_id == 0 ? health.can_store_entries() : peer.id == target_id) &&
           health.link == LinkHealth::kCurrent && is_caught_up && health.apply <= max_apply;
  };
  return find_best_voter(is_suitable, [&](const Peer& peer) {
    const Progress& progress = replicator_.get_progress(peer);
    const PeerHealth health = health_.get_health(peer);
    return std::tuple(health.apply == ApplyHealth::kCurrent, !health.is_slow, peer.placement.leader_priority,
                      progress.match_index, progress.last_response_ns);
  });
}

// A successor in this site would be lost with it. But if that loss stops the cluster anyway, only the priority counts.
const Peer* LeadershipPolicy::find_handover_successor(ReplicaId current_id) const {
  const auto can_vote = [&](const Peer& peer, const PeerHealth& health) {
    return !context_.is_local(peer) && peer.header.feature_level >= kHandoverFeatureLevel && health.is_keeping_up();
  };
  if (!health_.has_majority(can_vote)) return nullptr;
  const auto is_remote = [&](const Peer& peer) {
    return peer.placement.site != context_.peers.get_local().placement.site;
  };
  const bool prefers_remote = health_.has_majority(
      [&](const Peer& peer, const PeerHealth& health) { return can_vote(peer, health) && is_remote(peer); });
  const Nanoseconds oldest_ns = context_.now_ns - 2 * context_.options.heartbeat_interval_ns;
  const auto is_suitable = [&](const Peer& peer, const PeerHealth& health) {
    return can_vote(peer, health) && health.can_store_entries() && health.apply == ApplyHealth::kCurrent &&
           replicator_.get_progress(peer).last_response_ns >= oldest_ns && !peer.header.has_flag(kNoisyHostFlag);
  };
  return find_best_voter(is_suitable, [&](const Peer& peer) {
    const PeerHealth health = health_.get_health(peer);
    return std::tuple(health.log == LogHealth::kCaughtUp && !health.has_stalled_recently && !health.is_slow,
                      prefers_remote && is_remote(peer), peer.placement.leader_priority, peer.id == current_id,
                      replicator_.get_progress(peer).match_index);
  });
}

// Nothing brings its log up to date first, so the longest one is the most likely to win.
const Peer* LeadershipPolicy::find_successor_with_healthy_majority() const {
  const auto is_suitable = [&](const Peer& peer, const PeerHealth& health) {
    return monitor_.is_replicating(peer, health) && has_healthy_majority(peer);
  };
  return find_best_voter(is_suitable, [&](const Peer& peer) {
    return std::pair(replicator_.get_progress(peer).received_index, peer.placement.leader_priority);
  });
}

// A voter that this leader does not hear counts if `successor` hears it.
bool LeadershipPolicy::has_healthy_majority(const Peer& successor) const {
  return health_.has_majority([&](const Peer& peer, const PeerHealth& health) {
    // Late deliveries are attributed to this replica's links.
    if (health.has_stalled_recently || (context_.is_local(peer) && !monitor_.is_quorum_stalled())) return false;
    if (health.link != LinkHealth::kTimedOut) return health.can_store_entries();
    return context_.peers.has_voter_bit(reports_.get_report(successor).member.reachable_voter_mask, peer);
  });
}

// A removed replica, a learner or a diverged replica leads until its entries are committed (dissertation, section
// 4.2.2).
bool LeadershipPolicy::must_hand_over(bool has_committed_in_term) const {
  const ReplicatedLog& log = context_.log;
  const bool is_removed = !log.has_uncommitted_membership() && !log.get_membership().has_voter(context_.options.id);
  return context_.is_stopping || ((is_removed || context_.peers.get_local().has_diverged()) && has_committed_in_term);
}

// Returns whether replies are pending, and voters still apply entries for them. No reply waits for a voter that
// fetches, which may take minutes.
bool LeadershipPolicy::check_reply_progress() {
  Index sum = context_.applied_results.index;
  for (const Peer* peer : context_.peers.get_voters()) {
    const Progress& progress = replicator_.get_progress(*peer);
    if (!progress.is_fetching) sum += progress.applied.index;
  }
  if (std::exchange(applied_index_sum_, sum) != sum) last_apply_ns_ = context_.now_ns;
  return context_.is_awaiting_results && context_.now_ns - last_apply_ns_ < context_.options.disk_stall_timeout_ns;
}

bool LeadershipPolicy::has_disk_fault() const {
  const ReplicatedLog& log = context_.log;
  const DiskState& disk = context_.disk;
  // Commits continue without this replica's disk, but only until its ring is full.
  const bool is_ring_filling = log.get_ring().get_free_bytes() < log.get_ring().get_capacity_bytes() / 2;
  // If every disk is slow, a transfer only interrupts the service.
  const bool has_slower_disk = (disk.is_stalled || has_write_backlog(context_)) &&
                               health_.count_voters(std::bind_front(&ProgressMonitor::is_replicating, &monitor_)) > 0;
  if ((has_slower_disk || is_ring_filling) && disk.durable_index < log.get_commit_index()) return true;
  // Without an intact majority, a successor could not commit the pending commands, and so would not even serve reads.
  return disk.has_deleted_file ? monitor_.has_quorum_log_space() : full_log_timer_count_ > 1;
}

// Returns a voter that lacks this leader's disk fault or apply backlog, if it has either.
const Peer* LeadershipPolicy::select_faster_voter() {
  if (context_.now_ns < context_.next_automatic_transfer_ns) return nullptr;
  const bool is_disk_faulty = has_disk_fault();
  if (!is_disk_faulty && health_.get_local_health().apply != ApplyHealth::kBacklogged) return nullptr;
  // A target with a similar apply backlog would only hand over again.
  const Peer* target = find_transfer_target(0, is_disk_faulty ? ApplyHealth::kBacklogged : ApplyHealth::kCurrent);
  if (target != nullptr)
    context_.next_automatic_transfer_ns = context_.now_ns + context_.timing.automatic_transfer_interval_ns;
  return target;
}

const Peer* LeadershipPolicy::select_preferred_voter() {
  const Peer* voter = preference_.find_due_voter();
  if (voter == nullptr || context_.log.has_uncommitted_membership() ||
      find_transfer_target(voter->id, ApplyHealth::kCurrent) == nullptr) {
    return nullptr;
  }
  log_message(LogLevel::kInfo, "replica {} returns leadership to replica {}, which has leader_priority={}",
              context_.options.id, voter->id, voter->placement.leader_priority);
  preference_.record_transfer();
  return voter;
}

}  // namespace flatlog
