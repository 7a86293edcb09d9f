#pragma once

#include "storage/disk_format.h"

namespace flatlog {

inline constexpr const char* kArchiveFileName = "metadata.archive";

// Exists once an archiver has reported to the replica. It serves only monitoring, so an invalid one is ignored.
struct ArchiveRecord {
  static constexpr std::uint32_t kMagic = 0x52414c46;  // "FLAR"

  RecordPrefix prefix;
  ArchiveReport report;
};

}  // namespace flatlog
