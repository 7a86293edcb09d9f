#include "storage/monitor/external_write_monitor.h"

#include <algorithm>
#include <utility>

#include "base/logging.h"
#include "storage/identity/side_records.h"
#include "storage/log/batch_reader.h"
#include "storage/log/log_scan.h"

namespace flatlog {
namespace {

using enum FileEvent::Type;

// A close is usually a `touch`, and repeated ones must not keep the Task reading.
constexpr std::size_t kChecksPerCloseCheck = 60;

bool is_event_of_file(const FileEvent& event, std::string_view name) {
  return event.name.empty() || event.name == name;
}

}  // namespace

ExternalWriteMonitor::ExternalWriteMonitor(const StorageOptions& options, const StorageDevices& devices,
                                           const SnapshotSlots& snapshots, NameCallback on_name_change)
    : log_disk_(devices.log_disk),
      on_name_change_(std::move(on_name_change)),
      transfer_size_bytes_(options.transfer_size_bytes),
      snapshots_(snapshots) {
  for (Disk* disk : {&devices.log_disk, &devices.snapshot_disk}) {
    auto* detector = dynamic_cast<ExternalWriteDetector*>(disk);
    if (detector != nullptr && std::ranges::count(detectors_, detector) == 0) detectors_.push_back(detector);
  }
}

void ExternalWriteMonitor::start_watching() {
  for (ExternalWriteDetector* detector : detectors_) detector->start_watching();
}

void ExternalWriteMonitor::start_monitoring(const MetadataFile& metadata, const SegmentSet& segments,
                                            LogPosition durable_position) {
  metadata_ = &metadata;
  write_generation_ = metadata.get_record().write_generation;
  segments_ = &segments;
  segment_states_ = std::vector<FileState>(segments.get_segments().size());
  durable_position_ = durable_position;
  auto* detector = dynamic_cast<ExternalWriteDetector*>(&log_disk_);
  is_watching_names_ = detector != nullptr && detector->try_watch_names();
  poll_events(durable_position, durable_position);
}

void ExternalWriteMonitor::poll_events(LogPosition durable_position, LogPosition submitted_position) {
  for (ExternalWriteDetector* detector : detectors_) {
    while (const std::optional<FileEvent> event = detector->poll_file_event()) {
      if (event->type == kNameChange) {
        on_name_change_(event->name);
        continue;
      }
      record_snapshot_event(*event);
      record_segment_event(*event, submitted_position);
      if (is_event_of_file(*event, HostRecord::kFileName)) has_host_file_event_ = true;
      if (is_event_of_file(*event, kMetadataFileName)) record_event(metadata_state_, event->type);
    }
  }
  if (durable_position_ < std::min(durable_position, unverified_end_position_)) {
    record_segment_event({kExternalWrite, segments_->find_segment(durable_position - 1)->name}, 0);
  }
  durable_position_ = durable_position;
  if (unverified_snapshot_sequence_ != 0 && snapshots_.get_newest_sequence() >= unverified_snapshot_sequence_) {
    unverified_snapshot_sequence_ = 0;
    record_event(snapshot_states_.at(snapshots_.get_newest_slot()), kExternalWrite);
  }
}

void ExternalWriteMonitor::record_event(FileState& file, FileEvent::Type type) {
  if (type == kExternalClose) {
    file.is_closed = true;
  } else {
    file.is_written = true;
    ++write_count_;
  }
}

void ExternalWriteMonitor::record_segment_event(const FileEvent& event, LogPosition submitted_position) {
  if (const std::optional<std::size_t> number = segments_->find_file_number(event.name)) {
    record_segment_event(*number, event.type, submitted_position);
  }
  if (!event.name.empty()) return;
  for (std::size_t number = 0; number < segment_states_.size(); ++number) {
    record_segment_event(number, event.type, submitted_position);
  }
}

void ExternalWriteMonitor::record_segment_event(std::size_t file_number, FileEvent::Type type,
                                                LogPosition submitted_position) {
  const std::uint64_t sequence = segments_->get_segments()[file_number].sequence;
  const bool is_active = sequence != kNoSequence && sequence >= durable_position_ / segments_->get_segment_size_bytes();
  if (is_active && type == kExternalWrite) {
    unverified_end_position_ = std::max(unverified_end_position_, submitted_position);
  }
  record_event(segment_states_[file_number], type);
}

void ExternalWriteMonitor::record_snapshot_event(const FileEvent& event) {
  // In this order, a snapshot that is published between the loads counts as unfinished, and is verified afterwards.
  const std::uint64_t newest_sequence = snapshots_.get_newest_sequence();
  const std::size_t newest_slot = snapshots_.get_newest_slot();
  if (is_event_of_file(event, snapshot_names_.at(newest_slot))) {
    record_event(snapshot_states_.at(newest_slot), event.type);
  }
  if (!is_event_of_file(event, snapshot_names_.at(1 - newest_slot))) return;
  FileState& older_state = snapshot_states_.at(1 - newest_slot);
  if (snapshots_.get_last_sequence() <= newest_sequence) {
    record_event(older_state, event.type);
  } else {
    // The save replaces the header, so no batch waits. The periodic check covers a save that fails.
    record_event(older_state, kExternalClose);
    if (event.type == kExternalWrite) unverified_snapshot_sequence_ = snapshots_.get_last_sequence();
  }
}

std::string ExternalWriteMonitor::find_corrupt_file(const std::function<DurableExtent()>& get_extent) {
  const bool checks_closed_files = close_check_countdown_ == 0;
  if (!checks_closed_files) --close_check_countdown_;
  const auto is_corrupt = [&](FileState& file, const auto& is_readable) {
    const bool is_closed = checks_closed_files && file.is_closed.exchange(false);
    if (is_closed) close_check_countdown_ = kChecksPerCloseCheck;
    if ((!file.is_written.exchange(false) && !is_closed) || is_readable()) return false;
    file.is_written = true;
    return true;
  };
  if (is_corrupt(metadata_state_, [&] { return check_metadata(get_extent()); })) {
    return fmt::format("{}/{}", log_disk_.get_path(), kMetadataFileName);
  }
  for (std::size_t number = 0; const Segment& segment : segments_->get_segments()) {
    FileState& state = segment_states_[number++];
    if (is_corrupt(state, [&] { return check_segment(segment, state, get_extent); })) {
      // Another snapshot of the same index would cover no more.
      if (get_snapshot_index() < get_extent().last_index) snapshots_.request_repair();
      return fmt::format("{}/{}", log_disk_.get_path(), segment.name);
    }
    if (state.is_header_unchecked) {
      restore_first_header(segment, state, get_extent().end_position, SegmentSet::HeaderFault::kCorrupt);
    }
  }
  for (std::size_t slot = 0; slot < kSnapshotSlotCount; ++slot) {
    if (is_corrupt(snapshot_states_.at(slot), [&] { return snapshots_.verify_file(slot); })) {
      snapshots_.request_repair();
      return snapshots_.get_path(slot);
    }
  }
  return {};
}

bool ExternalWriteMonitor::check_metadata(const DurableExtent& extent) {
  MetadataState state = read_metadata_state(extent.metadata_sequence);
  if (state == MetadataState::kCorruptFirstIdentity || state == MetadataState::kCorruptSecondIdentity) {
    try {
      metadata_->write_identity(state == MetadataState::kCorruptFirstIdentity ? 0 : 1);
    } catch (const DiskFull&) {
      return false;
    }
    log_message(LogLevel::kWarning, "rewrote a corrupt copy of the identity in {}/{}", log_disk_.get_path(),
                kMetadataFileName);
    state = read_metadata_state(extent.metadata_sequence);
  }
  if (state == MetadataState::kCorruptRecord) has_corrupt_record_ = true;
  return state == MetadataState::kIntact;
}

// An unneeded segment is unusable if it has the sequence of a needed one. It is rewritten only if that one is intact.
bool ExternalWriteMonitor::check_segment(const Segment& segment, FileState& state,
                                         const std::function<DurableExtent()>& get_extent) const {
  state.is_header_unchecked = true;
  if (is_segment_usable(segment, get_extent)) return true;
  if (is_segment_needed(segment.sequence, get_extent())) return false;
  const std::size_t segment_size_bytes = segments_->get_segment_size_bytes();
  const std::uint64_t found_sequence = segments_->read_sequence(segment, segment_size_bytes).value_or(kNoSequence);
  const Segment* original =
      found_sequence == kNoSequence ? nullptr : segments_->find_segment(found_sequence * segment_size_bytes);
  if (original != nullptr && original != &segment && is_segment_usable(*original, get_extent)) {
    restore_first_header(segment, state, get_extent().end_position, SegmentSet::HeaderFault::kDuplicate);
  }
  return is_segment_usable(segment, get_extent);
}

// A read can be torn by this process's write, so only the second read in find_corrupt_file decides.
void ExternalWriteMonitor::scrub_files(const std::function<DurableExtent()>& get_extent, const PaceCallback& pace) {
  const auto request_check = [](FileState& file, const std::string& path) {
    if (!file.is_written.exchange(true)) log_message(LogLevel::kWarning, "a periodic read found {} corrupt", path);
  };
  if (read_metadata_state(get_extent().metadata_sequence) != MetadataState::kIntact) {
    request_check(metadata_state_, fmt::format("{}/{}", log_disk_.get_path(), kMetadataFileName));
  }
  if (const std::size_t slot = snapshots_.get_newest_slot(); !snapshots_.verify_file(slot, pace)) {
    request_check(snapshot_states_.at(slot), snapshots_.get_path(slot));
  }
  for (std::size_t number = 0; const Segment& segment : segments_->get_segments()) {
    FileState& state = segment_states_[number++];
    // Recovery reads the first header of an unneeded segment too.
    if (is_segment_usable(segment, get_extent, pace)) {
      state.is_header_unchecked = true;
    } else {
      request_check(state, fmt::format("{}/{}", log_disk_.get_path(), segment.name));
    }
    if (pace) pace(segments_->get_block_size_bytes());
  }
}

// The block needs space if another process deallocated it. The segment is usable meanwhile, so the next check retries.
void ExternalWriteMonitor::restore_first_header(const Segment& segment, FileState& state, LogPosition durable_position,
                                                SegmentSet::HeaderFault fault) const {
  try {
    state.is_header_unchecked = !segments_->try_restore_first_header(segment, durable_position, fault);
    state.has_logged_full_volume = false;
  } catch (const DiskFull& error) {
    if (std::exchange(state.has_logged_full_volume, true)) return;
    log_message(LogLevel::kWarning, "cannot rewrite the first header of {} until there is space: {}", segment.name,
                error.what());
  }
}

// Recovery finds a segment by the sequence in its file. So a needed segment must still have its own, even if the
// snapshot covers all that it holds so far, and no other file may have a needed one.
bool ExternalWriteMonitor::is_segment_usable(const Segment& segment, const std::function<DurableExtent()>& get_extent,
                                             const PaceCallback& pace) const {
  const std::size_t segment_size_bytes = segments_->get_segment_size_bytes();
  const std::uint64_t sequence = segment.sequence;
  const DurableExtent extent = get_extent();
  const bool is_live = sequence != kNoSequence;
  // Its first batch is in flight. That batch replaces the header, or poll_events has the file verified again.
  if (is_live && sequence * segment_size_bytes >= extent.end_position) return true;
  const std::uint64_t end_offset =
      is_live ? std::min(segment_size_bytes, extent.end_position - (sequence * segment_size_bytes))
              : segment_size_bytes;
  const std::uint64_t found_sequence = segments_->read_sequence(segment, end_offset).value_or(sequence);
  if (segment.sequence != sequence) return true;  // Recycled during the read.
  if (found_sequence != sequence)
    return !is_segment_needed(sequence, extent) && !is_segment_needed(found_sequence, extent);
  return !is_segment_needed(sequence, extent) || is_segment_readable(sequence, extent, pace);
}

// The snapshot is loaded anew, because a newer one lets the writer recycle the segment during a read.
bool ExternalWriteMonitor::is_segment_needed(std::uint64_t sequence, const DurableExtent& extent) const {
  return sequence != kNoSequence &&
         sequence >= segments_->find_first_needed_sequence(get_snapshot_index(), extent.end_position);
}

// As in recovery, a corrupt range does not matter if the next intact batch starts at or below the snapshot's index + 1,
// but an intact batch that does not chain to the previous one ends the log.
bool ExternalWriteMonitor::is_segment_readable(std::uint64_t sequence, const DurableExtent& extent,
                                               const PaceCallback& pace) const {
  const std::size_t segment_size_bytes = segments_->get_segment_size_bytes();
  const LogPosition end_position = std::min((sequence + 1) * segment_size_bytes, extent.end_position);
  const Segment* next_segment = end_position < extent.end_position ? segments_->find_segment(end_position) : nullptr;
  const Index end_index = next_segment != nullptr ? next_segment->first_index.load() : extent.last_index + 1;
  const auto is_covered = [&](Index index) { return index <= get_snapshot_index() + 1; };
  BatchReader reader(*segments_, transfer_size_bytes_);
  reader.set_end_position(end_position);
  std::optional<std::uint64_t> previous_checksum;
  const Segment* segment = segments_->find_segment(sequence * segment_size_bytes);
  bool can_skip = segment != nullptr && is_covered(segment->first_index);
  for (LogPosition position = sequence * segment_size_bytes; position < end_position;) {
    if (const std::optional<Batch> batch = reader.read_batch(position)) {
      if (previous_checksum && batch->header.previous_checksum != *previous_checksum) return false;
      previous_checksum = batch->header.prefix.checksum;
      can_skip = can_skip_corruption(batch->header, get_snapshot_index());
      position = batch->header.get_end_position();
      if (pace) pace(batch->header.size_bytes);
      continue;
    }
    const auto header = reader.find_header(position + segments_->get_block_size_bytes(), end_position);
    if (!can_skip || !is_covered(header ? header->first_index : end_index)) return !is_segment_needed(sequence, extent);
    if (!header) return true;
    previous_checksum.reset();
    position = header->position;
  }
  return true;
}

// Recovery takes any intact identity, and needs both records unless it has a marker.
ExternalWriteMonitor::MetadataState ExternalWriteMonitor::read_metadata_state(std::uint64_t min_sequence) const {
  const AlignedBuffer buffer(metadata_->get_size_bytes());
  const Bytes bytes = buffer.read_file(metadata_->get_file(), 0);
  if (bytes.size() < metadata_->get_size_bytes()) return MetadataState::kUnusable;
  const std::uint64_t salt = metadata_->get_identity().salt;
  std::array<bool, MetadataFile::kCopyCount> has_identity{};
  bool has_both_records = true;
  MetadataRecord newest_record;
  for (const std::uint64_t copy : {0, 1}) {
    const auto identity = decode_record<DirectoryIdentity>(bytes.subspan(copy * get_slot_size_bytes(log_disk_)), 0);
    const auto record = decode_record<MetadataRecord>(bytes.subspan(metadata_->get_record_offset(copy)), salt);
    if (identity && identity->salt != salt) return MetadataState::kUnusable;
    has_identity.at(copy) = identity.has_value();
    has_both_records = has_both_records && record.has_value();
    if (record && record->sequence >= newest_record.sequence) newest_record = *record;
  }
  if (!has_identity[0] && !has_identity[1]) return MetadataState::kUnusable;
  if (!has_both_records) return MetadataState::kCorruptRecord;
  const bool is_current = newest_record.sequence >= min_sequence && newest_record.write_generation == write_generation_;
  if (!is_current) return MetadataState::kUnusable;
  if (!has_identity[0]) return MetadataState::kCorruptFirstIdentity;
  return has_identity[1] ? MetadataState::kIntact : MetadataState::kCorruptSecondIdentity;
}

}  // namespace flatlog
