// ClusterSettings::state_machine_id in the log and in snapshots identifies a state machine's name and its version.
// Version 1 has the name's own id, as in flatlog 0.1, which therefore refuses every later version.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string_view>

#include "base/checksum.h"
#include "flatlog/state_machine.h"

namespace flatlog {

// Every id is odd, because 0 means none.
inline std::uint64_t compute_name_id(std::string_view name) {
  return compute_checksum(std::as_bytes(std::span(name))) | 1;
}

constexpr std::uint64_t encode_state_machine_id(std::uint64_t name_id, StateMachineVersion version) {
  return name_id + 2 * (std::uint64_t{version} - 1);
}

// Returns nullopt if `state_machine_id` is 0 or belongs to another name.
constexpr std::optional<StateMachineVersion> decode_version(std::uint64_t name_id, std::uint64_t state_machine_id) {
  const std::uint64_t distance = state_machine_id - name_id;
  if (distance % 2 != 0 || distance / 2 >= std::numeric_limits<StateMachineVersion>::max()) return std::nullopt;
  return static_cast<StateMachineVersion>(distance / 2 + 1);
}

}  // namespace flatlog
