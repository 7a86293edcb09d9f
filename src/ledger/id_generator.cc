#include "ledger/id_generator.h"

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <random>

#include "base/process_token.h"
#include "base/units.h"

namespace flatlog::ledger {
namespace {

// Above the usual delay between the two clock reads, because the ledger tracks a limited number of sources.
constexpr Nanoseconds kMaxOffsetChangeNs = 500 * kMillisecond;

template <typename Clock>
Nanoseconds read_clock_ns() {
  return std::chrono::nanoseconds(Clock::now().time_since_epoch()).count();
}

}  // namespace

HoldId IdGenerator::generate_id(Nanoseconds wall_ns, Nanoseconds monotonic_ns) noexcept {
  if (const Nanoseconds offset_ns = wall_ns - monotonic_ns;
      std::abs(offset_ns - clock_offset_ns_) > kMaxOffsetChangeNs) {
    std::random_device device;
    source_salt_ = std::uniform_int_distribution<std::uint64_t>()(device);
    clock_offset_ns_ = offset_ns;  // Last, so that no thread continues with the old salt.
  }
  Nanoseconds previous_ns = last_time_ns_.load(std::memory_order_relaxed);
  while (!last_time_ns_.compare_exchange_weak(previous_ns, std::max(wall_ns, previous_ns + 1))) {
  }
  return make_time_ordered_id(std::max(wall_ns, previous_ns + 1), get_process_token() ^ source_salt_);
}

HoldId generate_id() noexcept {
  static constinit IdGenerator generator;
  return generator.generate_id(read_clock_ns<std::chrono::system_clock>(), read_clock_ns<std::chrono::steady_clock>());
}

}  // namespace flatlog::ledger
