#include "node/sequencer/sequencer.h"

#include "base/logging.h"
#include "node/snapshot/snapshot_loading.h"
#include "node/snapshot/snapshot_schedule.h"

namespace flatlog {
namespace {

// Lines that are prefetched further ahead of the apply cursor would be evicted again.
constexpr Index kMaxPrefetchLead = 128;
// The dependent misses of one entry cost as much as those of several.
constexpr Index kMinPrefetchCount = 4;
// More than an acknowledgement commits at 300,000 commands/s.
constexpr std::size_t kPreloadedEntryCount = 8;
// A poll applies this fraction of the committed entries, so that the first replies of a large commit, and a
// follower's next frames, do not wait for all of it.
constexpr Index kApplyDivisor = 8;
constexpr Index kMinAppliesPerPoll = 16;
// But it leaves at most this many, because entries that wait longer leave the cache.
constexpr Index kMaxPostponedCount = 256;
// A leader whose polls are further apart leaves none, because they would wait for several such intervals.
// The polls of an embedded state machine may be far apart because of its own commands.
constexpr Nanoseconds kRarePollIntervalNs = 200 * kMicrosecond;
constexpr Index kAppliesPerClockRead = 64;
constexpr std::size_t kMaxQueriesPerPoll = 64;
// Queries, timers and snapshots need the state machine, so the executor returns it after this time.
constexpr Nanoseconds kMaxOffloadNs = 200 * kMicrosecond;
constexpr std::size_t kMaxQueriesPerOffload = 1024;
// About as long as one submission of the log writer, after which the executor could continue.
constexpr Index kMaxAssistedCount = 256;
// A follower whose committed and unapplied entries take this fraction of its ring accepts no others. The leader then
// sees the overload as a commit delay, long before unconfirmed results fill the ring.
constexpr std::size_t kOffloadedBacklogDivisor = 64;

RaftOptions make_raft_options(const SequencerParts& parts, std::uint64_t random_seed) {
  const Config& config = parts.replica.config;
  return {.id = parts.replica.id,
          .is_observer = config.get_node(parts.replica.id).is_observer,
          .heartbeat_interval_ns = config.heartbeat_interval_ns,
          .election_timeout_ns = config.election_timeout_ns,
          .recovery_timeout_ns = config.recovery_timeout_ns,
          .disk_stall_timeout_ns = config.disk_stall_timeout_ns,
          .max_append_bytes =
              std::clamp(config.queue_size_bytes / 8, kMaxEntryBytes, kMaxPeerFrameBytes - sizeof(AppendRequest)),
          .replication_mode = config.get_replication_mode(),
          .local_settings = parts.state.get_local_settings(),
          .has_extra_capacity = parts.state.get_type().has_extra_capacity,
          .random_seed = random_seed,
          .min_state_machine_version = parts.state.get_type().min_version,
          .max_state_machine_version = parts.state.get_type().max_version,
          .build_id = parts.build_id,
          .is_embedded = parts.is_embedded,
          .leader_return_delay_ns = config.leader_return_delay_ns,
          .handover_timeout_ns = config.handover_timeout_ns};
}

VoteState get_vote_state(const HardState& state) {
  return {state.term, state.voted_for, state.recovery_state, state.new_incarnation_id, state.clock_lag_ns};
}

SnapshotBase get_snapshot_base(const ReplicatedState& state) {
  return {state.get_applied_id(), state.get_timestamp_ns(), state.get_membership(), state.get_incarnations()};
}

// Any thread. Returns whether a request is waiting, and loads what the admission of each queue's first few needs.
bool preload_requests(const ClientQueues& clients, const SessionTable& sessions) {
  return RecordQueue::preload_queues<Requester>(clients.requests, [&](const std::byte* requester) {
    sessions.preload_window_slot(load_optimistically<SessionId>(requester + offsetof(Requester, session_id)),
                                 load_optimistically<Sequence>(requester + offsetof(Requester, sequence)));
  });
}

// Leaves the cache line shared with its readers if the value is unchanged. Loading `variable` would be a cache miss.
template <typename T>
bool publish_if_changed(std::atomic<T>& variable, T& published_value, T value) {
  if (std::exchange(published_value, value) == value) return false;
  variable.store(value, std::memory_order_release);
  return true;
}

}  // namespace

Sequencer::Sequencer(const SequencerParts& parts, std::uint64_t random_seed, Arena& arena)
    : parts_(parts),
      config_(parts.replica.config),
      is_observer_(config_.get_node(parts.replica.id).is_observer),
      writer_(parts.replica.storage.get_log_writer()),
      log_(parts.ring),
      raft_(make_raft_options(parts, random_seed), log_, *this),
      replies_(parts.clients, raft_, parts.state, config_, arena),
      admission_(parts.replica, parts.published.faults, parts.clients, raft_, log_, parts.state, replies_, arena),
      auditor_(parts.replica, raft_, log_, parts.state, replies_),
      state_auditor_(parts.replica, raft_, parts.snapshotter.get_source(), auditor_),
      anchor_store_(parts.replica, parts.marker) {}

void Sequencer::recover() {
  raft_.restore_clock_anchors(anchor_store_.recover_anchors());
  const RecoveredState recovered = parts_.replica.storage.recover(*this);
  details_.local_settings = parts_.state.get_local_settings();
  hard_state_ = recovered.hard_state;
  hard_state_.new_incarnation_id = recovered.incarnation_id;
  log_start_index_ = hard_state_.log_start_index;
  disk_.is_read_only = parts_.replica.storage.is_read_only();
  log_.set_founding_membership(recovered.founding_membership);
  log_.advance_commit(recovered.observer_commit_index);
  parts_.published.restored_index = recovered.restored_id.index;
  raft_.restore_min_ring_size(recovered.min_ring_size_bytes);
  raft_.start(get_vote_state(hard_state_), recovered.restored_id);
  check_recovered_results();
  recovered_index_ = log_.get_last_index();
  if (parts_.snapshot_source != nullptr) parts_.snapshot_source->finish_recovery();
  // If this executable cannot reproduce the log, the later one needs its snapshots again.
  if (!parts_.replica.tasks.latches.has_diverged)
    parts_.replica.storage.get_snapshot_store().discard_replaced_snapshots();
  freshness_.reset_term_starts(parts_.state.get_term_starts());
  if (recovered.has_format_marker) raft_.record_format_marker();
  const Nanoseconds now_ns = parts_.replica.clock.get_monotonic_ns();
  raft_.begin_cycle(now_ns, read_disk_state(now_ns));
  publish_log();
  publish_notice();
  publish_status(now_ns);
  log_message(LogLevel::kInfo, "replica {} starts {} in term {}, with entries up to index {}", parts_.replica.id,
              is_observer_ ? "as an observer" : get_name(hard_state_.recovery_state), hard_state_.term,
              log_.get_last_index());
}

// The last result record is known to be committed only after an election. A snapshot before that would replace what a
// correct executable needs.
void Sequencer::check_recovered_results() {
  while (applied_index_ < log_.get_commit_index()) apply_entries();
  for (Index index = applied_index_ + 1; index <= log_.get_last_index(); ++index) {
    parts_.state.check_unapplied_entry(parts_.ring.get_entry(index).header);
  }
  auditor_.check_applied_entries();
}

void Sequencer::load_snapshot(SnapshotReader& reader) {
  ReplicatedState& state = parts_.state;
  const std::function<void()> reset_state = can_undo_load() ? state.prepare_reset() : [] {};
  try {
    load_state(parts_.replica, reader, state);
  } catch (const SnapshotUnreadable&) {
    reset_state();
    throw;
  }
  applied_index_ = state.get_applied_id().index;
  log_.reset_to_snapshot(get_snapshot_base(state));
  if (parts_.snapshot_source != nullptr) parts_.snapshot_source->record_load();
}

bool Sequencer::try_free_ring_space(const Entry& entry) {
  // Applying in groups lets the prefetches work.
  const std::size_t size_bytes = get_entry_size(entry.payload.size());
  if (log_.get_commit_index() >= applied_index_ + kMaxAppliesPerPoll || parts_.ring.get_free_bytes() < size_bytes) {
    while (apply_entries() > 0) parts_.ring.release_entries(applied_index_);
  }
  // No leader limits the commit distance of fetched entries to this ring.
  while (applied_index_ < overflow_commit_limit_ && parts_.ring.get_free_bytes() < size_bytes) {
    log_.advance_commit(applied_index_ + 1);
    apply_entries();
    parts_.ring.release_entries(applied_index_);
  }
  return parts_.ring.get_free_bytes() >= size_bytes;
}

void Sequencer::replay_entry(const Entry& entry) {
  if (!try_free_ring_space(entry)) {
    throw_error(
        "the uncommitted entries at index {} do not fit in a ring of {} bytes; restore the previous ring size, "
        "or, if it has not changed, set ring_size_mib to that of the other replicas",
        entry.header.index, config_.ring_size_bytes);
  }
  log_.append_entry(entry.header, entry.payload);
  parts_.ring.publish_entries();
}

std::size_t Sequencer::poll(Nanoseconds now_ns) {
  are_polls_rare_ =
      now_ns - std::exchange(poll_time_ns_, now_ns) > kRarePollIntervalNs && leader_term_ != 0 && !parts_.is_embedded;
  const Index previous_last_index = log_.get_last_index();
  const Index previous_durable_index = disk_.durable_index;
  std::size_t work_count = synchronize_hard_state();
  raft_.begin_cycle(now_ns, read_disk_state(now_ns));
  if (!is_executor_behind()) {
    work_count += parts_.peers.receive_frames(raft_, stalls_, now_ns);
    work_count += receive_fetched_entries();
  }
  work_count += advance_install();
  track_leadership();
  const bool has_spare_polls = parts_.is_spinning && !is_rate_high_;
  work_count += admission_.admit_requests(now_ns, disk_.durable_index, auditor_.get_confirmed_index(), has_spare_polls);
  if (now_ns >= next_timer_ns_ && !parts_.state.is_offloaded()) run_timers(now_ns);
  raft_.end_cycle();
  track_leadership();
  publish_log();
  freshness_.publish_freshness(now_ns);
  work_count += parts_.peers.publish_frames(raft_, log_.get_membership());
  parts_.fetch.entries.release_records();

  std::size_t query_count = 0;
  // A follower's thread also runs the log writer, so it lets the next write start first.
  const bool is_write_due = log_.get_last_index() > previous_last_index || disk_.durable_index > previous_durable_index;
  const bool yields_to_writer =
      leader_term_ == 0 && is_write_due && log_.get_commit_index() < applied_index_ + kMaxPrefetchLead;
  const bool offloads = should_offload();
  const bool applies_entries = !is_installing_ && (!yields_to_writer || offloads || parts_.state.is_offloaded());
  if (applies_entries) {
    if (leader_term_ != 0) work_count += replies_.release_held_replies();
    work_count += advance_state(offloads);
    raft_.report_applied_results(parts_.state.get_applied_results());
    auditor_.check_applied_entries();
    auditor_.run_cycle(!disk_.is_log_full);
  }
  if (applies_entries && !parts_.state.is_offloaded()) {
    query_count = replies_.complete_queries(offloads ? kMaxQueriesPerOffload : kMaxQueriesPerPoll, parts_.replica.clock,
                                            raft_.get_timing().liveness_interval_ns);
  }
  raft_.report_awaiting_results(replies_.awaits_results());
  replies_.publish_replies();
  if (!is_installing_ && !parts_.state.is_offloaded()) {
    if (parts_.snapshot_source != nullptr) parts_.snapshot_source->serve_snapshotter();
    if (offloads && applied_index_ < log_.get_commit_index() && now_ns < next_timer_ns_) {
      start_offload();
      ++work_count;
    }
  }
  work_count += publish_notice();
  // The cache misses of uncommitted entries overlap with their replication.
  if (applies_entries && !offloads && log_.get_last_index() >= prefetched_index_ + kMinPrefetchCount)
    prefetch_entries();
  work_count += synchronize_hard_state();
  stalls_.record_poll(
      now_ns, work_count + query_count,
      {log_.get_last_index(), disk_.durable_index, log_.get_commit_index(), applied_index_, notice_.is_serving != 0});
  const bool is_idle = status_.is_serving != 0 && !is_saving_hard_state_ && applied_index_ == log_.get_commit_index() &&
                       query_count == 0;
  poll_schedule_.record_poll(now_ns, is_idle, parts_.replica.clock);
  polled_durable_index_.store(disk_.durable_index, std::memory_order_relaxed);
  polled_applied_index_.store(applied_index_, std::memory_order_relaxed);
  return work_count + query_count;
}

bool Sequencer::has_work(Nanoseconds now_ns) const {
  return !poll_schedule_.is_paused(now_ns) && (has_queued_input() || poll_schedule_.is_due(now_ns));
}

bool Sequencer::has_queued_input() const {
  // No test is skipped, so that the cache misses of the next poll happen before it takes the lock.
  const bool has_frames = parts_.peers.has_frames();
  const bool has_requests = preload_requests(parts_.clients, parts_.state.get_sessions());
  if (has_frames)
    parts_.ring.preload_entries(polled_applied_index_.load(std::memory_order_relaxed) + 1, kPreloadedEntryCount);
  return writer_.get_durable_index() != polled_durable_index_.load(std::memory_order_relaxed) || has_frames ||
         has_requests || poll_schedule_.has_remaining_work();
}

DiskState Sequencer::read_disk_state(Nanoseconds now_ns) {
  if (disk_.is_read_only) {
    if (raft_.is_new_member()) parts_.replica.tasks.latches.is_new_member = true;
    if (raft_.is_repair_allowed()) parts_.replica.tasks.latches.is_repair_allowed = true;
    disk_.is_read_only = parts_.replica.storage.is_read_only();
  }
  disk_.durable_index = writer_.get_durable_index();
  disk_.has_deleted_file = writer_.has_deleted_file() || parts_.replica.tasks.files.has_deleted_file;
  parts_.ring.release_entries(std::min(applied_index_, disk_.durable_index));
  if (now_ns >= next_timer_ns_) {
    const Nanoseconds write_time_ns = writer_.get_oldest_write_time_ns();
    disk_.awaits_confirmation =
        parts_.replica.tasks.confirmation.awaited_index != 0 && parts_.replica.storage.get_statistics().free_bytes == 0;
    // Only a leader can confirm the snapshot that frees this log, and this replica may be the only one that can win.
    const bool needs_leader = disk_.awaits_confirmation && !raft_.expects_result_notices();
    disk_.is_stalled = write_time_ns != 0 && now_ns - write_time_ns > config_.disk_stall_timeout_ns && !needs_leader;
    disk_.is_log_full = admission_.is_log_full(0);
  }
  return disk_;
}

std::size_t Sequencer::synchronize_hard_state() {
  if (is_saving_hard_state_) {
    if (writer_.is_hard_state_pending()) return 0;
    is_saving_hard_state_ = false;
    raft_.handle_state_saved(get_vote_state(hard_state_));
    return 1;
  }
  const VoteState& vote = raft_.get_vote_state();
  if (vote == get_vote_state(hard_state_) && log_start_index_ == hard_state_.log_start_index) return 0;
  hard_state_ = {vote.term, vote.voted_for,      log_start_index_, vote.recovery_state,
                 {},        vote.incarnation_id, vote.clock_lag_ns};
  writer_.save_hard_state(hard_state_);
  is_saving_hard_state_ = true;
  return 1;
}

void Sequencer::track_leadership() {
  const Term term = raft_.is_leader() ? raft_.get_vote_state().term : 0;
  // Replicas on one host share leader_cpus, which the next leader needs before this one learns of it.
  publish_if_changed(needs_leader_cpus_, published_.needs_leader_cpus,
                     term != 0 && (parts_.is_alone_on_host || !raft_.is_isolated()));
  if (term == leader_term_) return;
  leader_term_ = term;
  replies_.abort_deferred();
  is_leader_.store(term != 0, std::memory_order_relaxed);
}

std::size_t Sequencer::receive_fetched_entries() {
  FetchChannel& fetch = parts_.fetch;
  publish_if_changed(fetch.is_fetch_needed, published_.is_fetch_needed, raft_.is_fetch_needed());
  const Bytes record = fetch.entries.peek_record();
  if (record.empty()) return 0;
  const InputStatus status = raft_.handle_committed_entries(load_struct<Term>(record), record.subspan(sizeof(Term)));
  if (status == InputStatus::kRetry) {
    if (!is_confirmation_beyond_ring()) return 0;
    fetch.needs_snapshot = true;
  }
  if (status != InputStatus::kDone) fetch.has_rejected_entries = true;
  fetch.entries.pop_record();
  return 1;
}

std::size_t Sequencer::advance_install() {
  using Stage = FetchChannel::InstallStage;
  FetchChannel& fetch = parts_.fetch;
  const Stage stage = fetch.install_stage.load(std::memory_order_acquire);
  if (stage == Stage::kRequested) {
    if (parts_.state.is_offloaded()) return 0;
    const InputStatus status = raft_.begin_install(fetch.install_term, fetch.install_id);
    if (status == InputStatus::kRetry) return 0;
    is_installing_ = status == InputStatus::kDone;
    if (is_installing_ && parts_.snapshot_source != nullptr) parts_.snapshot_source->abort_views();
    publish_log();
    fetch.install_stage = is_installing_ ? Stage::kGranted : Stage::kIdle;
    return 1;
  }
  if (stage == Stage::kAbandoned) {
    raft_.abandon_install();
    is_installing_ = false;
    fetch.install_stage = Stage::kIdle;
    return 1;
  }
  if (stage != Stage::kLoaded || disk_.durable_index != log_.get_last_index()) return 0;
  // The metadata write also advances the marker, so a disk from before the install is known to be old.
  log_start_index_ = fetch.install_id.index + 1;
  if (is_saving_hard_state_ || hard_state_.log_start_index != log_start_index_) return 0;
  const ReplicatedState& state = parts_.state;
  raft_.finish_install(get_snapshot_base(state));
  freshness_.reset_term_starts(state.get_term_starts());
  applied_index_ = state.get_applied_id().index;
  if (parts_.snapshot_source != nullptr) parts_.snapshot_source->record_load();
  is_installing_ = false;
  publish_log();
  fetch.install_stage = Stage::kIdle;
  return 1;
}

// A snapshot of a state at the end of a full ring could never be confirmed, and so never free the log.
bool Sequencer::must_await_snapshot() const {
  if (leader_term_ != 0 || applied_index_ < disk_.durable_index) return false;
  const std::size_t unwritten_bytes = parts_.ring.get_bytes_after(disk_.durable_index);
  return unwritten_bytes > get_max_unstorable_bytes(config_.ring_size_bytes) &&
         admission_.is_log_full(unwritten_bytes) &&
         parts_.replica.tasks.confirmation.awaited_index <= auditor_.get_confirmed_index();
}

// The record that would confirm the written snapshot fits in neither the log nor the ring, which happens only with a
// ring that the leader did not consider.
bool Sequencer::is_confirmation_beyond_ring() const {
  return disk_.is_log_full && !disk_.has_deleted_file && parts_.ring.get_free_bytes() < kMaxEntryBytes &&
         applied_index_ == log_.get_last_index() &&
         parts_.replica.tasks.confirmation.awaited_index > auditor_.get_confirmed_index();
}

bool Sequencer::should_offload() const {
  if (parts_.executor == nullptr || !is_rate_high_) return false;
  if (leader_term_ != 0)
    return parts_.has_executor_as_leader && admission_.was_serving_in_last_cycle() && !raft_.is_transferring();
  // The executor would not stop for must_await_snapshot.
  return is_loaded_follower() && !is_installing_ &&
         !admission_.is_log_full(log_.get_bytes_in_ring_after(disk_.durable_index));
}

bool Sequencer::is_executor_behind() const {
  if (!parts_.state.is_offloaded() || leader_term_ != 0) return false;
  const EntryRing& ring = parts_.ring;
  return ring.get_bytes_after(applied_index_) - ring.get_bytes_after(log_.get_commit_index()) >
         ring.get_capacity_bytes() / kOffloadedBacklogDivisor;
}

// A follower's executor shares its thread with the log writer. If both need more than that thread, the sequencer
// applies entries during the writes, unless it has frames to accept.
bool Sequencer::should_assist_executor() const {
  if (leader_term_ != 0) return false;
  const bool has_backlog = log_.get_commit_index() > applied_index_ + kMaxAppliesPerPoll;
  return (is_executor_behind() || (has_backlog && !parts_.peers.has_frames())) && !parts_.executor->is_executing();
}

// Applies committed entries, or records those that the executor has executed. Returns their count. The state stays
// offloaded only if `offloads` is set.
std::size_t Sequencer::advance_state(bool offloads) {
  const Index previous_index = applied_index_;
  bool applies_entries = !offloads;
  if (parts_.state.is_offloaded()) {
    record_executed_entries();
    const bool assists = should_assist_executor();
    if (!offloads || assists || poll_time_ns_ >= offload_end_ns_ || applied_index_ == log_.get_commit_index()) {
      parts_.executor->stop_execution();
      record_executed_entries();
      parts_.state.set_offloaded(false);
      // The executor's thread is stalled, or the next entry cannot be offloaded.
      applies_entries |= assists || applied_index_ == offload_start_index_;
    } else {
      parts_.executor->advance_limit(log_.get_commit_index());
    }
  }
  if (applies_entries && !must_await_snapshot())
    apply_entries(offloads && leader_term_ == 0 ? kMaxAssistedCount : kMaxAppliesPerPoll);
  return applied_index_ - previous_index;
}

void Sequencer::start_offload() {
  offload_start_index_ = applied_index_;
  offload_end_ns_ = std::min(poll_time_ns_ + kMaxOffloadNs, next_timer_ns_);
  parts_.state.set_offloaded(true);
  parts_.executor->start_execution(log_.get_commit_index());
}

void Sequencer::record_executed_entries() {
  Executor& executor = *parts_.executor;
  const Index last_index = executor.get_executed_index();
  if (applied_index_ == last_index) return;
  const Nanoseconds commit_time_ns = parts_.replica.clock.get_monotonic_ns();
  while (applied_index_ < last_index) {
    // A held reply needs the result checksum at its own index.
    const Index count = leader_term_ != 0 && replies_.may_hold_replies() ? 1 : last_index - applied_index_;
    finish_group(parts_.state.record_commands(parts_.ring, executor.get_results(applied_index_ + 1, count)),
                 commit_time_ns);
  }
}

std::size_t Sequencer::apply_entries(Index max_count) {
  const Index backlog_count = log_.get_commit_index() - applied_index_;
  if (backlog_count == 0) return 0;
  // A transferring leader must answer its committed commands before it steps down.
  const Index max_postponed_count = raft_.is_transferring() || are_polls_rare_ ? 0 : kMaxPostponedCount;
  const Index due_count =
      std::max(backlog_count / kApplyDivisor, backlog_count - std::min(backlog_count, max_postponed_count));
  const Index entry_count = std::min(backlog_count, std::clamp(due_count, kMinAppliesPerPoll, max_count));
  const Index previous_index = applied_index_;
  const Index last_index = applied_index_ + entry_count;
  const Clock& clock = parts_.replica.clock;
  const bool is_embedded = raft_.get_options().is_embedded;  // Its commands can take any time.
  const Nanoseconds start_ns =
      leader_term_ != 0 || is_embedded || entry_count > kAppliesPerClockRead ? clock.get_monotonic_ns() : 0;
  // A held reply needs the result checksum at its own index.
  const Index max_group_size =
      is_embedded || (leader_term_ != 0 && replies_.may_hold_replies()) ? 1 : ReplicatedState::kPrefetchGroupSize;
  for (Index checked_index = applied_index_; applied_index_ < last_index;) {
    if (prefetched_index_ <= applied_index_) prefetch_entries();
    const Index group_size = std::min(std::min(last_index, prefetched_index_) - applied_index_, max_group_size);
    finish_group(parts_.state.apply_commands(parts_.ring, group_size), start_ns);
    if (start_ns == 0 || (!is_embedded && applied_index_ < checked_index + kAppliesPerClockRead)) continue;
    checked_index = applied_index_;
    // A slow state machine must not keep this replica silent for an election timeout, or count as a pause.
    if (clock.get_monotonic_ns() - start_ns > raft_.get_timing().liveness_interval_ns) break;
  }
  if (leader_term_ != 0 && parts_.state.get_settings().state_machine_id == 0) admission_.update_settings();
  return applied_index_ - previous_index;
}

// Accounts for the commands that were just applied, or if there are none, applies the next entry, which is of another
// type.
void Sequencer::finish_group(std::span<const CommandResult> results, Nanoseconds commit_time_ns) {
  ServingSource* snapshot_source = parts_.snapshot_source;
  SessionId registered_id = 0;
  if (results.empty()) {
    const Entry entry = parts_.ring.get_entry(++applied_index_);
    registered_id = parts_.state.is_offloaded() ? parts_.state.record_entry(entry) : parts_.state.apply_entry(entry);
    if (snapshot_source != nullptr) snapshot_source->record_entry(entry);
    state_auditor_.record_entry(entry.header);
  } else if (snapshot_source != nullptr) {
    snapshot_source->record_commands(parts_.ring, results.size());
  }
  for (const CommandResult& result : results) {
    if (++applied_index_ <= recovered_index_) continue;
    parts_.result_counter.count_result(result.get_bytes(), result.timestamp_ns, poll_time_ns_);
  }
  if (leader_term_ != 0) replies_.complete_deferred(results, registered_id, commit_time_ns);
}

// Prefetches one group, unless kMaxPrefetchLead prefetched entries already wait.
void Sequencer::prefetch_entries() {
  const Index last_index = log_.get_last_index();
  prefetched_index_ = std::clamp(prefetched_index_, applied_index_, last_index);
  if (prefetched_index_ == last_index || prefetched_index_ >= applied_index_ + kMaxPrefetchLead) return;
  const std::size_t count = std::min<std::size_t>(ReplicatedState::kPrefetchGroupSize, last_index - prefetched_index_);
  parts_.state.prefetch_commands(parts_.ring, prefetched_index_ + 1, count);
  prefetched_index_ += count;
}

void Sequencer::publish_log() {
  parts_.ring.publish_entries();
  publish_if_changed(parts_.published.term, published_.term, raft_.get_saved_state().term);
  if (publish_if_changed(parts_.published.commit_index, published_.commit_index, log_.get_commit_index()) &&
      is_observer_) {
    parts_.replica.tasks.commit_signal.notify_waiter();
  }
}

void Sequencer::run_timers(Nanoseconds now_ns) {
  next_timer_ns_ = now_ns + config_.heartbeat_interval_ns;
  is_rate_high_ = rate_detector_.record_progress(now_ns, log_.get_last_index());
  if (parts_.snapshot_source != nullptr) parts_.snapshot_source->set_rate_high(is_rate_high_);
  const bool is_loaded = is_rate_high_ && !raft_.is_leader();
  if (is_loaded != is_loaded_follower()) is_loaded_follower_.store(is_loaded, std::memory_order_relaxed);
  admission_.run_timers();
  if (raft_.is_leader()) replies_.abort_overdue_requests(now_ns, log_.get_commit_index());
  if (!is_installing_) auditor_.run_timers(!disk_.is_log_full);
  state_auditor_.run_timers(applied_index_, log_start_index_ - 1, !disk_.is_log_full);
  publish_status(now_ns);
  freshness_.publish_fetching_members(status_);
  stalls_.run_timer(now_ns);
  poll_schedule_.record_stall_count(now_ns, parts_.process.thread_stall_count);
  log_wait_reason(now_ns);
  if (!is_shutdown_requested_) return;
  raft_.stop_campaigning();
  // The delay lets the client agents send the last replies.
  if (raft_.is_leader() || exit_time_ns_ == 0) exit_time_ns_ = now_ns + 3 * config_.heartbeat_interval_ns;
  if (now_ns >= exit_time_ns_) is_ready_to_exit_ = true;
}

void Sequencer::send_frame(const Peer& peer, Bytes frame) {
  parts_.peers.queue_frame(raft_.get_peers().get_slot_index(peer), peer.id, frame, 0);
}

bool Sequencer::send_append(const Peer& peer, const AppendRequest& request, Index last_index) {
  return parts_.peers.queue_frame(raft_.get_peers().get_slot_index(peer), peer.id, view_bytes(request),
                                  last_index > request.previous_id.index ? last_index : 0);
}

void Sequencer::restart_writer(Index index) {
  writer_.restart_after(index);
  disk_.durable_index = index;
}

}  // namespace flatlog
