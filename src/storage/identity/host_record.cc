#include "storage/identity/host_record.h"

#include <utility>

#include "base/logging.h"
#include "protocol/incarnation_table.h"
#include "storage/identity/side_records.h"

namespace flatlog {
namespace {

// A record names the host of one location id. A version before 0.3 leaves the record unchanged, but draws another
// location id on another host, which invalidates the record.
std::uint64_t compute_location_salt(const MetadataFile& metadata) {
  return metadata.get_identity().salt ^ (metadata.get_record().incarnation_id & kLocationIdMask);
}

// A repaired record is valid only with the write generation of the process that repaired it. Otherwise it would hide a
// move if the directory is being overwritten with another host's copy.
std::uint64_t compute_repair_salt(const MetadataFile& metadata) {
  return compute_location_salt(metadata) ^ metadata.get_record().write_generation;
}

std::optional<HostIdentity> read_host_record(File& file, std::initializer_list<std::uint64_t> salts, const Disk& disk) {
  const AlignedBuffer buffer(get_slot_size_bytes(disk));
  const Bytes bytes = buffer.read_file(file, 0);
  for (const std::uint64_t salt : salts) {
    if (const auto record = decode_record<HostRecord>(bytes, salt)) return record->host;
  }
  return std::nullopt;
}

}  // namespace

std::optional<HostIdentity> HostRecordFile::read_host(const MetadataFile& metadata) const {
  const std::unique_ptr<File> file = open_existing_file(disk_, HostRecord::kFileName);
  if (file == nullptr) return std::nullopt;
  return read_host_record(*file, {compute_location_salt(metadata), compute_repair_salt(metadata)}, disk_);
}

void HostRecordFile::save_host(const MetadataFile& metadata) {
  const std::uint64_t salt = compute_location_salt(metadata);
  file_ = open_existing_file(disk_, HostRecord::kFileName);
  if (file_ == nullptr || read_host_record(*file_, {salt}, disk_) != host_) write_host(salt);
}

void HostRecordFile::repair_file(const MetadataFile& metadata, bool is_written) {
  try {
    if (file_ == nullptr || !disk_.find_file_size(HostRecord::kFileName, *file_)) {
      file_ = disk_.open_file(HostRecord::kFileName);
    } else if (!is_written && !has_repair_failed_) {
      return;
    }
    const std::uint64_t repair_salt = compute_repair_salt(metadata);
    if (has_repair_failed_ ||
        read_host_record(*file_, {compute_location_salt(metadata), repair_salt}, disk_) != host_) {
      write_host(repair_salt);
      log_message(LogLevel::kWarning, "rewrote {}/{}, which another process had changed or deleted", disk_.get_path(),
                  HostRecord::kFileName);
    }
    has_repair_failed_ = false;
  } catch (const Error& error) {
    if (std::exchange(has_repair_failed_, true)) return;
    log_message(LogLevel::kWarning, "cannot repair {}, so a reboot may count as a move: {}", HostRecord::kFileName,
                error.what());
  }
}

void HostRecordFile::write_host(std::uint64_t salt) {
  if (file_ == nullptr) file_ = disk_.open_file(HostRecord::kFileName);
  write_record(*file_, 0, get_slot_size_bytes(disk_), HostRecord{.host = host_}, salt);
  disk_.sync_directory();
}

}  // namespace flatlog
