#include "node/apply/state_auditor.h"

#include "base/logging.h"

namespace flatlog {
namespace {

// Periodic comparisons are this many times their own duration apart, within the two bounds.
constexpr int kIntervalFactor = 1000;
constexpr Nanoseconds kMinIntervalNs = 60 * kSecond;
constexpr Nanoseconds kMaxIntervalNs = 3600 * kSecond;
// In election timeouts, beyond twice the duration of the node's own checksum.
constexpr int kReportTimeoutFactor = 10;
constexpr int kDownloadTimeoutFactor = 2 * kReportTimeoutFactor;

Nanoseconds get_download_timeout_ns(const Config& config) {
  return kDownloadTimeoutFactor * config.election_timeout_ns;
}

bool has_vote(const Peer& peer) {
  return peer.header.feature_level >= kStateRecordFeatureLevel && peer.header.result_state == ResultState::kConsistent;
}

}  // namespace

void StateAuditor::record_entry(const EntryHeader& header) {
  if (header.type == EntryType::kCheckpoint) {
    replica_.tasks.state_check.checkpoint_index = header.index;
    if (backup_wait_.checkpoint_index == 0) backup_wait_.checkpoint_index = header.index;
  }
  const std::optional<StateRecord> record = decode_state_record(header);
  if (!record) return;
  record_ = *record;
  if (record->checksum && !record->is_provisional) agreed_index_ = record->checkpoint_index;
  check_time_ns_ = raft_.get_running_time_ns();
}

void StateAuditor::run_timers(Index applied_index, Index installed_index, bool has_log_space) {
  if (check_time_ns_ == 0) check_time_ns_ = leader_time_ns_ = raft_.get_running_time_ns();
  const StateChecksum checksum = source_.get_state_checksum();
  const ResultProbe own_probe{checksum.index, checksum.checksum};
  if (const auto mismatch = source_.get_replay_mismatch()) declare_divergence(*mismatch);
  compare_checksum(own_probe);
  update_waits(applied_index, own_probe.index);
  const bool is_copy = installed_index > std::max(agreed_index_, replica_.published.restored_index.load());
  replica_.tasks.state_check.has_independent_state = !is_copy;
  const StateReport report{own_probe, get_awaited_index() | (is_copy ? kCopiedStateFlag : 0)};
  raft_.report_state(report);
  if (raft_.can_serve() && has_log_space && raft_.has_quorum_log_space() &&
      raft_.has_room_for(sizeof(CheckpointRequest))) {
    run_leader(report);
  }
}

void StateAuditor::compare_checksum(const ResultProbe& own_probe) {
  if (own_probe.index == 0 || own_probe.index != record_.checkpoint_index) return;
  const StateRecord record = std::exchange(record_, {});
  if (record.is_provisional && record.checksum == own_probe.checksum) {
    provisional_index_ = own_probe.index;
    return;
  }
  is_disputed_ = !record.checksum || record.is_provisional;
  if (!record.checksum || record.is_provisional) {
    log_message(LogLevel::kError,
                "node {} serves no snapshot: the voters have different states at index {}, and no majority tells which "
                "is right (state_checksum={:016x}); see \"Diverged results\" in docs/operations/runbook.md",
                replica_.id, own_probe.index, own_probe.checksum);
  } else if (*record.checksum == own_probe.checksum) {
    confirmed_index_ = own_probe.index;
  } else {
    declare_divergence({own_probe.index, own_probe.checksum, *record.checksum});
  }
}

void StateAuditor::declare_divergence(const ReplayCheck::Mismatch& mismatch) {
  if (mismatch.index <= ignored_index_ || replica_.tasks.state_check.is_refuted.exchange(true)) return;
  results_.declare_divergence(
      "its state at index {} differs from the majority's (state_checksum={:016x}, expected {:016x})", mismatch.index,
      mismatch.own_checksum, mismatch.expected_checksum);
}

void StateAuditor::update_waits(Index applied_index, Index checksum_index) {
  StateCheckState& shared = replica_.tasks.state_check;
  const Nanoseconds now_ns = raft_.get_running_time_ns();
  record_request(backup_wait_, shared.backups, applied_index);
  record_request(other_wait_, shared.others, applied_index);
  if (get_awaited_index() == 0 || is_disputed_) provisional_index_ = 0;
  // A second instance reaches no checkpoint during a save, so a backup's timeout starts once it has caught up.
  if (!has_timed_out(backup_wait_) &&
      source_.get_delayed_index() <= std::max(backup_wait_.applied_index, backup_wait_.checkpoint_index))
    backup_wait_.start_ns = now_ns;
  if (raft_.get_leader_id() != 0) leader_time_ns_ = now_ns;
  // Without a majority, this snapshot may be all that is left.
  const bool is_exempt = !can_request_check() || get_isolation_ns() > get_download_timeout_ns(replica_.config);
  release_downloads(backup_wait_, shared.backups, checksum_index, is_exempt);
  release_downloads(other_wait_, shared.others, checksum_index, is_exempt || needs_fetching_voter());
  if (raft_.get_options().is_observer) shared.deferred_index = confirmed_index_;
  shared.awaited_index = get_awaited_index();
}

// A snapshot and the log after it lead to this node's later states, so a confirmed state confirms earlier snapshots.
void StateAuditor::record_request(Wait& wait, StateCheckState::Downloads& downloads, Index applied_index) const {
  const Nanoseconds now_ns = raft_.get_running_time_ns();
  if (const Index index = downloads.requested_index.exchange(0); index > confirmed_index_) {
    if (index > wait.applied_index) wait = {.applied_index = std::max(applied_index, index), .start_ns = now_ns};
    wait.snapshot_index = std::max(wait.snapshot_index, index);
    wait.request_ns = now_ns;
  }
  if (wait.snapshot_index <= confirmed_index_ || now_ns - wait.request_ns > get_download_timeout_ns(replica_.config))
    wait = {};
}

void StateAuditor::release_downloads(Wait& wait, StateCheckState::Downloads& downloads, Index checksum_index,
                                     bool is_exempt) const {
  // Only the first checksum extends the wait, or repeated checkpoints would extend it without a bound.
  if (!has_timed_out(wait) && checksum_index <= wait.applied_index && source_.is_computing_checksum())
    wait.checksum_duration_ns = raft_.get_running_time_ns() - wait.start_ns;
  const bool is_released = is_exempt || (has_timed_out(wait) && !is_disputed_);
  downloads.servable_index = std::max({confirmed_index_, provisional_index_, is_released ? wait.snapshot_index : 0});
  downloads.is_disputed = is_disputed_ && !is_exempt;
}

bool StateAuditor::has_timed_out(const Wait& wait) const {
  return raft_.get_running_time_ns() - wait.start_ns >
         get_download_timeout_ns(replica_.config) + (2 * wait.checksum_duration_ns);
}

Nanoseconds StateAuditor::get_isolation_ns() const {
  if (!raft_.get_options().is_observer) return raft_.get_running_time_ns() - leader_time_ns_;
  const Nanoseconds current_time_ns = replica_.tasks.fetcher.up_to_date_time_ns;
  if (current_time_ns == 0) return raft_.get_running_time_ns() - leader_time_ns_;
  return replica_.clock.get_monotonic_ns() - current_time_ns;
}

bool StateAuditor::is_current(const Peer& peer) const {
  const Progress& progress = raft_.get_replicator().get_progress(peer);
  const Nanoseconds silence_ns = raft_.get_running_time_ns() - progress.last_response_ns;
  return peer.id == replica_.id || (!progress.is_fetching && silence_ns < replica_.config.election_timeout_ns);
}

bool StateAuditor::can_request_check() const {
  const auto is_earlier_leader = [&](const Peer& peer) {
    return peer.id == raft_.get_leader_id() && peer.header.feature_level < kStateRecordFeatureLevel;
  };
  const PeerTable& peers = raft_.get_peers();
  if (raft_.can_serve() && peers.count_voters(has_vote) < 2) return false;
  const bool is_refused = get_awaited_index() != 0 && replica_.tasks.state_check.refused_index == get_awaited_index();
  return !is_refused && !is_sealed(replica_.tasks.seal.generation) && peers.get_voters().size() > 1 &&
         peers.count_voters(is_earlier_leader) == 0;
}

bool StateAuditor::needs_fetching_voter() const {
  if (!raft_.can_serve()) return false;
  const auto can_report = [&](const Peer& peer) {
    return has_vote(peer) && (peer.id == replica_.id || !raft_.get_replicator().get_progress(peer).is_fetching);
  };
  const PeerTable& peers = raft_.get_peers();
  return peers.count_voters(can_report) < 2 ||
         (!raft_.has_quorum_log_space() &&
          peers.count_voters([&](const Peer& peer) { return is_current(peer); }) < peers.get_quorum_size());
}

bool StateAuditor::is_check_due() const {
  const PeerTable& peers = raft_.get_peers();
  if (peers.count_voters(has_vote) < 2) return false;
  const auto is_requested_after = [&](Index index) { return index != 0 && index >= check_.checkpoint_index; };
  const Nanoseconds interval_ns = std::clamp(kIntervalFactor * check_.duration_ns, kMinIntervalNs, kMaxIntervalNs);
  return raft_.get_running_time_ns() - check_time_ns_ >= interval_ns || is_requested_after(get_awaited_index()) ||
         std::ranges::any_of(peers.get_others(), [&](const Peer* peer) {
           return is_requested_after(raft_.get_report(*peer).state.request_index & ~kCopiedStateFlag);
         });
}

void StateAuditor::run_leader(const StateReport& own_report) {
  const Nanoseconds now_ns = raft_.get_running_time_ns();
  const Term term = raft_.get_vote_state().term;
  if (check_.term != term) check_ = {.term = term, .duration_ns = check_.duration_ns};
  if (!check_.is_running && is_check_due()) {
    check_ = {term, raft_.append_entry(EntryType::kCheckpoint, view_bytes(CheckpointRequest{})), true};
    check_time_ns_ = now_ns;
    return;
  }
  if (!check_.is_running && !check_.is_overdue) return;
  if (check_.is_running && source_.is_computing_checksum()) check_.duration_ns = now_ns - check_time_ns_;
  const bool has_timed_out =
      check_.is_overdue ||
      now_ns - check_time_ns_ > (kReportTimeoutFactor * replica_.config.election_timeout_ns) + (2 * check_.duration_ns);
  const std::optional<StateRecord> record = count_votes(own_report, has_timed_out);
  if (record) raft_.append_entry(encode_state_record(*record), {});
  check_.is_running = !record && !has_timed_out;
  check_.is_overdue = !record && has_timed_out;
}

std::optional<StateRecord> StateAuditor::count_votes(const StateReport& own_report, bool is_final) const {
  const PeerTable& peers = raft_.get_peers();
  const auto get_report = [&](const Peer& peer) {
    return peer.id == replica_.id ? own_report : raft_.get_report(peer).state;
  };
  // An operator's later checkpoint replaces this leader's.
  const auto get_vote = [&](const Peer& peer) {
    const ResultProbe probe = get_report(peer).probe;
    return has_vote(peer) && probe.index >= check_.checkpoint_index ? probe : ResultProbe();
  };
  std::optional<StateRecord> dispute;
  for (const Peer* voter : peers.get_voters()) {
    const ResultProbe vote = get_vote(*voter);
    if (vote.index == 0) continue;
    const std::size_t equal_count = peers.count_voters([&](const Peer& peer) { return get_vote(peer) == vote; });
    // A copy has the errors of its origin, so it must not help to outvote a voter.
    const std::size_t independent_count = peers.count_voters([&](const Peer& peer) {
      return get_vote(peer) == vote && (get_report(peer).request_index & kCopiedStateFlag) == 0;
    });
    const bool is_unanimous = peers.count_voters([&](const Peer& peer) {
      return get_vote(peer) != vote && peer.header.recovery_state != RecoveryState::kDamaged;
    }) == 0;
    if ((is_unanimous ? equal_count : independent_count) >= peers.get_quorum_size())
      return StateRecord{vote.index, vote.checksum};
    const bool has_dissent =
        peers.count_voters([&](const Peer& peer) { return get_vote(peer).index == vote.index; }) > equal_count;
    if (is_final && has_dissent) dispute = {vote.index, std::nullopt};
    const auto is_awaited = [&](const Peer& peer) {
      return has_vote(peer) && get_vote(peer) != vote && is_current(peer);
    };
    if (equal_count >= peers.get_quorum_size() && !has_dissent && (is_final || peers.count_voters(is_awaited) == 0))
      return StateRecord{vote.index, vote.checksum, /*is_provisional=*/true};
  }
  return dispute;
}

}  // namespace flatlog
