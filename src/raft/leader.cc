// Commit, read confirmation, check-quorum and admission limits.
#include "raft/leader.h"

#include "base/logging.h"
#include "raft/commit_limit.h"

namespace flatlog {
namespace {

// Fractions of the ring.
constexpr std::size_t kUncommittedDivisor = 8;  // Commands that may await their commit.
constexpr std::size_t kReserveDivisor = 8;      // Kept free for no-ops and membership entries.

// Automatic transfers are this many disk stall timeouts apart, in case every disk is slow.
constexpr int kAutomaticTransferIntervalFactor = 4;
// An idle leader appends an entry this often, so that the last timestamp tells when an outage began.
constexpr Nanoseconds kMaxIdleIntervalNs = 60 * kSecond;
// A longer election has waited for the end of an outage, so its duration says nothing about disks and links.
constexpr Nanoseconds kMaxElectionDurationNs = 10 * kSecond;

Nanoseconds get_election_duration_ns(const Candidate& candidate) {
  return std::min(candidate.get_duration_ns(), kMaxElectionDurationNs);
}

}  // namespace

Leader::Leader(RaftContext& context, RecoveryQuorum& recovery, const Candidate& candidate)
    : context_(context),
      recovery_(recovery),
      replicator_(context, recovery),
      rounds_(context, recovery, replicator_),
      transfer_(context, replicator_),
      reports_(context),
      clock_steering_(context, reports_, candidate),
      monitor_(context, recovery, replicator_, reports_, get_election_duration_ns(candidate)),
      term_start_index_(context.log.get_last_index() + 1),
      // The first responses take a round trip, as the votes did.
      first_quorum_check_ns_(context.now_ns + context.options.election_timeout_ns +
                             get_election_duration_ns(candidate)),
      next_timer_ns_(context.now_ns + context.options.heartbeat_interval_ns) {
  CHECK(candidate.has_won());
  CHECK_EQ(context.state.voted_for, context.state.incarnation_id);
  log_message(LogLevel::kInfo, "replica {} leads term {} from index {}", context.options.id, context.state.term,
              term_start_index_);
  context.is_fetch_needed = false;
  update_space_limits();
  clock_steering_.send_notices();
  if (context.log.get_last_index() == 0) {
    const Membership founding_membership = context.log.get_membership();
    context.append_entry(EntryType::kMembership, view_bytes(founding_membership));
  }
  rounds_.start_round();
}

bool Leader::is_fit_to_serve() const {
  return context_.is_verified() && !transfer_.is_active() && !context_.is_stopping &&
         context_.result_state == ResultState::kConsistent && monitor_.has_reachable_quorum();
}

// Until an entry of its term commits, a leader does not know which entries are committed (Raft paper, section 8).
bool Leader::can_serve() const { return is_fit_to_serve() && has_committed_in_term(); }

bool Leader::has_room_for(std::size_t payload_size_bytes, std::size_t preceding_bytes) const {
  const EntryRing& ring = context_.log.get_ring();
  return ring.get_bytes_after(context_.log.get_commit_index()) + preceding_bytes < max_uncommitted_bytes_ &&
         ring.get_free_bytes() >=
             preceding_bytes + get_entry_size(payload_size_bytes) + ring.get_capacity_bytes() / kReserveDivisor;
}

bool Leader::is_impaired(const Peer& peer) const {
  const DiskState& disk = context_.disk;
  if (context_.is_local(peer)) return disk.is_stalled || disk.is_log_full;
  if (context_.options.is_embedded && peer.has_diverged()) return true;  // It confirms no result.
  return !replicator_.is_working(peer) || peer.header.is_log_full != 0;
}

void Leader::forget_incarnation(const Peer& peer) {
  replicator_.reset_progress(peer);
  reports_.forget_report(peer);
}

void Leader::handle_append_response(const Peer& peer, const AppendResponse& response) {
  // A response without a stream id acknowledges nothing, and no correct follower sends the other values.
  if (response.stream_id == 0 || response.received_index > context_.log.get_last_index() ||
      response.match_index > response.received_index || response.read_round > read_round_) {
    return;
  }
  replicator_.handle_response(peer, response);
  rounds_.handle_acknowledgement(peer);
  monitor_.handle_response(peer);
  needs_commit_check_ = true;
}

Leader::Verdict Leader::run_cycle() {
  if (needs_commit_check_) {
    needs_commit_check_ = false;
    replicator_.record_local_progress(read_round_);
    advance_commit();
    if (confirmed_read_round_ != read_round_) confirm_reads();
  }
  if (context_.now_ns >= next_timer_ns_ && run_timers() == Verdict::kStepDown) return Verdict::kStepDown;
  rounds_.start_due_round();
  if (requested_read_round_ > read_round_) {
    read_round_ = requested_read_round_;
    needs_commit_check_ = true;
  }
  replicator_.send_appends({read_round_, rounds_.get_committed_index()});
  if (transfer_.is_active()) transfer_.run_cycle();
  return Verdict::kContinue;
}

void Leader::advance_commit() {
  if (!context_.log_clock.is_term_saved()) return;
  const Index stored_index = context_.peers.get_quorum_value(
      [&](const Peer& peer) { return replicator_.get_progress(peer).verified_match_index; });
  CHECK_LE(stored_index, context_.log.get_last_index());
  const Index quorum_index = limit_commit_index(context_, replicator_, stored_index);
  // An entry of an earlier term can be replaced although a majority stores it (Raft paper, section 5.4.2).
  if (quorum_index >= term_start_index_) context_.log.advance_commit(quorum_index);
  rounds_.complete_round(stored_index);
}

// A majority was still in this term after the read arrived, so no later leader had committed anything by then
// (dissertation, section 6.4). No clock is involved.
void Leader::confirm_reads() {
  const auto get_round = [&](const Peer& peer) { return replicator_.get_progress(peer).verified_read_round; };
  confirmed_read_round_ = std::max(confirmed_read_round_, context_.peers.get_quorum_value(get_round));
  CHECK_LE(confirmed_read_round_, read_round_);
}

Leader::Verdict Leader::run_timers() {
  next_timer_ns_ = context_.now_ns + context_.options.heartbeat_interval_ns;
  clock_steering_.run_timer();
  if (context_.get_log_time_ns() - context_.log.get_last_timestamp_ns() >= kMaxIdleIntervalNs && can_serve() &&
      !context_.disk.is_log_full && has_quorum_log_space_ && has_room_for(0)) {
    context_.append_entry(EntryType::kNoOp);
  }
  replicator_.record_local_progress(read_round_);
  if (check_progress() == Verdict::kStepDown) return Verdict::kStepDown;
  if (can_serve()) first_quorum_check_ns_ = 0;
  // The heartbeats of a leader that cannot receive would prevent every election (dissertation, section 6.2).
  if (context_.now_ns >= first_quorum_check_ns_ && !has_responding_quorum()) {
    log_message(LogLevel::kWarning, "replica {} has no quorum for {} ms", context_.options.id,
                context_.options.election_timeout_ns / kMillisecond);
    return Verdict::kStepDown;
  }
  rounds_.run_timer();
  update_space_limits();
  // The exit that follows a step-down would end the pending replies as outcome_unknown.
  const bool is_finishing_replies = context_.is_stopping && transfer_.check_reply_progress();
  const Verdict verdict = transfer_.is_active() ? Verdict::kContinue : start_automatic_transfer();
  return is_finishing_replies ? Verdict::kContinue : verdict;
}

// A transfer would wait for a commit. If the successor's log cannot win, the others hold an ordinary election.
Leader::Verdict Leader::check_progress() {
  monitor_.run_timer();
  const Peer* successor = monitor_.find_successor();
  if (successor == nullptr) return Verdict::kContinue;
  log_message(LogLevel::kWarning, "replica {} asks replica {} to campaign, because {}", context_.options.id,
              successor->id,
              monitor_.is_quorum_stalled() ? "every majority that it reaches has a voter that cannot store entries"
                                           : "its entries do not reach a majority in time");
  monitor_.record_step_down();
  transfer_.send_timeout_now(*successor);
  return Verdict::kStepDown;
}

// Enough undamaged voters also suffice, because the recovery set leaves out the others after the recovery timeout.
bool Leader::has_responding_quorum() const {
  const PeerTable& peers = context_.peers;
  const Nanoseconds oldest_ns = context_.now_ns - context_.options.election_timeout_ns;
  const auto has_verified_response = [&](const Peer& peer) {
    return replicator_.get_progress(peer).verified_response_ns >= oldest_ns;
  };
  const auto has_response = [&](const Peer& peer) {
    return replicator_.get_progress(peer).last_response_ns >= oldest_ns;
  };
  return peers.count_voters(has_verified_response) >= peers.get_quorum_size() ||
         recovery_.can_complete_round(has_response);
}

void Leader::update_space_limits() {
  const PeerTable& peers = context_.peers;
  // Voters that do not answer are no reason to refuse commands, unless the log of another one is full.
  const auto is_full = [&](const Peer& peer) {
    return context_.is_local(peer) ? context_.disk.has_deleted_file : peer.header.is_log_full != 0;
  };
  // A voter with a full log still commits in its reserve, so only a deleted file makes an exit stop commits.
  const bool has_deleted_file = peers.count_voters([&](const Peer& peer) {
    return context_.is_local(peer) ? context_.disk.has_deleted_file : peer.header.is_log_full == kLogHasDeletedFile;
  }) > 0;
  const auto has_space = [&](const Peer& peer) {
    if (has_deleted_file && monitor_.has_exited(peer)) return false;
    return !is_full(peer) && !peer.is_damaged() && context_.is_answering(peer);
  };
  has_quorum_log_space_ = peers.count_voters(is_full) == 0 || peers.count_voters(has_space) >= peers.get_quorum_size();

  // After an election, a member's ring must hold all uncommitted entries, and the no-op that commits them.
  std::uint8_t min_size_log2 = peers.get_local().header.ring_size_log2;
  for (const Peer* peer : peers.get_others()) {
    const bool is_heard = peer->header.incarnation_id != 0;
    const std::uint8_t size_log2 = is_heard ? peer->header.ring_size_log2 : context_.min_ring_size_log2;
    if (size_log2 != 0) min_size_log2 = std::min(min_size_log2, size_log2);
  }
  context_.min_ring_size_log2 = min_size_log2;
  max_uncommitted_bytes_ = std::min(context_.log.get_ring().get_capacity_bytes() / kUncommittedDivisor,
                                    (std::size_t{1} << min_size_log2) / 2);
}

Leader::Verdict Leader::start_automatic_transfer() {
  const ReplicatedLog& log = context_.log;
  // A removed replica, a learner or a diverged replica leads until its entries are committed (dissertation,
  // section 4.2.2).
  const bool is_removed = !log.has_uncommitted_membership() && !log.get_membership().has_voter(context_.options.id);
  const bool must_hand_over = (is_removed || context_.peers.get_local().has_diverged()) && has_committed_in_term();
  if (must_hand_over || context_.is_stopping) {
    // One transfer is attempted. Without a target, or after it failed, the others hold an election.
    const bool has_started = !transfer_.has_just_failed() && transfer_.start_transfer(0) == Reason::kNone;
    return has_started ? Verdict::kContinue : Verdict::kStepDown;
  }
  // Commits continue without this replica's disk, but only until its ring is full.
  const DiskState& disk = context_.disk;
  const bool is_ring_filling = log.get_ring().get_free_bytes() < log.get_ring().get_capacity_bytes() / 2;
  // If every disk is slow, a transfer only interrupts the service.
  const bool has_slower_disk = disk.is_stalled && monitor_.has_replicating_follower();
  const bool is_disk_behind = (has_slower_disk || is_ring_filling) && disk.durable_index < log.get_commit_index();
  // Without an intact majority, a successor could not commit the pending commands, and so would not even serve reads.
  const bool needs_other_log = disk.has_deleted_file ? has_quorum_log_space_ : disk.is_log_full;
  const bool has_disk_fault = is_disk_behind || needs_other_log;
  // A target with a similar apply backlog would only hand over again.
  const Nanoseconds max_apply_delay_ns = has_disk_fault ? kNoDeadline : context_.options.disk_stall_timeout_ns / 2;
  if ((has_disk_fault || replicator_.has_local_apply_backlog()) &&
      context_.now_ns >= context_.next_automatic_transfer_ns &&
      transfer_.start_transfer(0, max_apply_delay_ns) == Reason::kNone) {
    context_.next_automatic_transfer_ns =
        context_.now_ns + kAutomaticTransferIntervalFactor * context_.options.disk_stall_timeout_ns;
  }
  return Verdict::kContinue;
}

}  // namespace flatlog
