// The file that names the host on which a data directory last ran.
#pragma once

#include <memory>
#include <optional>

#include "io/disk.h"
#include "io/host_identity.h"
#include "storage/identity/metadata_file.h"

namespace flatlog {

// All methods block.
class HostRecordFile {
 public:
  HostRecordFile(Disk& log_disk, const HostIdentity& host) : disk_(log_disk), host_(host) {}

  // Returns nullopt if the record is missing or unreadable, or if it is not of the location id in `metadata`.
  [[nodiscard]] std::optional<HostIdentity> read_host(const MetadataFile& metadata) const;
  // Writes nothing if the record already names this host.
  void save_host(const MetadataFile& metadata);
  // Follows save_host. Verifies the record if `is_written` or if its file was deleted or replaced, and rewrites it
  // unless it names this host. After an error, the next call retries.
  void repair_file(const MetadataFile& metadata, bool is_written);

 private:
  void write_host(std::uint64_t salt);

  Disk& disk_;
  HostIdentity host_;
  std::unique_ptr<File> file_;  // Stays open, so that its replacement is noticed.
  bool has_repair_failed_ = false;
};

}  // namespace flatlog
