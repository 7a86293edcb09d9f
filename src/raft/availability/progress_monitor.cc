#include "raft/availability/progress_monitor.h"

namespace flatlog {
namespace {

// Less than one TCP retransmission timeout. A link that is only saturated delivers entries more often.
constexpr Nanoseconds kMinDeliveryGapNs = 150 * kMillisecond;
// A leader cannot tell whether its successor would have the same problem, so each step-down multiplies its timeout.
constexpr int kBackoffFactorLog2 = 2;
constexpr int kMaxStepDownCount = 2;
// The backoff ends after this many of its timeouts without a slow commit.
constexpr int kBackoffResetFactor = 4;
// An election takes one write and one round trip of the fastest majority, and a commit may take several.
constexpr int kElectionDurationFactor = 4;
// A commit is not overdue within this multiple of the last one's latency, so that slow disks end no service.
constexpr int kCommitLatencyFactor = 4;
// Of the disk stall timeout. A refusal costs less than the transfer of leadership at its end, so it comes earlier.
constexpr int kWriteTimeoutPercent = 40;

// Returns whether the oldest uncommitted entry, or else the last entry, is recent.
bool has_timely_commits(const RaftContext& context) {
  const ReplicatedLog& log = context.log;
  const Nanoseconds timestamp_ns = log.get_commit_index() < log.get_last_index()
                                       ? log.get_ring().get_entry(log.get_commit_index() + 1).header.timestamp_ns
                                       : log.get_last_timestamp_ns();
  return context.get_log_time_ns() - timestamp_ns < context.options.disk_stall_timeout_ns;
}

bool can_write_entries(const Peer& /*peer*/, const PeerHealth& health) {
  return health.can_store_entries() && !health.is_disk_stalled;
}

}  // namespace

ProgressMonitor::ProgressMonitor(RaftContext& context, const RecoveryQuorum& recovery, const Replicator& replicator,
                                 const HealthModel& health, Nanoseconds election_duration_ns)
    : context_(context),
      recovery_(recovery),
      replicator_(replicator),
      health_(health),
      min_timeout_ns_(kElectionDurationFactor * election_duration_ns),
      delivery_sample_{context.log.get_last_index() + 1, context.now_ns},
      commit_sample_(delivery_sample_) {
  // The previous leader did not have this replica's problem, so another step-down would help again.
  if (has_timely_commits(context)) context.step_down_backoff.step_down_count = 0;
}

bool ProgressMonitor::has_received_sample(const Peer& peer) const {
  return context_.is_local(peer) || replicator_.get_progress(peer).received_index >= delivery_sample_.index;
}

Nanoseconds ProgressMonitor::get_timeout_ns(int step_down_count) const {
  return std::max(context_.timing.progress_timeout_ns << (kBackoffFactorLog2 * step_down_count), min_timeout_ns_);
}

void ProgressMonitor::update_quorums() {
  update_reachability();
  update_log_space();
}

void ProgressMonitor::run_timer() {
  update_quorums();
  update_stall();
  update_backoff();
  update_overdue_commit();
  for (const Peer* peer : context_.peers.get_voters()) update_delivery_gap(*peer);
  // Without a writing majority, a late delivery is not the fault of this replica's links.
  const auto is_delivered = [&](const Peer& peer, const PeerHealth& health) {
    return has_received_sample(peer) && can_write_entries(peer, health);
  };
  if (!has_writing_quorum_ || health_.has_majority(is_delivered)) {
    delivery_sample_ = {context_.log.get_last_index(), context_.now_ns};
    is_sample_from_overload_ = context_.now_ns < overload_end_ns_;
  }
}

void ProgressMonitor::update_delivery_gap(const Peer& peer) {
  Deliveries& deliveries = deliveries_[context_.peers.get_slot_index(peer)];
  const Index received_index = replicator_.get_progress(peer).received_index;
  if (received_index != deliveries.last_delivery.index || received_index >= context_.log.get_last_index() ||
      replicator_.get_progress(peer).is_fetching) {
    deliveries.last_delivery = {received_index, context_.now_ns};
  }
  if (context_.now_ns - deliveries.last_delivery.time_ns >= kMinDeliveryGapNs) deliveries.last_gap_ns = context_.now_ns;
}

// Enough undamaged voters also suffice, because the recovery set leaves out the others after the recovery timeout.
template <typename Predicate>
bool ProgressMonitor::has_quorum_of(Predicate is_present) const {
  const auto is_verified = [&](const Peer&, const PeerHealth& health) {
    return is_present(health) && health.is_verified;
  };
  return health_.has_majority(is_verified) ||
         recovery_.can_complete_round([&](const Peer& peer) { return is_present(health_.get_health(peer)); });
}

void ProgressMonitor::update_reachability() {
  has_reachable_quorum_ = has_quorum_of(std::mem_fn(&PeerHealth::is_reachable));
}

// A voter that has exited still counts, so that its restart causes no election.
bool ProgressMonitor::has_responding_quorum() const {
  return has_quorum_of([](const PeerHealth& health) { return health.link != LinkHealth::kTimedOut; });
}

void ProgressMonitor::update_log_space() {
  const auto has_deleted_file = [](const Peer&, const PeerHealth& health) {
    return health.log_space == LogSpace::kFileLost;
  };
  // Admission checks the space of the leader's own log.
  const auto is_full = [&](const Peer& peer, const PeerHealth& health) {
    return context_.is_local(peer) ? has_deleted_file(peer, health) : health.log_space != LogSpace::kAvailable;
  };
  // A voter with a full log still commits in its reserve, so only a deleted file makes an exit stop commits.
  const bool counts_exits = health_.count_voters(has_deleted_file) > 0;
  const auto has_space = [&](const Peer& peer, const PeerHealth& health) {
    if (counts_exits && health.has_exited) return false;
    return !is_full(peer, health) && !peer.is_damaged() && context_.is_answering(peer);
  };
  // Voters that do not answer are no reason to refuse commands, unless the log of another one is full.
  has_quorum_log_space_ = health_.count_voters(is_full) == 0 || health_.has_majority(has_space);
}

void ProgressMonitor::update_stall() {
  const Nanoseconds now_ns = context_.now_ns;
  if (context_.log.get_commit_index() != last_commit_.index) last_commit_ = {context_.log.get_commit_index(), now_ns};
  has_writing_quorum_ = health_.has_majority(can_write_entries);
  // A voter still reports its stall for a moment after the write that has led to a commit.
  if (has_writing_quorum_ || now_ns - last_commit_.time_ns < context_.options.election_timeout_ns) {
    stall_start_ns_ = 0;
  } else if (stall_start_ns_ == 0) {
    stall_start_ns_ = now_ns;
  }
}

// A majority gets one election timeout to catch up. One that keeps up only has to write the next entry, which may take
// longer. See journal/progress-deadline.md.
void ProgressMonitor::update_overdue_commit() {
  const Nanoseconds now_ns = context_.now_ns;
  // Without a reachable quorum, requests get kNotLeader.
  const Nanoseconds progress_ns = has_reachable_quorum_ ? last_commit_.time_ns : now_ns;
  const auto get_current_time_ns = [&](const Peer& peer) -> Nanoseconds {
    const PeerHealth health = health_.get_health(peer);
    if (!health.can_store_entries() || health.log == LogHealth::kBehind) return 0;
    return context_.is_local(peer) ? now_ns : replicator_.get_progress(peer).last_response_ns;
  };
  current_quorum_ns_ =
      std::max({current_quorum_ns_, progress_ns, context_.peers.get_quorum_value(get_current_time_ns)});
  const bool has_uncommitted_entry = context_.log.get_commit_index() < context_.log.get_last_index();
  wait_start_ns_ = has_uncommitted_entry ? std::max(wait_start_ns_, progress_ns) : now_ns;
  const Nanoseconds timeout_ns = std::max(context_.options.election_timeout_ns,
                                          std::min(kCommitLatencyFactor * commit_latency_ns_, kMaxRequestWaitNs));
  const Nanoseconds write_timeout_ns = context_.options.disk_stall_timeout_ns / 100 * kWriteTimeoutPercent;
  is_commit_overdue_ =
      now_ns - current_quorum_ns_ >= timeout_ns || now_ns - wait_start_ns_ >= std::max(timeout_ns, write_timeout_ns);
}

// Only a fast commit shortens the timeout, because an idle period says nothing about disks and links.
void ProgressMonitor::update_backoff() {
  const Nanoseconds now_ns = context_.now_ns;
  const ReplicatedLog& log = context_.log;
  StepDownBackoff& backoff = context_.step_down_backoff;
  if (log.get_last_index() < commit_sample_.index) {
    commit_sample_.time_ns = now_ns;
    return;
  }
  const bool is_slow = now_ns - commit_sample_.time_ns > context_.options.disk_stall_timeout_ns;
  if (is_slow) backoff.last_slow_commit_ns = now_ns;
  if (log.get_commit_index() < commit_sample_.index) return;
  commit_latency_ns_ = now_ns - commit_sample_.time_ns;
  commit_sample_ = {log.get_last_index() + 1, now_ns};
  if (!is_slow) min_timeout_ns_ = 0;
  if (now_ns - backoff.last_slow_commit_ns > kBackoffResetFactor * get_timeout_ns(backoff.step_down_count)) {
    backoff.step_down_count = 0;
  }
}

bool ProgressMonitor::has_progress_timed_out() const {
  const bool has_late_delivery = health_.count_voters([&](const Peer& peer, const PeerHealth& health) {
    return is_replicating(peer, health) && !has_received_sample(peer);
  }) > 0;
  if (!is_quorum_stalled() && !has_late_delivery) return false;
  const Nanoseconds start_ns =
      is_quorum_stalled() ? stall_start_ns_ - context_.options.disk_stall_timeout_ns : delivery_sample_.time_ns;
  // Entries that arrive late without a gap have only queued, as they probably would under a successor.
  const bool is_only_saturated =
      !is_quorum_stalled() && health_.count_voters([&](const Peer& peer, const PeerHealth& health) {
        return is_replicating(peer, health) &&
               deliveries_[context_.peers.get_slot_index(peer)].last_gap_ns > delivery_sample_.time_ns;
      }) == 0;
  // An overload also loses packets, which causes gaps, and a successor would have the same load.
  const int min_step_down_count = !is_quorum_stalled() && is_sample_from_overload_ ? 1 : 0;
  const int step_down_count =
      is_only_saturated ? kMaxStepDownCount : std::max(context_.step_down_backoff.step_down_count, min_step_down_count);
  return context_.now_ns - start_ns >= get_timeout_ns(step_down_count);
}

bool ProgressMonitor::have_deliveries_stopped() const {
  const Nanoseconds oldest_ns = context_.now_ns - std::max(context_.timing.delivery_timeout_ns, min_timeout_ns_);
  if (delivery_sample_.time_ns > oldest_ns || is_sample_from_overload_ ||
      context_.step_down_backoff.step_down_count > 0)
    return false;
  // A follower that is busy refuses the entries that arrive.
  return !health_.has_majority([&](const Peer& peer, const PeerHealth& health) {
    const Nanoseconds delivery_ns = deliveries_[context_.peers.get_slot_index(peer)].last_delivery.time_ns;
    return context_.is_local(peer) || (can_write_entries(peer, health) &&
                                       std::max(delivery_ns, replicator_.get_progress(peer).resume_ns) > oldest_ns);
  });
}

void ProgressMonitor::record_step_down() {
  StepDownBackoff& backoff = context_.step_down_backoff;
  backoff.step_down_count = std::min(backoff.step_down_count + 1, kMaxStepDownCount);
  backoff.last_slow_commit_ns = context_.now_ns;
  backoff.next_campaign_ns = context_.now_ns + context_.timing.campaign_delay_ns;
}

}  // namespace flatlog
