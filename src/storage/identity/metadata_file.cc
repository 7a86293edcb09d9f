#include "storage/identity/metadata_file.h"

#include <algorithm>
#include <utility>

#include "storage/files.h"

namespace flatlog {
namespace {

constexpr const char* kTemporaryFileName = "metadata.new";

void check_format_version(const Disk& disk, Bytes first_slot, Bytes second_slot) {
  if (first_slot.size() < sizeof(RecordPrefix)) return;
  const auto prefix = load_struct<RecordPrefix>(first_slot);
  if (second_slot.size() >= sizeof(RecordPrefix)) {
    // Copies that disagree on the version are corrupt.
    const auto copy = load_struct<RecordPrefix>(second_slot);
    if (copy.version == kDiskFormatVersion || (copy.magic == kIdentityMagic && copy.version != prefix.version)) return;
  }
  if (prefix.magic == kIdentityMagic && prefix.version != kDiskFormatVersion) {
    throw_error("{} has disk format version {}, but this build supports only version {}; use the release that wrote it",
                disk.get_path(), prefix.version, kDiskFormatVersion);
  }
}

void check_geometry(const Disk& disk, const DirectoryIdentity& identity) {
  const std::size_t block_size_bytes = identity.block_size_bytes;
  if (block_size_bytes == 0 || block_size_bytes % disk.get_block_size_bytes() != 0 ||
      get_slot_size_bytes(disk) % block_size_bytes != 0 || identity.segment_size_bytes == 0 ||
      identity.segment_size_bytes % block_size_bytes != 0) {
    throw_error(
        "{} was written with block_size_bytes={} and segment_size_bytes={}, which a device with block_size_bytes={} "
        "cannot use; move it back, or start with an empty directory to rejoin from the other replicas",
        disk.get_path(), block_size_bytes, identity.segment_size_bytes, disk.get_block_size_bytes());
  }
}

// A repair starts with a copy of the previous process's record, in which it changes only is_damaged.
bool may_be_repair_record(const MetadataRecord& record, const MetadataRecord& previous) {
  return record.write_generation == previous.write_generation && record.term == previous.term &&
         record.log_start_index == previous.log_start_index;
}

}  // namespace

void encode_metadata_block(MetadataRecord record, Nanoseconds clock_lag_ns, std::uint64_t salt, MutableBytes block) {
  encode_record(record, salt, block);
  ClockLagRecord lag_record{.lag_ns = clock_lag_ns};
  encode_record(lag_record, salt, block.subspan(ClockLagRecord::kOffsetBytes));
}

std::optional<MetadataFile> MetadataFile::open_file(Disk& disk) {
  MetadataFile metadata(open_existing_file(disk, kMetadataFileName), get_slot_size_bytes(disk));
  if (!metadata.file_ || !metadata.load_identity(disk)) return std::nullopt;
  check_geometry(disk, metadata.identity_);
  metadata.load_record();
  return metadata;
}

MetadataFile MetadataFile::create_in_memory(const Disk& disk, const DirectoryIdentity& identity,
                                            const MetadataRecord& record) {
  MetadataFile metadata(nullptr, get_slot_size_bytes(disk));
  metadata.identity_ = identity;
  metadata.record_ = record;
  return metadata;
}

void MetadataFile::create_file(Disk& disk) {
  CHECK(!has_file());
  file_ = disk.open_file(kTemporaryFileName);
  repair_identity();
  for (std::uint64_t sequence = 0; sequence < kCopyCount; ++sequence) {
    record_.sequence = sequence;
    write_current_record();
  }
  disk.rename_file(kTemporaryFileName, kMetadataFileName);
  disk.sync_directory();
}

void MetadataFile::save_record(const MetadataRecord& record) {
  CHECK(has_file());
  CHECK_GE(record.term, record_.term);
  CHECK_GE(record.segment_count, record_.segment_count);
  const std::uint64_t sequence = record_.sequence + 1;
  record_ = record;
  record_.sequence = sequence;
  write_current_record();
}

void MetadataFile::write_current_record() {
  const AlignedBuffer buffer(slot_size_bytes_);
  encode_metadata_block(record_, clock_lag_ns_, identity_.salt, buffer.get_bytes());
  file_->write_at(get_record_offset(record_.sequence), buffer.get_bytes());
  file_->sync_data();
}

void MetadataFile::repair_identity() {
  for (std::size_t copy = 0; copy < kCopyCount; ++copy) {
    if (!is_identity_intact_[copy]) write_identity(copy);
  }
}

void MetadataFile::write_identity(std::size_t copy) const {
  write_record(*file_, copy * slot_size_bytes_, slot_size_bytes_, identity_, 0);
}

bool MetadataFile::load_identity(const Disk& disk) {
  const AlignedBuffer buffer(slot_size_bytes_);
  for (std::size_t copy = 0; copy < kCopyCount; ++copy) {
    const auto identity = decode_record<DirectoryIdentity>(buffer.read_file(*file_, copy * slot_size_bytes_), 0);
    is_identity_intact_[copy] = identity.has_value();
    if (identity) identity_ = *identity;
  }
  if (is_identity_intact_[0] || is_identity_intact_[1]) return true;
  const AlignedBuffer second_buffer(slot_size_bytes_);
  check_format_version(disk, buffer.read_file(*file_, 0), second_buffer.read_file(*file_, slot_size_bytes_));
  return false;
}

void MetadataFile::load_record() {
  const AlignedBuffer buffer(slot_size_bytes_);
  MetadataRecord previous;
  for (std::size_t copy = 0; copy < kCopyCount; ++copy) {
    const Bytes slot = buffer.read_file(*file_, get_record_offset(copy));
    const auto record = decode_record<MetadataRecord>(slot, identity_.salt);
    if (!record) {
      has_corrupt_record_ = true;
    } else if (record->sequence < record_.sequence) {
      previous = *record;
    } else {
      previous = std::exchange(record_, *record);
      const Bytes lag_bytes = slot.subspan(std::min(ClockLagRecord::kOffsetBytes, slot.size()));
      clock_lag_ns_ = decode_record<ClockLagRecord>(lag_bytes, identity_.salt).value_or(ClockLagRecord()).lag_ns;
    }
  }
  is_observer_generation_ =
      record_.is_damaged == kObserverDamagedFlag && !has_corrupt_record_ && !may_be_repair_record(record_, previous);
}

}  // namespace flatlog
