#pragma once

#include <atomic>
#include <cstdint>

#include "flatlog/ledger.h"

namespace flatlog::ledger {

// The state of generate_id. Thread-safe.
class IdGenerator {
 public:
  // Draws a new source whenever the difference between the two clocks has changed. That is how the resumption of a
  // saved process image shows, and its copies must not share a source.
  HoldId generate_id(Nanoseconds wall_ns, Nanoseconds monotonic_ns) noexcept;

 private:
  std::atomic<Nanoseconds> last_time_ns_ = 0;
  std::atomic<Nanoseconds> clock_offset_ns_ = 0;
  std::atomic<std::uint64_t> source_salt_ = 0;
};

}  // namespace flatlog::ledger
