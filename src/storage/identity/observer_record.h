// The file that proves which entries of an observer's directory are committed.
#pragma once

#include "storage/files.h"

namespace flatlog {

// Earlier versions accept any file whose name starts with "metadata".
inline constexpr const char* kObserverFileName = "metadata.observer";

// Of the last start as an observer. The directory may have been a replica's before or after that run.
struct ObserverRecord {
  static constexpr std::uint32_t kMagic = 0x424f4c46;  // "FLOB"

  RecordPrefix prefix;
  std::uint64_t write_generation = 0;  // Batches of this generation have only committed entries.
  EntryId committed_id;                // The last entry at that start if it was proven to be committed, else zeros.
};

}  // namespace flatlog
