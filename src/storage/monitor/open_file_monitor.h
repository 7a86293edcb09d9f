#pragma once

#include <atomic>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/seqlock.h"
#include "storage/identity/metadata_file.h"
#include "storage/log/segment_set.h"
#include "storage/monitor/external_write_monitor.h"

namespace flatlog {

// Tracks whether the open segments and metadata file are still the files that the next start will open.
class OpenFileMonitor {
 public:
  OpenFileMonitor(const StorageOptions& options, const StorageDevices& devices, const SnapshotSlots& snapshots)
      : disk_(devices.log_disk),
        external_writes_(options, devices, snapshots, [this](std::string_view name) { check_changed_name(name); }) {}

  // Precedes the first read of recovery.
  void start_watching() { external_writes_.start_watching(); }
  // Precedes start_monitoring. Takes LogScan::segment_tails.
  void set_segment_tails(const SegmentSet& segments, std::span<const BatchHeader> tails);
  // Precedes the calls below but has_deleted_file. Precondition: all files are open.
  void start_monitoring(const MetadataFile& metadata, const SegmentSet& segments, const BatchHeader& last_batch);

  // ---- The disk thread, before it reports a write. These do not allocate. ----

  // Checks that the path of the batch's file still leads to it. Call for each batch, at most shortly before it
  // completes.
  void check_names(const BatchHeader& header);
  // `submitted_position` is the end of the last batch that was submitted.
  void check_after_batch(const BatchHeader& header, LogPosition submitted_position);
  // Also notices external writes while there is no batch.
  void poll_external_writes(LogPosition durable_position, LogPosition submitted_position) {
    external_writes_.poll_events(durable_position, submitted_position);
  }
  void check_after_metadata_write();
  bool take_corrupt_record_event() { return external_writes_.take_corrupt_record_event(); }
  // Sets has_deleted_file until check_all_files passes.
  void assume_deleted_file() { ++failure_count_; }

  // ---- One Task ----

  // Returns the path of a file that is deleted, replaced, truncated or overwritten, or an empty string. An empty result
  // clears has_deleted_file, as when a directory is renamed back, or another process has written nothing that the next
  // start needs. Blocks.
  std::string check_all_files(Index snapshot_index);
  bool take_host_file_event() { return external_writes_.take_host_file_event(); }

  // As Storage::scrub_files.
  void scrub_files(const PaceCallback& pace) {
    external_writes_.scrub_files([this] { return get_durable_extent(); }, pace);
  }

  // Any thread.
  [[nodiscard]] bool has_deleted_file() const { return failure_count_ != cleared_failure_count_; }
  [[nodiscard]] std::uint64_t get_external_write_count() const { return external_writes_.get_write_count(); }
  // That count when the last finished check_all_files began.
  [[nodiscard]] std::uint64_t get_checked_write_count() const { return checked_write_count_; }
  [[nodiscard]] bool has_unchecked_write() const { return get_external_write_count() != checked_write_count_; }

 private:
  struct BatchProbe {
    LogPosition position = 0;
    std::uint64_t checksum = 0;  // 0 if there is no batch.
    std::uint64_t body_checksum = 0;
    Index last_index = 0;
    LogPosition end_position = 0;
  };

  static BatchProbe make_probe(const BatchHeader& header) {
    return {header.position, header.prefix.checksum, header.body_checksum, header.last_index,
            header.get_end_position()};
  }
  [[nodiscard]] DurableExtent get_durable_extent() const;
  void store_segment_probe(const BatchHeader& header);
  bool check_file(const std::string& name, const File& file, std::uint64_t size_bytes);
  bool check_metadata() { return check_file(metadata_name_, metadata_->get_file(), metadata_->get_size_bytes()); }
  bool check_segment(const Segment& segment);
  void check_changed_name(std::string_view name);
  // These return the name of a file, or null.
  const std::string* find_missing_file();
  [[nodiscard]] const std::string* find_overwritten_segment(const BatchProbe& probe) const;
  const std::string* check_segment_probes(Index snapshot_index, std::size_t max_read_count);
  [[nodiscard]] bool is_metadata_overwritten() const;

  const Disk& disk_;
  ExternalWriteMonitor external_writes_;
  const std::string metadata_name_ = kMetadataFileName;
  const MetadataFile* metadata_ = nullptr;
  const SegmentSet* segments_ = nullptr;
  std::atomic<std::uint64_t> failure_count_ = 0;
  std::atomic<std::uint64_t> cleared_failure_count_ = 0;  // failure_count_ before the last check_all_files that passed.
  std::atomic<std::uint64_t> checked_write_count_ = 0;
  // A file that has lost content. It stays set, because later writes restore the size and replace the probes.
  std::atomic<const std::string*> truncated_name_ = nullptr;
  BatchProbe previous_probe_;  // last_probe_ at the previous check_all_files.
  // By sequence number modulo the size: each segment's last batch that was written without has_deleted_file.
  std::vector<Seqlock<BatchProbe>> segment_probes_;
  std::size_t next_probe_index_ = 0;
  std::atomic<std::uint64_t> metadata_sequence_ = 0;  // Of the last durable record.

  alignas(kCacheLineBytes) Seqlock<BatchProbe> last_probe_;  // The last durable batch.
  const Segment* segment_ = nullptr;                         // That of last_probe_.
  std::optional<std::uint64_t> checked_directory_version_;   // Only while names cause no events.
};

}  // namespace flatlog
