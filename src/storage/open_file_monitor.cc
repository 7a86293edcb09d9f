#include "storage/open_file_monitor.h"

#include <utility>

#include "storage/aligned_buffer.h"

namespace flatlog {

void OpenFileMonitor::start_monitoring(const MetadataFile& metadata, const SegmentSet& segments,
                                       const BatchHeader& last_batch) {
  metadata_ = &metadata;
  segments_ = &segments;
  last_probe_.store({last_batch.position, last_batch.prefix.checksum, last_batch.body_checksum});
}

// The lookup of one full path covers the directory and all above it. The other names can change only with the version.
void OpenFileMonitor::check_after_batch(const BatchHeader& header) {
  last_probe_.store({header.position, header.prefix.checksum, header.body_checksum});
  if (segment_ == nullptr || segment_->sequence != header.position / segments_->get_segment_size_bytes()) {
    segment_ = segments_->find_segment(header.position);
    CHECK(segment_ != nullptr);
  }
  const std::uint64_t version = disk_.get_directory_version();
  if (check_segment(*segment_) && (version == checked_directory_version_ || find_missing_file() == nullptr)) {
    checked_directory_version_ = version;
  } else {
    ++failure_count_;
  }
}

void OpenFileMonitor::check_after_metadata_write() {
  if (!check_metadata()) ++failure_count_;
}

std::string OpenFileMonitor::check_all_files() {
  const std::uint64_t failure_count = failure_count_;
  // Under load, the last batch is younger than an overwrite, so that of the previous check is read too.
  const BatchProbe probe = last_probe_.load();
  const BatchProbe previous_probe = std::exchange(previous_probe_, probe);
  const std::string* name = truncated_name_;
  if (name == nullptr) name = find_overwritten_segment(probe);
  if (name == nullptr && previous_probe.position != probe.position) name = find_overwritten_segment(previous_probe);
  if (name != nullptr) truncated_name_ = name;
  if (name == nullptr) name = find_missing_file();
  if (name == nullptr) {
    cleared_failure_count_ = failure_count;
    return {};
  }
  ++failure_count_;
  return fmt::format("{}/{}", disk_.get_path(), *name);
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

}  // namespace flatlog
