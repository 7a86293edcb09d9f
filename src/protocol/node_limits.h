#pragma once

#include "protocol/entry.h"

namespace flatlog {

// What a node can apply. It stops at an entry beyond these. Later versions may append fields.
struct NodeLimits {
  ClusterSettings settings;  // From its own file.
  std::uint32_t max_state_machine_version = 0;
  std::uint32_t feature_level = 0;
  std::uint64_t has_extra_capacity = 0;  // As in StateMachineType.

  bool operator==(const NodeLimits&) const = default;
};

}  // namespace flatlog
