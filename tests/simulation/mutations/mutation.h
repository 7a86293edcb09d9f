// Included first by each patched copy of a source file.
#pragma once

#include <algorithm>
#include <cstdlib>
#include <ranges>
#include <string_view>

namespace flatlog {

// Returns whether the environment variable FLATLOG_MUTATION, a comma-separated list, selects the deliberate bug `name`.
inline bool is_mutation_active(std::string_view name) {
  static const char* const kActiveName = secure_getenv("FLATLOG_MUTATION");
  return kActiveName != nullptr && std::ranges::any_of(std::views::split(std::string_view(kActiveName), ','),
                                                       [name](auto part) { return std::ranges::equal(part, name); });
}

}  // namespace flatlog
