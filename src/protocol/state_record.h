// The no-op with the outcome of a comparison of state checksums. Version 0.4 ignores its fields.
#pragma once

#include <optional>

#include "protocol/entry.h"

namespace flatlog {

// The values of EntryHeader::mark_distance.
inline constexpr std::uint16_t kAgreedStateRecordKind = 25;
inline constexpr std::uint16_t kDisputedStateRecordKind = 26;
inline constexpr std::uint16_t kProvisionalStateRecordKind = 27;
inline constexpr std::uint8_t kStateRecordFeatureLevel = 4;

// In StateReport::request_index: the member has installed another node's snapshot, and no majority has agreed on a
// later state.
inline constexpr Index kCopiedStateFlag = Index{1} << 63U;

struct StateRecord {
  Index checkpoint_index = 0;
  std::optional<std::uint64_t> checksum;  // Of a majority. Absent if the voters differ, and none has a majority.
  bool is_provisional = false;  // The majority includes copies, and a voter that could contradict it has not reported.
};

inline EntryHeader encode_state_record(const StateRecord& record) {
  const std::uint16_t majority_kind = record.is_provisional ? kProvisionalStateRecordKind : kAgreedStateRecordKind;
  return {.session_id = record.checkpoint_index,
          .sequence = record.checksum.value_or(0),
          .payload_checksum = compute_payload_checksum({}),
          .mark_distance = record.checksum ? majority_kind : kDisputedStateRecordKind,
          .type = EntryType::kNoOp};
}

inline std::optional<StateRecord> decode_state_record(const EntryHeader& header) {
  if (header.type != EntryType::kNoOp) return std::nullopt;
  if (header.mark_distance == kAgreedStateRecordKind) return StateRecord{header.session_id, header.sequence};
  if (header.mark_distance == kProvisionalStateRecordKind) return StateRecord{header.session_id, header.sequence, true};
  if (header.mark_distance == kDisputedStateRecordKind) return StateRecord{header.session_id, std::nullopt};
  return std::nullopt;
}

}  // namespace flatlog
