// The log entry format, identical in memory, on the wire and on disk.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/bytes.h"
#include "base/checksum.h"
#include "flatlog/state_machine.h"
#include "flatlog/types.h"

namespace flatlog {

enum class EntryType : std::uint8_t {
  kCommand = 1,          // Payload: the client's bytes.
  kNoOp = 2,             // Starts a term or a rejoin round, or advances log time.
  kMembership = 3,       // Payload: Membership.
  kSettings = 4,         // Payload: ClusterSettings.
  kRegisterSession = 5,  // Payload: SessionRegistration.
  kCloseSession = 6,     // Closes or expires session_id.
  kCheckpoint = 7,       // Payload: CheckpointRequest.
};

// Followed by the payload, and then by zeros up to a multiple of 8 bytes.
struct EntryHeader {
  std::uint64_t checksum = 0;  // Of the remaining header bytes, seeded with the previous entry's checksum.
  Index index = 0;
  Term term = 0;
  Nanoseconds timestamp_ns = 0;
  SessionId session_id = 0;
  Sequence sequence = 0;
  std::uint32_t payload_checksum = 0;
  std::uint32_t commit_distance = 0;  // index - commit_distance was committed when the entry was created.
  std::uint16_t mark_distance = 0;    // sequence - mark_distance is the session's lowest unfinished number.
  std::uint16_t payload_size_bytes = 0;
  EntryType type{};
  std::uint8_t withheld_roles = 0;  // Of a command; see CommandContext.
  std::array<std::uint8_t, 2> reserved{};

  [[nodiscard]] CommandContext get_command_context() const {
    return {index, timestamp_ns, session_id, sequence, withheld_roles};
  }
};
static_assert(sizeof(EntryHeader) == 64);

inline constexpr std::size_t kMaxEntryBytes = sizeof(EntryHeader) + kMaxCommandBytes;

// Identifies an entry and, through the chained checksum, all entries before it. All zero before entry 1.
struct EntryId {
  Index index = 0;
  Term term = 0;
  std::uint64_t checksum = 0;

  bool operator==(const EntryId&) const = default;
};

struct Entry {
  Entry(const EntryHeader& entry_header, Bytes entry_payload) : header(entry_header), payload(entry_payload) {}
  // `start` is an entry in wire format.
  Entry(const std::byte* start, std::size_t payload_size_bytes)
      : header(load_struct<EntryHeader>({start, sizeof(EntryHeader)})),
        payload(start + sizeof(EntryHeader), payload_size_bytes) {}

  EntryHeader header;
  Bytes payload;

  [[nodiscard]] EntryId get_id() const { return {header.index, header.term, header.checksum}; }
};

struct SessionRegistration {
  std::uint64_t identity = 0;  // ConnectionInfo::identity of the owner.
  std::uint32_t window_size = 0;
  // From feature level 2; see session/session_id.h. Version 0.2 reads it as part of window_size, and refuses the entry.
  std::uint32_t uses_counter = 0;
};

// Asks every replica to act at this entry's index.
struct CheckpointRequest {
  std::uint64_t saves_snapshot = 0;  // 0: only compute the state checksum.
};

struct ClusterSettings {
  std::uint64_t state_machine_id = 0;  // Checksum of the state machine's name; 0 before the first settings entry.
  std::uint64_t max_sessions = 0;
  std::uint64_t max_window_slots = 0;
  StateMachineSettings state_machine;

  bool operator==(const ClusterSettings&) const = default;
};

constexpr std::size_t get_entry_size(std::size_t payload_size_bytes) {
  return sizeof(EntryHeader) + round_up(payload_size_bytes, 8);
}

inline std::uint32_t compute_payload_checksum(Bytes payload) {
  return static_cast<std::uint32_t>(compute_checksum(payload));
}

// Returns the wire format of `header`. Loading a word from narrower fields that were just stored would stall
// store forwarding, so the last two are combined in registers.
inline std::array<std::uint64_t, 8> encode_header(const EntryHeader& header) {
  const auto shift = [](std::uint64_t value, int bit_count) { return value << bit_count; };
  return {header.checksum,
          header.index,
          header.term,
          static_cast<std::uint64_t>(header.timestamp_ns),
          header.session_id,
          header.sequence,
          header.payload_checksum | shift(header.commit_distance, 32),
          header.mark_distance | shift(header.payload_size_bytes, 16) |
              shift(static_cast<std::uint8_t>(header.type), 32) | shift(header.withheld_roles, 40) |
              shift(header.reserved[0], 48) | shift(header.reserved[1], 56)};
}

inline void store_header(MutableBytes output, const EntryHeader& header) {
  const std::array<std::uint64_t, 8> words = encode_header(header);
#pragma GCC unroll 8
  for (std::size_t index = 0; index < words.size(); ++index) store_struct(output.subspan(8 * index, 8), words[index]);
}

[[gnu::flatten]] inline std::uint64_t compute_entry_checksum(const EntryHeader& header,
                                                             std::uint64_t previous_checksum) {
  return compute_checksum(view_bytes(encode_header(header)).subspan(sizeof(header.checksum)), previous_checksum);
}

// `entry` starts with an EntryHeader.
inline std::size_t load_payload_size(Bytes entry) {
  return load_struct<std::uint16_t>(entry.subspan(offsetof(EntryHeader, payload_size_bytes)));
}

// Removes the first entry from `bytes`. Returns nullopt, leaving `bytes` unchanged, if it is empty,
// truncated or oversized. Does not verify checksums.
inline std::optional<Entry> take_entry(Bytes& bytes) {
  if (bytes.size() < sizeof(EntryHeader)) return std::nullopt;
  const std::size_t payload_size_bytes = load_payload_size(bytes);
  const std::size_t size_bytes = get_entry_size(payload_size_bytes);
  if (payload_size_bytes > kMaxCommandBytes || size_bytes > bytes.size()) return std::nullopt;
  const Bytes entry = std::exchange(bytes, bytes.subspan(size_bytes));
  // Constructed in place, because a copy would stall store forwarding.
  return std::optional<Entry>(std::in_place, entry.data(), payload_size_bytes);
}

// Returns whether `entry` is intact, well-formed and the successor of `previous`.
bool verify_entry(const Entry& entry, const EntryId& previous);

// Returns the longest prefix of `entries` that consists of whole commands of the term of `previous`, which verify_entry
// accepts as its successors, and whose padding is zero.
Bytes find_verified_commands(Bytes entries, EntryId previous);

}  // namespace flatlog
