#include "storage/monitor/open_file_monitor.h"

#include <utility>

#include "storage/aligned_buffer.h"

namespace flatlog {
namespace {

constexpr std::size_t kProbeReadsPerCheck = 4;

}  // namespace

void OpenFileMonitor::set_segment_tails(const SegmentSet& segments, std::span<const BatchHeader> tails) {
  segments_ = &segments;
  segment_probes_ = std::vector<Seqlock<BatchProbe>>(segments.get_segments().size());
  for (const BatchHeader& header : tails) store_segment_probe(header);
}

void OpenFileMonitor::store_segment_probe(const BatchHeader& header) {
  const std::uint64_t sequence = header.position / segments_->get_segment_size_bytes();
  segment_probes_[sequence % segment_probes_.size()].store(make_probe(header));
}

void OpenFileMonitor::start_monitoring(const MetadataFile& metadata, const SegmentSet& segments,
                                       const BatchHeader& last_batch) {
  metadata_ = &metadata;
  segments_ = &segments;
  CHECK(!segment_probes_.empty());
  metadata_sequence_ = metadata.get_record().sequence;
  last_probe_.store(make_probe(last_batch));
  store_segment_probe(last_batch);
  external_writes_.start_monitoring(metadata, segments, last_batch.get_end_position());
  if (find_missing_file() != nullptr) ++failure_count_;  // An earlier change has caused no event.
}

void OpenFileMonitor::check_changed_name(std::string_view name) {
  const std::optional<std::size_t> number = segments_->find_file_number(name);
  if (number ? !check_segment(segments_->get_segments()[*number]) : name == metadata_name_ && !check_metadata()) {
    ++failure_count_;
  }
}

// The lookup of one full path covers the directory and all above it. The other names can change only with an event, or
// on a host that has no inotify watch left, with the directory's version.
void OpenFileMonitor::check_names(const BatchHeader& header) {
  if (segment_ == nullptr || segment_->sequence != header.position / segments_->get_segment_size_bytes()) {
    segment_ = segments_->find_segment(header.position);
    CHECK(segment_ != nullptr);
  }
  if (!check_segment(*segment_)) ++failure_count_;
  if (external_writes_.is_watching_names()) return;
  const std::uint64_t version = disk_.get_directory_version();
  if (version == checked_directory_version_ || find_missing_file() == nullptr) {
    checked_directory_version_ = version;
  } else {
    ++failure_count_;
  }
}

void OpenFileMonitor::check_after_batch(const BatchHeader& header, LogPosition submitted_position) {
  last_probe_.store(make_probe(header));
  poll_external_writes(header.get_end_position(), submitted_position);
  if (!has_unchecked_write() && !has_deleted_file()) store_segment_probe(header);
}

void OpenFileMonitor::check_after_metadata_write() {
  ++metadata_sequence_;
  if (!check_metadata()) ++failure_count_;
}

std::string OpenFileMonitor::check_all_files(Index snapshot_index) {
  const std::uint64_t failure_count = failure_count_;
  const std::uint64_t write_count = get_external_write_count();
  // Under load, the last batch is younger than an overwrite, so that of the previous check is read too.
  const BatchProbe probe = last_probe_.load();
  const BatchProbe previous_probe = std::exchange(previous_probe_, probe);
  const std::string* name = truncated_name_;
  if (name == nullptr) name = find_overwritten_segment(probe);
  if (name == nullptr && previous_probe.position != probe.position) name = find_overwritten_segment(previous_probe);
  const std::size_t read_count = failure_count == cleared_failure_count_ && write_count == checked_write_count_
                                     ? kProbeReadsPerCheck
                                     : segment_probes_.size();
  if (name == nullptr) name = check_segment_probes(snapshot_index, read_count);
  if (name == nullptr && is_metadata_overwritten()) name = &metadata_name_;
  if (name != nullptr) truncated_name_ = name;
  if (name == nullptr) name = find_missing_file();
  const auto get_extent = [this] { return get_durable_extent(); };
  std::string path =
      name != nullptr ? fmt::format("{}/{}", disk_.get_path(), *name) : external_writes_.find_corrupt_file(get_extent);
  if (path.empty()) {
    cleared_failure_count_ = failure_count;
  } else {
    ++failure_count_;
  }
  checked_write_count_ = write_count;
  return path;
}

DurableExtent OpenFileMonitor::get_durable_extent() const {
  const BatchProbe last_probe = last_probe_.load();
  return {last_probe.end_position, last_probe.last_index, metadata_sequence_};
}

bool OpenFileMonitor::check_file(const std::string& name, const File& file, std::uint64_t size_bytes) {
  const std::optional<std::uint64_t> found_size_bytes = disk_.find_file_size(name, file);
  if (found_size_bytes && *found_size_bytes < size_bytes) truncated_name_ = &name;
  return found_size_bytes && *found_size_bytes >= size_bytes;
}

bool OpenFileMonitor::check_segment(const Segment& segment) {
  return check_file(segment.name, *segment.file, segments_->get_segment_size_bytes());
}

const std::string* OpenFileMonitor::find_missing_file() {
  if (!check_metadata()) return &metadata_name_;
  for (const Segment& segment : segments_->get_segments()) {
    if (!check_segment(segment)) return &segment.name;
  }
  return nullptr;
}

// A copy onto a segment keeps its inode and its size. A flipped bit is left to the readers, which repair it, so both
// checksums must differ.
const std::string* OpenFileMonitor::find_overwritten_segment(const BatchProbe& probe) const {
  const Segment* segment = segments_->find_segment(probe.position);
  if (probe.checksum == 0 || segment == nullptr) return nullptr;
  const AlignedBuffer block(segments_->get_block_size_bytes());
  try {
    segment->file->read_at(probe.position % segments_->get_segment_size_bytes(), block.get_bytes());
  } catch (const UnreadableBlock&) {
    return nullptr;
  }
  const auto header = load_struct<BatchHeader>(block.get_bytes());
  if (header.prefix.checksum == probe.checksum || header.body_checksum == probe.body_checksum) return nullptr;
  // The segment may have been recycled during the read.
  return segments_->find_segment(probe.position) == segment ? &segment->name : nullptr;
}

// Continues where the last call stopped. The next start does not need the segments that the snapshot covers.
const std::string* OpenFileMonitor::check_segment_probes(Index snapshot_index, std::size_t max_read_count) {
  for (std::size_t count = 0, read_count = 0; count < segment_probes_.size() && read_count < max_read_count; ++count) {
    const BatchProbe probe = segment_probes_[next_probe_index_++ % segment_probes_.size()].load();
    if (probe.last_index <= snapshot_index || probe.position == previous_probe_.position) continue;
    ++read_count;
    if (const std::string* name = find_overwritten_segment(probe)) return name;
  }
  return nullptr;
}

// Returns whether the file is another directory's, or an older copy. A corrupt or concurrently written slot is neither.
bool OpenFileMonitor::is_metadata_overwritten() const {
  const std::uint64_t sequence = metadata_sequence_;
  const std::uint64_t salt = metadata_->get_identity().salt;
  const AlignedBuffer buffer(metadata_->get_size_bytes());
  const Bytes bytes = buffer.get_bytes();
  try {
    if (metadata_->get_file().read_at(0, buffer.get_bytes()) < bytes.size()) return true;
  } catch (const UnreadableBlock&) {
    return false;
  }
  const auto has_other_salt = [&](std::size_t offset) {
    return load_struct<DirectoryIdentity>(bytes.subspan(offset)).salt != salt;
  };
  const auto is_older = [&](std::uint64_t copy) {
    const auto record = decode_record<MetadataRecord>(bytes.subspan(metadata_->get_record_offset(copy)), salt);
    return record && record->sequence < sequence;
  };
  return (has_other_salt(0) && has_other_salt(get_slot_size_bytes(disk_))) || (is_older(0) && is_older(1));
}

}  // namespace flatlog
