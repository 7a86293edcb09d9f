// The files with the ring sizes that bound a log's uncommitted entries.
#pragma once

#include "storage/files.h"

namespace flatlog {

// Earlier versions accept any file whose name starts with "metadata".
inline constexpr const char* kRingFileName = "metadata.ring";
inline constexpr const char* kMinRingFileName = "metadata.min_ring";

// Of the last process that wrote the log.
struct RingRecord {
  static constexpr std::uint32_t kMagic = 0x47524c46;  // "FLRG"

  RecordPrefix prefix;
  std::uint64_t write_generation = 0;  // Of that process. A version before 0.3 leaves an obsolete record.
  std::uint64_t ring_size_bytes = 0;
};

// The smallest ring of all members, as the last leader knew it. It affects only availability.
struct MinRingRecord {
  static constexpr std::uint32_t kMagic = 0x524d4c46;  // "FLMR"

  RecordPrefix prefix;
  std::uint64_t ring_size_bytes = 0;
};

}  // namespace flatlog
