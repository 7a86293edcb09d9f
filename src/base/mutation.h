// For the switches that are not yet patches in tests/simulation/mutations.
#pragma once

#include <string_view>

namespace flatlog {

#ifndef FLATLOG_MUTATIONS
constexpr bool is_mutation_active(std::string_view /*name*/) { return false; }
#endif

}  // namespace flatlog
