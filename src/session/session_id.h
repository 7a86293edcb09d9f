// A session id is a 44-bit number above a 20-bit table slot. The number comes from a counter. Before version 0.5, it
// was the registration's index until that neared 2^44. See journal/bugs/overload/session-ids-repeat.md and
// journal/bugs/clients/session-shared-after-rollback.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "flatlog/types.h"

namespace flatlog {

inline constexpr int kSessionSlotBits = 20;
inline constexpr SessionId kSessionSlotMask = (SessionId{1} << kSessionSlotBits) - 1;
// An id from the counter has this bit of its slot inverted, because after a restore any number may have been used.
inline constexpr SessionId kSessionCounterBit = SessionId{1} << (kSessionSlotBits - 1);
// In SessionRegistration::window_size: the counter first skips uses_counter + EntryHeader::sequence numbers. Version
// 0.4, which would compute another id, refuses that size.
inline constexpr std::uint32_t kSessionSkipFlag = std::uint32_t{1} << 31;
inline constexpr std::uint32_t kMaxSessionSkipCount = std::uint32_t{1} << 22;
inline constexpr std::uint8_t kSessionSkipFeatureLevel = 4;

// Returns the count of numbers that separates a restored cluster's from the lost ones. `seed` differs between restores
// of one backup.
constexpr std::uint64_t compute_restore_skip_count(std::uint64_t seed) {
  constexpr std::uint64_t kMinCount = std::uint64_t{1} << 35;  // 104 days of log time.
  return kMinCount + (seed % kMinCount);
}

constexpr SessionId make_session_id(std::uint64_t number, std::uint64_t slot_bits) {
  const SessionId id = number << kSessionSlotBits | slot_bits;
  return id == 0 ? SessionId{1} << 63 : id;
}

constexpr std::size_t get_session_slot_index(SessionId id, Index registration_index) {
  const std::uint64_t slot_bits = id & kSessionSlotMask;
  return id == make_session_id(registration_index, slot_bits) ? slot_bits : slot_bits ^ kSessionCounterBit;
}

// Part of the replicated state. It follows log time, so a history that replaces another after a rollback of all disks
// has other numbers. The first registration after a restore puts it ahead of log time, and then each leader skips a
// random count instead.
struct SessionCounter {
  static constexpr int kTimeShift = 18;  // 44 bits last until the year 2116.
  // In last_number, and above the bits of an id: all nodes understand kSessionSkipFlag.
  static constexpr std::uint64_t kSkipsBit = std::uint64_t{1} << 63;

  [[nodiscard]] bool has_started() const { return last_number != 0; }
  [[nodiscard]] bool has_skipped() const { return (last_number & kSkipsBit) != 0; }
  [[nodiscard]] bool is_ahead_of(Nanoseconds timestamp_ns) const {
    return last_number > (static_cast<std::uint64_t>(timestamp_ns) >> kTimeShift) + kMaxSessionSkipCount;
  }

  void skip_numbers(std::uint64_t count, Nanoseconds timestamp_ns) {
    last_number = (get_next_number(timestamp_ns) + count) | kSkipsBit;
  }

  // For a restore at `timestamp_ns` that continues at `first_index`. The result must equal that of version 0.4, which
  // may restore another replica of the same cluster.
  void skip_lost_numbers(Index first_index, Nanoseconds timestamp_ns) {
    constexpr Index kMinFirstIndex = (Index{1} << 44) - (Index{1} << 36);
    if (first_index < kMinFirstIndex) return;
    last_number = get_next_number(timestamp_ns) + compute_restore_skip_count(first_index);
  }

  // Log time is a lower bound, which separates the numbers of lost entries that started the counter from later ones.
  [[nodiscard]] std::uint64_t get_next_number(Nanoseconds timestamp_ns) const {
    return std::max(last_number + 1, static_cast<std::uint64_t>(timestamp_ns) >> kTimeShift);
  }

  std::uint64_t take_number(Index index, Nanoseconds timestamp_ns) {
    last_number = get_next_number(timestamp_ns);
    // Otherwise get_session_slot_index would take the number for the index.
    if (last_number << kSessionSlotBits == index << kSessionSlotBits) ++last_number;
    return last_number;
  }

  std::uint64_t last_number = 0;

  bool operator==(const SessionCounter&) const = default;
};

}  // namespace flatlog
