#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "io/external_write_detector.h"
#include "storage/identity/metadata_file.h"
#include "storage/log/segment_set.h"
#include "storage/snapshot/snapshot_slots.h"

namespace flatlog {

// What the next start must be able to read.
struct DurableExtent {
  LogPosition end_position = 0;
  Index last_index = 0;
  std::uint64_t metadata_sequence = 0;
};

// Tracks which files other processes have written, and verifies their content.
class ExternalWriteMonitor {
 public:
  // Gets each name that was removed or renamed in the log's directory, from start_monitoring and poll_events.
  using NameCallback = std::function<void(std::string_view name)>;

  ExternalWriteMonitor(const StorageOptions& options, const StorageDevices& devices, const SnapshotSlots& snapshots,
                       NameCallback on_name_change);

  // Precedes the first read of recovery.
  void start_watching();
  // Precedes the calls below but get_write_count. Precondition: all files are open.
  void start_monitoring(const MetadataFile& metadata, const SegmentSet& segments, LogPosition durable_position);

  // Whether, since start_monitoring, no change of a name escapes both on_name_change and get_write_count.
  [[nodiscard]] bool is_watching_names() const { return is_watching_names_; }

  // The disk thread. The log is durable up to `durable_position`, and submitted up to `submitted_position`. Does not
  // allocate.
  void poll_events(LogPosition durable_position, LogPosition submitted_position);

  // Any thread. It grows when a file needs find_corrupt_file.
  [[nodiscard]] std::uint64_t get_write_count() const { return write_count_; }

  // One Task. Reads the files that were written, and returns the path of one from which the next start could not read
  // what it needs, or an empty string. It then requests a snapshot, and reads that file again at the next call.
  // It restores a copy of the identity, and the first header of a segment that is otherwise usable or not needed.
  // `get_extent` must return the current state. Blocks.
  std::string find_corrupt_file(const std::function<DurableExtent()>& get_extent);
  // Any Task. Reads all files that the next start needs, and leaves the corrupt ones to find_corrupt_file.
  void scrub_files(const std::function<DurableExtent()>& get_extent, const PaceCallback& pace);
  // Returns whether the host record's file has had an event since the previous call.
  bool take_host_file_event() { return has_host_file_event_.exchange(false); }
  // Any thread. Returns whether find_corrupt_file has found a corrupt metadata record since the previous call.
  bool take_corrupt_record_event() { return has_corrupt_record_ && has_corrupt_record_.exchange(false); }

 private:
  enum class MetadataState : std::uint8_t {
    kIntact,
    kCorruptFirstIdentity,
    kCorruptSecondIdentity,
    kCorruptRecord,
    kUnusable
  };

  struct FileState {
    std::atomic<bool> is_written = false;
    std::atomic<bool> is_closed = false;
    std::atomic<bool> is_header_unchecked = false;  // Of a segment.
    bool has_logged_full_volume = false;            // For the Task.
  };

  void record_event(FileState& file, FileEvent::Type type);
  void record_segment_event(const FileEvent& event, LogPosition submitted_position);
  void record_segment_event(std::size_t file_number, FileEvent::Type type, LogPosition submitted_position);
  void record_snapshot_event(const FileEvent& event);
  // These two return whether the file is usable, after the repairs that need no other thread.
  bool check_metadata(const DurableExtent& extent);
  bool check_segment(const Segment& segment, FileState& state, const std::function<DurableExtent()>& get_extent) const;
  void restore_first_header(const Segment& segment, FileState& state, LogPosition durable_position,
                            SegmentSet::HeaderFault fault) const;
  [[nodiscard]] Index get_snapshot_index() const { return snapshots_.get_newest_info().last_id.index; }
  [[nodiscard]] bool is_segment_usable(const Segment& segment, const std::function<DurableExtent()>& get_extent,
                                       const PaceCallback& pace = {}) const;
  [[nodiscard]] bool is_segment_needed(std::uint64_t sequence, const DurableExtent& extent) const;
  [[nodiscard]] bool is_segment_readable(std::uint64_t sequence, const DurableExtent& extent,
                                         const PaceCallback& pace) const;
  [[nodiscard]] MetadataState read_metadata_state(std::uint64_t min_sequence) const;

  Disk& log_disk_;
  std::vector<ExternalWriteDetector*> detectors_;
  NameCallback on_name_change_;
  bool is_watching_names_ = false;
  std::size_t transfer_size_bytes_;
  const SnapshotSlots& snapshots_;
  const std::array<std::string, kSnapshotSlotCount> snapshot_names_{get_snapshot_name(0), get_snapshot_name(1)};
  const MetadataFile* metadata_ = nullptr;
  std::uint64_t write_generation_ = 0;  // A copy, because the disk thread changes the record.
  const SegmentSet* segments_ = nullptr;
  std::vector<FileState> segment_states_;  // By file number.
  FileState metadata_state_;
  std::array<FileState, kSnapshotSlotCount> snapshot_states_;
  std::atomic<bool> has_host_file_event_ = false;
  std::atomic<bool> has_corrupt_record_ = false;
  std::atomic<std::uint64_t> write_count_ = 0;
  std::size_t close_check_countdown_ = 0;  // Calls of find_corrupt_file until it reads closed files again.

  // ---- The disk thread ----
  LogPosition durable_position_ = 0;  // At the previous poll_events.
  // An external write can hit a batch or a snapshot that is still being written, which is verified once it is durable.
  LogPosition unverified_end_position_ = 0;
  std::uint64_t unverified_snapshot_sequence_ = 0;  // 0 if there is none.
};

}  // namespace flatlog
