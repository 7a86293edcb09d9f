#include "node/snapshot/snapshotter.h"

#include "base/logging.h"
#include "session/checksum_output.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kMinRetryIntervalNs = kSecond;

struct SaveAborted {};

}  // namespace

Snapshotter::WriterLock::WriterLock(Snapshotter& snapshotter) : snapshotter_(snapshotter) {
  snapshotter.is_writer_requested_ = true;
  snapshotter.take_writer(Owner::kNone, Owner::kOther);
  snapshotter.is_writer_requested_ = false;
}

Snapshotter::Snapshotter(const ReplicaView& replica, ReplicatedState& state, CodeTracker& code_tracker,
                         bool is_embedded)
    : replica_(replica),
      is_observer_(replica.config.get_node(replica.id).is_observer),
      is_embedded_(is_embedded),
      state_(state),
      code_tracker_(code_tracker),
      reader_(replica),
      schedule_(replica.id),
      snapshot_time_ns_(replica.clock.get_monotonic_ns()) {}

void Snapshotter::run_step() {
  // Entries can become durable as soon as the storage monitor has begun a repair.
  code_tracker_.save_start_history(replica_.storage.get_snapshot_store());
  if (!recovered_index_) recovered_index_ = replica_.storage.get_log_writer().get_durable_index();
  if (replica_.storage.is_read_only()) return replica_.clock.sleep_for(replica_.config.heartbeat_interval_ns);
  // The newest snapshot and the log after it stay, so that a correct executable can replay them.
  if (replica_.tasks.latches.has_diverged) return replica_.clock.sleep_for(replica_.config.heartbeat_interval_ns);
  const Index applied_index = state_.get_applied_id().index;
  if (replica_.storage.get_snapshot_store().get_newest_info().last_id.index > applied_index) {
    return run_as_owner(&Snapshotter::load_snapshot);
  }
  schedule_.record_log_progress(replica_.clock.get_monotonic_ns(),
                                replica_.storage.get_statistics().written_bytes.get(),
                                replica_.tasks.fetcher.is_fetching && !is_observer_);
  const Index last_index = get_last_applicable_index();
  const bool has_applied = !is_snapshot_requested_ && last_index > applied_index && apply_entries(last_index);
  const bool is_caught_up = state_.get_applied_id().index >= last_index;
  if (is_snapshot_requested_ || is_snapshot_due(is_caught_up)) {
    run_as_owner(&Snapshotter::save_snapshot);
  } else if (is_caught_up || !has_applied) {
    replica_.clock.sleep_for(replica_.config.heartbeat_interval_ns);
  }
}

// Stopping at the durable index keeps the log contiguous with every snapshot.
Index Snapshotter::get_last_applicable_index() const {
  const Index commit_index = replica_.published.commit_index;
  return std::min(commit_index, replica_.storage.get_log_writer().get_durable_index());
}

void Snapshotter::take_writer(Owner expected_owner, Owner new_owner) {
  for (Owner owner = expected_owner; !writer_owner_.compare_exchange_strong(owner, new_owner); owner = expected_owner) {
    replica_.clock.sleep_for(replica_.config.heartbeat_interval_ns);
  }
}

bool Snapshotter::try_run_between_writes(const std::function<void()>& action) {
  Owner owner = writer_owner_;
  if (owner != Owner::kNone && owner != Owner::kWaitingSnapshotter) return false;
  if (!writer_owner_.compare_exchange_strong(owner, Owner::kOther)) return false;
  action();
  writer_owner_ = owner;
  return true;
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
                "\"Rollbacks\" in docs/embedding.md",
                replica_.id);
  }
  state_.load_snapshot(*reader, reader->read_term_starts());
  snapshot_result_checksum_ = state_.get_result_checksum();
  applied_bytes_ = 0;
  is_snapshot_requested_ = false;
  snapshot_time_ns_ = replica_.clock.get_monotonic_ns();
}

bool Snapshotter::apply_entries(Index last_index) {
  Bytes entries = reader_.read_entries(state_.get_applied_id(), last_index);
  if (entries.empty()) return false;
  const Nanoseconds now_ns = replica_.clock.get_monotonic_ns();
  for (Bytes upcoming = entries; !entries.empty();) {
    if (upcoming.size() == entries.size()) state_.prefetch_entries(upcoming);
    const std::optional<Entry> entry = take_entry(entries);
    CHECK(entry.has_value());
    state_.apply_entry(*entry);
    if (state_.get_result_checker().get_divergence()) {
      replica_.tasks.latches.has_diverged = true;
      break;
    }
    applied_bytes_ += get_entry_size(entry->payload.size());
    if (entry->header.type == EntryType::kCommand && entry->header.index > recovered_index_) {
      result_counter_.count_result(state_.get_last_result().get_result(), entry->header.timestamp_ns, now_ns);
    }
    if (entry->header.type != EntryType::kCheckpoint) continue;
    state_checksum_.store({entry->header.index, state_.compute_state_checksum()});
    if (load_struct<CheckpointRequest>(entry->payload).saves_snapshot == 0) continue;
    is_snapshot_requested_ = true;
    break;
  }
  return true;
}

bool Snapshotter::is_snapshot_due(bool is_caught_up) const {
  const StorageStatistics& statistics = replica_.storage.get_statistics();
  // free_bytes stays low until the log writer has noticed the previous snapshot.
  if (statistics.covered_index < replica_.storage.get_snapshot_store().get_newest_info().last_id.index) return false;
  if (retry_time_ns_ != 0) return replica_.clock.get_monotonic_ns() >= retry_time_ns_;
  if (is_caught_up && statistics.corrupt_read_count != repaired_read_count_) return true;
  const std::uint64_t capacity_bytes = statistics.capacity_bytes;
  const std::uint64_t early_bytes = schedule_.get_early_threshold_bytes(capacity_bytes);
  // A replica without peers can replace a corrupt snapshot only by the older one and the log after that.
  const bool is_only_member = replica_.published.leader_notice.load().membership.member_count == 1 && !is_observer_;
  const std::uint64_t threshold_bytes = is_only_member ? early_bytes : schedule_.get_threshold_bytes(capacity_bytes);
  return applied_bytes_ > 0 && statistics.free_bytes + threshold_bytes < capacity_bytes &&
         (is_caught_up || applied_bytes_ > early_bytes);
}

// Without space, the replica serves until its log is full, and then answers busy.
void Snapshotter::save_snapshot() {
  is_snapshot_requested_ = false;
  retry_time_ns_ = 0;
  const std::uint64_t corrupt_read_count = replica_.storage.get_statistics().corrupt_read_count;
  const Index snapshot_index = replica_.storage.get_snapshot_store().get_newest_info().last_id.index;
  // An install may have ended since run_step compared the two. Its snapshot is loaded first.
  if (snapshot_index > state_.get_applied_id().index) return;
  if (snapshot_index == state_.get_applied_id().index && corrupt_read_count == repaired_read_count_) return;
  const Nanoseconds start_time_ns = replica_.clock.get_monotonic_ns();
  try {
    const std::uint64_t previous_count = snapshot_count_.get();
    write_snapshot();
    if (snapshot_count_.get() > previous_count) repaired_read_count_ = corrupt_read_count;
  } catch (const SnapshotUnreadable& error) {
    log_message(LogLevel::kWarning,
                "replica {} saves its snapshot again, because another process or the device changed the file: {}",
                replica_.id, error.what());
    // One foreign write is repaired at once, but a failing device is not rewritten without a pause.
    if (std::exchange(has_unreadable_save_, true)) return postpone_retry(start_time_ns);
    is_snapshot_requested_ = true;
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

void Snapshotter::write_snapshot() {
  SnapshotStore& store = replica_.storage.get_snapshot_store();
  const SnapshotInfo previous = store.get_newest_info();
  is_saving_ = true;
  const Nanoseconds start_time_ns = replica_.clock.get_monotonic_ns();
  ChecksumOutput dry_run;
  if (previous.size_bytes == 0) state_.save_snapshot(dry_run);
  SnapshotPacer pacer(replica_.clock, replica_.storage.get_statistics(), replica_.config.snapshot_bytes_per_s,
                      previous.size_bytes + dry_run.get_size_bytes());
  const std::unique_ptr<SnapshotWriter> writer = store.create_writer([&](std::size_t size_bytes) {
    if (is_writer_requested_) throw SaveAborted();
    pacer.wait_before_write(size_bytes);
    written_bytes_.add(size_bytes);
  });
  writer->write_term_starts(state_.get_term_starts());
  writer->write_code_history(code_tracker_.extend_history(loaded_history_));
  state_.save_snapshot(*writer);
  const SnapshotInfo info = writer->finish_content(state_.get_applied_id());
  const std::uint64_t result_checksum = state_.get_result_checksum();
  const std::uint64_t covered_bytes = applied_bytes_;
  if (is_embedded_ && result_checksum != snapshot_result_checksum_) wait_for_result_record();
  if (const std::string damage = writer->find_external_damage(); !damage.empty()) throw SnapshotUnreadable(damage);
  has_unreadable_save_ = false;
  if (replica_.tasks.latches.has_diverged) return;
  writer->publish_snapshot();
  snapshot_result_checksum_ = result_checksum;
  applied_bytes_ -= covered_bytes;
  snapshot_count_.add();
  snapshot_time_ns_ = replica_.clock.get_monotonic_ns();
  schedule_.record_save(info.size_bytes, snapshot_time_ns_ - start_time_ns - pacer.get_paused_ns());
  log_message(LogLevel::kInfo, "replica {} saved a snapshot of {} bytes at index {}", replica_.id, info.size_bytes,
              info.last_id.index);
}

void Snapshotter::wait_for_result_record() {
  const ResultProbe saved = state_.get_applied_results();
  const ResultChecker& checker = state_.get_result_checker();
  const StorageStatistics& statistics = replica_.storage.get_statistics();
  writer_owner_ = Owner::kWaitingSnapshotter;
  while (checker.get_last_matching_index() < saved.index && checker.get_recorded_checksum() != saved.checksum &&
         !replica_.tasks.latches.has_diverged && !is_writer_requested_) {
    // A full log could not store the record, and a damaged one may have lost entries that only this snapshot covers.
    if (is_log_space_low(statistics) || statistics.corrupt_read_count != repaired_read_count_ ||
        has_unrestorable_file_) {
      break;
    }
    const Index last_index = get_last_applicable_index();
    if (last_index <= state_.get_applied_id().index || !apply_entries(last_index)) {
      replica_.clock.sleep_for(replica_.config.heartbeat_interval_ns);
    }
  }
  take_writer(Owner::kWaitingSnapshotter, Owner::kSnapshotter);
  if (is_writer_requested_) throw SaveAborted();
}

void Snapshotter::fill_status(ReplicaStatus& status, Nanoseconds now_ns) const {
  const StateChecksum state_checksum = state_checksum_.load();
  status.state_checksum_index = state_checksum.index;
  status.state_checksum = state_checksum.checksum;
  status.snapshot_index = replica_.storage.get_snapshot_store().get_newest_info().last_id.index;
  status.snapshot_age_ns = std::max<Nanoseconds>(now_ns - snapshot_time_ns_, 0);
  status.is_saving_snapshot = is_saving_ ? 1 : 0;
  status.snapshot_count = snapshot_count_.get();
}

}  // namespace flatlog
