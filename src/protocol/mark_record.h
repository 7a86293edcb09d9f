// The no-op that raises a session's mark without a command. Version 0.4 ignores its fields.
#pragma once

#include <optional>

#include "protocol/entry.h"

namespace flatlog {

inline constexpr std::uint16_t kMarkRecordKind = 24;  // The value of EntryHeader::mark_distance.
inline constexpr std::uint8_t kMarkRecordFeatureLevel = 4;

inline EntryHeader encode_mark_record(SessionId session_id, Sequence mark) {
  return {.session_id = session_id,
          .sequence = mark,
          .payload_checksum = compute_payload_checksum({}),
          .mark_distance = kMarkRecordKind,
          .type = EntryType::kNoOp};
}

// Returns the mark of header.session_id. Precondition: `header` belongs to a no-op.
inline std::optional<Sequence> decode_mark_record(const EntryHeader& header) {
  return header.mark_distance == kMarkRecordKind ? std::optional(header.sequence) : std::nullopt;
}

}  // namespace flatlog
