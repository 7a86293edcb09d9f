#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>

#include "base/counter.h"
#include "protocol/status_details.h"

namespace flatlog {

// Counts commands by the first byte of their result, for StateMachineType::result_names. One thread counts, and any
// thread reads.
class ResultCounter {
 public:
  void count_result(Bytes result, Nanoseconds timestamp_ns, Nanoseconds now_ns) {
    const std::size_t code = result.empty() ? kMaxResultCodes : static_cast<std::size_t>(result.front());
    if (code >= kMaxResultCodes) return;
    last_times_ns_[code].store(now_ns, std::memory_order_relaxed);
    last_timestamps_ns_[code].store(timestamp_ns, std::memory_order_relaxed);
    counts_[code].add();
  }

  // A node that catches up counts old commands, so an age runs from the command's timestamp. While `log_time_ns` is
  // unknown, and so 0, it runs from the count.
  [[nodiscard]] ResultCounts get_counts(Nanoseconds log_time_ns, Nanoseconds now_ns) const {
    ResultCounts result;
    for (std::size_t code = 0; code < kMaxResultCodes; ++code) {
      const std::uint64_t count = counts_[code].get();
      if (count == 0) continue;
      result[code] = {
          count, std::max<Nanoseconds>({now_ns - last_times_ns_[code], log_time_ns - last_timestamps_ns_[code], 0})};
    }
    return result;
  }

 private:
  std::array<Counter, kMaxResultCodes> counts_;
  std::array<std::atomic<Nanoseconds>, kMaxResultCodes> last_times_ns_{};
  std::array<std::atomic<Nanoseconds>, kMaxResultCodes> last_timestamps_ns_{};
};

}  // namespace flatlog
