#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "runtime/polling_thread.h"

namespace flatlog {

// Polls another thread's agents while `is_needed` returns true, and reserves them so that the other thread skips them.
// The reservation expires after kReservationNs, so the agents keep running if this thread blocks.
class OffloadAgent final : public Agent {
 public:
  static constexpr Nanoseconds kReservationNs = 200 * kMicrosecond;

  OffloadAgent(std::vector<SharedAgent*> agents, std::function<bool(Nanoseconds)> is_needed)
      : agents_(std::move(agents)), is_needed_(std::move(is_needed)) {}

  std::size_t poll(Nanoseconds now_ns) override {
    const bool was_needed = std::exchange(was_needed_, is_needed_(now_ns));
    if (!was_needed && !was_needed_) return 0;
    std::size_t work_count = 0;
    for (SharedAgent* shared : agents_) {
      shared->reservation_end_ns.store(was_needed_ ? now_ns + kReservationNs : 0, std::memory_order_relaxed);
      if (!was_needed_ || !shared->try_lock()) continue;
      work_count += shared->agent->poll(now_ns);
      shared->unlock();
    }
    return work_count;
  }

 private:
  std::vector<SharedAgent*> agents_;
  std::function<bool(Nanoseconds)> is_needed_;
  bool was_needed_ = false;
};

}  // namespace flatlog
