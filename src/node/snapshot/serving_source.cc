#include "node/snapshot/serving_source.h"

#include "base/logging.h"
#include "session/checksum_output.h"

namespace flatlog {
namespace {

constexpr Nanoseconds kCollectionIntervalNs = kMillisecond;
constexpr std::size_t kReadsPerSleep = 8;

std::vector<TableSet*> list_table_sets(ReplicatedState& state, TableSet& values, const std::uint64_t& applied_bytes) {
  values.add_value(applied_bytes);
  std::vector<TableSet*> sets = state.list_table_sets();
  sets.push_back(&values);
  return sets;
}

}  // namespace

ServingSource::ServingSource(const ReplicaView& replica, ReplicatedState& state, Arena& arena,
                             const BeforeImageLimits& limits, SnapshotOracle* oracle)
    : replica_(replica),
      state_(state),
      oracle_(oracle),
      values_(arena),
      images_(list_table_sets(state, values_, applied_bytes_), arena, limits) {}

void ServingSource::record_rare_entry(const Entry& entry) {
  if (oracle_ != nullptr) oracle_->record_entry(entry);
  replay_check_.compare_record(entry.header);
  if (entry.header.type != EntryType::kCheckpoint || state_.get_result_checker().get_divergence()) return;
  if (has_recovered_) {
    open_view(ViewPurpose::kChecksum);
  } else {
    skipped_checkpoint_index_ = entry.header.index;
    replay_check_.record_checkpoint(entry, state_);
  }
  if (load_struct<CheckpointRequest>(entry.payload).saves_snapshot == 0) return;
  progress_.requested_index = entry.header.index;
  publish_progress();
  // A view that waits for the end of a save would collect images of all tables meanwhile.
  if (has_recovered_ && !images_.is_being_read(ViewPurpose::kSnapshot)) open_view(ViewPurpose::kSnapshot);
}

void ServingSource::open_view(ViewPurpose purpose) {
  CHECK(!state_.is_offloaded());
  if (oracle_ != nullptr) oracle_->record_view(purpose);
  images_.open_view(purpose);
}

void ServingSource::publish_progress() {
  progress_.update_results(state_);
  progress_.applied_bytes = applied_bytes_;
  published_progress_.store(progress_);
}

void ServingSource::record_load() {
  if (oracle_ != nullptr) oracle_->record_load(state_);
  applied_bytes_ = 0;
  replay_check_ = {};
  progress_ = {.loaded_checksum = state_.get_result_checksum()};
  publish_progress();
}

// The sleeps let a stop end a scan, and the simulator apply entries during one.
std::unique_ptr<BeforeImageLog::View> ServingSource::take_view(ViewPurpose purpose) {
  return images_.take_view(purpose, [&clock = replica_.clock, read_count = std::size_t{0}]() mutable {
    if (read_count++ % kReadsPerSleep == 0) clock.sleep_for(0);
  });
}

void ServingSource::run_step() {
  // As with a second instance, a checksum also shows that the node has stored the log up to its index.
  if (computed_checksum_.index != 0 &&
      replica_.storage.get_log_writer().get_durable_index() >= computed_checksum_.index) {
    store_state_checksum(std::exchange(computed_checksum_, {}));
  }
  if (const auto view = take_view(ViewPurpose::kChecksum)) {
    return compute_checksum(*view);
  }
  images_.collect_images();
  replica_.clock.sleep_for(images_.is_recording() ? kCollectionIntervalNs : replica_.config.heartbeat_interval_ns);
}

void ServingSource::compute_checksum(BeforeImageLog::View& view) {
  const Index index = state_.read_applied_id(view).index;
  try {
    if (!view.is_intact()) throw ViewAborted();
    const std::uint64_t checksum = state_.compute_state_checksum(view);
    if (oracle_ != nullptr) oracle_->check_view(ViewPurpose::kChecksum, index, checksum);
    computed_checksum_ = {index, checksum};
  } catch (const ViewAborted&) {
    log_message(LogLevel::kInfo, "replica {} abandons the state checksum at index {}", replica_.id, index);
    skipped_checkpoint_index_ = index;
  }
}

void ServingSource::load_snapshot(SnapshotReader& reader) {
  while (get_progress().applied_index < reader.get_info().last_id.index) {
    replica_.clock.sleep_for(replica_.config.heartbeat_interval_ns);
  }
}

SavedState ServingSource::open_state(Index requested_index, bool needs_size) {
  const Index min_index = requested_index != 0 ? requested_index : get_progress().applied_index;
  std::unique_ptr<BeforeImageLog::View> view = take_view(ViewPurpose::kSnapshot);
  if (!view || !view->is_intact() || state_.read_applied_id(*view).index < min_index) {
    view.reset();
    is_view_requested_ = true;
    while (!(view = take_view(ViewPurpose::kSnapshot))) replica_.clock.sleep_for(kCollectionIntervalNs / 4);
    is_view_requested_ = false;
  }
  ChecksumOutput dry_run;
  if (needs_size) {
    view->set_retains_rows(true);
    state_.save_view(*view, dry_run);
    view->set_retains_rows(false);
  }
  const std::uint64_t applied_bytes = view->read_value(applied_bytes_);
  return {state_, std::move(view), applied_bytes, dry_run.get_size_bytes()};
}

void ServingSource::record_content(const SnapshotInfo& info) {
  if (oracle_ != nullptr) oracle_->check_view(ViewPurpose::kSnapshot, info.last_id.index, info.checksum);
}

// A save has the snapshot store's writer, which the install has held since before its grant.
void ServingSource::wait_for_readers() {
  while (is_computing_checksum()) replica_.clock.sleep_for(kCollectionIntervalNs);
}

}  // namespace flatlog
