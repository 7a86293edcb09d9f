#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <random>

#include "flatlog/ledger.h"

namespace flatlog::ledger {
namespace {

std::uint64_t draw_source() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(0, kSourceMask)(device);
}

std::uint64_t get_process_source() {
  static std::uint64_t source = [] {
    // A child that kept its parent's source could generate the same ids.
    pthread_atfork(nullptr, nullptr, [] { source = draw_source(); });
    return draw_source();
  }();
  return source;
}

}  // namespace

HoldId generate_id() noexcept {
  static std::atomic<Nanoseconds> last_time_ns = 0;
  const Nanoseconds now_ns = std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
  Nanoseconds previous_ns = last_time_ns.load(std::memory_order_relaxed);
  while (!last_time_ns.compare_exchange_weak(previous_ns, std::max(now_ns, previous_ns + 1))) {
  }
  return make_time_ordered_id(std::max(now_ns, previous_ns + 1), get_process_source());
}

}  // namespace flatlog::ledger
