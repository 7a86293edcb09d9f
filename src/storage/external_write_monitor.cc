#include "storage/external_write_monitor.h"

#include <algorithm>
#include <utility>

#include "storage/batch_reader.h"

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
                                           const SnapshotSlots& snapshots, StorageStatistics& statistics)
    : log_disk_(devices.log_disk),
      transfer_size_bytes_(options.transfer_size_bytes),
      snapshots_(snapshots),
      statistics_(statistics) {
  for (Disk* disk : {&devices.log_disk, &devices.snapshot_disk}) {
    auto* detector = dynamic_cast<ExternalWriteDetector*>(disk);
    if (detector != nullptr && std::ranges::count(detectors_, detector) == 0) detectors_.push_back(detector);
  }
}

void ExternalWriteMonitor::start_monitoring(const MetadataFile& metadata, const SegmentSet& segments,
                                            LogPosition durable_position) {
  metadata_ = &metadata;
  segments_ = &segments;
  segment_states_ = std::vector<FileState>(segments.get_segments().size());
  durable_position_ = durable_position;
  snapshot_sequence_ = snapshots_.get_newest_sequence();
  for (ExternalWriteDetector* detector : detectors_) detector->start_watching();
}

void ExternalWriteMonitor::poll_events(LogPosition durable_position, LogPosition submitted_position) {
  const std::uint64_t snapshot_sequence = snapshots_.get_newest_sequence();
  const bool is_newest_complete = std::exchange(snapshot_sequence_, snapshot_sequence) == snapshot_sequence;
  for (ExternalWriteDetector* detector : detectors_) {
    while (std::optional<FileEvent> event = detector->poll_file_event()) {
      record_snapshot_event(*event, is_newest_complete);
      if (event->type == kUnattributedWrite && !has_own_events_.value_or(true)) event->type = kExternalWrite;
      record_segment_event(*event, submitted_position);
      if (event->type != kUnattributedWrite && is_event_of_file(*event, kMetadataFileName)) {
        record_event(metadata_state_, event->type);
      }
    }
  }
  if (durable_position_ < std::min(durable_position, unverified_end_position_)) {
    record_segment_event({kExternalWrite, segments_->find_segment(durable_position - 1)->name}, 0);
  }
  // A write's event precedes its completion.
  if (durable_position > durable_position_ && !has_own_events_) has_own_events_ = false;
  durable_position_ = durable_position;
  if (unverified_snapshot_sequence_ != 0 && snapshots_.get_newest_sequence() >= unverified_snapshot_sequence_) {
    unverified_snapshot_sequence_ = 0;
    record_event(snapshot_state_, kExternalWrite);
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
  for (std::size_t number = 0; const Segment& segment : segments_->get_segments()) {
    FileState& state = segment_states_[number++];
    if (!is_event_of_file(event, segment.name)) continue;
    const std::uint64_t sequence = segment.sequence;
    const bool is_active =
        sequence != kNoSequence && sequence >= durable_position_ / segments_->get_segment_size_bytes();
    if (is_active && event.type == kUnattributedWrite) {
      has_own_events_ = true;
      continue;
    }
    if (is_active && event.type == kExternalWrite) {
      unverified_end_position_ = std::max(unverified_end_position_, submitted_position);
    }
    record_event(state, event.type);
  }
}

// `is_newest_complete` means that an earlier poll has consumed this process's writes to the newest snapshot.
void ExternalWriteMonitor::record_snapshot_event(const FileEvent& event, bool is_newest_complete) {
  const std::size_t newest_slot = snapshots_.get_newest_slot();
  const bool is_unattributed = event.type == kUnattributedWrite;
  if (is_event_of_file(event, snapshot_names_.at(newest_slot)) &&
      (!is_unattributed || (is_newest_complete && snapshots_.get_newest_sequence() == snapshot_sequence_))) {
    record_event(snapshot_state_, event.type);
  }
  if (is_event_of_file(event, snapshot_names_.at(1 - newest_slot)) && event.type == kExternalWrite &&
      snapshots_.get_last_sequence() > snapshot_sequence_) {
    unverified_snapshot_sequence_ = snapshots_.get_last_sequence();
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
  if (is_corrupt(metadata_state_, [&] { return is_metadata_readable(get_extent().metadata_sequence); })) {
    return fmt::format("{}/{}", log_disk_.get_path(), kMetadataFileName);
  }
  for (std::size_t number = 0; const Segment& segment : segments_->get_segments()) {
    if (is_corrupt(segment_states_[number++], [&] { return is_segment_readable(segment.sequence, get_extent()); })) {
      ++statistics_.corrupt_read_count;
      return fmt::format("{}/{}", log_disk_.get_path(), segment.name);
    }
  }
  if (!is_corrupt(snapshot_state_, [&] { return snapshots_.verify_newest(); })) return {};
  ++statistics_.corrupt_read_count;
  return snapshots_.get_newest_path();
}

// As in recovery, a corrupt range does not matter if the next intact batch starts at or below the snapshot's index + 1.
bool ExternalWriteMonitor::is_segment_readable(std::uint64_t sequence, const DurableExtent& extent) const {
  if (sequence == kNoSequence) return true;
  const std::size_t segment_size_bytes = segments_->get_segment_size_bytes();
  const LogPosition end_position = std::min((sequence + 1) * segment_size_bytes, extent.end_position);
  const Segment* next_segment = end_position < extent.end_position ? segments_->find_segment(end_position) : nullptr;
  const Index end_index = next_segment != nullptr ? next_segment->first_index.load() : extent.last_index + 1;
  // The snapshot is loaded anew, because a newer one lets the writer recycle the segment during the read.
  const auto is_covered = [&](Index index) { return index <= snapshots_.get_newest_info().last_id.index + 1; };
  BatchReader reader(*segments_, transfer_size_bytes_);
  reader.set_end_position(end_position);
  for (LogPosition position = sequence * segment_size_bytes; position < end_position && !is_covered(end_index);) {
    if (const std::optional<Batch> batch = reader.read_batch(position)) {
      position = batch->header.get_end_position();
      continue;
    }
    const auto header = reader.find_header(position + segments_->get_block_size_bytes(), end_position);
    if (!header || !is_covered(header->first_index)) return is_covered(end_index);
    position = header->position;
  }
  return true;
}

bool ExternalWriteMonitor::is_metadata_readable(std::uint64_t min_sequence) const {
  const AlignedBuffer buffer(metadata_->get_size_bytes());
  const Bytes bytes = buffer.read_file(metadata_->get_file(), 0);
  if (bytes.size() < metadata_->get_size_bytes()) return false;
  const auto has_identity = [&](std::size_t offset) {
    return decode_record<DirectoryIdentity>(bytes.subspan(offset), 0).has_value();
  };
  const auto has_record = [&](std::uint64_t copy) {
    const auto record = decode_record<MetadataRecord>(bytes.subspan(metadata_->get_record_offset(copy)),
                                                      metadata_->get_identity().salt);
    return record && record->sequence >= min_sequence;
  };
  return (has_identity(0) || has_identity(get_slot_size_bytes(log_disk_))) && (has_record(0) || has_record(1));
}

}  // namespace flatlog
