// The no-op with the outcome of a comparison of state checksums. Version 0.4 ignores its fields.
#pragma once

#include <optional>

#include "protocol/entry.h"

namespace flatlog {

// The values of EntryHeader::mark_distance.
inline constexpr std::uint16_t kAgreedStateRecordKind = 25;
inline constexpr std::uint16_t kDisputedStateRecordKind = 26;
inline constexpr std::uint8_t kStateRecordFeatureLevel = 4;

struct StateRecord {
  Index checkpoint_index = 0;
  std::optional<std::uint64_t> checksum;  // Of a majority. Absent if the voters differ, and none has a majority.
};

inline EntryHeader encode_state_record(const StateRecord& record) {
  return {.session_id = record.checkpoint_index,
          .sequence = record.checksum.value_or(0),
          .payload_checksum = compute_payload_checksum({}),
          .mark_distance = record.checksum ? kAgreedStateRecordKind : kDisputedStateRecordKind,
          .type = EntryType::kNoOp};
}

inline std::optional<StateRecord> decode_state_record(const EntryHeader& header) {
  if (header.type != EntryType::kNoOp) return std::nullopt;
  if (header.mark_distance == kAgreedStateRecordKind) return StateRecord{header.session_id, header.sequence};
  if (header.mark_distance == kDisputedStateRecordKind) return StateRecord{header.session_id, std::nullopt};
  return std::nullopt;
}

}  // namespace flatlog
