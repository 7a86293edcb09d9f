// Commit, read confirmation, timers and admission limits.
#include "raft/leader.h"

#include "base/logging.h"
#include "raft/commit_limit.h"

namespace flatlog {
namespace {

// Fractions of the ring.
constexpr std::size_t kUncommittedDivisor = 8;  // Commands that may await their commit.
constexpr std::size_t kReserveDivisor = 8;      // Kept free for no-ops and membership entries.

// An idle leader appends an entry this often, so that the last timestamp tells when an outage began.
constexpr Nanoseconds kMaxIdleIntervalNs = 60 * kSecond;
// A longer election has waited for the end of an outage, so its duration says nothing about disks and links.
constexpr Nanoseconds kMaxElectionDurationNs = 10 * kSecond;

constexpr Nanoseconds kLearnerTermDelayNs = 60 * kSecond;

Nanoseconds get_election_duration_ns(const Candidate& candidate) {
  return std::min(candidate.get_duration_ns(), kMaxElectionDurationNs);
}

}  // namespace

Leader::Leader(RaftContext& context, RecoveryQuorum& recovery, const Candidate& candidate, ReplicaId previous_leader_id)
    : context_(context),
      replicator_(context, recovery),
      health_(context, replicator_),
      rounds_(context, recovery, replicator_),
      reports_(context),
      transfer_(context, replicator_, health_, reports_),
      clock_steering_(context, reports_, candidate),
      monitor_(context, recovery, replicator_, health_, get_election_duration_ns(candidate)),
      policy_(context, replicator_, health_, monitor_, reports_, transfer_, get_election_duration_ns(candidate)),
      planner_(context, policy_, candidate.get_cause() == CandidacyCause::kHandover ? previous_leader_id : 0),
      term_start_index_(context.log.get_last_index() + 1),
      next_timer_ns_(context.now_ns + context.options.heartbeat_interval_ns) {
  CHECK(candidate.has_won());
  CHECK_EQ(context.state.voted_for, context.state.incarnation_id);
  log_message(LogLevel::kInfo, "replica {} leads term {} from index {}", context.options.id, context.state.term,
              term_start_index_);
  context.is_fetch_needed = false;
  monitor_.update_log_space();
  update_uncommitted_limit();
  clock_steering_.send_notices();
  if (context.log.get_last_index() == 0) {
    const Membership founding_membership = context.log.get_membership();
    context.append_entry(EntryType::kMembership, view_bytes(founding_membership));
  }
  rounds_.start_round();
}

bool Leader::meets_serving_preconditions() const {
  return context_.is_verified() && !transfer_.is_active() && !context_.is_stopping &&
         context_.result_state == ResultState::kConsistent && monitor_.has_reachable_quorum();
}

// Until an entry of its term commits, a leader does not know which entries are committed (Raft paper, section 8).
bool Leader::can_serve() const { return meets_serving_preconditions() && has_committed_in_term(); }

bool Leader::check_isolation() {
  // Nobody responds while this replica's own stall keeps it from sending.
  const Nanoseconds gap_ns = context_.now_ns - std::exchange(isolation_check_ns_, context_.now_ns);
  if (gap_ns > context_.timing.liveness_interval_ns) quorum_response_ns_ += gap_ns;
  const Nanoseconds oldest_ns =
      context_.now_ns -
      (get_successor_id() != 0 ? context_.options.handover_timeout_ns : context_.timing.min_loaded_idle_timeout_ns);
  if (quorum_response_ns_ > oldest_ns) return false;
  const auto get_response_ns = [&](const Peer& peer) {
    return context_.is_local(peer) ? context_.now_ns : replicator_.get_progress(peer).last_response_ns;
  };
  quorum_response_ns_ = std::max(quorum_response_ns_, context_.peers.get_quorum_value(get_response_ns));
  return quorum_response_ns_ <= oldest_ns;
}

bool Leader::has_room_for(std::size_t payload_size_bytes, std::size_t preceding_bytes) const {
  const EntryRing& ring = context_.log.get_ring();
  return ring.get_bytes_after(context_.log.get_commit_index()) + preceding_bytes < max_uncommitted_bytes_ &&
         ring.get_free_bytes() >=
             preceding_bytes + get_entry_size(payload_size_bytes) + ring.get_capacity_bytes() / kReserveDivisor;
}

bool Leader::is_impaired(const Peer& peer) const {
  const PeerHealth health = health_.get_health(peer);
  const bool is_working = context_.options.is_embedded ? health.can_confirm_results() : health.is_working();
  return !is_working || health.log_space != LogSpace::kAvailable;
}

Reason Leader::start_transfer(ReplicaId target_id) {
  if (transfer_.is_active()) return Reason::kChangeInProgress;
  if (target_id != 0 && !context_.log.get_membership().has_voter(target_id)) return Reason::kUnknownReplica;
  if (target_id == context_.options.id) return Reason::kNone;
  const Peer* target = policy_.find_transfer_target(target_id, ApplyHealth::kDelayed);
  if (target == nullptr) return Reason::kReplicaNotCaughtUp;
  transfer_.start_transfer(*target);
  return Reason::kNone;
}

// The voters report a real election themselves. But a learner that has a term which no voter has any more, as after a
// rollback of their disks, follows no leader until one adopts it. The delay bounds the elections that its key causes.
bool Leader::record_learner_term(ReplicaId sender_id, Term term) {
  if (learner_term_deadline_ns_ == 0) {
    learner_term_deadline_ns_ = context_.now_ns + kLearnerTermDelayNs;
    log_message(LogLevel::kWarning, "replica {} ignores term {} of learner {} for {} s; revoke its key if this recurs",
                context_.options.id, term, sender_id, kLearnerTermDelayNs / kSecond);
  }
  return context_.now_ns >= learner_term_deadline_ns_;
}

void Leader::handle_peer_exit(const Peer& peer) {
  health_.record_exit(peer);
  monitor_.update_quorums();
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
  // A voter without log space, this one too, may be needed for this term's first commit. It has space again once its
  // results are confirmed, for which this replica must apply what the followers know to be committed. A learner's key
  // must not be able to commit entries.
  const bool lacks_log_space = response.header.log_space != LogSpace::kAvailable || context_.disk.is_log_full;
  if (lacks_log_space && response.status == AppendStatus::kAccepted && context_.log.get_membership().has_voter(peer.id))
    context_.log.advance_commit(std::min(response.applied.index, response.received_index));
  rounds_.handle_acknowledgement(peer);
  health_.record_response(peer);
  planner_.record_response(peer);
  if (!monitor_.has_reachable_quorum()) monitor_.update_quorums();
  needs_commit_check_ = true;
}

void Leader::handle_report(const Peer& peer, const SettingsReport& report) {
  reports_.record_report(peer, report);
  clock_steering_.handle_report(peer);
  if (peer.header.feature_level < kPlacementFeatureLevel) return;
  if (report.member.placement.id == peer.id)
    context_.peers.get_or_add_peer(peer.id).placement = report.member.placement;
  const Placements placements = context_.peers.get_placements();
  if (std::ranges::all_of(placements, [](const Placement& placement) { return placement == Placement{placement.id}; }))
    return;
  const PlacementNotice notice{context_.make_header(PeerMessageType::kPlacementNotice, sizeof(PlacementNotice)),
                               placements};
  context_.host.send_frame(peer, view_bytes(notice));
}

void Leader::announce_agreed_results(std::uint64_t checksum) {
  context_.agreed_result_checksum = checksum;
  const ResultNotice notice{context_.make_header(PeerMessageType::kResultNotice, sizeof(ResultNotice)), checksum};
  for (const Peer* peer : context_.peers.get_others()) {
    if (peer->header.feature_level >= kResultNoticeFeatureLevel) context_.host.send_frame(*peer, view_bytes(notice));
  }
}

Leader::Action Leader::run_cycle() {
  if (needs_commit_check_) {
    needs_commit_check_ = false;
    replicator_.record_local_progress(read_round_);
    advance_commit();
    if (confirmed_read_round_ != read_round_) confirm_reads();
  }
  is_isolated_ = check_isolation();
  if (context_.now_ns >= next_timer_ns_ && run_timers() == Action::kStepDown) return Action::kStepDown;
  rounds_.start_due_round();
  if (requested_read_round_ > read_round_) {
    read_round_ = requested_read_round_;
    needs_commit_check_ = true;
  }
  replicator_.send_appends({read_round_, rounds_.get_committed_index()});
  if (transfer_.is_active()) transfer_.run_cycle();
  return Action::kContinue;
}

void Leader::advance_commit() {
  if (!context_.log_clock.is_term_saved()) return;
  const Index stored_index = context_.peers.get_quorum_value(
      [&](const Peer& peer) { return replicator_.get_progress(peer).verified_match_index; });
  CHECK_LE(stored_index, context_.log.get_last_index());
  const Index quorum_index = limit_commit_index(context_, replicator_, stored_index);
  // An entry of an earlier term can be replaced although a majority stores it (Raft paper, section 5.4.2).
  if (quorum_index >= term_start_index_) context_.log.advance_commit(quorum_index);
  CHECK_LE(quorum_index, stored_index);
  rounds_.complete_round(stored_index);
}

// A majority was still in this term after the read arrived, so no later leader had committed anything by then
// (dissertation, section 6.4). No clock is involved.
void Leader::confirm_reads() {
  const auto get_round = [&](const Peer& peer) { return replicator_.get_progress(peer).verified_read_round; };
  confirmed_read_round_ = std::max(confirmed_read_round_, context_.peers.get_quorum_value(get_round));
  CHECK_LE(confirmed_read_round_, read_round_);
}

Leader::Action Leader::run_timers() {
  next_timer_ns_ = context_.now_ns + context_.options.heartbeat_interval_ns;
  clock_steering_.run_timer();
  if (context_.get_log_time_ns() - context_.log.get_last_timestamp_ns() >= kMaxIdleIntervalNs && can_serve() &&
      !context_.disk.is_log_full && monitor_.has_quorum_log_space() && has_room_for(0)) {
    context_.append_entry(EntryType::kNoOp);
  }
  replicator_.record_local_progress(read_round_);
  health_.record_stalls();
  health_.update_slow_voters();
  monitor_.run_timer();
  const auto [kind, successor] = policy_.select_action(has_committed_in_term(), can_serve());
  if (kind == LeadershipAction::Kind::kStepDown) {
    if (successor == nullptr) return Action::kStepDown;
    offer_end_ns_ = 0;  // The policy has recorded this step-down.
    planner_.withdraw_successor();
    transfer_.send_timeout_now(*successor);
    return Action::kStepDown;
  }
  if (kind == LeadershipAction::Kind::kOffer) offer_leadership(*successor);
  if (kind == LeadershipAction::Kind::kTransfer) transfer_.start_transfer(*successor);
  // A leader that can only send would withdraw the successor that its step-down needs.
  if (!is_isolated_) planner_.run_timer(can_serve());
  rounds_.run_timer();
  update_uncommitted_limit();
  return Action::kContinue;
}

void Leader::offer_leadership(const Peer& successor) {
  if (context_.now_ns >= offer_end_ns_) {
    log_message(LogLevel::kWarning,
                "replica {} offers leadership to replica {}, because no majority receives its entries",
                context_.options.id, successor.id);
  }
  offer_end_ns_ = context_.now_ns + context_.timing.delivery_timeout_ns;
  transfer_.send_timeout_now(successor, context_.timing.max_response_age_ns, kBacklogFlag);
}

void Leader::end_term() {
  if (context_.now_ns < offer_end_ns_) monitor_.record_step_down();
}

void Leader::update_uncommitted_limit() {
  const PeerTable& peers = context_.peers;
  // After an election, a member's ring must hold all uncommitted entries, and the no-op that commits them.
  std::uint8_t min_size_log2 = peers.get_local().header.ring_size_log2;
  for (const Peer* peer : peers.get_others()) {
    // No commit needs it, and it counts from its first frame with the certificate that its promotion requires.
    if (peer->has_learner_certificate) continue;
    const bool is_heard = peer->header.incarnation_id != 0;
    const std::uint8_t size_log2 = is_heard ? peer->header.ring_size_log2 : context_.min_ring_size_log2;
    if (size_log2 != 0) min_size_log2 = std::min(min_size_log2, size_log2);
  }
  context_.min_ring_size_log2 = min_size_log2;
  max_uncommitted_bytes_ = std::min(context_.log.get_ring().get_capacity_bytes() / kUncommittedDivisor,
                                    (std::size_t{1} << min_size_log2) / 2);
}

}  // namespace flatlog
