#include "node/apply/result_auditor.h"

#include "base/logging.h"

namespace flatlog {
namespace {

// Records are at least this fraction of the election timeout apart.
constexpr int kRecordIntervalDivisor = 4;
// Or this fraction of the log or of the smallest ring, so that a snapshot is confirmed long before either is full.
constexpr std::size_t kRecordSpacingDivisor = 32;
// A probe without a majority is replaced after this many election timeouts, for voters that started after it.
constexpr int kProbeTimeoutFactor = 2;
// A record leaves this fraction of the ring, half of what commands leave, to the entries of consensus.
constexpr std::size_t kRingReserveDivisor = 16;

constexpr const char* kConsequence =
    "it keeps replicating the log, but answers no client and saves no snapshot; see \"Diverged results\" in "
    "docs/operations/runbook.md";

// A voter that contradicts the log has no vote, or a majority that replays differently would overrule what clients were
// told.
bool has_vote(const Peer& peer) { return peer.header.result_state != ResultState::kDiverged; }

}  // namespace

void ResultAuditor::handle_divergence() {
  const std::optional<Divergence>& divergence = state_.get_result_checker().get_divergence();
  if (!divergence || raft_.get_result_state() == ResultState::kDiverged) return;
  declare_divergence(
      "a command between index {} and {} has another result than the cluster recorded (result_checksum={:016x}, "
      "expected {:016x})",
      divergence->last_matching_index, divergence->expected.index, divergence->own_checksum,
      divergence->expected.checksum);
}

void ResultAuditor::enter_diverged_state(std::string_view cause) {
  if (raft_.get_result_state() == ResultState::kDiverged) return;
  log_message(LogLevel::kError, "replica {} has diverged: {}; {}", replica_.id, cause, kConsequence);
  change_state(ResultState::kDiverged);
}

void ResultAuditor::change_state(ResultState state) {
  raft_.set_result_state(state);
  if (state >= ResultState::kOutvoted) replica_.tasks.latches.has_diverged = true;
  if (state != ResultState::kConsistent) replies_.abort_deferred();
}

bool ResultAuditor::is_responding(const Peer& peer) const {
  const Nanoseconds oldest_ns = raft_.get_running_time_ns() - replica_.config.election_timeout_ns;
  return peer.id == replica_.id || raft_.get_replicator().get_progress(peer).last_response_ns >= oldest_ns;
}

ReplicaId ResultAuditor::find_awaited_voter() const {
  const Nanoseconds oldest_ns = raft_.get_running_time_ns() - replica_.config.election_timeout_ns;
  if (follower_time_ns_ >= oldest_ns) return 0;
  const PeerTable& peers = raft_.get_peers();
  std::size_t vote_count = 0;
  std::size_t responding_count = 0;
  ReplicaId awaited_id = 0;
  ReplicaId diverged_id = 0;
  for (const Peer* peer : peers.get_voters()) {
    if (peer->header.result_state == ResultState::kDiverged) {
      // A silent one may have been repaired, and then only needs to be started.
      if (diverged_id == 0 || !is_responding(*peer)) diverged_id = peer->id;
      continue;
    }
    ++vote_count;
    const Progress& progress = raft_.get_replicator().get_progress(*peer);
    if (is_responding(*peer)) {
      ++responding_count;
    } else if (progress.has_other_build || raft_.get_options().is_embedded) {
      awaited_id = peer->id;
    }
  }
  if (diverged_id == 0) return 0;
  if (!raft_.get_options().is_embedded) return responding_count <= vote_count / 2 ? awaited_id : 0;
  if (vote_count < peers.get_quorum_size()) return diverged_id;
  return responding_count < peers.get_quorum_size() ? awaited_id : 0;
}

void ResultAuditor::run_timers(bool has_log_space) {
  check_applied_entries();
  if (replica_.tasks.latches.has_diverged && raft_.get_result_state() < ResultState::kOutvoted) {
    declare_divergence("its background instance has other results than the cluster recorded");
  }
  if (!raft_.is_leader()) follower_time_ns_ = raft_.get_running_time_ns();
  replies_.set_awaited_voter_id(find_awaited_voter());
  const std::size_t log_bytes = replica_.storage.get_statistics().capacity_bytes;
  record_spacing_bytes_ = std::min(log_bytes, raft_.get_min_ring_size_bytes()) / kRecordSpacingDivisor;
  if (raft_.is_leader()) announce_agreement();
  replica_.tasks.confirmation.agreed_checksum = raft_.get_agreed_result_checksum();
  if (is_auditing()) return run_leader(has_log_space);
  wait_start_ns_ = raft_.get_running_time_ns();
  // A dispute outlasts the leadership, or this replica would answer after each new election.
  const ResultChecker& checker = state_.get_result_checker();
  const bool is_confirmed = checker.get_last_matching_index() >= disputed_index_ ||
                            state_.get_result_checksum() == checker.get_recorded_checksum();
  if (raft_.get_result_state() == ResultState::kDisputed && is_confirmed) change_state(ResultState::kConsistent);
}

bool ResultAuditor::is_auditing() const {
  return raft_.is_leader() && state_.get_applied_id().index >= raft_.get_term_start_index() &&
         raft_.get_result_state() < ResultState::kOutvoted &&
         state_.get_result_checksum() != state_.get_result_checker().get_recorded_checksum();
}

std::size_t ResultAuditor::get_quorum_size() const {
  const PeerTable& peers = raft_.get_peers();
  return raft_.get_options().is_embedded ? peers.get_quorum_size() : peers.count_voters(has_vote) / 2 + 1;
}

void ResultAuditor::announce_agreement() {
  const std::uint64_t checksum = state_.get_result_checksum();
  if (raft_.get_result_state() >= ResultState::kOutvoted ||
      checksum == state_.get_result_checker().get_recorded_checksum()) {
    return;
  }
  const auto agrees = [&](const Peer& peer) {
    return peer.id == replica_.id ||
           (has_vote(peer) && raft_.get_replicator().get_progress(peer).applied.checksum == checksum);
  };
  if (raft_.get_peers().count_voters(agrees) >= get_quorum_size()) raft_.announce_agreed_results(checksum);
}

void ResultAuditor::run_leader(bool has_log_space) {
  const Nanoseconds now_ns = raft_.get_running_time_ns();
  const Nanoseconds timeout_ns = replica_.config.election_timeout_ns;
  const Term term = raft_.get_vote_state().term;
  const Index applied_index = state_.get_applied_id().index;
  if (record_id_.term == term && record_id_.index > applied_index) {
    wait_start_ns_ = now_ns;
    return;
  }
  const ResultProbe& probe = state_.get_result_checker().get_probe();
  const bool is_confirmed = probe.index != 0 && count_votes(probe);
  const PeerTable& peers = raft_.get_peers();
  // A voter that lags by more than the probe's timeout would never report the current probe.
  const auto is_approaching_probe = [&](const Peer& peer) {
    const Progress& progress = raft_.get_replicator().get_progress(peer);
    return progress.applied.index != 0 && progress.applied.index < probe.index && progress.match_index >= probe.index &&
           now_ns - progress.last_response_ns < timeout_ns;
  };
  if (peers.count_voters(is_approaching_probe) > 0) lag_time_ns_ = now_ns;
  const bool has_timed_out = now_ns - std::max(wait_start_ns_, lag_time_ns_) >= kProbeTimeoutFactor * timeout_ns;
  // The same voters would repeat their reports, and the records would fill a log that no snapshot can free. A voter
  // that has not stored the probe's record, as with a full log, could not report a later probe either.
  const bool have_voters_changed = peers.count_voters([&](const Peer& peer) {
    if (peer.id == replica_.id) return false;
    if (raft_.get_report(peer).probe.index == probe.index) return !is_responding(peer);
    return is_responding(peer) && raft_.get_replicator().get_progress(peer).match_index >= probe.index;
  }) > 0;
  // A full log admits no command, so the records that new results need are few, and fit in its reserve.
  const bool can_replace_probe = (have_voters_changed && has_log_space && raft_.has_quorum_log_space()) ||
                                 probe.checksum != state_.get_result_checksum();
  const bool is_spaced = now_ns - record_time_ns_ >= timeout_ns / kRecordIntervalDivisor || is_record_spacing_reached();
  const bool is_due = is_confirmed ? is_spaced : probe.index == 0 || (has_timed_out && can_replace_probe);
  const EntryRing& ring = replica_.ring;
  if (!is_due || raft_.get_result_state() >= ResultState::kOutvoted ||
      ring.get_free_bytes() < ring.get_capacity_bytes() / kRingReserveDivisor || raft_.is_transferring()) {
    return;
  }
  ResultRecord record;
  if (is_confirmed) {
    record = {probe, applied_index == log_.get_last_index() && probe.checksum == state_.get_result_checksum()};
  }
  record_id_ = {raft_.append_entry(encode_result_record(record), {}), term};
  record_time_ns_ = wait_start_ns_ = now_ns;
}

bool ResultAuditor::count_votes(const ResultProbe& probe) {
  const auto count_reports = [&](bool is_equal) {
    return raft_.get_peers().count_voters([&](const Peer& peer) {
      // A voter of version 0.3 reports only on its timer, but its responses confirm the probe too.
      const bool has_probe = peer.id == replica_.id || (peer.header.feature_level < kResultNoticeFeatureLevel &&
                                                        replies_.get_matching_index(peer) >= probe.index);
      const ResultProbe& reported = has_probe ? probe : raft_.get_report(peer).probe;
      return has_vote(peer) && reported.index == probe.index && (reported.checksum == probe.checksum) == is_equal;
    });
  };
  const PeerTable& peers = raft_.get_peers();
  const bool is_embedded = raft_.get_options().is_embedded;
  // The voters that may yet vote. A silent one may have been repaired since its last message.
  const std::size_t voter_count =
      peers.count_voters([&](const Peer& peer) { return is_embedded || has_vote(peer) || !is_responding(peer); });
  const std::size_t dissent_count = count_reports(/*is_equal=*/false);
  const bool is_confirmed = count_reports(/*is_equal=*/true) >= get_quorum_size();
  if (2 * dissent_count >= voter_count && dissent_count > 0) {
    log_message(LogLevel::kError, "replica {} has diverged: {} of {} voters have other results before index {}; {}",
                replica_.id, dissent_count, voter_count, probe.index, kConsequence);
    change_state(ResultState::kOutvoted);
    return false;
  }
  // The other reports get a record interval to arrive.
  const Nanoseconds wait_ns = raft_.get_running_time_ns() - wait_start_ns_;
  if (!is_confirmed && wait_ns < replica_.config.election_timeout_ns / kRecordIntervalDivisor) return false;
  // The checksum is chained, so a voter that contradicted an earlier probe contradicts this one too, until it reports.
  const auto is_awaited = [&](const Peer& peer) {
    return has_vote(peer) && peer.id != replica_.id && raft_.get_report(peer).probe.index != probe.index &&
           raft_.get_running_time_ns() - peer.last_message_ns < replica_.config.recovery_timeout_ns;
  };
  const bool has_dissent = dissent_count > 0 || (raft_.get_result_state() == ResultState::kDisputed &&
                                                 raft_.get_peers().count_voters(is_awaited) > 0);
  const ResultState state = has_dissent && !is_confirmed ? ResultState::kDisputed : ResultState::kConsistent;
  if (state == raft_.get_result_state()) return is_confirmed;
  if (state == ResultState::kDisputed) {
    disputed_index_ = probe.index;
    log_message(LogLevel::kError,
                "replica {} stops answering: {} of {} voters have other results before index {}, and too few have "
                "reported to tell which are right; start the missing voters",
                replica_.id, dissent_count, voter_count, probe.index);
  } else {
    log_message(LogLevel::kInfo, "replica {} answers again: its results are no longer disputed", replica_.id);
  }
  change_state(state);
  return is_confirmed;
}

void ResultAuditor::fill_details(StatusDetails& details) const {
  details.state_machine_version = state_.get_version();
  details.min_state_machine_version = state_.get_type().min_version;
  details.max_state_machine_version = state_.get_type().max_version;
  details.result_state = raft_.get_result_state();
  details.awaited_voter_id = replies_.get_awaited_voter_id();
  details.confirmed_result_index = state_.get_result_checker().get_last_matching_index();
}

}  // namespace flatlog
