// The incarnation of each member that the log has recorded. docs/internals/consensus.md describes its use.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "protocol/entry.h"
#include "protocol/membership.h"

namespace flatlog {

// The upper half of an incarnation id is its location id, which stays the same while one directory runs on one host.
inline constexpr std::uint64_t kLocationIdMask = ~std::uint64_t{UINT32_MAX};
// Set in the first incarnation id that has a location id.
inline constexpr std::uint64_t kNewLocationBit = 2;

constexpr bool is_same_location(std::uint64_t incarnation_id, std::uint64_t other_id) {
  return ((incarnation_id ^ other_id) & kLocationIdMask) == 0;
}

// Returns a nonzero id with the location id of `previous_id`, or with a new one if `previous_id` is 0.
constexpr std::uint64_t make_incarnation_id(std::uint64_t random_bits, std::uint64_t previous_id) {
  if (previous_id == 0) return random_bits | kNewLocationBit;
  return (previous_id & kLocationIdMask) | (random_bits & ~(kLocationIdMask | kNewLocationBit)) | 1U;
}

// Supersedes every other incarnation of `replica_id`.
struct IncarnationRecord {
  std::uint64_t replica_id = 0;
  std::uint64_t incarnation_id = 0;

  bool operator==(const IncarnationRecord&) const = default;
};

// A record is a no-op with two header fields that 0.1.x ignores, so its subscribers and archives accept the entry.
inline EntryHeader encode_incarnation_record(const IncarnationRecord& record) {
  return {.session_id = record.incarnation_id,
          .sequence = record.replica_id,
          .payload_checksum = compute_payload_checksum({}),
          .type = EntryType::kNoOp};
}

inline std::optional<IncarnationRecord> decode_incarnation_record(const EntryHeader& header) {
  if (header.type != EntryType::kNoOp || header.sequence == 0 || header.mark_distance != 0) return std::nullopt;
  return IncarnationRecord{header.sequence, header.session_id};
}

// The latest record of each member. It is part of a snapshot.
class IncarnationTable {
 public:
  [[nodiscard]] bool is_empty() const { return *this == IncarnationTable(); }
  // Returns 0 if `replica_id` has no record.
  [[nodiscard]] std::uint64_t find_incarnation_id(ReplicaId replica_id) const;
  // May overwrite the record of a replica that is not in `membership`.
  void store_record(const IncarnationRecord& record, const Membership& membership);

  bool operator==(const IncarnationTable&) const = default;

 private:
  std::array<IncarnationRecord, kMaxMembers> records_{};
};

}  // namespace flatlog
