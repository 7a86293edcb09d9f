#include "storage/identity/run_recorder.h"

#include <utility>

#include "base/logging.h"
#include "storage/identity/directory_record.h"
#include "storage/identity/side_records.h"

namespace flatlog {

// Only the first write can refuse the rebuild, and the replaced directory must then stay valid.
void RunRecorder::record_rebuild() {
  save_directory_record(0);
  devices_.directory_record_store->save_rebuilt_salt_hash(compute_salt_hash(metadata_.get_identity()));
}

void RunRecorder::record_start() {
  const bool has_start_record = try_save_records(&RunRecorder::save_records_before_metadata);
  metadata_.save_record(run_.start_record);
  has_all_side_files_ = try_save_records(&RunRecorder::save_records_after_metadata) && has_start_record;
  // Another host's record would hide a move back to that host.
  if (!has_all_side_files_ && host_file_.read_host(metadata_)) host_file_.save_host(metadata_);
  refresh_directory_record(0);
}

void RunRecorder::record_stop() { save_run_record(Marker(devices_.marker).load_state().value_or(MarkerState{})); }

void RunRecorder::save_run_record(const MarkerState& final_marker) {
  if (devices_.directory_record_store == nullptr) return;
  save_side_record(devices_.log_disk, metadata_.get_identity(),
                   RunRecord{.write_generation = run_.start_record.write_generation,
                             .inode_hash = devices_.directory_record_store->get_inode_hash(),
                             .state_inode_hash = devices_.directory_record_store->get_state_inode_hash(),
                             .final_marker = final_marker});
}

void RunRecorder::repair_side_files(bool is_host_file_written) {
  has_all_side_files_ = has_all_side_files_ || (try_save_records(&RunRecorder::save_records_before_metadata) &&
                                                try_save_records(&RunRecorder::save_records_after_metadata));
  if (has_all_side_files_) host_file_.repair_file(metadata_, is_host_file_written);
}

void RunRecorder::refresh_directory_record(LogPosition log_position) {
  try {
    if (devices_.directory_record_store != nullptr) save_directory_record(log_position);
  } catch (const Error& error) {
    if (!std::exchange(has_logged_refresh_failure_, true)) log_message(LogLevel::kWarning, "{}", error.what());
  }
}

// These precede the new write generation, so that the directory record accepts the directory after a crash.
void RunRecorder::save_records_before_metadata() {
  const std::uint64_t generation = run_.start_record.write_generation;
  if (const DirectoryRecordStore* store = devices_.directory_record_store) {
    save_side_record(
        devices_.log_disk, metadata_.get_identity(),
        StartRecord{.write_generation = generation,
                    .recorded_generation = store->load_record().value_or(DirectoryRecord{}).write_generation,
                    .rebuild_id = store->load_rebuild_record().value_or(RebuildRecord{}).id,
                    .last_index = run_.last_index});
  }
  save_run_record({});
  if (!run_.observer_committed_id) return;
  save_side_record(devices_.log_disk, metadata_.get_identity(),
                   ObserverRecord{.write_generation = generation, .committed_id = *run_.observer_committed_id});
}

// In this order, a crash cannot leave the previous host's location id with this host's record.
void RunRecorder::save_records_after_metadata() {
  CHECK_EQ(metadata_.get_record().write_generation, run_.start_record.write_generation);
  host_file_.save_host(metadata_);
  if (!run_.ring_size_bytes) return;
  save_side_record(
      devices_.log_disk, metadata_.get_identity(),
      RingRecord{.write_generation = run_.start_record.write_generation, .ring_size_bytes = *run_.ring_size_bytes});
}

// A version before 0.3 creates none of these files. Without them, the next start takes the directory for one of that
// version.
bool RunRecorder::try_save_records(void (RunRecorder::*save_records)()) {
  try {
    (this->*save_records)();
    return true;
  } catch (const DiskFull& error) {
    if (!std::exchange(has_logged_full_volume_, true)) {
      log_message(LogLevel::kWarning, "{}; the node runs without that file until there is space", error.what());
    }
    return false;
  }
}

void RunRecorder::save_directory_record(LogPosition log_position) {
  DirectoryRecordStore& store = *devices_.directory_record_store;
  const DirectoryRecord record{.salt_hash = compute_salt_hash(metadata_.get_identity()),
                               .directory_hash = store.get_directory_hash(),
                               .write_generation = run_.start_record.write_generation,
                               .log_position = log_position};
  const std::optional<DirectoryRecord> saved_record = store.load_record();
  const auto get_body = [](const DirectoryRecord& value) { return view_bytes(value).subspan(sizeof(RecordPrefix)); };
  if (!saved_record || !std::ranges::equal(get_body(*saved_record), get_body(record))) store.save_record(record);
}

}  // namespace flatlog
