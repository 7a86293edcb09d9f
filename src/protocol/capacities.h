#pragma once

#include <algorithm>

#include "protocol/entry.h"

namespace flatlog {

// Replaces each capacity of `settings` by `select` of it and that of `other`.
inline void combine_capacities(ClusterSettings& settings, const ClusterSettings& other, bool has_extra_capacity,
                               auto select) {
  settings.max_sessions = select(settings.max_sessions, other.max_sessions);
  settings.max_window_slots = select(settings.max_window_slots, other.max_window_slots);
  auto& capacities = settings.state_machine.capacities;
  std::ranges::transform(capacities, other.state_machine.capacities, capacities.begin(), select);
  std::uint64_t& extra_capacity = settings.state_machine.parameters.back();
  if (has_extra_capacity) extra_capacity = select(extra_capacity, other.state_machine.get_extra_capacity());
}

}  // namespace flatlog
