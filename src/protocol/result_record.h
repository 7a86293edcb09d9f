// The no-op entries with which replicas compare their results. They use only header fields that flatlog 0.1 ignores.
#pragma once

#include <cstdint>
#include <optional>

#include "protocol/entry.h"

namespace flatlog {

// The checksum that is chained over the results of all commands before `index`.
struct ResultProbe {
  Index index = 0;  // 0: none.
  std::uint64_t checksum = 0;

  bool operator==(const ResultProbe&) const = default;
};

// Every replica takes a probe at the record's own index, and reports it to the leader.
struct ResultRecord {
  ResultProbe confirmed;  // The previous probe as a majority reported it, if one did.
  // No command lies between that probe and this record, so a replica that lacks the probe can compare as well.
  bool is_current = false;
};

enum class ResultState : std::uint8_t {
  kConsistent,
  kDisputed,  // A leader whose probe some voter contradicts, while no majority confirms or contradicts it.
  kOutvoted,  // As a leader, it had a probe that a majority cannot confirm any more.
  kDiverged,  // It contradicts a committed ResultRecord.
};

const char* get_name(ResultState state) noexcept;

inline EntryHeader encode_result_record(const ResultRecord& record) {
  return {.session_id = record.confirmed.index,
          .sequence = record.confirmed.checksum,
          .payload_checksum = compute_payload_checksum({}),
          .mark_distance = static_cast<std::uint16_t>(record.is_current ? 2 : 1),
          .type = EntryType::kNoOp};
}

// Precondition: `header` belongs to a no-op.
inline std::optional<ResultRecord> decode_result_record(const EntryHeader& header) {
  if (header.mark_distance != 1 && header.mark_distance != 2) return std::nullopt;
  return ResultRecord{{header.session_id, header.sequence}, header.mark_distance == 2};
}

}  // namespace flatlog
