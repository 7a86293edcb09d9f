#include "storage/storage.h"

#include <algorithm>
#include <string>
#include <utility>

#include "base/progress_log.h"
#include "protocol/incarnation_table.h"
#include "storage/identity/directory.h"
#include "storage/identity/directory_check.h"
#include "storage/identity/run_recorder.h"
#include "storage/identity/side_records.h"
#include "storage/log/salvage_reader.h"
#include "storage/log/segment_log_reader.h"
#include "storage/log/segment_log_writer.h"
#include "storage/snapshot/snapshot_replacer.h"
#include "storage/snapshot/snapshot_slots.h"

namespace flatlog {
namespace {

// The state that recovery finds on disk.
struct Directory {
  Directory(const StorageOptions& options, const StorageDevices& devices)
      : metadata(open_metadata(options, devices.log_disk)),
        segments(devices.log_disk, metadata.get_identity(), options.segment_count) {}

  MetadataFile metadata;
  SegmentSet segments;
};

class DirectoryStorage final : public Storage {
 public:
  DirectoryStorage(const StorageOptions& options, const StorageDevices& devices, const EntryRing& ring, Arena& arena)
      : options_(options),
        devices_(devices),
        ring_size_bytes_(ring.get_capacity_bytes()),
        snapshots_(options, devices.snapshot_disk, &log_state_.statistics),
        writer_(options, devices, ring, snapshots_, log_state_, arena) {}

  RecoveredState recover(RecoveryTarget& target) override {
    CHECK(directory_ == nullptr);
    writer_.get_file_monitor().start_watching();
    directory_ = std::make_unique<Directory>(options_, devices_);
    const MetadataFile& metadata = directory_->metadata;
    recovered_identity_ = metadata.get_identity();
    archive_report_ = read_record<ArchiveRecord>().report;
    archive_silence_ = read_record<ArchiveSilenceRecord>().silence;
    min_ring_size_bytes_ = read_record<MinRingRecord>().ring_size_bytes;
    snapshots_.load_headers();
    const LogScan scan = metadata.has_file() ? replay_directory(target) : LogScan{};
    const std::optional<MarkerState> marker = Marker(devices_.marker).load_state();
    const DirectoryCheckResult result = assess_scan(scan);
    const std::string& damage = result.damage;
    replaces_directory_ = result.replaces_directory;
    state_ = result.is_marker_current ? marker->recovery_state : RecoveryState::kUnverified;
    // An observer never rejoins, so it is damaged for consensus even if its directory is intact.
    if (!damage.empty() || options_.is_observer) state_ = RecoveryState::kDamaged;
    // Only the marker of an intact directory lets a replica vote without a rejoin round.
    CHECK(state_ != RecoveryState::kVerified || (result.is_marker_current && metadata.has_file()));
    CHECK(!replaces_directory_ || !damage.empty());
    MetadataRecord record = make_start_record(scan);
    if (!result.is_marker_current) {
      const std::uint64_t previous_id = damage.empty() && is_on_last_host() ? record.incarnation_id : 0;
      record.incarnation_id = make_incarnation_id(derive_random_id(options_, record.write_generation), previous_id);
    }
    RunDescription run{.start_record = record, .last_index = scan.last_batch.last_index};
    // The omitted entries stay on disk until a batch cancels them, and a RingRecord would prove their commit.
    if (!has_omitted_entries_) run.ring_size_bytes = ring_size_bytes_;
    if (options_.is_observer) run.observer_committed_id = committed_id_;
    recorder_ = std::make_unique<RunRecorder>(devices_, directory_->metadata, run);

    directory_->segments.check_free_space();
    directory_->segments.retain_segments(scan.first_sequence, scan.end_sequence);
    writer_.open_log(directory_->segments, scan.last_batch, scan.last_id.index, record.log_start_index);
    writer_.get_file_monitor().set_segment_tails(directory_->segments, scan.segment_tails);
    if (damage.empty()) {
      start_writing();
    } else {
      log_damage(damage, scan);
    }
    return {{record.term, record.voted_for, record.log_start_index, state_, {}, 0, metadata.get_clock_lag_ns()},
            record.incarnation_id,
            metadata.get_identity().founding_membership,
            read_record<RestoreRecord>().restored_id,
            FormatMarker(devices_.marker).load_state().has_value(),
            min_ring_size_bytes_ != 0 ? min_ring_size_bytes_ : previous_ring_size_bytes_,
            committed_id_.index};
  }

  [[nodiscard]] bool is_read_only() const override { return !writer_.is_writing(); }

  [[nodiscard]] bool is_creating_log() const override { return has_cleared_snapshots_ && is_read_only(); }

  void begin_repair(bool is_new_member) override {
    CHECK(is_read_only() && state_ == RecoveryState::kDamaged);
    check_directory_path(devices_.log_disk);
    check_directory_path(devices_.snapshot_disk);
    DirectoryRecordStore* record_store = replaces_directory_ ? devices_.directory_record_store : nullptr;
    if (record_store != nullptr) record_store->check_rebuild_location(is_new_member);
    if (devices_.directory_record_store != nullptr) {
      devices_.directory_record_store->check_snapshot_location(snapshots_.has_any_file(), is_new_member);
    }
    MetadataFile& metadata = directory_->metadata;
    if (metadata.has_file()) {
      // The flag is durable before the repair removes the evidence.
      MetadataRecord flagged_record = metadata.get_record();
      flagged_record.is_damaged = get_damaged_flag(options_, state_);
      metadata.save_record(flagged_record);
    }
    if (record_store != nullptr) recorder_->record_rebuild();
    // A directory counts as damaged until it has a metadata file.
    if (!metadata.has_file()) {
      snapshots_.clear_slots();
      has_cleared_snapshots_ = true;
    }
    start_writing();
  }

  [[nodiscard]] std::string find_deleted_file() override {
    CHECK(!is_read_only());
    std::string path = writer_.get_file_monitor().check_all_files(snapshots_.get_newest_info().last_id.index);
    // The path may now have a copy that lacks what was acknowledged since it was made, and a reboot erases the marker.
    const LogPosition position = path.empty() ? 0 : log_state_.durable_tail.load().end_position;
    if (path.empty()) recorder_->repair_side_files(writer_.get_file_monitor().take_host_file_event());
    // A deployment of the configuration's directory can also remove or revert the record.
    recorder_->refresh_directory_record(position);
    return path.empty() ? snapshots_.find_deleted_file() : path;
  }

  void scrub_files(const PaceCallback& pace) override {
    CHECK(!is_read_only());
    writer_.get_file_monitor().scrub_files(pace);
  }

  void finish_run() override {
    CHECK(!is_read_only());
    snapshots_.restore_deleted_files();
    recorder_->record_stop();
  }

  LogWriter& get_log_writer() override { return writer_; }
  SnapshotStore& get_snapshot_store() override { return snapshots_; }
  [[nodiscard]] const StorageStatistics& get_statistics() const override { return log_state_.statistics; }

  [[nodiscard]] SegmentCounts count_segments_above(Index index) const override {
    return directory_->segments.count_segments_above(index);
  }

  std::unique_ptr<LogReader> create_log_reader(ReadMode mode) override {
    return std::make_unique<SegmentLogReader>(directory_->segments, log_state_, snapshots_,
                                              options_.transfer_size_bytes, mode);
  }

  std::unique_ptr<LogReader> create_salvage_reader() override {
    if (!is_read_only()) return nullptr;
    return std::make_unique<SalvageReader>(devices_.log_disk, recovered_identity_, options_);
  }

  [[nodiscard]] ArchiveReport get_recovered_archive_report() const override { return archive_report_; }

  void save_archive_report(const ArchiveReport& report) override { save_record(ArchiveRecord{.report = report}); }

  [[nodiscard]] ArchiveSilence get_recovered_archive_silence() const override { return archive_silence_; }

  void save_archive_silence(const ArchiveSilence& silence) override {
    save_record(ArchiveSilenceRecord{.silence = silence});
  }

  void save_min_ring_size(std::size_t size_bytes) override {
    // Without a MinRingRecord, the next start takes the size from the RingRecord. Equal rings need no write.
    if (size_bytes == (min_ring_size_bytes_ != 0 ? min_ring_size_bytes_ : ring_size_bytes_)) return;
    save_record(MinRingRecord{.ring_size_bytes = size_bytes});
    min_ring_size_bytes_ = size_bytes;
  }

 private:
  template <typename Record>
  void save_record(const Record& record) {
    CHECK(!is_read_only());
    check_directory_path(devices_.log_disk);
    save_side_record(devices_.log_disk, recovered_identity_, record);
  }

  template <typename Record>
  [[nodiscard]] Record read_record() const {
    return read_side_record<Record>(devices_.log_disk, recovered_identity_);
  }

  [[nodiscard]] DirectoryCheckResult assess_scan(const LogScan& scan) const {
    return assess_directory(options_, {devices_.log_disk, directory_->metadata, directory_->segments, snapshots_, scan},
                            Marker(devices_.marker).load_state(), devices_.directory_record_store);
  }

  void review_snapshot() {
    if (!options_.review_snapshot || snapshots_.get_newest_sequence() == 0) return;
    SlotReplacer replacer(
        snapshots_,
        [this](const EntryId& snapshot_id, const EntryCallback& on_entry, const TailCallback& on_tail) {
          return scan_log(directory_->segments, directory_->metadata.get_record(), snapshot_id,
                          options_.transfer_size_bytes, on_entry, on_tail);
        },
        [this](const LogScan& scan) { return assess_scan(scan).damage.empty(); });
    options_.review_snapshot(replacer);
  }

  void load_intact_snapshot(RecoveryTarget& target) {
    if (target.can_undo_load() && !options_.review_snapshot) {
      return snapshots_.select_intact_snapshot([&](SnapshotReader& reader) { target.load_snapshot(reader); });
    }
    snapshots_.select_intact_snapshot();
    review_snapshot();
    if (const std::unique_ptr<SnapshotReader> reader = snapshots_.open_newest()) target.load_snapshot(*reader);
  }

  // Syncs first, because a killed process may have left writes that are readable but not durable.
  LogScan replay_directory(RecoveryTarget& target) {
    SegmentSet& segments = directory_->segments;
    segments.load_headers();
    snapshots_.sync_files();
    segments.sync_files();
    directory_->metadata.get_file().sync_data();
    sync_side_files(devices_.log_disk);

    if (const auto ring = read_record<RingRecord>();
        ring.ring_size_bytes != 0 && ring.write_generation == directory_->metadata.get_record().write_generation) {
      previous_ring_size_bytes_ = ring.ring_size_bytes;
    }
    load_intact_snapshot(target);
    // Before the tail, scan_log delivers only committed entries.
    target.set_overflow_commit_limit(kNoIndex);
    bool may_omit_entries = false;
    const auto begin_tail = [&](const LogScan& scan, Index commit_index) {
      if (options_.is_observer && is_last_entry_from_observer(scan)) {
        committed_id_ = scan.last_id;
      } else if (!is_tail_bounded_by_ring(scan)) {
        target.set_overflow_commit_limit(commit_index);
        // An observer or a damaged replica counts toward no commit, and writes only once others can replace its
        // entries.
        const MetadataRecord& record = directory_->metadata.get_record();
        const bool is_damaged = record.is_damaged == get_damaged_flag(options_, RecoveryState::kDamaged);
        may_omit_entries =
            is_damaged || (!options_.is_observer && scan.last_batch.get_end_position() < record.generation_position);
      }
    };
    const EntryId snapshot_id = snapshots_.get_newest_info().last_id;
    EntryId replayed_id = snapshot_id;
    ProgressLog progress(fmt::format("replica {} replays its log", options_.replica_id));
    const auto replay_entry = [&](const Entry& entry) {
      progress.add_bytes(get_entry_size(entry.payload.size()));
      has_omitted_entries_ = has_omitted_entries_ || (may_omit_entries && !target.try_free_ring_space(entry));
      if (has_omitted_entries_) return;
      target.replay_entry(entry);
      replayed_id = entry.get_id();
    };
    LogScan scan = scan_log(segments, directory_->metadata.get_record(), snapshot_id, options_.transfer_size_bytes,
                            replay_entry, begin_tail);
    if (has_omitted_entries_) {
      scan.damage =
          fmt::format("the entries up to index {} are not proven to be committed, and exceed its ring of {} bytes",
                      scan.last_id.index, ring_size_bytes_);
      scan.last_id = replayed_id;
    }
    return scan;
  }

  // The last process's ring held all uncommitted entries of its log. A log that ends before that process's start may
  // have cancelled entries that it never read.
  [[nodiscard]] bool is_tail_bounded_by_ring(const LogScan& scan) const {
    return previous_ring_size_bytes_ != 0 && previous_ring_size_bytes_ <= ring_size_bytes_ &&
           scan.last_batch.get_end_position() >= directory_->metadata.get_record().generation_position;
  }

  // kObserverDamagedFlag proves nothing about earlier generations, which may be a replica's.
  [[nodiscard]] bool is_last_entry_from_observer(const LogScan& scan) const {
    const auto record = read_record<ObserverRecord>();
    if (scan.last_id.term == record.committed_id.term && scan.last_id.index < record.committed_id.index) return true;
    const MetadataFile& metadata = directory_->metadata;
    const std::uint64_t generation = scan.last_batch.write_generation;
    const bool is_observer_batch =
        generation == record.write_generation ||
        (generation == metadata.get_record().write_generation && metadata.is_observer_generation());
    return scan.last_id == record.committed_id ||
           (is_observer_batch && scan.last_batch.last_index == scan.last_id.index);
  }

  void log_damage(const std::string& damage, const LogScan& scan) const {
    log_message(LogLevel::kWarning, "{} is damaged: {}; snapshot_index={} last_index={}", devices_.log_disk.get_path(),
                damage, snapshots_.get_newest_info().last_id.index, scan.last_id.index);
    log_message(LogLevel::kWarning,
                "nothing is written until a leader can repair it; if a volume is missing for data_directory={} or "
                "snapshot_directory={}, stop, mount it and start again",
                devices_.log_disk.get_path(), devices_.snapshot_disk.get_path());
  }

  // Returns the metadata record that starts a new write generation at the end of `scan`.
  [[nodiscard]] MetadataRecord make_start_record(const LogScan& scan) const {
    MetadataRecord record = directory_->metadata.get_record();
    record.write_generation = derive_random_id(options_, record.write_generation + record.sequence);
    record.generation_position = scan.last_batch.get_end_position();
    record.segment_count = options_.segment_count;
    record.log_start_index = scan.log_start_index;
    record.is_damaged = get_damaged_flag(options_, state_);
    // A snapshot can be durable before its term is.
    if (scan.last_id.term > record.term) {
      record.term = scan.last_id.term;
      record.voted_for = 0;
    }
    return record;
  }

  [[nodiscard]] bool is_on_last_host() const {
    const auto last_host = HostRecordFile(devices_.log_disk, devices_.host).read_host(directory_->metadata);
    return last_host && last_host->is_same_host(devices_.host);
  }

  void start_writing() {
    MetadataFile& metadata = directory_->metadata;
    snapshots_.create_files();
    directory_->segments.prepare_free_segments(options_);
    directory_->segments.discard_corrupt_headers();
    if (metadata.has_file()) {
      metadata.repair_identity();
    } else {
      metadata.create_file(devices_.log_disk);
    }
    recorder_->record_start();
    writer_.start_writing(metadata, state_);
  }

  StorageOptions options_;
  StorageDevices devices_;
  std::size_t ring_size_bytes_;
  std::size_t previous_ring_size_bytes_ = 0;  // Of the recovered RingRecord, or 0.
  std::size_t min_ring_size_bytes_ = 0;       // Of the saved MinRingRecord, or 0.
  std::unique_ptr<Directory> directory_;
  std::unique_ptr<RunRecorder> recorder_;
  DirectoryIdentity recovered_identity_;  // A copy, for threads that run beside begin_repair.
  ArchiveReport archive_report_;
  ArchiveSilence archive_silence_;
  RecoveryState state_ = RecoveryState::kDamaged;  // At startup.
  EntryId committed_id_;                           // ObserverRecord::committed_id.
  bool replaces_directory_ = false;
  std::atomic<bool> has_cleared_snapshots_ = false;
  bool has_omitted_entries_ = false;  // The replay ended before the log, because the ring was full.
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
