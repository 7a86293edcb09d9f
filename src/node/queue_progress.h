#pragma once

#include <cstdint>

namespace flatlog {

// Counts a leader's entries, or its queries.
struct QueueProgress {
  [[nodiscard]] std::uint64_t get_backlog_count() const { return admitted_count - served_count; }

  std::uint64_t admitted_count = 0;
  std::uint64_t served_count = 0;
};

}  // namespace flatlog
