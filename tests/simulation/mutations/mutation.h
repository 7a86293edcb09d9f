// Included first by each patched copy of a source file.
#pragma once

#include <cstdlib>
#include <string_view>

namespace flatlog {

// Returns whether the environment variable FLATLOG_MUTATION selects the deliberate bug `name`.
inline bool is_mutation_active(std::string_view name) {
  static const char* const kActiveName = secure_getenv("FLATLOG_MUTATION");
  return kActiveName != nullptr && name == kActiveName;
}

}  // namespace flatlog
