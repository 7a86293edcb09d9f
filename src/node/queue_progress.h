#pragma once

#include <cstdint>

namespace flatlog {

// Describes a leader's queries.
struct QueueProgress {
  [[nodiscard]] std::uint64_t get_backlog_count() const { return admitted_count - served_count; }

  std::uint64_t admitted_count = 0;
  std::uint64_t served_count = 0;
  bool is_saturated = false;  // The last cycle left a query that waits only for its execution.
};

}  // namespace flatlog
