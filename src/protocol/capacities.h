#pragma once

#include <algorithm>

#include "protocol/entry.h"

namespace flatlog {

// Replaces each capacity of `settings` by `select` of it and that of `other`.
inline void combine_capacities(ClusterSettings& settings, const ClusterSettings& other, auto select) {
  settings.max_sessions = select(settings.max_sessions, other.max_sessions);
  settings.max_window_slots = select(settings.max_window_slots, other.max_window_slots);
  auto& capacities = settings.state_machine.capacities;
  std::ranges::transform(capacities, other.state_machine.capacities, capacities.begin(), select);
}

}  // namespace flatlog
