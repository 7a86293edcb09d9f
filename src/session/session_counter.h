// The number in the upper 44 bits of a session id. It is the registration's index, and from shortly before that
// exceeds 44 bits, a counter of registrations.
#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/entry.h"

namespace flatlog {

struct SessionCounter {
  // It leaves 2^41 numbers.
  static constexpr Index kStartIndex = (Index{1} << 44) - (Index{1} << 41);

  [[nodiscard]] bool is_due(Index index) const { return last_number == 0 && index >= kStartIndex; }
  void start_if_due(Index index) {
    if (is_due(index)) last_number = index;
  }
  std::uint64_t take_number(Index index) { return last_number == 0 ? index : ++last_number; }

  // For a cluster that is restored up to `restored_index`, and continues at `first_index`. It skips the numbers that
  // the old cluster may have used in `max_lost_count` further entries, or in 1/4096 as many registrations.
  void skip_numbers(Index restored_index, Index first_index, Index max_lost_count) {
    if (is_due(first_index)) last_number = std::max(restored_index + max_lost_count, kStartIndex);
    if (last_number != 0) last_number += (first_index - restored_index) / 4096;
  }

  std::uint64_t last_number = 0;  // 0 until the counter starts.

  bool operator==(const SessionCounter&) const = default;
};

// The mark_distance of the no-op that starts the counter, from feature level 2.
inline constexpr std::uint16_t kSessionCounterTag = 3;

inline EntryHeader encode_session_counter_record() {
  return {
      .payload_checksum = compute_payload_checksum({}), .mark_distance = kSessionCounterTag, .type = EntryType::kNoOp};
}

}  // namespace flatlog
