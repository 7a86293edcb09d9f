#include <algorithm>
#include <atomic>
#include <chrono>

#include "base/process_token.h"
#include "flatlog/ledger.h"

namespace flatlog::ledger {

HoldId generate_id() noexcept {
  static std::atomic<Nanoseconds> last_time_ns = 0;
  const Nanoseconds now_ns = std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
  Nanoseconds previous_ns = last_time_ns.load(std::memory_order_relaxed);
  while (!last_time_ns.compare_exchange_weak(previous_ns, std::max(now_ns, previous_ns + 1))) {
  }
  return make_time_ordered_id(std::max(now_ns, previous_ns + 1), get_process_token());
}

}  // namespace flatlog::ledger
