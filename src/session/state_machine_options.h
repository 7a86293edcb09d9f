#pragma once

#include <fmt/format.h>

#include <ranges>

#include "base/check.h"
#include "flatlog/state_machine.h"

namespace flatlog {

// Returns the defaults of `type`, with those in `options` replaced. Throws Error for an unknown key.
inline StateMachineOptions merge_options(const StateMachineType& type, const StateMachineOptions& options) {
  StateMachineOptions merged = type.default_options;
  for (const auto& [key, value] : options) {
    if (!merged.contains(key)) {
      throw_error("state machine \"{}\" has no option \"{}\"; its options are: {}", type.name, key,
                  fmt::join(std::views::keys(type.default_options), ", "));
    }
    merged[key] = value;
  }
  return merged;
}

}  // namespace flatlog
