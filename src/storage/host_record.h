// The file that names the host on which a data directory last ran.
#pragma once

#include <cstdint>
#include <optional>

#include "io/disk.h"
#include "io/host_identity.h"

namespace flatlog {

// Returns nullopt if the record is missing or unreadable, or if it belongs to a directory with another `salt`.
std::optional<HostIdentity> read_host_record(Disk& log_disk, std::uint64_t salt);

// Writes nothing if the record already equals `host`.
void save_host_record(Disk& log_disk, std::uint64_t salt, const HostIdentity& host);

}  // namespace flatlog
