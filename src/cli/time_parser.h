#pragma once

#include <optional>
#include <string>

#include "flatlog/types.h"

namespace flatlog {

// Returns the nanoseconds since the Unix epoch of an RFC 3339 time, such as 2027-01-10T02:00:00.5+01:00. Returns
// nullopt if `text` is malformed, has no time zone, or is outside the range of Nanoseconds.
std::optional<Nanoseconds> parse_time(const std::string& text);

}  // namespace flatlog
