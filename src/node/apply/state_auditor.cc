#include "node/apply/state_auditor.h"

#include <limits>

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

bool has_vote(const Peer& peer) {
  return peer.header.feature_level >= kStateRecordFeatureLevel && peer.header.result_state == ResultState::kConsistent;
}

}  // namespace

void StateAuditor::record_entry(const EntryHeader& header) {
  const std::optional<StateRecord> record = decode_state_record(header);
  if (!record) return;
  record_ = *record;
  check_time_ns_ = raft_.get_running_time_ns();
}

void StateAuditor::run_timers(Index applied_index, bool has_log_space) {
  if (source_ == nullptr) {
    replica_.tasks.state_check.servable_index = std::numeric_limits<Index>::max();
    return;
  }
  if (check_time_ns_ == 0) check_time_ns_ = leader_time_ns_ = raft_.get_running_time_ns();
  const StateChecksum checksum = source_->get_state_checksum();
  const ResultProbe own_probe{checksum.index, checksum.checksum};
  compare_checksum(own_probe);
  update_wait(applied_index, own_probe.index);
  raft_.report_state({own_probe, wait_.applied_index});
  if (raft_.can_serve() && has_log_space && raft_.has_quorum_log_space() &&
      raft_.has_room_for(sizeof(CheckpointRequest))) {
    run_leader(own_probe);
  }
}

void StateAuditor::compare_checksum(const ResultProbe& own_probe) {
  if (own_probe.index == 0 || own_probe.index != record_.checkpoint_index) return;
  const StateRecord record = std::exchange(record_, {});
  is_disputed_ = !record.checksum;
  if (is_disputed_) {
    log_message(LogLevel::kError,
                "node {} serves no snapshot: the voters have different states at index {}, and no majority tells which "
                "is right (state_checksum={:016x}); see \"Diverged results\" in docs/operations/runbook.md",
                replica_.id, own_probe.index, own_probe.checksum);
  } else if (*record.checksum == own_probe.checksum) {
    confirmed_index_ = own_probe.index;
  } else {
    results_.declare_divergence(
        "its state at index {} differs from the majority's (state_checksum={:016x}, expected {:016x})", own_probe.index,
        own_probe.checksum, *record.checksum);
  }
}

// A snapshot and the log after it lead to this node's later states, so a confirmed state confirms earlier snapshots.
void StateAuditor::update_wait(Index applied_index, Index checksum_index) {
  StateCheckState& shared = replica_.tasks.state_check;
  const Nanoseconds now_ns = raft_.get_running_time_ns();
  const Nanoseconds timeout_ns = kDownloadTimeoutFactor * replica_.config.election_timeout_ns;
  if (const Index index = shared.requested_index.exchange(0); index > confirmed_index_) {
    if (index > wait_.applied_index) wait_ = {.applied_index = std::max(applied_index, index), .start_ns = now_ns};
    wait_.snapshot_index = std::max(wait_.snapshot_index, index);
    wait_.request_ns = now_ns;
  }
  if (wait_.snapshot_index <= confirmed_index_ || now_ns - wait_.request_ns > timeout_ns) wait_ = {};
  const bool has_timed_out = now_ns - wait_.start_ns > timeout_ns + (2 * wait_.checksum_duration_ns);
  // Only the first checksum extends the wait, or repeated checkpoints would extend it without a bound.
  if (!has_timed_out && checksum_index <= wait_.applied_index && source_->is_computing_checksum())
    wait_.checksum_duration_ns = now_ns - wait_.start_ns;
  if (raft_.get_leader_id() != 0) leader_time_ns_ = now_ns;
  // Without a majority, this snapshot may be all that is left.
  const bool is_exempt =
      !can_request_check() || now_ns - leader_time_ns_ > timeout_ns || (has_timed_out && !is_disputed_);
  shared.servable_index = std::max(confirmed_index_, is_exempt ? wait_.snapshot_index : 0);
  if (raft_.get_options().is_observer) shared.deferred_index = confirmed_index_;
  shared.is_disputed = is_disputed_ && !is_exempt;
}

bool StateAuditor::can_request_check() const {
  const auto is_earlier_leader = [&](const Peer& peer) {
    return peer.id == raft_.get_leader_id() && peer.header.feature_level < kStateRecordFeatureLevel;
  };
  const auto can_store_record = [&](const Peer& peer) {
    const Progress& progress = raft_.get_replicator().get_progress(peer);
    const Nanoseconds silence_ns = raft_.get_running_time_ns() - progress.last_response_ns;
    return peer.id == replica_.id || (!progress.is_fetching && silence_ns < replica_.config.election_timeout_ns);
  };
  const PeerTable& peers = raft_.get_peers();
  // The majority may need the voter that waits for this snapshot.
  if (raft_.can_serve() && !raft_.has_quorum_log_space() &&
      peers.count_voters(can_store_record) < peers.get_quorum_size())
    return false;
  return !raft_.get_options().is_observer && !is_sealed(replica_.tasks.seal.generation) &&
         peers.get_voters().size() > 1 && peers.count_voters(is_earlier_leader) == 0;
}

bool StateAuditor::is_check_due() const {
  const PeerTable& peers = raft_.get_peers();
  if (peers.count_voters(has_vote) < 2) return false;
  const auto is_requested_after = [&](Index index) { return index != 0 && index >= check_.checkpoint_index; };
  const Nanoseconds interval_ns = std::clamp(kIntervalFactor * check_.duration_ns, kMinIntervalNs, kMaxIntervalNs);
  return raft_.get_running_time_ns() - check_time_ns_ >= interval_ns || is_requested_after(wait_.applied_index) ||
         std::ranges::any_of(peers.get_others(), [&](const Peer* peer) {
           return is_requested_after(raft_.get_report(*peer).state.request_index);
         });
}

void StateAuditor::run_leader(const ResultProbe& own_probe) {
  const Nanoseconds now_ns = raft_.get_running_time_ns();
  const Term term = raft_.get_vote_state().term;
  if (check_.term != term) check_ = {.term = term, .duration_ns = check_.duration_ns};
  if (!check_.is_running) {
    if (!is_check_due()) return;
    check_ = {term, raft_.append_entry(EntryType::kCheckpoint, view_bytes(CheckpointRequest{})), true};
    check_time_ns_ = now_ns;
    return;
  }
  if (source_->is_computing_checksum()) check_.duration_ns = now_ns - check_time_ns_;
  const bool has_timed_out =
      now_ns - check_time_ns_ > (kReportTimeoutFactor * replica_.config.election_timeout_ns) + (2 * check_.duration_ns);
  const std::optional<StateRecord> record = count_votes(own_probe, has_timed_out);
  if (record) raft_.append_entry(encode_state_record(*record), {});
  check_.is_running = !record && !has_timed_out;
}

std::optional<StateRecord> StateAuditor::count_votes(const ResultProbe& own_probe, bool is_final) const {
  const PeerTable& peers = raft_.get_peers();
  // An operator's later checkpoint replaces this leader's.
  const auto get_vote = [&](const Peer& peer) {
    const ResultProbe& probe = peer.id == replica_.id ? own_probe : raft_.get_report(peer).state.probe;
    return has_vote(peer) && probe.index >= check_.checkpoint_index ? probe : ResultProbe();
  };
  std::optional<StateRecord> dispute;
  for (const Peer* voter : peers.get_voters()) {
    const ResultProbe vote = get_vote(*voter);
    if (vote.index == 0) continue;
    const std::size_t equal_count = peers.count_voters([&](const Peer& peer) { return get_vote(peer) == vote; });
    if (equal_count >= peers.get_quorum_size()) return StateRecord{vote.index, vote.checksum};
    if (is_final &&
        peers.count_voters([&](const Peer& peer) { return get_vote(peer).index == vote.index; }) > equal_count)
      dispute = {vote.index, std::nullopt};
  }
  return dispute;
}

}  // namespace flatlog
