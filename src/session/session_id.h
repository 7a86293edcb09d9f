// A session id is a 44-bit number above a 20-bit table slot. The number is the registration's index until that nears
// 2^44, and then comes from a counter. See journal/bugs/overload/session-ids-repeat.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "flatlog/types.h"

namespace flatlog {

inline constexpr int kSessionSlotBits = 20;
inline constexpr SessionId kSessionSlotMask = (SessionId{1} << kSessionSlotBits) - 1;
// An id from the counter has this bit of its slot inverted, because after a restore any number may have been used.
inline constexpr SessionId kSessionCounterBit = SessionId{1} << (kSessionSlotBits - 1);
// The counter can start only while all members run. This leaves 64 hours for that at 300,000 entries/s.
inline constexpr Index kSessionCounterStartIndex = (Index{1} << 44) - (Index{1} << 36);

constexpr SessionId make_session_id(std::uint64_t number, std::uint64_t slot_bits) {
  const SessionId id = number << kSessionSlotBits | slot_bits;
  return id == 0 ? SessionId{1} << 63 : id;
}

constexpr std::size_t get_session_slot_index(SessionId id, Index registration_index) {
  const std::uint64_t slot_bits = id & kSessionSlotMask;
  return id == make_session_id(registration_index, slot_bits) ? slot_bits : slot_bits ^ kSessionCounterBit;
}

// Part of the replicated state.
struct SessionCounter {
  [[nodiscard]] bool has_started() const { return last_number != 0; }

  // For a restore at `timestamp_ns` that continues at `first_index`, which differs between restores of one backup.
  void skip_lost_numbers(Index first_index, Nanoseconds timestamp_ns) {
    constexpr std::uint64_t kMinDistance = std::uint64_t{1} << 35;  // 104 days of log time.
    if (first_index < kSessionCounterStartIndex) return;
    last_number = get_next_number(timestamp_ns) + kMinDistance + (first_index % kMinDistance);
  }

  // Log time is a lower bound, which separates the numbers of lost entries that started the counter from later ones.
  [[nodiscard]] std::uint64_t get_next_number(Nanoseconds timestamp_ns) const {
    constexpr int kTimeShift = 18;  // 44 bits last until the year 2116.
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
