// Deliberate bugs, which show that the simulator's checks can fail.
#pragma once

#include <string_view>

namespace flatlog {

#ifdef FLATLOG_MUTATIONS
inline std::string_view active_mutation;
inline bool is_mutation_active(std::string_view name) { return name == active_mutation; }
#else
// Only the mutation test defines FLATLOG_MUTATIONS. Every other build compiles the bugs out.
constexpr bool is_mutation_active(std::string_view /*name*/) { return false; }
#endif

}  // namespace flatlog
