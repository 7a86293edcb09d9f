#include "raft/availability/progress_monitor.h"

namespace flatlog {
namespace {

// Two successive TCP retransmission timeouts cause no election.
constexpr Nanoseconds kMinProgressTimeoutNs = 700 * kMillisecond;
// Less than one TCP retransmission timeout. A link that is only saturated delivers entries more often.
constexpr Nanoseconds kMinDeliveryGapNs = 150 * kMillisecond;
// A leader cannot tell whether its successor would have the same problem, so each step-down multiplies its timeout.
constexpr int kBackoffFactorLog2 = 2;
constexpr int kMaxStepDownCount = 2;
// The backoff ends after this many of its timeouts without a slow commit.
constexpr int kBackoffResetFactor = 4;
// An election takes one write and one round trip of the fastest majority, and a commit may take several.
constexpr int kElectionDurationFactor = 4;
// After a slow commit, a stall causes refusals only after this many further disk stall timeouts.
constexpr int kSlowDiskDelayFactor = 3;

// Returns whether the oldest uncommitted entry, or else the last entry, is recent.
bool has_timely_commits(const RaftContext& context) {
  const ReplicatedLog& log = context.log;
  const Nanoseconds timestamp_ns = log.get_commit_index() < log.get_last_index()
                                       ? log.get_ring().get_entry(log.get_commit_index() + 1).header.timestamp_ns
                                       : log.get_last_timestamp_ns();
  return context.get_log_time_ns() - timestamp_ns < context.options.disk_stall_timeout_ns;
}

}  // namespace

ProgressMonitor::ProgressMonitor(RaftContext& context, const RecoveryQuorum& recovery, const Replicator& replicator,
                                 const MemberReports& reports, Nanoseconds election_duration_ns)
    : context_(context),
      recovery_(recovery),
      replicator_(replicator),
      reports_(reports),
      min_timeout_ns_(kElectionDurationFactor * election_duration_ns),
      delivery_sample_{context.log.get_last_index() + 1, context.now_ns},
      commit_sample_(delivery_sample_) {
  // The previous leader did not have this replica's problem, so another step-down would help again.
  if (has_timely_commits(context)) context.step_down_backoff.step_down_count = 0;
}

Nanoseconds ProgressMonitor::get_silence_ns(const Peer& peer) const {
  return context_.is_local(peer) ? 0 : context_.now_ns - replicator_.get_progress(peer).last_response_ns;
}

// Returns whether `peer` responds in the verified state.
bool ProgressMonitor::is_responding(const Peer& peer) const {
  return context_.now_ns - replicator_.get_progress(peer).verified_response_ns <= context_.options.election_timeout_ns;
}

// Returns whether `peer` would count toward the commit of a new command once its disk has written it.
bool ProgressMonitor::is_eligible(const Peer& peer) const {
  if (!is_responding(peer)) return false;
  if (context_.is_local(peer)) return !context_.disk.is_log_full && !context_.disk.has_deleted_file;
  return peer.header.is_log_full == 0 && !replicator_.get_progress(peer).is_fetching;
}

bool ProgressMonitor::is_stalled(const Peer& peer) const {
  return is_responding(peer) && context_.is_disk_stalled(peer);
}

// A slow disk is not stalled at the start of each write.
bool ProgressMonitor::has_stalled_recently(const Peer& peer) const {
  const Nanoseconds stall_ns = get_faults(peer).last_stall_ns;
  return stall_ns != 0 && context_.now_ns - stall_ns < 2 * context_.options.disk_stall_timeout_ns;
}

// Returns whether `peer` is a follower that takes entries as fast as they arrive.
bool ProgressMonitor::is_replicating(const Peer& peer) const {
  return !context_.is_local(peer) && is_eligible(peer) && !has_stalled_recently(peer);
}

bool ProgressMonitor::has_received_sample(const Peer& peer) const {
  return context_.is_local(peer) || replicator_.get_progress(peer).received_index >= delivery_sample_.index;
}

Nanoseconds ProgressMonitor::get_timeout_ns(int step_down_count) const {
  const RaftOptions& options = context_.options;
  const Nanoseconds base_ns =
      std::max(kMinProgressTimeoutNs, options.disk_stall_timeout_ns + options.election_timeout_ns);
  return std::max(base_ns << (kBackoffFactorLog2 * step_down_count), min_timeout_ns_);
}

void ProgressMonitor::handle_exit(const Peer& peer) {
  get_faults(peer).has_exited = true;
  update_reachability();
}

void ProgressMonitor::run_timer() {
  update_reachability();
  update_stall();
  update_backoff();
  for (const Peer* peer : context_.peers.get_voters()) update_delivery_gap(*peer);
  // Without a writing majority, a late delivery is not the fault of this replica's links.
  const auto is_delivered = [&](const Peer& peer) {
    return has_received_sample(peer) && is_eligible(peer) && !is_stalled(peer);
  };
  if (!has_writing_quorum_ || has_majority(is_delivered)) {
    delivery_sample_ = {context_.log.get_last_index(), context_.now_ns};
  }
}

void ProgressMonitor::update_delivery_gap(const Peer& peer) {
  PeerFaults& faults = get_faults(peer);
  const Index received_index = replicator_.get_progress(peer).received_index;
  if (received_index != faults.last_delivery.index || received_index >= context_.log.get_last_index() ||
      replicator_.get_progress(peer).is_fetching) {
    faults.last_delivery = {received_index, context_.now_ns};
  }
  if (context_.now_ns - faults.last_delivery.time_ns >= kMinDeliveryGapNs) faults.last_gap_ns = context_.now_ns;
}

bool ProgressMonitor::is_reachable(const Peer& peer) const {
  return !has_exited(peer) && get_silence_ns(peer) <= context_.options.get_min_silence_timeout_ns();
}

void ProgressMonitor::update_reachability() {
  has_reachable_quorum_ = has_majority([&](const Peer& peer) { return is_reachable(peer) && peer.is_verified(); }) ||
                          recovery_.can_complete_round([&](const Peer& peer) { return is_reachable(peer); });
}

void ProgressMonitor::update_stall() {
  const Nanoseconds now_ns = context_.now_ns;
  for (const Peer* peer : context_.peers.get_voters()) {
    if (is_stalled(*peer)) get_faults(*peer).last_stall_ns = now_ns;
  }
  if (context_.log.get_commit_index() != last_commit_.index) last_commit_ = {context_.log.get_commit_index(), now_ns};
  has_eligible_quorum_ = has_majority([&](const Peer& peer) { return is_eligible(peer); });
  has_writing_quorum_ = has_majority([&](const Peer& peer) { return is_eligible(peer) && !is_stalled(peer); });
  // A voter still reports its stall for a moment after the write that has led to a commit.
  if (has_writing_quorum_ || now_ns - last_commit_.time_ns < context_.options.election_timeout_ns) {
    stall_start_ns_ = 0;
  } else if (stall_start_ns_ == 0) {
    stall_start_ns_ = now_ns;
  }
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
  commit_sample_ = {log.get_last_index() + 1, now_ns};
  if (!is_slow) min_timeout_ns_ = 0;
  refusal_delay_ns_ = is_slow ? kSlowDiskDelayFactor * context_.options.disk_stall_timeout_ns : 0;
  if (now_ns - backoff.last_slow_commit_ns > kBackoffResetFactor * get_timeout_ns(backoff.step_down_count)) {
    backoff.step_down_count = 0;
  }
}

// A voter that this leader does not hear counts if `successor` hears it.
bool ProgressMonitor::has_healthy_majority(const Peer& successor) const {
  const std::span<Peer* const> voters = context_.peers.get_voters();
  return has_majority([&](const Peer& peer) {
    if (has_stalled_recently(peer)) return false;
    // Late deliveries are attributed to this replica's links.
    if (context_.is_local(peer)) return is_quorum_stalled() && is_eligible(peer);
    if (get_silence_ns(peer) <= context_.options.election_timeout_ns) return is_eligible(peer);
    const auto index = std::ranges::find(voters, &peer) - voters.begin();
    return ((reports_.get_report(successor).member.heard_voter_mask >> index) & 1U) != 0;
  });
}

bool ProgressMonitor::is_step_down_due() const {
  const bool has_late_delivery = context_.peers.count_voters([&](const Peer& peer) {
    return is_replicating(peer) && !has_received_sample(peer);
  }) > 0;
  if (!is_quorum_stalled() && !has_late_delivery) return false;
  const Nanoseconds start_ns =
      is_quorum_stalled() ? stall_start_ns_ - context_.options.disk_stall_timeout_ns : delivery_sample_.time_ns;
  // Entries that arrive late without a gap have only queued, as they probably would under a successor.
  const bool is_only_saturated = !is_quorum_stalled() && context_.peers.count_voters([&](const Peer& peer) {
    return is_replicating(peer) && get_faults(peer).last_gap_ns > delivery_sample_.time_ns;
  }) == 0;
  const int step_down_count = is_only_saturated ? kMaxStepDownCount : context_.step_down_backoff.step_down_count;
  return context_.now_ns - start_ns >= get_timeout_ns(step_down_count);
}

const Peer* ProgressMonitor::find_successor() const {
  if (!is_step_down_due()) return nullptr;
  const auto get_received_index = [&](const Peer* peer) { return replicator_.get_progress(*peer).received_index; };
  const Peer* successor = nullptr;
  for (const Peer* peer : context_.peers.get_voters()) {
    if (!is_replicating(*peer) || !has_healthy_majority(*peer)) continue;
    if (successor == nullptr || get_received_index(peer) > get_received_index(successor)) successor = peer;
  }
  return successor;
}

void ProgressMonitor::record_step_down() {
  StepDownBackoff& backoff = context_.step_down_backoff;
  backoff.step_down_count = std::min(backoff.step_down_count + 1, kMaxStepDownCount);
  backoff.last_slow_commit_ns = context_.now_ns;
  // This replica has the longest log, so it would win again.
  backoff.next_campaign_ns = context_.now_ns + kMinProgressTimeoutNs + 2 * context_.options.election_timeout_ns;
}

}  // namespace flatlog
