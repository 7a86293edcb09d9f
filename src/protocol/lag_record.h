// The no-op that tells a state machine how far log time is behind the wall clocks. Version 0.3 ignores its fields.
#pragma once

#include <algorithm>
#include <optional>

#include "protocol/entry.h"

namespace flatlog {

inline constexpr std::uint16_t kLagRecordKind = 18;  // The value of EntryHeader::mark_distance.

inline EntryHeader encode_lag_record(Nanoseconds lag_ns) {
  return {.sequence = static_cast<Sequence>(lag_ns),
          .payload_checksum = compute_payload_checksum({}),
          .mark_distance = kLagRecordKind,
          .type = EntryType::kNoOp};
}

// Precondition: `header` belongs to a no-op.
inline std::optional<Nanoseconds> decode_lag_record(const EntryHeader& header) {
  if (header.mark_distance != kLagRecordKind) return std::nullopt;
  return std::max<Nanoseconds>(static_cast<Nanoseconds>(header.sequence), 0);
}

}  // namespace flatlog
