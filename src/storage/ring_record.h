// The file with the ring size of the last process that wrote a log, which bounds the log's uncommitted entries.
#pragma once

#include "storage/files.h"

namespace flatlog {

// Earlier versions accept any file whose name starts with "metadata".
inline constexpr const char* kRingFileName = "metadata.ring";

struct RingRecord {
  static constexpr std::uint32_t kMagic = 0x47524c46;  // "FLRG"

  RecordPrefix prefix;
  std::uint64_t write_generation = 0;  // Of that process. A version before 0.3 leaves an obsolete record.
  std::uint64_t ring_size_bytes = 0;
};

}  // namespace flatlog
