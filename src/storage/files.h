// Blocking file helpers for startup and background tasks.
#pragma once

#include <algorithm>
#include <memory>
#include <string>

#include "storage/aligned_buffer.h"
#include "storage/disk_format.h"

namespace flatlog {

// A long sequence of writes is synced after this many transfers, so that no flush delays a log write for long.
inline constexpr std::size_t kTransfersPerSync = 32;

// Returns null if the file is missing.
inline std::unique_ptr<File> open_existing_file(Disk& disk, const std::string& name) {
  const std::vector<std::string> names = disk.list_files();
  return std::ranges::find(names, name) == names.end() ? nullptr : disk.open_file(name);
}

// Returns nullopt unless the file `name` starts with an intact Record.
template <FixedLayout Record>
std::optional<Record> read_record_file(Disk& disk, const std::string& name, std::uint64_t salt) {
  const std::unique_ptr<File> file = open_existing_file(disk, name);
  if (file == nullptr) return std::nullopt;
  const AlignedBuffer buffer(get_slot_size_bytes(disk));
  return decode_record<Record>(buffer.read_file(*file, 0), salt);
}

// Durably writes `record`, padded with zeros to `size_bytes`.
template <FixedLayout Record>
void write_record(File& file, std::uint64_t offset, std::size_t size_bytes, Record record, std::uint64_t salt) {
  CHECK_GE(size_bytes, sizeof(Record));
  const AlignedBuffer buffer(size_bytes);
  encode_record(record, salt, buffer.get_bytes());
  file.write_at(offset, buffer.get_bytes());
  file.sync_data();
}

}  // namespace flatlog
