#pragma once

#include <cstddef>
#include <string_view>

namespace flatlog {

// Raises the soft limit of open files to the hard one, and returns it. Throws Error if that is below
// `descriptor_count`, which the setting `key` determines, if there is one.
std::size_t raise_descriptor_limit(std::size_t descriptor_count = 0, std::string_view key = {});

}  // namespace flatlog
