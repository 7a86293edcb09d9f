#include "node/catch_up/fetch_receiver.h"

#include "node/snapshot/snapshot_loading.h"

namespace flatlog {

namespace {

using Stage = FetchChannel::InstallStage;

// A granted install cannot be abandoned, so DiskFull must not reach the caller that retries.
void publish_granted_snapshot(SnapshotWriter& writer) {
  try {
    writer.publish_snapshot();
  } catch (const DiskFull& error) {
    throw Error(error.what());
  }
}

}  // namespace

void FetchReceiver::sleep_poll_interval() { replica_.clock.sleep_for(replica_.config.heartbeat_interval_ns / 10); }

EntryId FetchReceiver::wait_for_committed_id() {
  while (channel_.entries.has_records()) sleep_poll_interval();
  channel_.has_rejected_entries = false;
  channel_.needs_snapshot = false;
  const Index commit_index = replica_.published.commit_index;
  while (replica_.published.freshness.load().committed_id.index < commit_index) sleep_poll_interval();
  return replica_.published.freshness.load().committed_id;
}

std::size_t FetchReceiver::get_max_submit_bytes() const {
  return std::min(channel_.entries.get_max_record_bytes() - sizeof(Term), kMaxPeerFrameBytes);
}

bool FetchReceiver::submit_entries(Term term, Bytes entries) {
  while (!entries.empty() && !channel_.entries.push_record(term, entries)) sleep_poll_interval();
  channel_.entries.publish_records();
  if (channel_.needs_snapshot) throw SnapshotNeeded();
  return !channel_.has_rejected_entries;
}

Stage FetchReceiver::exchange_stage(Stage stage) {
  channel_.install_stage = stage;
  while (channel_.install_stage == stage) sleep_poll_interval();
  return channel_.install_stage;
}

bool FetchReceiver::verify_download(const SnapshotWriter& writer, std::uint64_t size_bytes, bool loads_state) {
  ProgressLog progress = create_progress_log(replica_, "reads its downloaded snapshot back", size_bytes);
  VerifyOptions options{std::bind_front(&ProgressLog::add_bytes, &progress), /*reads_ahead=*/true};
  const std::function<void()> reset_state = loads_state ? serving_state_.prepare_reset() : [] {};
  if (loads_state)
    options.handle_content = [this](SnapshotReader& reader) { load_state(replica_, reader, serving_state_); };
  const std::string damage = writer.find_external_damage(options);
  if (damage.empty()) return true;
  log_message(LogLevel::kWarning, "replica {} discards its downloaded snapshot: {}", replica_.id, damage);
  reset_state();
  return false;
}

bool FetchReceiver::install_snapshot(Term term, const SnapshotReader& source,
                                     const std::function<void(SnapshotOutput&)>& download) {
  const SnapshotInfo& info = source.get_info();
  const TermStarts term_starts = source.read_term_starts();
  if (info.last_id.index <= wait_for_committed_id().index) return true;
  SnapshotStore& store = replica_.storage.get_snapshot_store();
  std::unique_ptr<SnapshotReader> reader;
  {
    const Snapshotter::WriterLock lock(snapshotter_);
    ProgressLog progress = create_progress_log(replica_, "downloads a snapshot", info.size_bytes);
    const std::unique_ptr<SnapshotWriter> writer =
        store.create_writer(std::bind_front(&ProgressLog::add_bytes, &progress));
    writer->write_term_starts(term_starts);
    writer->write_code_history(snapshotter_.get_code_tracker().read_history(source));
    download(*writer);
    const SnapshotInfo stored = writer->finish_content(info.last_id);
    if (stored.size_bytes != info.size_bytes || stored.checksum != info.checksum) return false;
    while (replica_.storage.is_read_only()) sleep_poll_interval();
    channel_.install_term = term;
    channel_.install_id = info.last_id;
    if (exchange_stage(Stage::kRequested) != Stage::kGranted) return true;
    // Only an empty state can be restored after a failed load.
    const bool loads_at_once = can_undo_load_ && serving_state_.get_applied_id().index == 0;
    if (!verify_download(*writer, info.size_bytes, loads_at_once)) {
      exchange_stage(Stage::kAbandoned);
      return false;
    }
    publish_granted_snapshot(*writer);
    if (!loads_at_once) reader = store.open_newest();
  }
  if (reader) {
    snapshotter_.wait_for_readers();
    load_state(replica_, *reader, serving_state_);
  }
  CHECK(serving_state_.get_applied_id() == info.last_id);
  exchange_stage(Stage::kLoaded);
  log_message(LogLevel::kInfo, "replica {} installed a snapshot of {} bytes at index {}", replica_.id, info.size_bytes,
              info.last_id.index);
  return true;
}

}  // namespace flatlog
