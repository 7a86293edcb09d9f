// Writes the records that describe one run of a node: those beside its metadata, and the directory record.
#pragma once

#include <optional>

#include "storage/identity/host_record.h"
#include "storage/identity/marker.h"

namespace flatlog {

struct RunDescription {
  MetadataRecord start_record;                   // Starts the run's write generation.
  Index last_index = 0;                          // StartRecord::last_index.
  std::optional<std::size_t> ring_size_bytes;    // Empty if the ring does not bound the uncommitted entries on disk.
  std::optional<EntryId> observer_committed_id;  // ObserverRecord::committed_id. Empty on a replica.
};

// All methods block. The constructor writes nothing, and its references outlive the object.
class RunRecorder {
 public:
  RunRecorder(const StorageDevices& devices, MetadataFile& metadata, const RunDescription& run)
      : devices_(devices), metadata_(metadata), run_(run), host_file_(devices.log_disk, devices.host) {}

  // From this call on, the directory that this one replaces counts as damaged if it returns. Throws Error.
  // Precondition: the devices have a directory_record_store.
  void record_rebuild();
  // Durably starts the run's write generation. A crash at any point leaves a directory that the next start accepts.
  // Precondition: the metadata has a file.
  void record_start();
  // Durably records that the directory has the whole run. Throws Error. Precondition: nothing is written afterwards.
  void record_stop();
  // Creates the side files for which record_start found no space, and restores a changed or deleted host record.
  void repair_side_files(bool is_host_file_written);
  // Saves the directory record with `log_position`, unless it is unchanged. Logs the first failure.
  // Precondition: the saved record, if there is one, accepts the directory.
  void refresh_directory_record(LogPosition log_position);

 private:
  void save_records_before_metadata();
  void save_records_after_metadata();
  // Returns false if the volume is full.
  bool try_save_records(void (RunRecorder::*save_records)());
  void save_run_record(const MarkerState& final_marker);
  void save_directory_record(LogPosition log_position);

  const StorageDevices& devices_;
  MetadataFile& metadata_;
  RunDescription run_;
  HostRecordFile host_file_;
  bool has_all_side_files_ = true;
  bool has_logged_full_volume_ = false;
  bool has_logged_refresh_failure_ = false;
};

}  // namespace flatlog
