// Phrases that the warnings and the summary of `flatlog status` share.
#pragma once

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <map>
#include <string>
#include <vector>

#include "base/units.h"
#include "flatlog/types.h"

namespace flatlog {

using NodesByValue = std::map<std::string, std::vector<ReplicaId>>;

// Returns "A on node 1; B on nodes 2, 3".
inline std::string describe_values(const NodesByValue& values) {
  std::vector<std::string> parts;
  for (const auto& [value, ids] : values) {
    parts.push_back(fmt::format("{} on node{} {}", value, ids.size() == 1 ? "" : "s", fmt::join(ids, ", ")));
  }
  return fmt::to_string(fmt::join(parts, "; "));
}

inline std::string format_utc_minute(std::int64_t time_s) {
  return fmt::format("{:%Y-%m-%d %H:%M} UTC", fmt::gmtime(time_s));
}

inline std::string format_gibibytes(std::uint64_t size_bytes) {
  return fmt::format("{:.1f} GiB", static_cast<double>(size_bytes) / kGibibyte);
}

}  // namespace flatlog
