#include "storage/storage.h"

#include <algorithm>
#include <string>

#include "base/logging.h"
#include "base/mutation.h"
#include "storage/directory.h"
#include "storage/log_scan.h"
#include "storage/segment_log_reader.h"
#include "storage/segment_log_writer.h"
#include "storage/snapshot_slots.h"

namespace flatlog {
namespace {

// Returns why the disk is not the one that the marker describes, or an empty string.
std::string compare_marker(const MarkerState& marker, const MetadataRecord& record, LogPosition end_position) {
  if (is_mutation_active("ignore_marker")) return {};
  if (marker.incarnation_id != record.incarnation_id) return "it is not the directory that this host last used";
  if (marker.metadata_sequence <= record.sequence && marker.log_position <= end_position) return {};
  return fmt::format("it ends at metadata record {} and log position {}, but record {} and position {} were durable",
                     record.sequence, end_position, marker.metadata_sequence, marker.log_position);
}

// The state that recovery finds on disk.
struct Directory {
  Directory(const StorageOptions& options, const StorageDevices& devices)
      : metadata(open_directory(options, devices.log_disk, devices.snapshot_disk)),
        segments(devices.log_disk, metadata.get_identity(), options.segment_count) {}

  MetadataFile metadata;
  SegmentSet segments;
};

class DirectoryStorage final : public Storage {
 public:
  DirectoryStorage(const StorageOptions& options, const StorageDevices& devices, const EntryRing& ring, Arena& arena)
      : options_(options),
        devices_(devices),
        snapshots_(options, devices.snapshot_disk),
        writer_(options, devices, ring, snapshots_, log_state_, arena) {}

  RecoveredState recover(RecoveryTarget& target) override {
    directory_ = std::make_unique<Directory>(options_, devices_);
    const LogScan scan = replay_directory(target);
    const std::optional<MarkerState> marker = Marker(devices_.marker).load_state();
    const bool is_damaged = detect_damage(scan, marker);
    const bool keeps_incarnation = marker && !is_damaged;
    RecoveryState state = is_damaged ? RecoveryState::kDamaged : RecoveryState::kUnverified;
    if (keeps_incarnation) state = marker->recovery_state;

    MetadataFile& metadata = directory_->metadata;
    MetadataRecord record = metadata.get_record();
    // The flag is durable before the repair removes the evidence.
    if (state == RecoveryState::kDamaged) {
      record.is_damaged = get_damaged_flag(options_, state);
      metadata.save_record(record);
    }
    metadata.repair_identity();
    directory_->segments.free_other_segments(scan.first_sequence, scan.end_sequence, options_);
    start_generation(scan, record);
    if (!keeps_incarnation) record.incarnation_id = derive_random_id(options_, record.write_generation);
    metadata.save_record(record);
    writer_.start_writing(directory_->segments, metadata, state, scan.last_batch, scan.last_id.index);
    return {{record.term, record.voted_for, record.log_start_index, state},
            record.incarnation_id,
            metadata.get_identity().founding_membership};
  }

  LogWriter& get_log_writer() override { return writer_; }
  SnapshotStore& get_snapshot_store() override { return snapshots_; }
  [[nodiscard]] const StorageStatistics& get_statistics() const override { return log_state_.statistics; }

  std::unique_ptr<LogReader> create_log_reader(ReadMode mode) override {
    return std::make_unique<SegmentLogReader>(directory_->segments, log_state_, snapshots_,
                                              options_.transfer_size_bytes, mode);
  }

 private:
  // Syncs first, because a killed process may have left writes that are readable but not durable.
  LogScan replay_directory(RecoveryTarget& target) {
    SegmentSet& segments = directory_->segments;
    snapshots_.load_headers();
    segments.load_headers();
    snapshots_.sync_files();
    segments.sync_files();
    directory_->metadata.get_file().sync_data();

    snapshots_.select_intact_snapshot();
    if (const std::unique_ptr<SnapshotReader> reader = snapshots_.open_newest()) target.load_snapshot(*reader);
    return scan_log(segments, directory_->metadata.get_record(), snapshots_.get_newest_info().last_id,
                    options_.transfer_size_bytes, [&](const Entry& entry) { target.replay_entry(entry); });
  }

  [[nodiscard]] bool detect_damage(const LogScan& scan, const std::optional<MarkerState>& marker) const {
    if (directory_->metadata.get_record().is_damaged != 0) return true;
    const std::string damage = describe_damage(scan, marker);
    if (damage.empty()) return false;
    log_message(LogLevel::kWarning, "{} is damaged: {}; the replica keeps entries up to index {} and rejoins",
                devices_.log_disk.get_path(), damage, scan.last_id.index);
    return true;
  }

  // The marker knows exactly what was durable. Without one, the disk is searched for evidence.
  [[nodiscard]] std::string describe_damage(const LogScan& scan, const std::optional<MarkerState>& marker) const {
    const MetadataFile& metadata = directory_->metadata;
    if (!marker) return find_damage_without_marker(directory_->segments, metadata, scan, options_.transfer_size_bytes);
    if (!scan.damage.empty()) return scan.damage;
    return compare_marker(*marker, metadata.get_record(), scan.last_batch.get_end_position());
  }

  void start_generation(const LogScan& scan, MetadataRecord& record) const {
    record.write_generation = derive_random_id(options_, record.write_generation + record.sequence);
    record.generation_position = scan.last_batch.get_end_position();
    record.segment_count = options_.segment_count;
    record.log_start_index = scan.log_start_index;
    // A snapshot can be durable before its term is.
    if (scan.last_id.term > record.term) {
      record.term = scan.last_id.term;
      record.voted_for = 0;
    }
  }

  StorageOptions options_;
  StorageDevices devices_;
  std::unique_ptr<Directory> directory_;
  LogState log_state_;
  SnapshotSlots snapshots_;
  SegmentLogWriter writer_;
};

}  // namespace

std::unique_ptr<Storage> create_storage(const StorageOptions& options, const StorageDevices& devices,
                                        const EntryRing& ring, Arena& arena) {
  check_options(options, devices.log_disk);
  return std::make_unique<DirectoryStorage>(options, devices, ring, arena);
}

}  // namespace flatlog
