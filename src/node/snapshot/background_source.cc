#include "node/snapshot/background_source.h"

#include "node/snapshot/snapshot_loading.h"
#include "session/checksum_output.h"

namespace flatlog {

BackgroundSource::BackgroundSource(const ReplicaView& replica, const StateMachineType& type, Arena& arena)
    : replica_(replica),
      state_(type, replica.config.state_machine_options, {replica.config.max_sessions, replica.config.max_window_slots},
             arena, replica.config.skipped_commands),
      reader_(replica) {}

bool BackgroundSource::follow_log() {
  const Index commit_index = replica_.published.commit_index;
  // The record that confirms a snapshot may not fit in the log.
  const Index last_index = replica_.tasks.confirmation.awaited_index != 0
                               ? commit_index
                               : std::min(commit_index, replica_.storage.get_log_writer().get_durable_index());
  const Bytes entries =
      last_index > progress_.applied_index ? reader_.read_entries(state_.get_applied_id(), last_index) : Bytes();
  apply_entries(entries);
  progress_.update_results(state_);
  progress_.backlog_count = last_index - std::min(last_index, progress_.applied_index);
  const bool has_backlog = !entries.empty() && progress_.backlog_count != 0;
  delayed_index_ = has_backlog ? progress_.applied_index : kNotDelayed;
  return has_backlog;
}

void BackgroundSource::apply_entries(Bytes entries) {
  for (Bytes upcoming = entries; !entries.empty();) {
    if (upcoming.size() == entries.size()) state_.prefetch_entries(upcoming);
    const std::optional<Entry> entry = take_entry(entries);
    CHECK(entry.has_value());
    state_.apply_entry(*entry);
    if (state_.get_result_checker().get_divergence()) {
      replica_.tasks.latches.has_diverged = true;
      return;
    }
    progress_.applied_bytes += get_entry_size(entry->payload.size());
    if (entry->header.type != EntryType::kCheckpoint) continue;
    if (entry->header.index >= replica_.tasks.state_check.checkpoint_index) {
      is_computing_checksum_ = true;
      store_state_checksum({entry->header.index, state_.compute_state_checksum()});
      is_computing_checksum_ = false;
    }
    if (load_struct<CheckpointRequest>(entry->payload).saves_snapshot == 0) continue;
    progress_.requested_index = entry->header.index;
    return;
  }
}

void BackgroundSource::load_snapshot(SnapshotReader& reader) {
  load_state(replica_, reader, state_);
  progress_ = {.loaded_checksum = state_.get_result_checksum()};
  progress_.update_results(state_);
}

SavedState BackgroundSource::open_state(Index /*requested_index*/, bool needs_size) {
  delayed_index_ = progress_.applied_index;
  ChecksumOutput dry_run;
  if (needs_size) state_.save_snapshot(dry_run);
  return {state_, std::make_unique<SnapshotView>(), progress_.applied_bytes, dry_run.get_size_bytes()};
}

}  // namespace flatlog
