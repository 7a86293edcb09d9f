#include "storage/host_record.h"

#include "storage/files.h"

namespace flatlog {
namespace {

// Earlier versions accept any file whose name starts with "metadata".
constexpr const char* kHostFileName = "metadata.host";

struct HostRecord {
  static constexpr std::uint32_t kMagic = 0x53484c46;  // "FLHS"

  RecordPrefix prefix;
  HostIdentity host;
};

}  // namespace

std::optional<HostIdentity> read_host_record(Disk& log_disk, std::uint64_t salt) {
  const std::optional<HostRecord> record = read_record_file<HostRecord>(log_disk, kHostFileName, salt);
  return record ? std::optional(record->host) : std::nullopt;
}

void save_host_record(Disk& log_disk, std::uint64_t salt, const HostIdentity& host) {
  if (read_host_record(log_disk, salt) == host) return;
  write_record(*log_disk.open_file(kHostFileName), 0, get_slot_size_bytes(log_disk), HostRecord{.host = host}, salt);
  log_disk.sync_directory();
}

}  // namespace flatlog
