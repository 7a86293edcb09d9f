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
// In SessionRegistration::window_size: the counter first skips uses_counter numbers. Version 0.4, which would compute
// another id, refuses that size.
inline constexpr std::uint32_t kSessionSkipFlag = std::uint32_t{1} << 31;
inline constexpr std::uint32_t kMaxSessionSkipCount = std::uint32_t{1} << 22;
inline constexpr std::uint8_t kSessionSkipFeatureLevel = 4;

constexpr SessionId make_session_id(std::uint64_t number, std::uint64_t slot_bits) {
  const SessionId id = number << kSessionSlotBits | slot_bits;
  return id == 0 ? SessionId{1} << 63 : id;
}

constexpr std::size_t get_session_slot_index(SessionId id, Index registration_index) {
  const std::uint64_t slot_bits = id & kSessionSlotMask;
  return id == make_session_id(registration_index, slot_bits) ? slot_bits : slot_bits ^ kSessionCounterBit;
}

// Part of the replicated state. It follows log time, so a history that replaces another after a rollback of all disks
// has other numbers. A restore puts it ahead of log time, and then each leader skips a random count instead.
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

  // For a restore at `timestamp_ns` that continues at `first_index`, which differs between restores of one backup.
  void skip_lost_numbers(Index first_index, Nanoseconds timestamp_ns) {
    constexpr std::uint64_t kMinDistance = std::uint64_t{1} << 35;  // 104 days of log time.
    skip_numbers(kMinDistance + (first_index % kMinDistance), timestamp_ns);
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
