#include "node/snapshot/snapshotter.h"

#include "node/snapshot/snapshot_loading.h"
#include "session/before_image_log.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kMinRetryIntervalNs = kSecond;
constexpr std::uint64_t kMinReachDivisor = 4;  // This fraction of the log follows the oldest snapshot.
constexpr Nanoseconds kPauseTimeoutNs = 100 * kMillisecond;

struct SaveAborted {};

}  // namespace

Snapshotter::WriterLock::WriterLock(Snapshotter& snapshotter) : snapshotter_(snapshotter) {
  snapshotter.is_writer_requested_ = true;
  snapshotter.take_writer(Owner::kNone, Owner::kOther);
  snapshotter.is_writer_requested_ = false;
}

Snapshotter::Snapshotter(const ReplicaView& replica, SnapshotSource& source, CodeTracker& code_tracker)
    : replica_(replica),
      is_observer_(replica.config.get_node(replica.id).is_observer),
      source_(source),
      code_tracker_(code_tracker),
      schedule_(replica.id),
      snapshot_time_ns_(replica.clock.get_monotonic_ns()) {}

void Snapshotter::run_step() {
  if (replica_.storage.is_read_only()) return replica_.clock.sleep_for(replica_.config.heartbeat_interval_ns);
  code_tracker_.save_start_history(replica_.storage.get_snapshot_store());
  // The newest snapshot and the log after it stay, so that a correct executable can replay them.
  if (replica_.tasks.latches.has_diverged) {
    source_.discard_pending_state();
    return replica_.clock.sleep_for(replica_.config.heartbeat_interval_ns);
  }
  if (replica_.storage.get_snapshot_store().get_newest_info().last_id.index > snapshot_index_) {
    return run_as_owner(&Snapshotter::load_snapshot);
  }
  schedule_.record_log_progress(replica_.clock.get_monotonic_ns(),
                                replica_.storage.get_statistics().written_bytes.get(),
                                replica_.tasks.fetcher.is_fetching && !is_observer_);
  const bool has_backlog = !is_snapshot_requested() && source_.follow_log();
  if (is_snapshot_requested() || is_snapshot_due()) return run_as_owner(&Snapshotter::save_snapshot);
  source_.discard_pending_state();
  if (!has_backlog) replica_.clock.sleep_for(replica_.config.heartbeat_interval_ns);
}

void Snapshotter::take_writer(Owner expected_owner, Owner new_owner) {
  for (Owner owner = expected_owner; !writer_owner_.compare_exchange_strong(owner, new_owner); owner = expected_owner) {
    replica_.clock.sleep_for(replica_.config.heartbeat_interval_ns);
  }
}

bool Snapshotter::try_run_between_writes(const std::function<void()>& action) {
  const Nanoseconds deadline_ns = replica_.clock.get_monotonic_ns() + kPauseTimeoutNs;
  is_pause_requested_ = true;
  while (is_using_files() && replica_.clock.get_monotonic_ns() < deadline_ns) replica_.clock.sleep_for(kMillisecond);
  Owner owner = writer_owner_;
  const bool is_owner = (owner == Owner::kNone || owner == Owner::kWaitingSnapshotter) &&
                        writer_owner_.compare_exchange_strong(owner, Owner::kOther);
  is_pause_requested_ = false;
  if (!is_owner) return false;
  action();
  writer_owner_ = owner;
  return true;
}

void Snapshotter::pause_if_requested() {
  if (!is_pause_requested_) return;
  writer_owner_ = Owner::kWaitingSnapshotter;
  while (is_pause_requested_) replica_.clock.sleep_for(kMillisecond);
  take_writer(Owner::kWaitingSnapshotter, Owner::kSnapshotter);
}

void Snapshotter::run_as_owner(void (Snapshotter::*action)()) {
  Owner owner = Owner::kNone;
  if (is_writer_requested_ || !writer_owner_.compare_exchange_strong(owner, Owner::kSnapshotter)) {
    return replica_.clock.sleep_for(replica_.config.heartbeat_interval_ns);
  }
  try {
    (this->*action)();
  } catch (const SaveAborted&) {
    log_message(LogLevel::kInfo, "replica {} abandons its snapshot for a newer one", replica_.id);
    needs_retry_ = true;  // The download may fail. Otherwise load_snapshot resets this.
  }
  is_saving_ = false;
  writer_owner_ = Owner::kNone;
}

void Snapshotter::load_snapshot() {
  const std::unique_ptr<SnapshotReader> reader = replica_.storage.get_snapshot_store().open_newest();
  loaded_history_ = code_tracker_.read_history(*reader);
  has_state_of_later_code_ = code_tracker_.has_later_code(loaded_history_);
  if (has_state_of_later_code_) {
    log_message(LogLevel::kWarning,
                "replica {} continues from a snapshot that a later executable computed, because it found no other; see "
                "\"Rollbacks\" in docs/guide/embedding.md",
                replica_.id);
  }
  source_.load_snapshot(*reader);
  snapshot_index_ = reader->get_info().last_id.index;
  snapshot_result_checksum_ = source_.get_progress().loaded_checksum;
  covered_bytes_ = 0;
  needs_retry_ = false;
  snapshot_time_ns_ = replica_.clock.get_monotonic_ns();
}

bool Snapshotter::is_only_member() const {
  return replica_.published.leader_notice.load().membership.member_count == 1 && !is_observer_;
}

void Snapshotter::verify_newest_snapshot() {
  try {
    if (const auto reader = replica_.storage.get_snapshot_store().open_newest()) reader->verify_remainder();
  } catch (const SnapshotUnreadable& error) {
    log_message(LogLevel::kWarning, "replica {} replaces its newest snapshot: {}", replica_.id, error.what());
  }
}

bool Snapshotter::is_snapshot_due() const {
  const SourceProgress progress = source_.get_progress();
  const bool is_caught_up = progress.backlog_count == 0;
  const StorageStatistics& statistics = replica_.storage.get_statistics();
  // free_bytes stays low until the log writer has noticed the previous snapshot.
  if (statistics.covered_index < replica_.storage.get_snapshot_store().get_newest_info().last_id.index) return false;
  if (retry_time_ns_ != 0) return replica_.clock.get_monotonic_ns() >= retry_time_ns_;
  if (is_caught_up && statistics.corrupt_read_count != repaired_read_count_) return true;
  const std::uint64_t capacity_bytes = statistics.capacity_bytes;
  // A save overwrites the previous snapshot, so audits and event servers can then start only from the newest one.
  if (statistics.free_bytes + (capacity_bytes / kMinReachDivisor) >= capacity_bytes) return false;
  // This bounds the replay of a restart, but never makes a node write more bytes of snapshots than of entries.
  const std::uint64_t max_replay_count = replica_.config.max_replay_entries;
  if (max_replay_count != 0 && progress.applied_index > snapshot_index_ + max_replay_count &&
      progress.applied_bytes > covered_bytes_ + replica_.storage.get_snapshot_store().get_newest_info().size_bytes) {
    return true;
  }
  const std::uint64_t early_bytes = schedule_.get_early_threshold_bytes(capacity_bytes);
  const std::uint64_t threshold_bytes = is_only_member() ? early_bytes : schedule_.get_threshold_bytes(capacity_bytes);
  return statistics.free_bytes + threshold_bytes < capacity_bytes &&
         progress.applied_bytes > covered_bytes_ + (is_caught_up ? 0 : early_bytes);
}

// Without space, the replica serves until its log is full, and then answers busy.
void Snapshotter::save_snapshot() {
  // An install may have ended since run_step compared the two. Its snapshot is loaded first.
  if (replica_.storage.get_snapshot_store().get_newest_info().last_id.index > snapshot_index_) return;
  needs_retry_ = false;
  retry_time_ns_ = 0;
  const StorageStatistics& statistics = replica_.storage.get_statistics();
  if (snapshot_index_ >= source_.get_progress().applied_index &&
      statistics.corrupt_read_count == repaired_read_count_) {
    attempted_index_ = snapshot_index_;
    return;
  }
  if (is_only_member()) verify_newest_snapshot();
  const std::uint64_t corrupt_read_count = statistics.corrupt_read_count;
  const Nanoseconds start_time_ns = replica_.clock.get_monotonic_ns();
  try {
    if (write_snapshot()) repaired_read_count_ = corrupt_read_count;
  } catch (const ViewAborted&) {
    log_message(
        LogLevel::kWarning,
        "replica {} begins its snapshot again, without pauses, because the state changed too fast during the save",
        replica_.id);
    aborted_count_.add();
    has_aborted_view_ = needs_retry_ = true;
  } catch (const SnapshotUnreadable& error) {
    log_message(LogLevel::kWarning,
                "replica {} saves its snapshot again, because another process or the device changed the file: {}",
                replica_.id, error.what());
    // One foreign write is repaired at once, but a failing device is not rewritten without a pause.
    if (std::exchange(has_unreadable_save_, true)) return postpone_retry(start_time_ns);
    needs_retry_ = true;
  } catch (const DiskFull& error) {
    postpone_retry(start_time_ns);
    log_message(LogLevel::kError, "replica {} cannot save a snapshot; free disk space before its log fills: {}",
                replica_.id, error.what());
  }
}

// Failing attempts take at most half of the time.
void Snapshotter::postpone_retry(Nanoseconds start_time_ns) {
  const Nanoseconds now_ns = replica_.clock.get_monotonic_ns();
  retry_time_ns_ = now_ns + std::max(now_ns - start_time_ns, kMinRetryIntervalNs);
}

bool Snapshotter::write_snapshot() {
  is_saving_ = true;
  const Nanoseconds start_time_ns = replica_.clock.get_monotonic_ns();
  const auto [writer, info, result_checksum, applied_bytes, paused_ns] = write_content();
  wait_for_confirmation({info.last_id.index, result_checksum});
  ProgressLog progress = create_progress_log(replica_, "reads its snapshot back", info.size_bytes);
  const auto pace_read = [&](std::size_t size_bytes) {
    progress.add_bytes(size_bytes);
    pause_if_requested();
  };
  if (const std::string damage = writer->find_external_damage({pace_read}); !damage.empty()) {
    throw SnapshotUnreadable(damage);
  }
  has_unreadable_save_ = false;
  if (replica_.tasks.latches.has_diverged) return false;
  writer->publish_snapshot();
  snapshot_index_ = info.last_id.index;
  snapshot_result_checksum_ = result_checksum;
  covered_bytes_ = applied_bytes;
  has_aborted_view_ = false;
  snapshot_count_.add();
  snapshot_time_ns_ = replica_.clock.get_monotonic_ns();
  schedule_.record_save(info.size_bytes, snapshot_time_ns_ - start_time_ns - paused_ns);
  log_message(LogLevel::kInfo, "replica {} saved a snapshot of {} bytes at index {}", replica_.id, info.size_bytes,
              info.last_id.index);
  return true;
}

Snapshotter::WrittenSnapshot Snapshotter::write_content() {
  SnapshotStore& store = replica_.storage.get_snapshot_store();
  const std::uint64_t previous_size_bytes = store.get_newest_info().size_bytes;
  const Index requested_index = source_.get_progress().requested_index;
  const Index previous_attempted_index = std::exchange(attempted_index_, std::max(attempted_index_, requested_index));
  const auto& [state, view, applied_bytes, size_bytes] = source_.open_state(
      requested_index > previous_attempted_index ? requested_index : 0, previous_size_bytes == 0 && !has_aborted_view_);
  const EntryId last_id = state.read_applied_id(*view);
  attempted_index_ = last_id.index;
  const auto is_urgent = [this] { return has_aborted_view_ || is_pause_requested_ || source_.is_urgent(); };
  SnapshotPacer pacer(replica_.clock, replica_.storage.get_statistics(), replica_.config.snapshot_bytes_per_s,
                      previous_size_bytes + size_bytes, is_urgent);
  ProgressLog progress = create_progress_log(replica_, "saves a snapshot", 0);
  std::unique_ptr<SnapshotWriter> writer = store.create_writer([&](std::size_t chunk_bytes) {
    if (is_writer_requested_) throw SaveAborted();
    pacer.wait_before_write(chunk_bytes);
    pause_if_requested();
    written_bytes_.add(chunk_bytes);
    progress.add_bytes(chunk_bytes);
  });
  writer->write_term_starts(state.read_term_starts(*view));
  writer->write_code_history(code_tracker_.extend_history(loaded_history_));
  state.save_view(*view, *writer);
  const SnapshotInfo info = writer->finish_content(last_id);
  source_.record_content(info);
  return {std::move(writer), info, state.read_result_checksum(*view), applied_bytes, pacer.get_paused_ns()};
}

void Snapshotter::wait_for_confirmation(const ResultProbe& results) {
  const StorageStatistics& statistics = replica_.storage.get_statistics();
  ConfirmationState& confirmation = replica_.tasks.confirmation;
  writer_owner_ = Owner::kWaitingSnapshotter;
  bool is_confirmed = results.checksum == snapshot_result_checksum_;
  while (!replica_.tasks.latches.has_diverged && !is_writer_requested_) {
    // A full log could store neither the record nor the entries that were applied from the ring. A damaged one may have
    // lost entries that only this snapshot covers.
    const bool is_log_unusable =
        is_log_space_low(statistics) || statistics.corrupt_read_count != repaired_read_count_ || has_unrestorable_file_;
    const SourceProgress progress = source_.get_progress();
    is_confirmed = is_confirmed || progress.has_confirmed(results) ||
                   (is_log_unusable && progress.is_confirmed_by_notice(results, confirmation.agreed_checksum));
    confirmation.awaited_index = is_confirmed ? 0 : results.index;
    if (is_confirmed && (is_log_unusable || replica_.storage.get_log_writer().get_durable_index() >= results.index))
      break;
    if (!source_.follow_log()) replica_.clock.sleep_for(replica_.config.heartbeat_interval_ns / 4);
  }
  confirmation.awaited_index = 0;
  take_writer(Owner::kWaitingSnapshotter, Owner::kSnapshotter);
  if (is_writer_requested_ || (!is_confirmed && !replica_.tasks.latches.has_diverged)) throw SaveAborted();
}

void Snapshotter::fill_status(ReplicaStatus& status, Nanoseconds now_ns) const {
  const StateChecksum state_checksum = source_.get_state_checksum();
  status.state_checksum_index = state_checksum.index;
  status.state_checksum = state_checksum.checksum;
  status.snapshot_index = replica_.storage.get_snapshot_store().get_newest_info().last_id.index;
  status.snapshot_age_ns = std::max<Nanoseconds>(now_ns - snapshot_time_ns_, 0);
  status.is_saving_snapshot = is_saving_ ? 1 : 0;
  status.snapshot_count = snapshot_count_.get();
}

}  // namespace flatlog
